package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Supplier;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.execution.ui.SQLAppStatusStore;
import org.apache.spark.sql.execution.ui.SQLExecutionUIData;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import scala.jdk.javaapi.CollectionConverters;

/** Spark's SQL tab shows the figures of the query's report on our operators. This reads the store that the tab draws. */
@Tag("slow")
class SqlMetricsTest {
    private static final String RINGS = "SELECT a.id " + Hops.RING;

    private final SparkSession spark = LocalSpark.session(Map.of("spark.hypercube.shards", 5));
    private Outcome outcome;
    private Map<String, String> shown;

    @BeforeEach
    void defineTables() {
        Hops.defineIn(spark);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aGrid(boolean isAdaptive) throws Exception {
        spark.conf().set("spark.sql.adaptive.enabled", isAdaptive);
        spark.conf().set("spark.hypercube.workers", 27);
        run("CubeJoin", () -> Outcome.of(spark, RINGS + " ORDER BY 1 LIMIT 9999"));
        assertShowsTheRows();
        assertShows("cells", (long) outcome.figure("cells"));
        assertShows("shuffled bytes", (long) outcome.figure("shuffled_bytes"));
        assertShows("survey bytes", (long) outcome.figure("survey_bytes"));
        assertTimes("time surveying", "time planning", "time awaiting a turn", "time packing", "time in tasks");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void aReducedQueryInOneCellOrOnAGrid(int slices) throws Exception {
        spark.conf().set("spark.hypercube.slices", slices);
        run("ReducedQuery", () -> Outcome.inABatch(spark, RINGS));
        assertEquals(slices == 0 ? 1 : 0, outcome.singleCells());
        assertShowsTheRows();
        assertShowsTheReduction();
    }

    @Test
    void aQueryInStages() throws Exception {
        run("StagedQuery", () -> Outcome.inABatch(spark, ComputedTablesTest.RING_OF_PAIRS));
        assertShowsTheRows();
        assertShowsTheReduction();
    }

    @Test
    void aJoinWhoseLargestInputStays() throws Exception {
        spark.conf().set("spark.hypercube.stayRows", 1000);
        run("BroadcastJoins", () -> Outcome.of(spark, BroadcastJoinsTest.TABLES + BroadcastJoinsTest.STAR));
        assertShows("estimated rows", 64);
        assertShows("shuffled rows", 64);
    }

    private void assertShowsTheRows() {
        assertTrue(outcome.report().shuffledRows() > 0);
        assertShows("estimated rows", outcome.report().estimate().rows());
        assertShows("shuffled rows", outcome.report().shuffledRows());
        assertShows("number of output rows", outcome.answer().rows().size());
    }

    private void assertShowsTheReduction() {
        var measured = outcome.report().reduction().measured().orElseThrow();
        assertShows("surviving rows", measured.rows());
        assertShows("semi-join passes", measured.passes());
        assertShows("semi-join filter bytes", measured.filterBytes());
        assertTimes("time awaiting the layout", "time reducing", "time in tasks");
    }

    private void assertShows(String metric, long value) {
        assertEquals(
                String.valueOf(value), String.valueOf(shown.get(metric)).replace(",", ""), metric + " in " + shown);
    }

    private void assertTimes(String... metrics) {
        List.of(metrics).forEach(metric -> assertTrue(shown.get(metric) != null, metric + " in " + shown));
    }

    private void run(String operator, Supplier<Outcome> query) throws Exception {
        var description = UUID.randomUUID().toString();
        spark.sparkContext().setJobDescription(description);
        try {
            outcome = query.get();
        } finally {
            spark.sparkContext().setJobDescription(null);
        }
        var store = spark.sharedState().statusStore();
        Supplier<List<SQLExecutionUIData>> ended = () -> CollectionConverters.asJava(store.executionsList()).stream()
                .filter(execution -> execution.description().equals(description) && execution.metricValues() != null)
                .filter(execution -> !metricsOf(operator, store, execution).isEmpty())
                .toList();
        Eventually.holds(
                "the execution is shown with a " + operator, () -> !ended.get().isEmpty());
        shown = metricsOf(operator, store, ended.get().get(0));
    }

    private static Map<String, String> metricsOf(
            String operator, SQLAppStatusStore store, SQLExecutionUIData execution) {
        var values = CollectionConverters.asJava(execution.metricValues());
        var byName = new HashMap<String, String>();
        CollectionConverters.asJava(store.planGraph(execution.executionId()).allNodes()).stream()
                .filter(node -> node.name().equals(operator))
                .flatMap(node -> CollectionConverters.asJava(node.metrics()).stream())
                .forEach(metric -> byName.put(metric.name(), values.get(metric.accumulatorId())));
        return byName;
    }
}
