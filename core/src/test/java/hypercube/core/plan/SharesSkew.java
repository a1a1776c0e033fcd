package hypercube.core.plan;

import hypercube.core.host.Problem;
import hypercube.core.host.Row;
import hypercube.core.host.Splits;
import hypercube.core.query.Atom;
import hypercube.core.query.Query;
import hypercube.core.route.Axis;
import hypercube.core.survey.Survey;
import hypercube.core.tile.Hash;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Costs SharesSkew (Afrati, Stasinopoulos, Ullman and Vassilakopoulos) beside our planner, on the same rows. Run it with
 * {@code java -cp core/target/classes:core/target/test-classes hypercube.core.plan.SharesSkew}.
 *
 * <p>Keys below {@code treated} are its heavy hitters. It is favoured throughout: it knows exact counts, drops empty
 * residual queries, packs small ones onto workers perfectly, and hashes evenly in all but the all-ordinary one.
 */
public final class SharesSkew {
    private static final int ROWS = 1_000_000;
    private static final int WORKERS = 2000;
    private static final double HEAVY_FRACTION = 0.1;

    /** Residual queries with the same heavy variables and the same sizes cost the same. */
    private record Residual(int heavyVariables, int first, int second, int third) {
        int[] sizes() {
            return new int[] {first, second, third};
        }
    }

    private record Fit(int[] shares, double rows) {}

    private record Cost(long size, long millis, long rows, long busiest) {}

    private final int[][] atoms;
    private final int variables;
    private final List<List<Row>> tables;
    private final int treated;
    private final int[][] counts;
    private final Map<Residual, Long> residuals = new HashMap<>();

    public static void main(String[] arguments) {
        var joins = List.of(
                Map.entry("two-way", new int[][] {{0}, {0}}),
                Map.entry("star", new int[][] {{0}, {0}, {0}}),
                Map.entry("triangle", new int[][] {{0, 1}, {1, 2}, {2, 0}}));
        for (var join : joins) {
            for (int heavy : List.of(1, 10, 100, 1000)) {
                int[][] atoms = join.getValue();
                var tables = IntStream.range(0, atoms.length)
                        .mapToObj(seed -> table(heavy, seed))
                        .toList();
                String name = join.getKey() + " " + heavy;
                System.out.println(name + " off " + ours(atoms, tables, new Means(false, true, true, false)));
                System.out.println(name + " ours " + ours(atoms, tables, new Means(true, true, true, false)));
                for (int treated : List.of(0, 1, 3, 10, 30, 100, 300, 1000)) {
                    if (treated <= heavy) {
                        System.out.println(
                                name + " top " + treated + " " + new SharesSkew(atoms, tables, treated).cost());
                    }
                }
            }
        }
    }

    /** The heavy keys weigh 1, 1/2, 1/3 and so on. */
    private static List<Row> table(int heavy, int seed) {
        var random = new Random(Hash.route(seed));
        double[] upTo =
                IntStream.rangeClosed(1, heavy).mapToDouble(rank -> 1.0 / rank).toArray();
        Arrays.parallelPrefix(upTo, Double::sum);
        long[] keys = new long[2 * ROWS];
        Arrays.setAll(
                keys,
                i -> random.nextDouble() < HEAVY_FRACTION
                        ? ~Arrays.binarySearch(upTo, random.nextDouble() * upTo[heavy - 1])
                        : heavy + random.nextInt(ROWS));
        return IntStream.range(0, ROWS)
                .mapToObj(i -> new Row(keys[2 * i], keys[2 * i + 1], 0, i, 0, null))
                .toList();
    }

