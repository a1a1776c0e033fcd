package hypercube.store.catalog;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.store.TableDraft;
import java.util.Arrays;
import java.util.List;
import org.apache.spark.sql.catalyst.analysis.ResolveRowLevelCommandAssignments;
import org.apache.spark.sql.catalyst.analysis.RewriteDeleteFromTable;
import org.apache.spark.sql.catalyst.analysis.RewriteMergeIntoTable;
import org.apache.spark.sql.catalyst.analysis.RewriteUpdateTable;
import org.apache.spark.sql.catalyst.analysis.UnresolvedAttribute;
import org.apache.spark.sql.catalyst.plans.logical.Assignment;
import org.apache.spark.sql.catalyst.plans.logical.DeleteFromTable;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.MergeIntoTable;
import org.apache.spark.sql.catalyst.plans.logical.UpdateTable;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.sql.types.StructType;

/** The rules by which a DELETE, UPDATE or MERGE may read its table's {@link HiddenColumn}s, and may not set them. */
final class HiddenColumnRules {
    private HiddenColumnRules() {}

    private static boolean changesRows(LogicalPlan plan) {
        return plan instanceof DeleteFromTable || plan instanceof UpdateTable || plan instanceof MergeIntoTable;
    }

    /**
     * Rewrites a statement in the analyser's round that has resolved it. The next round would first add the hidden
     * columns to its table's output, and the rewrite would then take them for columns to be written.
     */
    static final class RewriteAtOnce extends Rule<LogicalPlan> {
        @Override
        public LogicalPlan apply(LogicalPlan plan) {
            if (!changesRows(plan)
                    || VersionCatalog.draft().isEmpty()
                    || !plan.resolved()
                    || !plan.children().head().metadataOutput().exists(plan.references()::contains)) {
                return plan;
            }
            LogicalPlan aligned = ResolveRowLevelCommandAssignments.apply(plan);
            return RewriteMergeIntoTable.apply(RewriteUpdateTable.apply(RewriteDeleteFromTable.apply(aligned)));
        }
    }

    /** Spark would pass over such an assignment in silence. */
    static final class RefuseAssignments extends Rule<LogicalPlan> {
        @Override
        public LogicalPlan apply(LogicalPlan plan) {
            if (changesRows(plan)) {
                VersionCatalog.draft().flatMap(TableDraft::found).ifPresent(table -> check(plan, table.schema()));
            }
            return plan;
        }

        private static void check(LogicalPlan statement, StructType table) {
            CorrelatedChoices.partsOf(statement.expressions()).forEach(part -> {
                if (part instanceof Assignment assignment && assignment.key() instanceof UnresolvedAttribute key) {
                    requireNotHidden(asJava(key.nameParts()), table);
                }
            });
        }

        private static void requireNotHidden(List<String> key, StructType table) {
            int last = key.size() - 1;
            boolean isOfStruct = key.subList(0, last).stream()
                    .anyMatch(part -> Arrays.stream(table.fieldNames()).anyMatch(column -> areSame(part, column)));
            for (HiddenColumn hidden : List.of(HiddenColumn.VERSION, HiddenColumn.FILE)) {
                String name = hidden.nameIn(table);
                if (!isOfStruct && areSame(key.get(last), name)) {
                    throw new CodedException(
                            ErrorCode.BAD_SQL,
                            "The hidden column %s cannot be set, since the store gives it its value. Leave it out."
                                    .formatted(name));
                }
            }
        }

        private static boolean areSame(String name, String other) {
            return (Boolean) SQLConf.get().resolver().apply(name, other);
        }
    }
}
