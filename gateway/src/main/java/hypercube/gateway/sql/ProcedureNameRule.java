package hypercube.gateway.sql;

import hypercube.store.catalog.VersionCatalog;
import java.util.List;
import java.util.Locale;
import org.apache.spark.sql.catalyst.analysis.UnresolvedProcedure;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.catalyst.trees.TreePattern;
import scala.jdk.javaapi.CollectionConverters;

/** Lets our procedures be called by their bare names while another catalog is the current one. */
final class ProcedureNameRule extends Rule<LogicalPlan> {
    @Override
    public LogicalPlan apply(LogicalPlan plan) {
        if (plan instanceof UnresolvedProcedure called && called.nameParts().size() == 1) {
            String name = called.nameParts().head();
            return GatewayCatalog.PROCEDURES.containsKey(name.toLowerCase(Locale.ROOT))
                    ? new UnresolvedProcedure(CollectionConverters.asScala(List.of(VersionCatalog.NAME, name))
                            .toSeq())
                    : plan;
        }
        return plan.containsPattern(TreePattern.UNRESOLVED_PROCEDURE()) ? plan.mapChildren(this::apply) : plan;
    }
}
