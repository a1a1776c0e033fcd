package hypercube.core.plan;

import hypercube.core.query.Atom;
import hypercube.core.query.JoinQuery;
import hypercube.core.report.JoinEstimate;
import hypercube.core.route.RoutingGroup;
import hypercube.core.shuffle.TileTotals;
import hypercube.core.stats.AtomStatistics;
import hypercube.core.stats.StatisticsCollector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Puts a block's estimate together from its statistics, its plan and its mappers' counts. */
public final class EstimateBuilder {
    private static final String RESERVE_NOTE =
            "Losing executors may cost over half of the rows, so the estimate has %,d in reserve.";

    private final StatisticsCollector collector;
    private final JoinQuery query;
    private final double[] statedRows;
    private final ClusterCapacity capacity;

    /** @param statedRows by atom, its rows under the query's own filters alone */
    public EstimateBuilder(StatisticsCollector collector, double[] statedRows, ClusterCapacity capacity) {
        this.collector = collector;
        this.query = collector.query();
        this.statedRows = statedRows;
        this.capacity = capacity;
    }

    /**
     * For a block whose rows all go to one cell.
     *
     * @param rows by atom
     * @param workers what the textbook's grid would have been laid out for
     * @param mayBeLost whether the cell may have to be fetched a second time, which the estimate must then leave room for
     */
    public static JoinEstimate ofOneCell(
            JoinQuery query, long[] rows, double[] statedRows, int workers, boolean mayBeLost) {
        long total = Arrays.stream(rows).sum();
        long reserve = mayBeLost ? (total + 2) / 3 : 0;
        List<String> notes = new ArrayList<>(List.of("So few rows are left that one task joins them all."));
        if (reserve > 0) {
            notes.add(RESERVE_NOTE.formatted(reserve));
        }
        var atoms = IntStream.range(0, query.size())
                .mapToObj(atom -> describe(query, atom, rows[atom], 1))
                .toList();
        double[] stated = IntStream.range(0, query.size())
                .mapToDouble(atom -> Math.max(rows[atom], statedRows[atom]))
                .toArray();
        return new JoinEstimate(
                1,
                1,
                unshared(query),
                atoms,
                total + reserve,
                total,
                textbookRows(query, stated, workers),
                0,
                0,
                notes);
    }

    /**
     * For a block whose first input stays where it is, while the others are copied to every executor.
     *
     * @param keys for each of the others, what it is joined by
     * @param rows by input. The first is a guess, and the others are ceilings
     * @param gatherings 1 if the copies go by way of the driver, and otherwise 0
     */
    public static JoinEstimate ofBroadcast(
            List<String> names, List<String> keys, long[] rows, int executors, int gatherings) {
        int copies = executors + gatherings;
        long copied = Arrays.stream(rows).skip(1).sum();
        Map<String, Integer> shares = new LinkedHashMap<>();
        keys.forEach(key -> shares.put(key, 1));
        var atoms = IntStream.range(0, rows.length)
                .mapToObj(input -> input == 0
                        ? new JoinEstimate.AtomEstimate(names.get(0), List.of(), rows[0], 0)
                        : new JoinEstimate.AtomEstimate(
                                names.get(input), List.of(keys.get(input - 1)), rows[input], copies))
                .toList();
        String note = "The largest input, %s, stays where it is, and the others are copied to each executor."
                .formatted(names.get(0));
        return new JoinEstimate(
                executors, executors, shares, atoms, copied * copies, copied, rows[0] + copied, 0, 1, List.of(note));
    }

    /** For a block in which some atom has no rows. */
    public JoinEstimate empty() {
        var notes = List.of("An input has no rows that can join, so nothing is shuffled.");
        return estimate(0, unshared(query), new double[query.size()], new long[1], notes);
    }

