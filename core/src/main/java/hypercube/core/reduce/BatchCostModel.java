package hypercube.core.reduce;

import static hypercube.core.cost.UnitCosts.COVERED_ROW_NANOS;
import static hypercube.core.cost.UnitCosts.JOINED_ROW_NANOS;
import static hypercube.core.cost.UnitCosts.LAYOUT_ROW_NANOS;
import static hypercube.core.cost.UnitCosts.REVISED_ROW_NANOS;
import static hypercube.core.cost.UnitCosts.SCANNED_ROW_NANOS;
import static hypercube.core.cost.UnitCosts.STARTS_PER_SECOND;

import java.util.function.ToDoubleFunction;

/**
 * A rough forecast of a batch's time. Costs are in nanoseconds of one core. It knows nothing of the network, of skew,
 * of large results, or of what follows a query's joins.
 */
public final class BatchCostModel {
    /** Semi-joins without bounds leave most of the rows if every atom starts with this part of its table. */
    private static final double UNSELECTIVE = 0.5;

    private BatchCostModel() {}

    /** @param rows those of every copy */
    public static double layout(long rows) {
        return LAYOUT_ROW_NANOS * rows;
    }

    /** @param rows those of every atom */
    public static double unreducedJoin(double rows) {
        return JOINED_ROW_NANOS * rows;
    }

    /** A reduction from the layout itself, as a covering query's is. */
    public static double reduction(ReductionPlan plan, ToDoubleFunction<ReductionPlan.Relation> selectivity) {
        return (SCANNED_ROW_NANOS + REVISED_ROW_NANOS * Math.sqrt(plan.startingFraction(selectivity)))
                * largestTableRows(plan);
    }

    /** A block without a cover: its reduction, and the join of all its rows if nothing is likely to thin them. */
    public static double block(ReductionPlan plan, ToDoubleFunction<ReductionPlan.Relation> selectivity) {
        boolean isThinned = !plan.bounds().isEmpty() || plan.startingFraction(selectivity) < UNSELECTIVE;
        double rows = plan.leadingAtoms()
                .mapToObj(plan.atoms()::get)
                .mapToDouble(atom -> atom.tableRows() * selectivity.applyAsDouble(atom))
                .sum();
        return reduction(plan, selectivity) + (isThinned ? 0 : unreducedJoin(rows));
    }

    public static double coveredBlock(ReductionPlan plan) {
        return COVERED_ROW_NANOS * largestTableRows(plan);
    }

    /** The layout comes first. Then the queries take as long as the cores need, or as the gateway needs to start them. */
    public static double seconds(double layoutCost, double queriesCost, int queries, int cores) {
        double nanosPerSecond = 1e9 * cores;
        return layoutCost / nanosPerSecond + Math.max(queriesCost / nanosPerSecond, queries / STARTS_PER_SECOND);
    }

    private static long largestTableRows(ReductionPlan plan) {
        return plan.leadingAtoms()
                .mapToObj(plan.atoms()::get)
                .mapToLong(ReductionPlan.Relation::tableRows)
                .max()
                .orElseThrow();
    }
}
