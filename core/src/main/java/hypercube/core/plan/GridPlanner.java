package hypercube.core.plan;

import hypercube.core.join.JoinOrder;
import hypercube.core.query.JoinQuery;
import hypercube.core.stats.AtomStatistics;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Chooses a block's routing. Each {@link GridScheme} gets its best shares from {@link ShareSearch}; the close contenders
 * are cut to fit the data's skew; and the cheapest wins.
 */
public final class GridPlanner {
    private static final double SHIP_NANOS = 200;
    private static final double LOCAL_SHIP_NANOS = 100;

    private static final double REQUEST_NANOS = 100_000;
    private static final double CELL_NANOS = 5e6;
    /** A cell with more of the rows than this could not be fetched again within the retry budget. */
    private static final double MOST_IN_ONE_CELL = 0.45;

    private static final double WORTH_SHARING_AFTER_LOSS_ROWS = 300_000;

    /** A round is long if shipping each atom's rows once would keep every core busy for this time. */
    private static final double LONG_ROUND_NANOS = 500e6;

    /** How many queries a long round is taken to share the machines with, itself included. */
    private static final int QUERIES_DURING_LONG_ROUND = 2;

    private final JoinQuery query;
    private final RelationStatistics statistics;
    private final OptimizerFeatures features;
    private final ClusterCapacity capacity;

    /** A long round outlasts the queries that are running now, so its plan must not depend on them. */
    private final boolean isLong;

    private final GridSchemeEnumerator schemes;
    private final JoinOrderOptimizer orderOptimizer;
    private final SpillCostModel spillCosts;

    public GridPlanner(
            JoinQuery query, List<AtomStatistics> profiles, OptimizerFeatures features, ClusterCapacity capacity) {
        this.query = query;
        this.statistics = new RelationStatistics(query, profiles);
        this.features = features;
        this.capacity = capacity;
        this.isLong = SHIP_NANOS
                        * capacity.load()
                        * profiles.stream().mapToDouble(AtomStatistics::rows).sum()
                > LONG_ROUND_NANOS * capacity.machines() * capacity.cores();
        this.schemes =
                new GridSchemeEnumerator(statistics, features.bands() ? BandSelector.among(statistics) : List.of());
        var selectivity = new SelectivityEstimator(statistics);
        this.orderOptimizer = new JoinOrderOptimizer(selectivity);
        this.spillCosts = new SpillCostModel(statistics, selectivity, capacity);
    }

    /** The loops for a join that is not cut into cells at all. */
    public static JoinOrder orderOfOneCell(JoinQuery query, List<AtomStatistics> profiles) {
        return new JoinOrderOptimizer(new SelectivityEstimator(new RelationStatistics(query, profiles))).forOneThread();
    }

    /** About what {@link #plan} would ship, found quickly. */
    public double bytes() {
        return contenders(capacity.nominalWorkers()).get(0).bytes();
    }

    public GridPlan plan() {
        List<ShareAssignment> contenders = gridSizes()
                .mapToObj(this::contendersOnAllWorkers)
                .min(Comparator.comparingDouble(some -> cost(some.get(0))))
                .orElseThrow();
        GridPartitioning best = null;
        for (ShareAssignment shares : features.eager() ? List.of(fanciest(contenders)) : contenders) {
            if (best == null || cost(shares) < cost(best)) {
                GridPartitioning partitioning = fitted(shares);
                best = best == null || cost(partitioning) < cost(best) ? partitioning : best;
            }
        }
        best = best.tuned();
        ShareAssignment shares = best.shares();
        JoinOrder order = orderOptimizer.best(shares);
        SpillCostModel.SpillStrategy strategy =
                fits(shares) ? null : spillCosts.cheapest(shares, order.atoms(query), forRecovery(shares));
        boolean piecewise = strategy != null && BucketRefinement.parts(shares.scheme(), strategy.refinement()) > 1;
        return new GridPlan(
                query,
                new Grid(best, piecewise ? strategy.refinement() : forRecovery(shares)),
                strategy != null && strategy.sifts() ? order.whileSifting() : order,
                namedShares(best),
                workNanos(shares),
                orderOptimizer.tuples(),
                (long) spillCosts.cellBytes(shares),
                (long) shares.tileBytes(),
                shares.bytes() / Math.max(1, shares.tileBytes()),
                piecewise,
                strategy == null ? 0 : strategy.slices(),
                new PlanExplainer(best, orderOptimizer).all(order, capacity.workers()));
    }

