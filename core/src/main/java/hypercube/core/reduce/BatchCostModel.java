package hypercube.core.reduce;

import java.util.function.ToDoubleFunction;

/**
 * A rough forecast of a batch's time. Costs are in nanoseconds of one core, as measured at 96 million transfers on one
 * machine of 32 cores. It knows nothing of the network, of skew, of large results, or of what follows a query's joins.
 */
public final class BatchCostModel {
    private static final double LAYOUT_ROW = 700;

    /** For each row of the largest table, a reduction pays a little to scan, and more by how much it starts with. */
    private static final double SCANNED_ROW = 3;

    private static final double REVISED_ROW = 250;
    private static final double COVERED_ROW = 4;
    private static final double JOINED_ROW = 2500;

    /** Semi-joins without bounds leave most of the rows if every atom starts with this part of its table. */
    private static final double UNSELECTIVE = 0.5;

    private static final double STARTS_PER_SECOND = 25;

    private BatchCostModel() {}

    /** @param rows those of every copy */
    public static double layout(long rows) {
        return LAYOUT_ROW * rows;
    }

    /** @param rows those of every atom */
    public static double unreducedJoin(double rows) {
        return JOINED_ROW * rows;
    }

    /** A reduction from the layout itself, as a covering query's is. */
    public static double reduction(ReductionPlan plan, ToDoubleFunction<ReductionPlan.Relation> selectivity) {
        return (SCANNED_ROW + REVISED_ROW * Math.sqrt(plan.startingFraction(selectivity))) * largestTableRows(plan);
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
        return COVERED_ROW * largestTableRows(plan);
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
