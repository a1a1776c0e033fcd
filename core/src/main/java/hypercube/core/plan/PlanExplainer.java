package hypercube.core.plan;

import hypercube.core.join.JoinOrder;
import hypercube.core.query.JoinQuery;
import hypercube.core.route.BucketMap;
import hypercube.core.stats.KeyHistogram;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Says in plain words what a plan does beyond the textbook, what each optimisation saves, and what would save more. */
final class PlanExplainer {
    private static final int MAX_NAMED = 8;
    private static final double COSTLY_ROWS = 1e6;

    private final GridPartitioning partitioning;
    private final ShareAssignment shares;
    private final RelationStatistics statistics;
    private final JoinQuery query;
    private final JoinOrderOptimizer orderOptimizer;
    private final List<String> notes = new ArrayList<>();

    PlanExplainer(GridPartitioning partitioning, JoinOrderOptimizer orderOptimizer) {
        this.partitioning = partitioning;
        this.shares = partitioning.shares();
        this.statistics = shares.statistics();
        this.query = statistics.query();
        this.orderOptimizer = orderOptimizer;
    }

    List<String> all(JoinOrder order, OptionalInt workers) {
        savings();
        IntStream.range(0, shares.shares().length).forEach(this::heavyValues);
        notes.add(order.steps().stream()
                .filter(step -> !(step instanceof JoinOrder.Narrow))
                .map(this::describe)
                .collect(Collectors.joining(", ", "Each cell ", ".")));
        if (shares.rows() >= COSTLY_ROWS) {
            adviseBands();
        }
        // A grid that leaves workers idle ships few rows, and is no faster for it.
        double charged = workers.isPresent() ? shares.load() * workers.getAsInt() : shares.rows();
        if (charged >= COSTLY_ROWS && charged > 10 * orderOptimizer.pairwiseRows()) {
            notes.add(
                    "Advice: one round suits this join badly. Pair by pair it may ship only %,.0f rows, over all workers; try --pairwise."
                            .formatted(orderOptimizer.pairwiseRows()));
        }
        return notes;
    }

    private String describe(JoinOrder.Step step) {
        if (step instanceof JoinOrder.Scan scan) {
            return "scans " + query.atom(scan.atom()).name()
                    + (scan.seek() == null ? "" : " by " + scan.seek().name());
        }
        return "intersects " + query.variables().get(((JoinOrder.Intersect) step).variable());
    }

    private void savings() {
        GridScheme scheme = shares.scheme();
        List<String> bands = IntStream.range(0, shares.shares().length)
                .filter(index ->
                        scheme.dimensions().get(index) instanceof GridDimension.Bands && partitioning.share(index) > 1)
                .mapToObj(index -> ((GridDimension.Bands) scheme.dimensions().get(index))
                        .band()
                        .anchor()
                        .name())
                .toList();
        boolean shared = scheme.atomGroups().size() < query.size();
        if (bands.isEmpty() && !shared) {
            return;
        }
        int cells = (int) shares.cells();
        double rows = ShareSearch.best(statistics, new GridSchemeEnumerator(statistics, List.of()).separate(), cells)
                        .load()
                * cells;
        if (!bands.isEmpty()) {
            double banded = shared
                    ? ShareSearch.best(statistics, GridScheme.separate(query, unfolded(scheme)), cells)
                                    .load()
                            * cells
                    : shares.rows();
            notes.add("Bands of %s send a row only where it can meet the others: %s."
                    .formatted(String.join(" and ", bands), saving(rows, banded)));
            rows = banded;
        }
        if (shared) {
            notes.add("Folding sends a row to a cell once, however many atoms use it there: %s."
                    .formatted(saving(rows, shares.rows())));
        }
    }

    private static List<GridDimension> unfolded(GridScheme scheme) {
        List<GridDimension> dimensions = new ArrayList<>();
        for (GridDimension dimension : scheme.dimensions()) {
            if (dimension instanceof GridDimension.Keys keys) {
                keys.variables().forEach(variable -> dimensions.add(new GridDimension.Keys(List.of(variable))));
            } else {
                dimensions.add(dimension);
            }
        }
        return dimensions;
    }

