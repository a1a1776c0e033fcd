package hypercube.gateway.sql;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.gateway.client.SessionFactory;
import java.nio.file.Path;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeoutException;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerStageSubmitted;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.execution.QueryExecution;
import org.apache.spark.sql.util.QueryExecutionListener;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement over the store's tables gets a night's operators, although it has no block and there is no layout. */
@Tag("slow")
class VectorStatementsTest {
    private static final String TOTALS =
            "SELECT id, sum(amount) OVER (PARTITION BY account ORDER BY id ROWS 9 PRECEDING) AS total FROM pay";
    private static final Queue<String> PLANS = new ConcurrentLinkedQueue<>();

    @TempDir
    static Path home;

    private static SparkSession engine;

    @BeforeAll
    static void start() {
        engine = SessionFactory.embedded(home);
        engine.listenerManager().register(new QueryExecutionListener() {
            @Override
            public void onSuccess(String action, QueryExecution execution, long nanos) {
                PLANS.add(execution.executedPlan().toString());
            }

            @Override
            public void onFailure(String action, QueryExecution execution, Exception failure) {}
        });
    }

    @BeforeEach
    void fill() throws TimeoutException {
        engine.sql("CREATE OR REPLACE TABLE pay AS SELECT id, id % 4 AS account, 1 AS amount FROM range(1000)");
        engine.sparkContext().listenerBus().waitUntilEmpty();
        PLANS.clear();
    }

    @AfterAll
    static void stop() {
        engine.stop();
    }

    @Test
    void aSingleQueryDoes() throws TimeoutException {
        assertEquals(36, engine.sql(TOTALS).where("total < 10").collectAsList().size());
        assertAPipelineRan("Window");
    }

    /** The subquery is a stage, whose plan no listener is shown. An operator of Spark's names the RDDs that it makes. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aDeleteDoes(boolean hasVectors) throws TimeoutException {
        Set<String> operators = ConcurrentHashMap.newKeySet();
        var listener = new SparkListener() {
            @Override
            public void onStageSubmitted(SparkListenerStageSubmitted stage) {
                stage.stageInfo().rddInfos().foreach(rdd -> rdd.scope().exists(scope -> operators.add(scope.name())));
            }
        };
        engine.sparkContext().addSparkListener(listener);
        engine.conf().set("spark.hypercube.vector", hasVectors);
        try {
            engine.sql("DELETE FROM pay WHERE id IN (SELECT id FROM (" + TOTALS + ") WHERE total < 10)");
            engine.sparkContext().listenerBus().waitUntilEmpty();
        } finally {
            engine.conf().unset("spark.hypercube.vector");
            engine.sparkContext().removeSparkListener(listener);
        }
        assertEquals(hasVectors, operators.contains("VectorPipeline"), operators::toString);
        assertEquals(hasVectors, !operators.contains("Window"), operators::toString);
        assertEquals(964, engine.table("pay").count());
    }

    @Test
    void aDeleteByANotInOfTwoColumnsDoes() throws TimeoutException {
        engine.sql("DELETE FROM pay WHERE (id, account) NOT IN (SELECT nullif(id + 4, 9), account FROM pay)");
        assertAPipelineRan("NestedLoopJoin");
        assertEquals(997, engine.table("pay").count());
    }

    /** The generator gives the join rows, which a pipeline would gather from several files. */
    @ParameterizedTest
    @ValueSource(strings = {"LEFT JOIN", "JOIN", "ANTI JOIN"})
    void aRowAboveAJoinStillKnowsItsFile(String join) {
        String rows = "(SELECT id, explode(array(account)) AS account FROM pay)";
        var joined = engine.sql(
                "SELECT id, input_file_name() FROM %s %s (VALUES (0, 1), (7, 9)) v(low, high)".formatted(rows, join)
                        + " ON account BETWEEN low AND high");
        var files = engine.sql("SELECT id, input_file_name() FROM pay").collectAsList();
        var named = joined.collectAsList();
        assertEquals(join.startsWith("LEFT") ? 1000 : 500, named.size());
        assertTrue(files.containsAll(named), () -> named.get(0) + " is not like " + files.get(0));
    }

    private static void assertAPipelineRan(String operator) throws TimeoutException {
        engine.sparkContext().listenerBus().waitUntilEmpty();
        String inAPipeline = "(?s).*VectorPipeline(?:(?!VectorInput|Exchange|%1$s).)*+%1$s.*".formatted(operator);
        assertTrue(PLANS.stream().anyMatch(plan -> plan.matches(inAPipeline)), PLANS::toString);
    }
}
