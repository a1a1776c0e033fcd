package hypercube.gateway.sql;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import hypercube.gateway.internals.SparkInternals;
import hypercube.spark.query.ExpectedQuery;
import hypercube.store.catalog.VersionCatalog;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.catalyst.analysis.SQLScalarFunction;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.SQLFunctionNode;
import org.apache.spark.sql.catalyst.plans.logical.View;
import org.apache.spark.sql.classic.Dataset;
import org.apache.spark.sql.classic.SparkSession;
import scala.collection.immutable.Map;

/**
 * Keeps a night's plans from their checks to their runs, so that each query is parsed, analysed and optimised once. A plan
 * that has been dropped for want of memory, or whose session has changed, is simply made again.
 */
final class CheckedQueries {
    /** About what the plans of a query take for each character of its text. */
    private static final int KIBIBYTES_PER_CHARACTER = 1;

    private static final int LEAST_CHARACTERS = 200;
    private static final int PART_OF_THE_HEAP = 10;

    /** All that decides what a text means in a session that has nothing temporary. */
    private record Key(
            String session,
            Map<String, String> settings,
            String catalog,
            List<String> namespace,
            String author,
            String sql) {}

    private static final Cache<Key, ExpectedQuery> PLANS = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(Runtime.getRuntime().maxMemory() / PART_OF_THE_HEAP >> 10)
            .<Key, ExpectedQuery>weigher(
                    (key, plans) -> KIBIBYTES_PER_CHARACTER * Math.max(LEAST_CHARACTERS, key.sql.length()))
            .expireAfterWrite(Duration.ofHours(1))
            .softValues()
            .build();

    private CheckedQueries() {}

    /**
     * Only for a query that has a {@link PlanDigest}, and so depends on neither chance, the clock nor a listing of files. One
     * that uses a view or a function of SQL is not kept, since those can be replaced.
     */
    static void keep(Dataset<Row> query, String author, String sql, ExpectedQuery plans) {
        if (!usesDefinitions(query.queryExecution().analyzed())) {
            keyOf(query.queryExecution().sparkSession(), author, sql).ifPresent(key -> PLANS.put(key, plans));
        }
    }

    /** Only the first caller gets it, since a plan that has run holds the state of that run. */
    static Optional<Dataset<Row>> take(SparkSession session, String author, String sql) {
        return keyOf(session, author, sql).map(PLANS.asMap()::remove).map(ExpectedQuery::toRun);
    }

    /** Drops the plans that were not taken, such as those of a night that was stopped. */
    static void dropAllOf(SparkSession session) {
        PLANS.asMap().keySet().removeIf(key -> key.session.equals(session.sessionUUID()));
    }

    private static boolean usesDefinitions(LogicalPlan plan) {
        return plan.exists(step -> step instanceof View
                || step instanceof SQLFunctionNode
                || step.expressions().exists(value -> value.exists(SQLScalarFunction.class::isInstance))
                || step.subqueries().exists(CheckedQueries::usesDefinitions));
    }

    /** Empty if the text may come to mean something else under the same key. */
    private static Optional<Key> keyOf(SparkSession session, String author, String sql) {
        var state = session.sessionState();
        boolean isFixed = VersionCatalog.numberIn(state.conf().getConfString(VersionCatalog.VERSION, ""))
                        .isPresent()
                && state.catalog().getTempViewNames().isEmpty()
                && SparkInternals.variables(session).isEmpty();
        return Optional.of(new Key(
                        session.sessionUUID(),
                        state.conf().getAllConfs(),
                        state.catalogManager().currentCatalog().name(),
                        List.of(state.catalogManager().currentNamespace()),
                        author,
                        sql))
                .filter(key -> isFixed);
    }
}
