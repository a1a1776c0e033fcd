package hypercube.spark.graph;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.RowFactory;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.types.StructType;

/** Transfers with loops, parallel edges, NULLs and hubs, and the answers that a walk of every simple path gives. */
public final class RandomGraph {
    public static final int BALLAST = 20_000;

    private record Transfer(int id, Integer src, Integer dst, Integer day) {}

    /** @param limit the most hops that may leave an account which is followed */
    public record Search(
            List<Integer> from, List<Integer> to, int maxLength, boolean isTimed, String direction, int limit) {
        public static final int NO_LIMIT = Integer.MAX_VALUE;
    }

    private final List<Transfer> transfers;
    private final boolean isText;

    public RandomGraph(long seed, int accounts, int rows, boolean isText) {
        var random = new Random(seed);
        this.isText = isText;
        this.transfers = IntStream.range(0, rows)
                .mapToObj(id -> new Transfer(
                        id,
                        accountOf(random, accounts),
                        accountOf(random, accounts),
                        random.nextInt(15) == 0 ? null : Integer.valueOf(random.nextInt(12) - 3)))
                .toList();
    }

    private static Integer accountOf(Random random, int accounts) {
        int kind = random.nextInt(30);
        return kind == 0 ? null : Integer.valueOf(random.nextInt(kind < 4 ? 2 : accounts));
    }

    public void defineIn(SparkSession spark, String view, int partitions) {
        var rows = transfers.stream()
                .map(own -> RowFactory.create(own.id, shown(own.src), shown(own.dst), own.day))
                .toList();
        var schema = StructType.fromDDL("id INT, src %1$s, dst %1$s, day INT".formatted(isText ? "STRING" : "INT"));
        var table = spark.createDataFrame(rows, schema);
        table.repartition(partitions, table.col("id")).createOrReplaceTempView(view);
    }

    /** Also defines VIEW_with_ballast. No search meets its further transfers, but they make a shuffle of all too dear. */
    public void defineWithBallast(SparkSession spark, String view, int partitions) {
        defineIn(spark, view, partitions);
        String account = isText ? "'ballast'" : "-1";
        var table = spark.sql("FROM %1$s UNION ALL SELECT int(-1 - id), %2$s, %2$s, 0 FROM range(0, %3$d, 1, 1)"
                .formatted(view, account, BALLAST));
        table.repartition(partitions, table.col("id")).createOrReplaceTempView(view + "_with_ballast");
    }

    public String call(String function, String view, Search search) {
        return "FROM %s(TABLE(%s), 'src', 'dst', from => %s, to => %s, max_length => %d, time => %s, direction => '%s', max_fanout => %s)"
                .formatted(
                        function,
                        view,
                        "TABLE(SELECT explode(%s))".formatted(array(search.from)),
                        search.to == null ? "NULL" : array(search.to),
                        search.maxLength,
                        search.isTimed ? "'day'" : "NULL",
                        search.direction,
                        search.limit == Search.NO_LIMIT ? "NULL" : search.limit);
    }

    public void assertReach(Search search, List<Row> rows) {
        assertEquals(
                expected(search),
                sorted(rows.stream().map(row -> line(row.get(0), row.get(1), row.getInt(2), isHub(row)))));
    }

    public void assertShortestPaths(Search search, List<Row> rows) {
        for (Row row : rows) {
            List<Object> accounts = row.getList(1);
            List<Row> hops = row.getList(2);
            assertEquals(
                    List.of(row.getInt(0) + 1, row.getInt(0)),
                    List.of(Set.copyOf(accounts).size(), hops.size()));
            Transfer before = null;
            for (int at = 0; at < hops.size(); at++) {
                Transfer taken = transfers.get(hops.get(at).getInt(0));
                assertEquals(RowFactory.create(taken.id, shown(taken.src), shown(taken.dst), taken.day), hops.get(at));
                Object left = accounts.get(at);
                Object reached = accounts.get(at + 1);
                assertTrue(
                        ways(taken, search.direction)
                                        .anyMatch(way -> shown(way.src).equals(left)
                                                && shown(way.dst).equals(reached))
                                && (before == null
                                        || follows(search, before, taken)
                                                && !isHub(numberOf(left), search.direction, search.limit)),
                        row::toString);
                before = taken;
            }
        }
        assertEquals(
                expected(search),
                sorted(rows.stream()
                        .map(row -> line(
                                row.getList(1).get(0), row.getList(1).get(row.getInt(0)), row.getInt(0), isHub(row)))));
    }