    private static String saving(double before, double after) {
        return "about %,.0f rows instead of %,.0f".formatted(after, before);
    }

    private void heavyValues(int dimension) {
        if (partitioning.share(dimension) == 1
                || partitioning.buckets(dimension).isEmpty()) {
            return;
        }
        BucketMap buckets = partitioning.buckets(dimension).get();
        List<GridPartitioning.Side> sides = partitioning.sides(dimension);
        int named = 0;
        for (BucketMap.HeavySlot split :
                buckets.splits().subList(0, Math.min(MAX_NAMED, buckets.splits().size()))) {
            String spread = IntStream.range(0, sides.size())
                    .filter(side -> split.sides()[side] > 1)
                    .mapToObj(side -> "%s %d ways".formatted(atomName(sides.get(side)), split.sides()[side]))
                    .collect(Collectors.joining(" and "));
            notes.add("%s: split over %d buckets, spreading %s and copying the other atoms' matches."
                    .formatted(describe(sides, split.slot()), split.block().length, spread));
            named++;
        }
        if (buckets.splits().size() > named) {
            notes.add("%,d more heavy values are split likewise."
                    .formatted(buckets.splits().size() - named));
        }
        boolean weighed = buckets.bySlot().length == histogram(sides.get(0)).slots().length;
        if (weighed && shares.rows() > COSTLY_ROWS / 10) {
            sides.stream()
                    .flatMapToInt(this::heavySlots)
                    .filter(slot -> buckets.bySlot()[slot] >= 0)
                    .sorted()
                    .distinct()
                    .limit(MAX_NAMED - named)
                    .forEach(slot ->
                            notes.add(describe(sides, slot) + ": it fits one bucket, which gets fewer other values."));
        }
    }

    private IntStream heavySlots(GridPartitioning.Side side) {
        long[] slots = histogram(side).slots();
        double least = Math.max(
                0.05 * shares.load(), 0.01 * statistics.profile(atom(side)).rows());
        return IntStream.range(0, slots.length).filter(slot -> slots[slot] > least);
    }

    private String describe(List<GridPartitioning.Side> sides, int slot) {
        GridPartitioning.Side side = heaviest(sides, slot);
        int atom = atom(side);
        int position = statistics.position(atom, side.use().column());
        String value =
                histogram(side).name(slot).map(name -> "Heavy value " + name).orElse("A heavy value");
        String variable =
                query.variables().get(query.atom(atom).keys().get(position).variable());
        return "%s of %s is in %.2f%% of %s".formatted(value, variable, 100 * fraction(side, slot), atomName(side));
    }

    private GridPartitioning.Side heaviest(List<GridPartitioning.Side> sides, int slot) {
        GridPartitioning.Side heaviest = sides.get(0);
        for (GridPartitioning.Side side : sides) {
            heaviest = histogram(side).slots()[slot] > histogram(heaviest).slots()[slot] ? side : heaviest;
        }
        return heaviest;
    }

    private double fraction(GridPartitioning.Side side, int slot) {
        return histogram(side).slots()[slot] / statistics.profile(atom(side)).rows();
    }

    private KeyHistogram histogram(GridPartitioning.Side side) {
        return statistics
                .profile(atom(side))
                .histograms()
                .get(statistics.position(atom(side), side.use().column()));
    }

    private int atom(GridPartitioning.Side side) {
        return Long.numberOfTrailingZeros(shares.atoms(side.atomGroup()));
    }

    private String atomName(GridPartitioning.Side side) {
        return query.atom(atom(side)).name();
    }

    private void adviseBands() {
        double once = shares.atomGroups()
                .mapToDouble(atomGroup -> statistics.rows(shares.atoms(atomGroup)))
                .sum();
        boolean banded = shares.scheme().dimensions().stream().anyMatch(GridDimension.Bands.class::isInstance);
        if (!banded && shares.rows() > 6 * once) {
            notes.add(
                    ("Advice: keeping all the tables within a narrow window of one time or amount, as in t3.ts <= t1.ts"
                                    + " + INTERVAL 1 DAY after t1.ts < t2.ts < t3.ts, could ship up to %.0f times fewer rows.")
                            .formatted(shares.rows() / (2 * once)));
        }
    }
}
