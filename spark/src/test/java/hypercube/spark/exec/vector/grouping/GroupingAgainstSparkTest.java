package hypercube.spark.exec.vector.grouping;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertIterableEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static scala.jdk.javaapi.CollectionConverters.asJava;
import static scala.jdk.javaapi.CollectionConverters.asScala;

import hypercube.spark.LocalSpark;
import hypercube.spark.exec.vector.pipeline.PlanVectorPipelines;
import hypercube.spark.layout.reduction.SurvivorScanExec;
import hypercube.spark.runtime.columnar.Batches;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.execution.ExpandExec;
import org.apache.spark.sql.execution.RDDScanExec;
import org.apache.spark.sql.execution.SQLExecution;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.aggregate.BaseAggregateExec;
import org.apache.spark.sql.types.DataType;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import scala.collection.immutable.Seq;

/**
 * Runs random plans as Spark made them, and again with our operators in place of its aggregates, sorts and windows. The
 * rows must agree to the bit and in their order, or both must fail. More seeds: {@code -DfirstSeed=100 -Dseeds=60}.
 */
@Tag("slow")
class GroupingAgainstSparkTest {
    private static final int QUERIES_PER_SEED = 25;

    @TempDir
    Path scratch;

    static LongStream seeds() {
        return LongStream.iterate(Long.getLong("firstSeed", 0), seed -> seed + 1)
                .limit(Long.getLong("seeds", 6));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void agreesWithSpark(long seed) {
        var queries = new GroupingQueries(seed);
        SparkSession spark = sessionWith(queries.rows());
        for (int number = 0; number < QUERIES_PER_SEED; number++) {
            spark.conf().set("spark.sql.ansi.enabled", number % 3 > 0);
            String sql = queries.next();
            SparkPlan plan = spark.sql(sql).queryExecution().executedPlan();
            spark.conf().set("spark.hypercube.vectorMemory", new long[] {1, 1 << 20, 1, 0}[number % 4]);
            List<String> expected = outcome(spark, () -> plan);
            List<String> actual = outcome(spark, () -> withOurOperators(plan));
            String label = "Seed %d, query %d: %s".formatted(seed, number, sql);
            if (plan.exists(ExpandExec.class::isInstance)) {
                // Spark expands row by row, and we do batch by batch.
                expected = expected.stream().sorted().toList();
                actual = actual.stream().sorted().toList();
            }
            assertIterableEquals(expected, actual, label);
            assertTrue(reasonsToDecline(plan).stream().allMatch(reason -> reason.contains("38 digits")), label);
        }
    }

    /** A random value in the result leaves the last phase to Spark, which must then read our buffers. */
    @ParameterizedTest
    @ValueSource(longs = {0, 2, 3, 5})
    void percentilesAndCovariancesAgreeWithSpark(long seed) {
        SparkSession spark = sessionWith(new GroupingQueries(seed).rows());
        spark.conf().set("spark.hypercube.vectorMemory", seed % 2);
        spark.conf().set("spark.sql.ansi.enabled", false);
        // Beyond this Spark sorts its groups, and would then merge the covariances in another order.
        spark.conf().set("spark.sql.objectHashAggregate.sortBased.fallbackThreshold", 100_000);
        String percentiles = """
                median(tiny), percentile(small, 0.37) FILTER (WHERE flag), percentile(whole, 1), percentile(amount, 0.001),
                percentile_cont(0.9) WITHIN GROUP (ORDER BY price DESC), percentile(real, 0.7) + 0d, percentile(real, 0) + 0d,
                covar_pop(small, price), covar_samp(real, tiny) FILTER (WHERE flag), corr(id, amount)""";
        for (String sql : List.of(
                "SELECT %s FROM t",
                "SELECT text, count(DISTINCT day), %s FROM t GROUP BY text",
                "SELECT id %% 5, median(small) + 0 * rand(1), %s FROM t GROUP BY id %% 5")) {
            SparkPlan plan =
                    spark.sql(sql.formatted(percentiles)).queryExecution().executedPlan();
            assertEquals(List.of(), reasonsToDecline(plan));
            assertIterableEquals(
                    outcome(spark, () -> plan).stream().sorted().toList(),
                    outcome(spark, () -> withOurOperators(plan)).stream()
                            .sorted()
                            .toList(),
                    sql);
        }
    }

    /** Lists and sets must have Spark's order too. A random value leaves a phase to Spark. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 5, 9})
    void aggregatesOfObjectsAgreeWithSpark(long seed) {
        SparkSession spark = sessionWith(new GroupingQueries(seed).rows());
        spark.conf().set("spark.hypercube.vectorMemory", seed % 2);
        spark.conf().set("spark.sql.ansi.enabled", false);
        spark.conf().set("spark.sql.objectHashAggregate.sortBased.fallbackThreshold", 100_000);
        String calls = """
                to_json(collect_list(struct(bytes, time))), collect_set(text), collect_set(real) FILTER (WHERE flag),
                collect_list(widest), collect_set(100 div small), listagg(text, '-') WITHIN GROUP (ORDER BY day, id),
                mode(wide, true), mode(text), percentile(price, array(0.1, 0.5)), percentile_approx(amount, 0.3), sum(tiny),
                percentile_disc(0.4) WITHIN GROUP (ORDER BY small), collect_list(single), collect_list(NULL)""";
        for (String sql : List.of(
                "SELECT %s FROM t",
                "SELECT text, real, %s FROM t GROUP BY text, real",
                "SELECT real, count(DISTINCT day), sort_array(collect_list(text)), mode(wide, true) FROM t GROUP BY real",
                "SELECT flag, max_by(amount - price, id), first(year(day)), last(coalesce(text, 'x')) FROM t GROUP BY flag",
                "SELECT tiny, listagg(DISTINCT text) WITHIN GROUP (ORDER BY text) FROM t GROUP BY tiny",
                "SELECT id %% 5, count(*) + 0 * rand(1), %s FROM t GROUP BY id %% 5",
                "SELECT tiny, flag, max(place), %s FROM (SELECT *, rank() OVER (PARTITION BY tiny ORDER BY id) AS place FROM t) GROUP BY ALL")) {
            SparkPlan plan = spark.sql(sql.formatted(calls)).queryExecution().executedPlan();
            assertEquals(List.of(), reasonsToDecline(plan));
            assertIterableEquals(
                    sortedOutcome(spark, () -> plan), sortedOutcome(spark, () -> withOurOperators(plan)), sql);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {2, 3, 5})
    void groupingSetsAreMergedFromTheirFinestGroups(long seed) {
        SparkSession spark = sessionWith(new GroupingQueries(seed).rows());
        spark.conf().set("spark.hypercube.vectorMemory", seed % 2);
        String calls = "count(*), count(text), sum(wide), avg(price) FILTER (WHERE flag), max(day), sum(tiny % 3)";
        for (String sql : List.of(
                "SELECT text, real, tiny, grouping_id(), %s FROM t GROUP BY ROLLUP (text, real, tiny)",
                "SELECT flag, small %% 3, median(small), %s FROM t GROUP BY CUBE (flag, small %% 3)",
                "SELECT flag, day, count(DISTINCT id %% 7), %s FROM t GROUP BY GROUPING SETS (flag, day, (), flag, ())",
                "SELECT single, widest, %s FROM t GROUP BY GROUPING SETS (single, widest)",
                "SELECT flag, tiny FROM t GROUP BY ROLLUP (flag, tiny)")) {
            SparkPlan plan = spark.sql(sql.formatted(calls)).queryExecution().executedPlan();
            SparkPlan merged = spark.withActive(() -> new AggregateBelowGroupingSets(input -> true).apply(plan));
            assertTrue(
                    merged.exists(
                            step -> step instanceof ExpandExec copies && copies.child() instanceof BaseAggregateExec),
                    sql);
            List<String> expected = sortedOutcome(spark, () -> plan);
            assertIterableEquals(expected, sortedOutcome(spark, () -> merged), sql);
            assertIterableEquals(expected, sortedOutcome(spark, () -> withOurOperators(merged)), sql);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT collect_list(id) OVER () FROM t                                 | collect_list
            SELECT hll_sketch_agg(id) FROM t                                       | hll_sketch_agg
            SELECT try_sum(id) FROM t                                              | try_sum of integers
            SELECT first(1 / small) FROM t                                         | for only some of the rows
            SELECT min(text COLLATE UTF8_LCASE) FROM t                             | only Spark can compare
            SELECT id FROM t SORT BY array(small)                                  | only Spark can compare
            SELECT count(*) OVER (ORDER BY widest RANGE 1 PRECEDING) FROM t        | has no vector frame
            """)
    void saysWhyItDeclines(String sql, String reason) {
        SparkSession spark = sessionWith(new GroupingQueries(2).rows());
        List<String> declined = reasonsToDecline(spark.sql(sql).queryExecution().executedPlan());
        assertTrue(declined.stream().anyMatch(given -> given.contains(reason)), declined::toString);
    }

    /** Without its radix sort and its generated loops, Spark keeps ties and groups in the order in which they came. */
    private static SparkSession sessionWith(List<Row> rows) {
        SparkSession spark = LocalSpark.mendedSession(LocalSpark.session());
        spark.conf().set("spark.hypercube.vector", true);
        spark.conf().set("spark.sql.adaptive.enabled", false);
        spark.conf().set("spark.sql.codegen.wholeStage", false);
        spark.conf().set("spark.sql.sort.enableRadixSort", false);
        spark.conf().set("spark.sql.shuffle.partitions", 2);
        spark.conf().set("spark.sql.session.timeZone", "Europe/London");
        var partitions = new JavaSparkContext(spark.sparkContext()).parallelize(rows, 2);
        spark.createDataFrame(partitions, GroupingQueries.SCHEMA)
                .localCheckpoint()
                .createOrReplaceTempView("t");
        return spark;
    }

    private static List<String> sortedOutcome(SparkSession spark, Supplier<SparkPlan> plan) {
        return outcome(spark, plan).stream().sorted().toList();
    }

    private static List<String> outcome(SparkSession spark, Supplier<SparkPlan> plan) {
        try {
            Row[] rows = spark.withActive(() -> SQLExecution.withSQLConfPropagated(
                    (org.apache.spark.sql.classic.SparkSession) spark,
                    () -> plan.get().executeCollectPublic()));
            return Arrays.stream(rows)
                    .map(row -> Arrays.deepToString(asJava(row.toSeq()).toArray()))
                    .toList();
        } catch (Exception failure) {
            if (ExceptionUtils.indexOfType(failure, ArithmeticException.class) < 0) {
                throw failure;
            }
            return List.of("An arithmetic error");
        }
    }

    /** The table is given as survivors, so that its rows need no conversion and every operator above it is ours. */
    private static SparkPlan withOurOperators(SparkPlan plan) {
        return new PlanVectorPipelines(input -> true).apply(withSurvivors(plan));
    }

    private static SparkPlan withSurvivors(SparkPlan plan) {
        if (!(plan instanceof RDDScanExec)) {
            return plan.mapChildren(GroupingAgainstSparkTest::withSurvivors);
        }
        Seq<DataType> types = asScala(
                        asJava(plan.output()).stream().map(Attribute::dataType).toList())
                .toList();
        var chunks = plan.execute()
                .toJavaRDD()
                .mapPartitions(rows -> asJava(Batches.fromRows(asScala(rows), types)))
                .map(batch -> Batches.toColumnar(batch, types));
        return new SurvivorScanExec(plan.output(), chunks.rdd(), plan.outputPartitioning());
    }

    private static List<String> reasonsToDecline(SparkPlan plan) {
        var reasons = new ArrayList<String>();
        GroupingTranslator.translate(plan, Clustering.unknown())
                .foreach(step -> step.swap().exists(reasons::add));
        asJava(plan.children()).forEach(child -> reasons.addAll(reasonsToDecline(child)));
        return reasons;
    }
}
