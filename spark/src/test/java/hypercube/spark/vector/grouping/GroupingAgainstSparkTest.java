package hypercube.spark.vector.grouping;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertIterableEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static scala.jdk.javaapi.CollectionConverters.asJava;
import static scala.jdk.javaapi.CollectionConverters.asScala;

import hypercube.core.shuffle.MemoryBudget;
import hypercube.core.vector.Operator;
import hypercube.core.vector.OperatorContext;
import hypercube.core.vector.RowBatch;
import hypercube.spark.LocalSpark;
import hypercube.spark.vector.Batches;
import java.io.Serializable;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.SortOrder;
import org.apache.spark.sql.execution.RDDScanExec;
import org.apache.spark.sql.execution.SQLExecution;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.TakeOrderedAndProjectExec;
import org.apache.spark.sql.types.DataType;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import scala.Option;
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

    private final List<String> declined = new ArrayList<>();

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
            long memoryBytes = new long[] {0, 1 << 20, 0, Long.MAX_VALUE}[number % 4];
            List<String> expected = outcome(spark, () -> plan);
            List<String> actual = outcome(spark, () -> withOurOperators(plan, memoryBytes));
            String label = "Seed %d, query %d: %s".formatted(seed, number, sql);
            assertIterableEquals(expected, actual, label);
            assertEquals(List.of(), declined, label);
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
        withOurOperators(spark.sql(sql).queryExecution().executedPlan(), 0);
        assertTrue(declined.stream().anyMatch(given -> given.contains(reason)), declined::toString);
    }

    /** Without its radix sort and its generated loops, Spark keeps ties and groups in the order in which they came. */
    private static SparkSession sessionWith(List<Row> rows) {
        SparkSession spark = LocalSpark.mendedSession(LocalSpark.session());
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

    private SparkPlan withOurOperators(SparkPlan plan, long memoryBytes) {
        if (plan instanceof TakeOrderedAndProjectExec top) {
            GroupingStep step =
                    GroupingTranslator.topOfEachPartition(top).toOption().get();
            return top.mapChildren(child -> run(step, child, memoryBytes));
        }
        var translation = GroupingTranslator.translate(plan, Clustering.unknown());
        if (translation.isDefined() && translation.get().isRight()) {
            return run(translation.get().toOption().get(), plan, memoryBytes);
        }
        translation
                .map(reason -> reason.swap().toOption().get())
                .filter(reason -> !reason.contains("38 digits"))
                .foreach(declined::add);
        return plan.mapChildren(child -> withOurOperators(child, memoryBytes));
    }

    private SparkPlan run(GroupingStep step, SparkPlan replaced, long memoryBytes) {
        var task = new Task(step.operators(), types(step.input()), types(replaced), memoryBytes, scratch.toString());
        var rows = withOurOperators(step.input(), memoryBytes)
                .execute()
                .toJavaRDD()
                .mapPartitionsWithIndex(task::run, true);
        return new RDDScanExec(
                replaced.output(),
                rows.rdd(),
                "ours",
                replaced.outputPartitioning(),
                asScala(List.<SortOrder>of()).toList(),
                Option.empty());
    }

    private static Seq<DataType> types(SparkPlan plan) {
        return asScala(asJava(plan.output()).stream().map(Attribute::dataType).toList())
                .toList();
    }

    private record Task(
            OperatorChain operators,
            Seq<DataType> inputTypes,
            Seq<DataType> outputTypes,
            long memoryBytes,
            String folder)
            implements MemoryBudget, Serializable {

        Iterator<InternalRow> run(int partition, Iterator<InternalRow> rows) {
            var batches = Batches.fromRows(asScala(rows), inputTypes);
            var input = new Operator() {
                @Override
                public RowBatch next() {
                    return batches.hasNext() ? batches.next() : null;
                }

                @Override
                public void close() {}
            };
            var context = new OperatorContext(
                    capped(memoryBytes), () -> Path.of(folder, UUID.randomUUID().toString()), () -> {});
            var results = new ArrayList<InternalRow>();
            try (Operator output = operators.open(input, partition, context)) {
                var given = asScala(Stream.generate(output::next)
                        .takeWhile(Objects::nonNull)
                        .iterator());
                Batches.toRows(given, outputTypes).foreach(row -> results.add(row.copy()));
            }
            return results.iterator();
        }

        @Override
        public boolean tryReserve(long bytes) {
            return true;
        }

        @Override
        public void release(long bytes) {}
    }
}