    /** No plan has more cells than this. */
    public static int mostCells(OptionalInt workers, int machines) {
        return workers.orElse(4 * machines);
    }

    private IntStream gridSizes() {
        if (capacity.workers().isPresent()) {
            return capacity.workers().stream();
        }
        int machines = capacity.machines();
        return IntStream.concat(
                        IntStream.iterate(machines, size -> size > 0, size -> size > 4 ? size / 2 : size - 1),
                        IntStream.of(2 * machines, mostCells(capacity.workers(), machines)))
                .distinct();
    }

    /** Each scheme with its best shares, the cheapest first. */
    private List<ShareAssignment> contenders(int cells) {
        List<ShareAssignment> all = new ArrayList<>();
        all.add(ShareSearch.best(statistics, schemes.separate(), cells));
        if (features.fold()) {
            Stream.concat(schemes.merged(all.get(0)).stream(), schemes.folded().stream())
                    .forEach(scheme -> all.add(ShareSearch.best(statistics, scheme, cells)));
        }
        all.sort(Comparator.comparingDouble(this::cost));
        return all;
    }

    /**
     * The same, with a finer fold if the best one leaves workers idle. A short round would not repay the search, and cells
     * that do not fit are better joined by their regions, of which a packed one has more.
     */
    private List<ShareAssignment> contendersOnAllWorkers(int cells) {
        List<ShareAssignment> all = contenders(cells);
        if (cells == capacity.nominalWorkers() && (isLong || capacity.workers().isPresent())) {
            FinerFold.ofFirstFold(all, cells).filter(this::fits).ifPresent(all::add);
            all.sort(Comparator.comparingDouble(this::cost));
        }
        return all;
    }

    /** The most folded contender, with cells taken from the keys so that bands get some. */
    private ShareAssignment fanciest(List<ShareAssignment> contenders) {
        GridScheme scheme = contenders.stream()
                .map(ShareAssignment::scheme)
                .max(Comparator.comparingLong((GridScheme any) -> Long.bitCount(any.core())))
                .orElseThrow();
        int cells = capacity.nominalWorkers();
        int[] caps = scheme.dimensions().stream()
                .mapToInt(dimension -> dimension instanceof GridDimension.Bands ? 1 : cells)
                .toArray();
        int bands = (int) IntStream.of(caps).filter(cap -> cap == 1).count();
        int each = (int) Math.min(4, Math.pow(cells, 1.0 / (bands + 1)));
        int[] shares = ShareSearch.best(statistics, scheme, cells / (int) Math.pow(each, bands), caps)
                .shares();
        Arrays.setAll(shares, dimension -> caps[dimension] == 1 ? each : shares[dimension]);
        return new ShareAssignment(statistics, scheme, shares);
    }

    /** A variable whose heavy values cost many copies may do better with a smaller share, so that is tried too. */
    private GridPartitioning fitted(ShareAssignment first) {
        GridPartitioning best = GridPartitioning.of(first, features);
        int cells = Math.max(capacity.workers().orElse(1), (int) first.cells());
        int[] caps = IntStream.of(first.shares()).map(share -> cells).toArray();
        GridPartitioning latest = best;
        for (int round = 0; round < 12 && !features.eager(); round++) {
            Optional<Integer> worst = latest.mostInflated();
            if (worst.isEmpty()) {
                break;
            }
            caps[worst.get()] = latest.shares().shares()[worst.get()] / 2;
            ShareAssignment shares = ShareSearch.best(statistics, first.scheme(), cells, caps);
            if (cost(shares) >= cost(best)) {
                break;
            }
            latest = GridPartitioning.of(shares, features);
            best = cost(latest) < cost(best) ? latest : best;
        }
        return best;
    }

