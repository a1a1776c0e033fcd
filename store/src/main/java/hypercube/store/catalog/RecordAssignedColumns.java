package hypercube.store.catalog;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import hypercube.store.TableDraft;
import java.util.List;
import org.apache.spark.sql.catalyst.analysis.UnresolvedAttribute;
import org.apache.spark.sql.catalyst.plans.logical.Assignment;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.MergeIntoTable;
import org.apache.spark.sql.catalyst.plans.logical.UpdateAction;
import org.apache.spark.sql.catalyst.plans.logical.UpdateStarAction;
import org.apache.spark.sql.catalyst.plans.logical.UpdateTable;
import org.apache.spark.sql.catalyst.rules.Rule;
import scala.collection.immutable.Seq;
import scala.runtime.BoxedUnit;

/**
 * Tells the draft which columns an UPDATE or MERGE assigns to. It reads the statement as it is written, since Spark goes
 * on to assign every other column to itself.
 */
final class RecordAssignedColumns extends Rule<LogicalPlan> {
    @Override
    public LogicalPlan apply(LogicalPlan plan) {
        VersionCatalog.draft()
                .ifPresent(draft -> plan.foreach(step -> {
                    record(step, draft);
                    return BoxedUnit.UNIT;
                }));
        return plan;
    }

    private static void record(LogicalPlan step, TableDraft draft) {
        if (step instanceof UpdateTable update) {
            record(update.assignments(), draft);
        } else if (step instanceof MergeIntoTable merge) {
            for (var action : asJava(merge.expressions())) {
                if (action instanceof UpdateAction update) {
                    record(update.assignments(), draft);
                } else if (action instanceof UpdateStarAction) {
                    columnsOf(draft).forEach(draft::assigns);
                }
            }
        }
    }

    /** A key may have the table's name before the column's, and a field's after it. */
    private static void record(Seq<Assignment> assignments, TableDraft draft) {
        for (Assignment assignment : asJava(assignments)) {
            if (assignment.key() instanceof UnresolvedAttribute key) {
                columnsOf(draft).stream()
                        .filter(column -> asJava(key.nameParts()).stream().anyMatch(column::equalsIgnoreCase))
                        .forEach(draft::assigns);
            }
        }
    }

    private static List<String> columnsOf(TableDraft draft) {
        return draft.found().map(table -> List.of(table.schema().fieldNames())).orElse(List.of());
    }
}
