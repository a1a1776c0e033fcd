package hypercube.spark.vector.grouping;

import static org.junit.jupiter.api.Assertions.assertIterableEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static scala.jdk.javaapi.CollectionConverters.asJava;
import static scala.jdk.javaapi.CollectionConverters.asScala;

import hypercube.spark.LocalSpark;
import hypercube.spark.batch.SurvivorScanExec;
import hypercube.spark.vector.Batches;
import hypercube.spark.vector.pipeline.PlanVectorPipelines;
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
import org.apache.spark.sql.types.DataType;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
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

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT collect_list(id) FROM t                                         | collect_list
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
