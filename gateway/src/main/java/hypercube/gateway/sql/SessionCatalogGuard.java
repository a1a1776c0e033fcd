package hypercube.gateway.sql;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import java.util.List;
import java.util.function.Predicate;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.SparkSessionExtensions;
import org.apache.spark.sql.catalyst.analysis.PersistedView$;
import org.apache.spark.sql.catalyst.analysis.ResolvedIdentifier;
import org.apache.spark.sql.catalyst.analysis.ResolvedNamespace;
import org.apache.spark.sql.catalyst.catalog.InMemoryCatalog;
import org.apache.spark.sql.catalyst.plans.logical.CommentOnNamespace;
import org.apache.spark.sql.catalyst.plans.logical.CreateNamespace;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.SetNamespaceLocation;
import org.apache.spark.sql.catalyst.plans.logical.SetNamespaceProperties;
import org.apache.spark.sql.catalyst.plans.logical.V2CreateTablePlan;
import org.apache.spark.sql.connector.catalog.CatalogPlugin;
import org.apache.spark.sql.connector.catalog.DelegatingCatalogExtension;
import org.apache.spark.sql.execution.command.AlterDatabasePropertiesCommand;
import org.apache.spark.sql.execution.command.AlterDatabaseSetLocationCommand;
import org.apache.spark.sql.execution.command.CreateDataSourceTableAsSelectCommand;
import org.apache.spark.sql.execution.command.CreateDataSourceTableCommand;
import org.apache.spark.sql.execution.command.CreateDatabaseCommand;
import org.apache.spark.sql.execution.command.CreateFunctionCommand;
import org.apache.spark.sql.execution.command.CreateSQLFunctionCommand;
import org.apache.spark.sql.execution.command.CreateTableCommand;
import org.apache.spark.sql.execution.command.CreateTableLikeCommand;
import org.apache.spark.sql.execution.command.CreateViewCommand;
import org.apache.spark.sql.execution.datasources.v2.V2SessionCatalog;
import scala.runtime.BoxedUnit;

/**
 * Refuses to save anything in {@code spark_catalog}, which Spark forgets when the process ends. It checks analysed
 * plans, where SQL, scripts and the DataFrame writers all arrive before anything is written.
 */
public final class SessionCatalogGuard {
    private static final List<Class<?>> SAVE_IN_SESSION_CATALOG = List.of(
            CreateTableCommand.class,
            CreateTableLikeCommand.class,
            CreateDataSourceTableCommand.class,
            CreateDataSourceTableAsSelectCommand.class,
            CreateDatabaseCommand.class,
            AlterDatabasePropertiesCommand.class,
            AlterDatabaseSetLocationCommand.class);

    /** These serve any catalog, and their one child names it. */
    private static final List<Class<?>> SAVE_NAMESPACE = List.of(
            CreateNamespace.class, SetNamespaceProperties.class, SetNamespaceLocation.class, CommentOnNamespace.class);

    private SessionCatalogGuard() {}

    static void refuseAllButViews(SparkSessionExtensions extensions) {
        refuse(
                extensions,
                SessionCatalogGuard::savesTableDatabaseOrFunction,
                "To keep rows, publish them with --out or CALL run, and load them. For this session, make a TEMPORARY view or function.");
    }

    /** For an engine that ends with its command. A gateway keeps such views for its sessions to share. */
    public static BoxedUnit refuseViews(SparkSessionExtensions extensions) {
        refuse(
                extensions,
                plan -> plan instanceof CreateViewCommand view && view.viewType() == PersistedView$.MODULE$,
                "Make a TEMPORARY view.");
        return BoxedUnit.UNIT;
    }

    private static void refuse(SparkSessionExtensions extensions, Predicate<LogicalPlan> saves, String advice) {
        extensions.injectCheckRule(session -> plan -> {
            if (saves.test(plan) && lacksMetastore(session)) {
                throw new CodedException(
                        ErrorCode.FORBIDDEN, "spark_catalog is only in memory, so this would be lost. " + advice);
            }
            return BoxedUnit.UNIT;
        });
    }

    private static boolean savesTableDatabaseOrFunction(LogicalPlan plan) {
        if (plan instanceof V2CreateTablePlan create) {
            return create.name() instanceof ResolvedIdentifier table && isSessionCatalog(table.catalog());
        } else if (SAVE_NAMESPACE.contains(plan.getClass())) {
            return plan.children().head() instanceof ResolvedNamespace database && isSessionCatalog(database.catalog());
        }
        return SAVE_IN_SESSION_CATALOG.contains(plan.getClass())
                || plan instanceof CreateFunctionCommand function && !function.isTemp()
                || plan instanceof CreateSQLFunctionCommand sqlFunction && !sqlFunction.isTemp();
    }

    private static boolean isSessionCatalog(CatalogPlugin catalog) {
        return catalog instanceof V2SessionCatalog || catalog instanceof DelegatingCatalogExtension;
    }

    private static boolean lacksMetastore(SparkSession session) {
        return session.sharedState().externalCatalog().unwrapped() instanceof InMemoryCatalog;
    }
}