    private double cost(GridPartitioning partitioning) {
        return cost(partitioning.shares())
                * partitioning.load()
                / partitioning.shares().load();
    }

    /**
     * For given workers, the busiest one's rows. Otherwise time: the query's own, and what it takes from the others
     * that are running, which is why a query in a batch gets a smaller grid than it would alone.
     */
    private double cost(ShareAssignment shares) {
        if (capacity.workers().isPresent()) {
            // Rows say nothing of what it costs to join a cell out of core when no key can refine it.
            boolean refinable = shares.scheme().dimensions().stream().anyMatch(GridDimension.Keys.class::isInstance);
            double stuck = refinable || query.variables().isEmpty() || fits(shares) ? 1 : 100;
            return stuck
                    * shares.load()
                    * (1 + 1e-6 * shares.scheme().atomGroups().size());
        }
        double work = workNanos(shares);
        double busiest = shares.load() / shares.rows();
        double waves = Math.ceil((double) shares.cells() / capacity.machines());
        double time = work * Math.max(busiest, shares.mostPoints()) * waves
                + work / capacity.machines() * ((isLong ? QUERIES_DURING_LONG_ROUND : capacity.queries()) - 0.75);
        double exposed = capacity.machines() >= 3 && busiest > MOST_IN_ONE_CELL ? 1000 * busiest : 1;
        return time * exposed;
    }

    private double workNanos(ShareAssignment shares) {
        double requests =
                capacity.machines() * Math.min(4.0, shares.scheme().atomGroups().size());
        double indexing = fits(shares)
                ? JoinOrderCost.INDEX_NANOS * shares.indexed() + JoinOrderCost.VISIT_NANOS * shares.visits()
                : spillCosts
                        .cheapest(shares, orderOptimizer.atoms(), forRecovery(shares))
                        .nanos();
        double ofRows = (capacity.machines() > 1 ? SHIP_NANOS : LOCAL_SHIP_NANOS) * shares.rows()
                + indexing
                + orderOptimizer.loopNanos(shares);
        return capacity.load() * ofRows + shares.cells() * (CELL_NANOS + REQUEST_NANOS * requests);
    }

    /**
     * Whether whole cells fit in memory. A short round in a crowd leaves room for another's. Cells that do not fit may
     * plan with all the memory, since the scheduler charges a round for its whole cells.
     */
    private boolean fits(ShareAssignment shares) {
        double atOnce = capacity.workers().isPresent()
                ? Math.ceil((double) shares.cells() / capacity.machines())
                : isInCrowd() ? 2 : 1;
        return spillCosts.cellBytes(shares) * Math.min(capacity.cores(), atOnce) <= capacity.memoryBytes()
                && spillCosts.fitsArrays(
                        shares, BucketRefinement.steps(shares, 1).findFirst().orElseThrow());
    }

    private boolean isInCrowd() {
        return !isLong && capacity.queries() > 1;
    }

    private int[] forRecovery(ShareAssignment shares) {
        boolean worthSharing = capacity.machines() > 3
                && !isInCrowd()
                && (shares.load() >= WORTH_SHARING_AFTER_LOSS_ROWS || features.eager());
        return BucketRefinement.finest(shares, !worthSharing ? 1 : capacity.machines() < 16 ? 8 : 32);
    }

    private Map<String, Integer> namedShares(GridPartitioning partitioning) {
        Map<String, Integer> named = new LinkedHashMap<>();
        query.variables().forEach(variable -> named.put(variable, 1));
        List<GridDimension> dimensions = partitioning.shares().scheme().dimensions();
        IntStream.range(0, dimensions.size())
                .filter(dimension -> partitioning.share(dimension) > 1)
                .forEach(dimension -> dimensions
                        .get(dimension)
                        .names(query)
                        .forEach(name -> named.put(name, partitioning.share(dimension))));
        return named;
    }
}