    /** @param announced the cells' rows, and any reserve for a loss */
    public JoinEstimate of(GridPlan plan, TileTotals totals, long[] cellRows, long announced) {
        long[] tileRows = totals.rows().values();
        long[] shipped = new long[tileRows.length];
        plan.grid().cells().stream()
                .flatMapToInt(cell -> IntStream.of(cell.productive(tileRows).tiles()))
                .forEach(tile -> shipped[tile] += tileRows[tile]);
        var statistics = new RelationStatistics(query, collector.profiles());
        double[] copies = new double[query.size()];
        for (RoutingGroup group : plan.grid().routing().groups()) {
            double rows = IntStream.of(group.firstTile())
                    .flatMap(first -> IntStream.range(first, first + group.refinement()))
                    .mapToLong(tile -> shipped[tile])
                    .sum();
            IntStream.of(JoinQuery.members(group.atoms()))
                    .forEach(atom -> copies[atom] = rows / statistics.rows(group.atoms()));
        }
        List<String> notes = new ArrayList<>(filterNotes());
        notes.addAll(plan.notes());
        if (plan.isRegionByRegion()) {
            notes.add("A cell is too large for memory, so its cores join one region at a time together.");
        } else if (plan.outOfCoreSlices() > 0) {
            notes.add("A cell is too large for memory, and is joined piece by piece.");
        }
        long reserve = announced - Arrays.stream(cellRows).sum();
        if (reserve > 0) {
            notes.add(RESERVE_NOTE.formatted(reserve));
        }
        return estimate(announced, plan.shares(), copies, cellRows, notes);
    }

    private List<String> filterNotes() {
        double stated = Arrays.stream(statedRows).sum();
        double counted =
                collector.unpruned().stream().mapToDouble(AtomStatistics::rows).sum();
        List<String> notes = new ArrayList<>();
        if (counted < 0.99 * stated) {
            notes.add("Filters derived from the conditions, and sending equal rows once, leave %,.0f of %,.0f rows."
                    .formatted(counted, stated));
        }
        if (collector.filters() > 0) {
            double pruned = collector.profiles().stream()
                    .mapToDouble(AtomStatistics::rows)
                    .sum();
            notes.add("Pruning by %d key filters, of %,d bytes over all workers, leaves %,.0f of %,.0f rows."
                    .formatted(collector.filters(), collector.filterBytes(), pruned, counted));
        }
        return notes;
    }

    private JoinEstimate estimate(
            long rows, Map<String, Integer> shares, double[] copies, long[] cellRows, List<String> notes) {
        int cells = cellRows.length;
        int workers = capacity.workers().orElse(cells);
        return new JoinEstimate(
                workers,
                cells,
                shares,
                IntStream.range(0, query.size())
                        .mapToObj(atom -> describe(
                                query,
                                atom,
                                Math.round(collector.profiles().get(atom).rows()),
                                copies[atom]))
                        .toList(),
                rows,
                Arrays.stream(cellRows).max().orElse(0),
                textbookRows(query, statedRows, capacity.workers().orElse(capacity.machines() * capacity.cores())),
                collector.bytes(),
                collector.passes(),
                notes);
    }

    private static Map<String, Integer> unshared(JoinQuery query) {
        Map<String, Integer> shares = new LinkedHashMap<>();
        query.variables().forEach(variable -> shares.put(variable, 1));
        return shares;
    }

    private static long textbookRows(JoinQuery query, double[] statedRows, int workers) {
        var sizes = new RelationStatistics(
                query,
                Arrays.stream(statedRows).mapToObj(AtomStatistics::ofSize).toList());
        GridScheme textbook = new GridSchemeEnumerator(sizes, List.of()).separate();
        return Math.round(ShareSearch.best(sizes, textbook, workers).rows());
    }

    private static JoinEstimate.AtomEstimate describe(JoinQuery query, int index, long rows, double copies) {
        Atom atom = query.atom(index);
        var variables = atom.keys().stream()
                .map(key -> query.variables().get(key.variable()))
                .toList();
        return new JoinEstimate.AtomEstimate(atom.name(), variables, rows, copies);
    }
}
