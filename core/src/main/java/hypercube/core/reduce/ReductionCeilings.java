package hypercube.core.reduce;

import hypercube.core.report.ReductionFigures;
import java.util.Optional;

/**
 * Bounds a reduction before its first pass. The bounds follow from the plan and the tables' sizes alone, so they hold for
 * any data, and most reductions stay far below them.
 */
public final class ReductionCeilings {
    private ReductionCeilings() {}

    /**
     * A query with a cover may be the one for which the cover is reduced. If that or its own reduction then raises an
     * error, it is reduced once more, alone.
     */
    public static ReductionFigures of(ReductionPlan plan, Optional<CoveringQuery> cover, int shards) {
        ReductionFigures own = of(plan, shards);
        return cover.map(covering ->
                        own.plus(of(covering.plan(), shards).plus(own).withoutRows()))
                .orElse(own);
    }

    /** A pass has at most one transfer for each copy that the plan uses. */
    static ReductionFigures of(ReductionPlan plan, int shards) {
        long bytesPerPass = plan.usedCopies()
                .mapToLong(rows ->
                        TwinMessages.mostBytes(plan.atoms().get(rows.atom()).tableRows(), shards))
                .sum();
        long rows = plan.atoms().stream()
                .mapToLong(ReductionPlan.Relation::tableRows)
                .sum();
        int passes = plan.mostPasses();
        return new ReductionFigures(rows, passes, passes * bytesPerPass);
    }
}
