package hypercube.store.catalog;

import org.apache.spark.sql.catalyst.plans.logical.AnalysisHelper;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.rules.Rule;
import scala.runtime.AbstractPartialFunction;

/**
 * Gives the stored views that a DataFrame remembers their present definitions before {@code since} rewrites them, after
 * which {@link ViewBinding} could only refuse one that has been replaced.
 */
final class RefreshViewsForSince extends Rule<LogicalPlan> {
    /** The operator's class is in a module that the store does not depend on. */
    private static final String SINCE = "Since";

    @Override
    public LogicalPlan apply(LogicalPlan plan) {
        return plan.resolved() && holdsSince(plan)
                ? AnalysisHelper.allowInvokingTransformsInAnalyzer(
                        () -> plan.transformDownWithSubqueries(new Refresh()))
                : plan;
    }

    private static boolean holdsSince(LogicalPlan plan) {
        return plan.exists(
                step -> step.nodeName().equals(SINCE) || step.subqueries().exists(RefreshViewsForSince::holdsSince));
    }

    private static final class Refresh extends AbstractPartialFunction<LogicalPlan, LogicalPlan> {
        @Override
        public boolean isDefinedAt(LogicalPlan plan) {
            return ViewBinding.isView(plan);
        }

        @Override
        public LogicalPlan apply(LogicalPlan view) {
            return ViewBinding.refreshed(view);
        }
    }
}
