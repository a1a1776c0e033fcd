package hypercube.core.plan;

import hypercube.core.join.JoinOrder;
import hypercube.core.join.TrieIndex;
import hypercube.core.query.JoinQuery;
import hypercube.core.stats.AtomStatistics;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Chooses a block's routing. Each {@link GridScheme} gets its best shares from {@link ShareSearch}; the close contenders
 * are cut to fit the data's skew; and the cheapest wins.
 */
public final class GridPlanner {
    private static final double SHIP_NANOS = 200;
    private static final double LOCAL_SHIP_NANOS = 100;
    /** What a region spends on a row beyond what the walk foresees, which knows no bands. */
    private static final double VISIT_NANOS = 15;

    private static final double REQUEST_NANOS = 100_000;
    private static final double CELL_NANOS = 5e6;
    /** A cell with more of the rows than this could not be fetched again within the ledger's slack. */
    private static final double MOST_IN_ONE_CELL = 0.45;

    /** A cell also keeps its packed blocks, and may be somewhat larger than planned. */
    private static final double PACKED_AND_SPARE = 2;

    private static final double WORTH_SHARING_AFTER_LOSS_ROWS = 300_000;

    private final JoinQuery query;
    private final RelationStatistics facts;
    private final OptimizerFeatures means;
    private final ClusterCapacity capacity;
    private final GridSchemeEnumerator layouts;
    private final JoinOrderOptimizer ordering;
    private final SpillCostModel overflow;
    private final Map<Long, Long> indexBytes = new HashMap<>();

    public GridPlanner(
            JoinQuery query, List<AtomStatistics> profiles, OptimizerFeatures means, ClusterCapacity capacity) {
        this.query = query;
        this.facts = new RelationStatistics(query, profiles);
        this.means = means;
        this.capacity = capacity;
        this.layouts = new GridSchemeEnumerator(facts, means.bands() ? BandSelector.among(facts) : List.of());
        var odds = new SelectivityEstimator(facts);
        this.ordering = new JoinOrderOptimizer(odds);
        this.overflow = new SpillCostModel(facts, odds, capacity);
    }

    /** About what {@link #plan} would ship, found quickly. */
    public double bytes() {
        return contenders(capacity.nominalWorkers()).get(0).bytes();
    }

    public GridPlan plan() {
        List<ShareAssignment> contenders = gridSizes()
                .mapToObj(this::contenders)
                .min(Comparator.comparingDouble(some -> cost(some.get(0))))
                .orElseThrow();
        GridPartitioning best = null;
        for (ShareAssignment shares : means.eager() ? List.of(fanciest(contenders)) : contenders) {
            if (best == null || cost(shares) < cost(best)) {
                GridPartitioning cuts = fitted(shares);
                best = best == null || cost(cuts) < cost(best) ? cuts : best;
            }
        }
        best = best.tuned();
        ShareAssignment shares = best.shares();
        JoinOrder order = ordering.best(shares);
        SpillCostModel.SpillStrategy way =
                fits(shares) ? null : overflow.cheapest(shares, order.atoms(query), forRecovery(shares));
        boolean piecewise = way != null && BucketRefinement.parts(shares.layout(), way.refinement()) > 1;
        return new GridPlan(
                query,
                new Grid(best, piecewise ? way.refinement() : forRecovery(shares)),
                way == null || way.slices() == 1 ? order : order.whileSifting(),
                namedShares(best),
                workNanos(shares),
                ordering.tuples(),
                (long) cellBytes(shares),
                (long) shares.tileBytes(),
                shares.bytes() / Math.max(1, shares.tileBytes()),
                piecewise,
                way == null ? 0 : way.slices(),
                new PlanExplainer(best, ordering).all(order, capacity.workers()));
    }

    private IntStream gridSizes() {
        if (capacity.workers().isPresent()) {
            return capacity.workers().stream();
        }
        int machines = capacity.machines();
        return IntStream.concat(
                        IntStream.iterate(machines, size -> size > 0, size -> size > 4 ? size / 2 : size - 1),
                        IntStream.of(2 * machines, 4 * machines))
                .distinct();
    }

    /** Each layout with its best shares, the cheapest first. */
    private List<ShareAssignment> contenders(int cells) {
        List<ShareAssignment> all = new ArrayList<>();
        all.add(ShareSearch.best(facts, layouts.separate(), cells));
        if (means.fold()) {
            Stream.concat(layouts.merged(all.get(0)).stream(), layouts.folded().stream())
                    .forEach(layout -> all.add(ShareSearch.best(facts, layout, cells)));
        }
        all.sort(Comparator.comparingDouble(this::cost));
        return all;
    }