    public void assertComponents(int limit, List<Row> rows) {
        var hops = hops("both");
        Map<Integer, String> least = new HashMap<>();
        hops.forEach(hop -> least.put(hop.src, orderedName(hop.src)));
        var links = hops.stream()
                .filter(hop -> !isHub(hop.src, "both", limit) && !isHub(hop.dst, "both", limit))
                .toList();
        for (int pass = 0; pass < least.size(); pass++) {
            links.forEach(hop ->
                    least.merge(hop.dst, least.get(hop.src), (one, other) -> one.compareTo(other) < 0 ? one : other));
        }
        assertEquals(
                sorted(least.keySet().stream()
                        .map(own -> line(shown(own), least.get(own), 0, isHub(own, "both", limit)))),
                sorted(rows.stream().map(row -> line(row.get(0), orderedName(numberOf(row.get(1))), 0, isHub(row)))));
    }

    private List<String> expected(Search search) {
        List<String> lines = new ArrayList<>();
        var leaving = hops(search.direction).stream().collect(Collectors.groupingBy(Transfer::src));
        for (int start : new HashSet<>(search.from)) {
            Map<Integer, Integer> lengths = new TreeMap<>();
            walk(search, leaving, List.of(start), null, lengths);
            int farthest = search.to == null
                    ? search.maxLength
                    : search.to.stream()
                            .filter(target -> target != start)
                            .map(target -> lengths.getOrDefault(target, search.maxLength))
                            .max(Comparator.naturalOrder())
                            .orElse(0);
            lengths.forEach((account, length) -> {
                boolean isHub = isHub(account, search.direction, search.limit);
                if (length <= farthest && (isHub || search.to == null || search.to.contains(account))) {
                    lines.add(line(shown(start), shown(account), length, isHub));
                }
            });
        }
        return sorted(lines.stream());
    }

    private void walk(
            Search search,
            Map<Integer, List<Transfer>> leaving,
            List<Integer> path,
            Transfer last,
            Map<Integer, Integer> lengths) {
        for (Transfer hop : leaving.getOrDefault(path.get(path.size() - 1), List.of())) {
            if (!path.contains(hop.dst) && (last == null || follows(search, last, hop))) {
                lengths.merge(hop.dst, path.size(), Math::min);
                if (path.size() < search.maxLength
                        && fanout(leaving.getOrDefault(hop.dst, List.of())) <= search.limit) {
                    walk(
                            search,
                            leaving,
                            Stream.concat(path.stream(), Stream.of(hop.dst)).toList(),
                            hop,
                            lengths);
                }
            }
        }
    }

    private static boolean follows(Search search, Transfer before, Transfer next) {
        return !search.isTimed
                || before.day != null
                        && next.day != null
                        && (search.direction.equals("backward") ? next.day < before.day : next.day > before.day);
    }

    private boolean isHub(int account, String direction, int limit) {
        return limit != Search.NO_LIMIT
                && fanout(hops(direction).stream()
                                .filter(hop -> hop.src == account)
                                .toList())
                        > limit;
    }

    private static long fanout(List<Transfer> leaving) {
        return leaving.stream().filter(hop -> !hop.src.equals(hop.dst)).count();
    }

    private List<Transfer> hops(String direction) {
        return transfers.stream().flatMap(own -> ways(own, direction)).toList();
    }

    private static Stream<Transfer> ways(Transfer own, String direction) {
        var turned = new Transfer(own.id, own.dst, own.src, own.day);
        return Stream.of(direction.equals("backward") ? null : own, direction.equals("forward") ? null : turned)
                .filter(way -> way != null && way.src != null && way.dst != null);
    }

    private static boolean isHub(Row row) {
        return List.of(row.schema().fieldNames()).contains("is_hub") && row.<Boolean>getAs("is_hub");
    }

    private Object shown(Integer account) {
        return account != null && isText ? "n" + account : account;
    }

    private static int numberOf(Object account) {
        return Integer.parseInt(account.toString().replace("n", ""));
    }

    /** Sorts as the account does in SQL. */
    private String orderedName(int account) {
        return (isText ? "n%d" : "%06d").formatted(account);
    }

    private String array(List<Integer> accounts) {
        return accounts.stream()
                .map(own -> isText ? "'n" + own + "'" : own.toString())
                .collect(Collectors.joining(", ", "array(NULL, ", ")"));
    }

    private static String line(Object start, Object account, int length, boolean isHub) {
        return start + " " + account + " " + length + (isHub ? " hub" : "");
    }

    private static List<String> sorted(Stream<String> lines) {
        return lines.sorted().toList();
    }
}
