package hypercube.gateway.access;

import java.util.Set;
import org.apache.spark.sql.catalyst.analysis.LocalTempView$;
import org.apache.spark.sql.catalyst.analysis.UnresolvedIdentifier;
import org.apache.spark.sql.catalyst.analysis.UnresolvedRelation;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.execution.command.CreateSQLFunctionCommand;
import org.apache.spark.sql.execution.command.CreateViewCommand;
import org.apache.spark.sql.execution.command.ResetCommand;
import org.apache.spark.sql.execution.command.SetCommand;

/**
 * The SQL that an analyst may send. It looks at what the parser made, before anything is resolved or run, and refuses
 * every operator that is not named here, so that what a new Spark adds starts out forbidden.
 */
public final class StatementGuard {
    private static final Set<String> ALLOWED = Set.of("""
            Aggregate Deduplicate Distinct Except Filter Generate GlobalLimit Intersect Join LateralJoin LocalLimit
            LocalRelation Offset OneRowRelation PipeOperator Pivot Project RepartitionByExpression ResolvedInlineTable
            Sample Sort SubqueryAlias Union Unpivot UnresolvedHaving UnresolvedHint UnresolvedInlineTable
            UnresolvedRelation UnresolvedSubqueryColumnAliases UnresolvedTVFAliases UnresolvedTableValuedFunction
            UnresolvedWith WithWindowDefinition NameParameterizedQuery Since Sweep

            Call UnresolvedProcedure ExplainCommand DescribeColumn DescribeFunction DescribeQueryCommand
            DescribeRelation DescribeProcedureCommand ShowColumns ShowFunctions ShowNamespacesCommand
            ShowProceduresCommand ShowTables ShowViews CurrentNamespace$ UnresolvedFunctionName UnresolvedNamespace
            UnresolvedTableOrView RelationTimeTravel DescribeNamespace ShowTableProperties ShowCurrentNamespaceCommand
            SetNamespaceCommand SetCatalogAndNamespace

            CreateViewCommand DropView UnresolvedIdentifier CreateSQLFunctionCommand SetCommand ResetCommand
            """.split("\\s+"));

    /** Which table such a statement may change is for the catalog to say. */
    private static final Set<String> CHANGES = Set.of("""
            CreateTable CreateTableAsSelect CreateView DeleteFromTable DropTable InsertIntoStatement MergeIntoTable
            OverwriteByExpression ReplaceTable ReplaceTableAsSelect TruncateTable UpdateTable
            CreateUserDefinedFunction DropFunction UnresolvedIdentifier UnresolvedTable
            """.split("\\s+"));

    private StatementGuard() {}

    /** For a statement that is known to change one of the store's tables, views or functions, and nothing else. */
    public static void checkChange(User user, Object parsed) {
        ParsedPlanWalker.forEachOperator(parsed, plan -> {
            if (!CHANGES.contains(plan.getClass().getSimpleName())) {
                checkOperator(user, plan);
            }
        });
    }

    public static void check(User user, Object parsed) {
        ParsedPlanWalker.forEachOperator(parsed, plan -> checkOperator(user, plan));
    }

    private static void checkOperator(User user, LogicalPlan plan) {
        String name = plan.getClass().getSimpleName();
        if (!ALLOWED.contains(name)) {
            throw user.forbidden("use this kind of statement (" + name + ")");
        } else if (plan instanceof UnresolvedRelation table
                && !table.clearWritePrivileges().options().isEmpty()) {
            throw user.forbidden("pass options to a table");
        } else if (plan instanceof CreateViewCommand view && view.viewType() != LocalTempView$.MODULE$
                || plan instanceof CreateSQLFunctionCommand function && !function.isTemp()
                || plan instanceof UnresolvedIdentifier dropped
                        && dropped.nameParts().size() > 1) {
            throw user.forbidden("change what other sessions see");
        } else if (plan instanceof ResetCommand reset) {
            SessionSettingsGuard.checkUnset(user, reset.config().getOrElse(() -> "*"));
        } else if (plan instanceof SetCommand set) {
            String key = set.kv().isEmpty() ? "*" : set.kv().get()._1();
            if (set.kv().isEmpty() || set.kv().get()._2().isEmpty()) {
                SessionSettingsGuard.checkRead(user, key);
            } else {
                SessionSettingsGuard.checkSet(user, key, set.kv().get()._2().get());
            }
        }
    }
}