    /** The most folded contender, with cells taken from the keys so that bands get some. */
    private ShareAssignment fanciest(List<ShareAssignment> contenders) {
        GridScheme layout = contenders.stream()
                .map(ShareAssignment::layout)
                .max(Comparator.comparingLong((GridScheme any) -> Long.bitCount(any.core())))
                .orElseThrow();
        int cells = capacity.nominalWorkers();
        int[] caps = layout.dimensions().stream()
                .mapToInt(dimension -> dimension instanceof GridDimension.Bands ? 1 : cells)
                .toArray();
        int bands = (int) IntStream.of(caps).filter(cap -> cap == 1).count();
        int each = (int) Math.min(4, Math.pow(cells, 1.0 / (bands + 1)));
        int[] shares = ShareSearch.best(facts, layout, cells / (int) Math.pow(each, bands), caps)
                .shares();
        Arrays.setAll(shares, dimension -> caps[dimension] == 1 ? each : shares[dimension]);
        return new ShareAssignment(facts, layout, shares);
    }

    /** A variable whose heavy values cost many copies may do better with a smaller share, so that is tried too. */
    private GridPartitioning fitted(ShareAssignment first) {
        GridPartitioning best = GridPartitioning.of(first, means);
        int cells = Math.max(capacity.workers().orElse(1), (int) first.cells());
        int[] caps = IntStream.of(first.shares()).map(share -> cells).toArray();
        GridPartitioning latest = best;
        for (int round = 0; round < 12 && !means.eager(); round++) {
            Optional<Integer> worst = latest.mostInflated();
            if (worst.isEmpty()) {
                break;
            }
            caps[worst.get()] = latest.shares().shares()[worst.get()] / 2;
            ShareAssignment shares = ShareSearch.best(facts, first.layout(), cells, caps);
            if (cost(shares) >= cost(best)) {
                break;
            }
            latest = GridPartitioning.of(shares, means);
            best = cost(latest) < cost(best) ? latest : best;
        }
        return best;
    }

    private double cost(GridPartitioning cuts) {
        return cost(cuts.shares()) * cuts.load() / cuts.shares().load();
    }

    /**
     * For given workers, the busiest one's rows. Otherwise time: the query's own, and what it takes from the others
     * that are running, which is why a query in the night gets a smaller grid than it would alone.
     */
    private double cost(ShareAssignment shares) {
        if (capacity.workers().isPresent()) {
            // Rows say nothing of what it costs to sift a cell that no key can refine.
            boolean refinable = shares.layout().dimensions().stream().anyMatch(GridDimension.Keys.class::isInstance);
            double stuck = refinable || query.variables().isEmpty() || fits(shares) ? 1 : 100;
            return stuck * shares.load() * (1 + 1e-6 * shares.layout().parties().size());
        }
        double work = workNanos(shares);
        double busiest = shares.load() / shares.rows();
        double waves = Math.ceil((double) shares.cells() / capacity.machines());
        double time = work * Math.max(busiest, shares.mostPoints()) * waves
                + work / capacity.machines() * (capacity.queries() - 0.75);
        double exposed = capacity.machines() >= 3 && busiest > MOST_IN_ONE_CELL ? 1000 * busiest : 1;
        return time * exposed;
    }

    private double workNanos(ShareAssignment shares) {
        double requests =
                capacity.machines() * Math.min(4.0, shares.layout().parties().size());
        double indexing = fits(shares)
                ? PartialJoinOrder.INDEX_NANOS * shares.indexed() + VISIT_NANOS * shares.visits()
                : overflow.cheapest(shares, ordering.atoms(), forRecovery(shares))
                        .nanos();
        return (capacity.machines() > 1 ? SHIP_NANOS : LOCAL_SHIP_NANOS) * shares.rows()
                + indexing
                + ordering.loopNanos(shares)
                + shares.cells() * (CELL_NANOS + REQUEST_NANOS * requests);
    }

    private boolean fits(ShareAssignment shares) {
        double atOnce = capacity.workers().isEmpty()
                ? 1
                : Math.min(capacity.cores(), Math.ceil((double) shares.cells() / capacity.machines()));
        return cellBytes(shares) * atOnce <= capacity.memoryBytes();
    }

    private double cellBytes(ShareAssignment shares) {
        return shares.parties()
                .mapToDouble(party -> shares.load(party)
                        * (PACKED_AND_SPARE * facts.rowBytes(shares.atoms(party))
                                + indexBytes.computeIfAbsent(
                                        shares.atoms(party), atoms -> TrieIndex.rowBytes(query, atoms))))
                .sum();
    }

    private int[] forRecovery(ShareAssignment shares) {
        boolean worthSharing = capacity.machines() > 3
                && capacity.queries() == 1
                && (shares.load() >= WORTH_SHARING_AFTER_LOSS_ROWS || means.eager());
        return BucketRefinement.finest(shares, !worthSharing ? 1 : capacity.machines() < 16 ? 8 : 32);
    }

    private Map<String, Integer> namedShares(GridPartitioning cuts) {
        Map<String, Integer> named = new LinkedHashMap<>();
        query.variables().forEach(variable -> named.put(variable, 1));
        List<GridDimension> dimensions = cuts.shares().layout().dimensions();
        IntStream.range(0, dimensions.size())
                .filter(dimension -> cuts.share(dimension) > 1)
                .forEach(dimension ->
                        dimensions.get(dimension).names(query).forEach(name -> named.put(name, cuts.share(dimension))));
        return named;
    }
}
