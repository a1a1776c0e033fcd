package hypercube.core.reduce;

import hypercube.core.layout.LocalLayout.TableSummary;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** Chooses the covering queries that are likely to pay for a batch, and finds each query's. */
public final class CoverSelector {
    private static final int FEWEST_MEMBERS = 3;

    /** A query that starts from less of its table than this costs little more than it would with a cover. */
    private static final double CHEAP_FRACTION = 2e-3;

    /** A table beside the core leads the reduction if it is so many times as selective. */
    private static final double LEADS = 4;

    private final ToDoubleFunction<ReductionPlan.Relation> selectivity;
    private final boolean isEager;
    private final Map<CoveringQuery.Form, CoveringQuery> covers = new LinkedHashMap<>();

    /**
     * @param selectivity about what part of its table passes an atom's own filters. Several threads ask it at once
     * @param limits for the covers' reductions
     * @param isEager whether to cover any two similar queries, whatever it costs
     */
    public CoverSelector(
            List<ReductionPlan> batch,
            ToDoubleFunction<ReductionPlan.Relation> selectivity,
            ReductionPlan.Limits limits,
            List<TableSummary> tables,
            boolean isEager) {
        this.selectivity = selectivity;
        this.isEager = isEager;
        batch.parallelStream()
                .filter(query -> !query.hasBudget() && isCostly(query))
                .map(CoveringQuery::coreOf)
                .filter(core -> !core.links().isEmpty())
                .collect(Collectors.groupingBy(CoveringQuery::formOf, LinkedHashMap::new, Collectors.toList()))
                .forEach((form, cores) -> {
                    var cover = new CoveringQuery(cores, limits, tables);
                    if (isEager ? cores.size() > 1 : pays(cover, cores)) {
                        covers.put(form, cover);
                    }
                });
    }

    public List<CoveringQuery> covers() {
        return List.copyOf(covers.values());
    }

    /**
     * One that the query implies: that of its own form, or else the strictest of the others, which the batch reduces in any
     * case. The query need not be of the batch. See journal/decisions/borrowed-covers.md.
     */
    public Optional<CoveringQuery> coverFor(ReductionPlan query) {
        ReductionPlan core = CoveringQuery.coreOf(query);
        List<CoveringQuery> implied = covers.values().stream()
                .filter(cover -> cover.isImpliedBy(core))
                .toList();
        if (implied.isEmpty() || query.hasBudget() || !isEager && start(query) < CHEAP_FRACTION) {
            return Optional.empty();
        }
        CoveringQuery own = covers.get(CoveringQuery.formOf(core));
        return implied.stream()
                .max(Comparator.<CoveringQuery, Boolean>comparing(cover -> cover == own)
                        .thenComparingLong(cover -> implied.stream()
                                .filter(other -> other.isImpliedBy(cover.plan()))
                                .count())
                        .thenComparingDouble(cover -> -start(cover.plan())));
    }

    /** About how many of the table's rows pass the atom's own filters. A reduction under a cover sees only the cover's. */
    public long filteredRows(ReductionPlan.Relation atom) {
        return Math.round(selectivity.applyAsDouble(atom) * atom.tableRows());
    }

    /** A reduction costs about in proportion to the rows that it starts from. */
    private boolean pays(CoveringQuery cover, List<ReductionPlan> cores) {
        return cores.size() >= FEWEST_MEMBERS
                && cover.limitsAnything()
                && 2 * start(cover.plan())
                        <= cores.stream().mapToDouble(this::start).sum();
    }

    private boolean isCostly(ReductionPlan query) {
        return isEager || start(query) >= Math.max(CHEAP_FRACTION, start(CoveringQuery.coreOf(query)) / LEADS);
    }

    private double start(ReductionPlan plan) {
        return plan.startingFraction(selectivity);
    }
}