    private static Cost ours(int[][] shape, List<List<Row>> tables, Means means) {
        var atoms = IntStream.range(0, shape.length)
                .mapToObj(i -> new Atom(
                        "t" + i,
                        i,
                        IntStream.range(0, shape[i].length)
                                .mapToObj(column -> new Atom.Key(shape[i][column], column))
                                .toList(),
                        List.of(0, 1, Row.TIME),
                        true))
                .toList();
        var query =
                new Query(atoms, List.of("a", "b", "c").subList(0, shape[0].length == 1 ? 1 : 3), List.of(), List.of());
        Predicate<Row> all = row -> true;
        var splits = new Splits(
                new Problem(query, tables, Collections.nCopies(3, all), List.of()), 1, chunk -> chunk, new Random(1));
        var survey = new Survey(query, splits, WORKERS);
        var capacity = new Capacity(OptionalInt.of(WORKERS), 1, 1, 1L << 40, 1);
        long start = millis();
        Plan plan = new Planner(query, survey.profiles(), means, capacity).plan();
        long millis = millis() - start;
        var rows = splits.map(plan.grid().routing(), 1 << 16, table -> table)
                .totals()
                .rows();
        var cells = plan.grid().cells().stream()
                .mapToLong(cell -> rows.sum(cell.productive(rows.values()).tiles()))
                .summaryStatistics();
        long splitSlots = plan.grid().routing().lanes().stream()
                .flatMap(lane -> lane.axes().stream())
                .map(axis -> ((Axis.Hashed) axis).buckets())
                .distinct()
                .mapToLong(buckets -> buckets.splits().size())
                .sum();
        return new Cost(splitSlots, millis, cells.getSum(), cells.getMax());
    }

    private SharesSkew(int[][] atoms, List<List<Row>> tables, int treated) {
        this.atoms = atoms;
        this.variables = atoms[0].length == 1 ? 1 : 3;
        this.tables = tables;
        this.treated = treated;
        this.counts = new int[atoms.length][(treated + 1) * (treated + 1)];
        for (int atom = 0; atom < atoms.length; atom++) {
            for (Row row : tables.get(atom)) {
                counts[atom][type(row.first()) * (treated + 1) + (variables == 1 ? 0 : type(row.second()))]++;
            }
        }
    }

    /** 0 for an ordinary value. */
    private int type(long key) {
        return key < treated ? 1 + (int) key : 0;
    }

    private Cost cost() {
        long start = millis();
        enumerate();
        double tooLow = 1;
        double enough = 1e9;
        while (enough > 1.001 * tooLow) {
            double load = Math.sqrt(tooLow * enough);
            if (workers(load) <= WORKERS) {
                enough = load;
            } else {
                tooLow = load;
            }
        }
        long millis = millis() - start;
        double rows = 0;
        double busiest = enough;
        for (var entry : residuals.entrySet()) {
            Fit fit = fit(entry.getKey(), enough);
            rows += entry.getValue() * fit.rows;
            busiest = entry.getKey().heavyVariables == 0 ? Math.max(busiest, hashed(fit.shares)) : busiest;
        }
        long count = residuals.values().stream().mapToLong(times -> times).sum();
        return new Cost(count, millis, Math.round(rows), Math.round(busiest));
    }

    private void enumerate() {
        int types = treated + 1;
        for (int a = 0; a < types; a++) {
            if (variables == 1) {
                int third = atoms.length == 2 ? 0 : counts[2][a * types];
                residuals.merge(
                        new Residual(a > 0 ? 1 : 0, counts[0][a * types], counts[1][a * types], third), 1L, Long::sum);
            }
            for (int b = 0; b < types && variables == 3; b++) {
                for (int c = 0; c < types && counts[0][a * types + b] > 0; c++) {
                    if (counts[1][b * types + c] > 0 && counts[2][c * types + a] > 0) {
                        int heavy = (a > 0 ? 1 : 0) | (b > 0 ? 2 : 0) | (c > 0 ? 4 : 0);
                        residuals.merge(
                                new Residual(
                                        heavy,
                                        counts[0][a * types + b],
                                        counts[1][b * types + c],
                                        counts[2][c * types + a]),
                                1L,
                                Long::sum);
                    }
                }
            }
        }
    }

