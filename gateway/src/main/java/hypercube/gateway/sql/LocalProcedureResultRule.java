package hypercube.gateway.sql;

import org.apache.spark.sql.catalyst.plans.logical.CommandResult;
import org.apache.spark.sql.catalyst.plans.logical.LocalRelation;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.rules.Rule;
import scala.Option;

/** Makes a call's answer plain local rows. Connect would otherwise send them through an executor, and wait for one. */
final class LocalProcedureResultRule extends Rule<LogicalPlan> {
    @Override
    public LogicalPlan apply(LogicalPlan plan) {
        return plan instanceof CommandResult answer
                ? new LocalRelation(answer.output(), answer.rows(), false, Option.empty())
                : plan.mapChildren(this::apply);
    }
}