    private double workers(double load) {
        double workers = 0;
        for (var entry : residuals.entrySet()) {
            workers += entry.getValue() * fit(entry.getKey(), load).rows / load;
            if (workers > WORKERS) {
                break;
            }
        }
        return workers;
    }

    /** The grid that ships least within the load. An atom whose variables are all heavy is cut by its other columns. */
    private Fit fit(Residual residual, double load) {
        int[] sizes = residual.sizes();
        double total = sizes[0] + sizes[1] + sizes[2];
        if (total <= load) {
            return new Fit(new int[] {1, 1, 1}, total);
        }
        int[] holders = new int[3];
        int dimensions = 0;
        int covered = 0;
        for (int variable = 0; variable < variables; variable++) {
            if ((residual.heavyVariables >> variable & 1) == 0) {
                for (int atom = 0; atom < atoms.length; atom++) {
                    holders[dimensions] |= atoms[atom][0] == variable || atoms[atom][atoms[atom].length - 1] == variable
                            ? 1 << atom
                            : 0;
                }
                covered |= holders[dimensions++];
            }
        }
        for (int atom = 0; atom < atoms.length; atom++) {
            if ((covered >> atom & 1) == 0) {
                holders[dimensions++] = 1 << atom;
            }
        }
        var best = new Fit(null, Double.POSITIVE_INFINITY);
        for (int y = 1; y <= (dimensions > 1 ? WORKERS : 1) && y * load <= 2 * best.rows; y++) {
            for (int z = 1; z <= (dimensions > 2 ? WORKERS / y : 1) && y * z * load <= 2 * best.rows; z++) {
                double divided = 0;
                double copied = 0;
                for (int atom = 0; atom < atoms.length; atom++) {
                    double rows = (double) sizes[atom]
                            / ((holders[1] >> atom & 1) * (y - 1) + 1)
                            / ((holders[2] >> atom & 1) * (z - 1) + 1);
                    divided += (holders[0] >> atom & 1) * rows;
                    copied += (~holders[0] >> atom & 1) * rows;
                }
                double x = Math.ceil(divided / (load - copied));
                if (copied < load && x * y * z <= WORKERS && (divided + copied * x) * y * z < best.rows) {
                    best = new Fit(new int[] {(int) x, y, z}, (divided + copied * x) * y * z);
                }
            }
        }
        return best;
    }

    /** The busiest cell of the all-ordinary residual query, by really hashing its rows. */
    private long hashed(int[] shares) {
        long[][][] tiles = new long[atoms.length][][];
        for (int atom = 0; atom < atoms.length; atom++) {
            int first = shares[atoms[atom][0]];
            int second = variables == 1 ? 1 : shares[atoms[atom][1]];
            tiles[atom] = new long[first][second];
            for (Row row : tables.get(atom)) {
                if (type(row.first()) == 0 && (variables == 1 || type(row.second()) == 0)) {
                    long[] line = tiles[atom][bucket(row.first(), atoms[atom][0], first)];
                    line[variables == 1 ? 0 : bucket(row.second(), atoms[atom][1], second)]++;
                }
            }
        }
        long busiest = 0;
        for (int cell = 0; cell < shares[0] * shares[1] * shares[2]; cell++) {
            int[] point = {cell % shares[0], cell / shares[0] % shares[1], cell / shares[0] / shares[1]};
            long rows = 0;
            for (int atom = 0; atom < atoms.length; atom++) {
                rows += tiles[atom][point[atoms[atom][0]]][variables == 1 ? 0 : point[atoms[atom][1]]];
            }
            busiest = Math.max(busiest, rows);
        }
        return busiest;
    }

    private static int bucket(long key, int variable, int share) {
        return Hash.range(Hash.route(3 * key + variable), share);
    }

    private static long millis() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() / 1_000_000;
    }
}
