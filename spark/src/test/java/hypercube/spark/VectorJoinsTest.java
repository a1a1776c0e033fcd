package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static scala.jdk.javaapi.CollectionConverters.asJava;

import hypercube.spark.exec.vector.pipeline.PlanVectorPipelines;
import hypercube.spark.exec.vector.pipeline.VectorInputExec;
import hypercube.spark.exec.vector.pipeline.VectorPipelineExec;
import hypercube.spark.fixes.SparkFixesExtension;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.SparkSessionExtensions;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.execution.ColumnarRule;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.adaptive.AdaptiveSparkPlanExec;
import org.apache.spark.sql.execution.adaptive.QueryStageExec;
import org.apache.spark.sql.execution.joins.BaseJoinExec;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs random joins with Spark's operators and with ours. More seeds: {@code -Dseeds=40}. */
@Tag("slow")
class VectorJoinsTest {
    private static final int QUERIES_PER_SEED = 20;
    private static final String TABLE = """
            SELECT id, nullif(pmod(hash(id, %1$d), 900), 7) AS k, CAST(nullif(id %% 5, 3) - 2 AS INT) AS small,
                   'key number ' || nullif(pmod(hash(id, %1$d, 1), 700), 5) AS text,
                   CASE id %% 300 WHEN 0 THEN double('NaN') WHEN 1 THEN -0.0D WHEN 2 THEN NULL ELSE id %% 600 / 7 END AS real,
                   CAST(nullif(id %% 500 - 250, 9) AS DECIMAL(5)) * 100000000000000000BD AS wide,
                   nullif(pmod(hash(id, %1$d, 2), 50), 0) AS since, nullif(pmod(hash(id, %1$d, 3), 8), 0) * 9 AS until,
                   array(id) AS payload
            FROM range(0, %2$d, 1, 2)""";
    private static final List<String> KEYS = List.of(
            "a.k = b.k",
            "a.k = b.k AND a.small = b.small",
            "a.text = b.text",
            "a.real = b.real",
            "a.wide = b.wide",
            "a.k + 1 = b.id",
            "a.k <=> b.k",
            "b.id BETWEEN a.k AND a.k + 2");
    private static final List<String> CONDITIONS = List.of(
            "true",
            "true",
            "a.since < b.since",
            "b.since + 3 >= a.since AND b.since <= a.since",
            "a.since >= b.since AND (b.until IS NULL OR a.since < b.until)",
            "(a.until IS NULL OR a.until > b.since)",
            "(b.since IS NULL OR a.since < b.until)",
            "a.real > b.real",
            "a.text < b.text",
            "a.wide < b.wide",
            "a.id <> b.id AND 50 - b.since <= a.until");
    private static final List<String> FORMS = List.of(
            "SELECT /*+ %s(%s) */ * FROM a JOIN b ON %s",
            "SELECT /*+ %s(%s) */ * FROM a LEFT JOIN b ON %s",
            "SELECT /*+ %s(%s) */ * FROM a RIGHT JOIN b ON %s",
            "SELECT /*+ %s(%s) */ * FROM a FULL JOIN b ON %s",
            "SELECT /*+ %s(%s) */ * FROM a SEMI JOIN b ON %s",
            "SELECT /*+ %s(%s) */ * FROM a ANTI JOIN b ON %s",
            "SELECT /*+ %s(%s) */ a.id, count(b.id) OVER (PARTITION BY b.k) FROM a JOIN b ON %s",
            "SELECT /*+ %s(%s) */ a.k, max(b.text) FROM a LEFT JOIN b ON %s GROUP BY a.k",
            "SELECT *, EXISTS (SELECT /*+ %1$s(b) */ 1 FROM b WHERE %3$s) FROM a",
            "SELECT * FROM a WHERE %4$s NOT IN (SELECT %4$s FROM b WHERE id < %5$d)");

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("seeds", 4));
    }

    /** No side of these comparisons reads only one input. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "abs(a.since - b.since) <= 3",
                "b.k - 2 * a.since BETWEEN -1 AND 1",
                "a.until - b.k > 60 AND a.id + b.id > 9",
                "abs(a.real - b.real) < 0.3",
                "a.real - b.real > 84",
                "abs(a.since + a.until - b.k) <= 1",
                "b.k / (a.since - 25.5) BETWEEN 1.9 AND 2.1",
                "try_divide(b.real, a.small) BETWEEN -2.1 AND -1.9",
                "b.k / a.until BETWEEN 0.9 AND 1.1"
            })
    void aBandOfDifferencesLosesNoPair(String band) {
        SparkSession spark = session(1);
        String sql = "SELECT a.id, b.id FROM a LEFT JOIN b ON a.small = b.small AND " + band;
        List<String> ours = sorted(spark.sql(sql));
        spark.conf().set("spark.hypercube.vector", false);
        assertTrue(ours.equals(sorted(spark.sql(sql))), sql);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT /*+ BROADCAST(a) */ * FROM a LEFT JOIN b ON b.id BETWEEN a.k AND a.k + a.small",
                "SELECT /*+ BROADCAST(b) */ * FROM a RIGHT JOIN b ON b.id BETWEEN a.k AND a.k + a.small",
                "SELECT /*+ BROADCAST(b) */ * FROM a FULL JOIN b ON b.id BETWEEN a.k AND a.k + a.small",
                "SELECT /*+ BROADCAST(a) */ * FROM a SEMI JOIN b ON b.id BETWEEN a.k AND a.k + a.small",
                "SELECT * FROM (SELECT /*+ BROADCAST(a) */ * FROM a) WHERE (k, text) NOT IN (SELECT k, text FROM b WHERE id < 90)"
            })
    void keepsTheLoneRowsOfABroadcastSide(String sql) {
        SparkSession spark = session(1);
        Dataset<Row> ours = spark.sql(sql);
        List<String> rows = sorted(ours);
        assertEquals(1, vectorJoins(ours.queryExecution().executedPlan(), false).count());
        spark.conf().set("spark.hypercube.vector", false);
        assertTrue(!rows.isEmpty() && rows.equals(sorted(spark.sql(sql))), sql);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void agreesWithSpark(int seed) {
        var random = new SplittableRandom(seed);
        SparkSession spark = session(seed);
        long translated = 0;
        for (int number = 0; number < QUERIES_PER_SEED; number++) {
            String sql = pick(random, FORMS)
                    .formatted(
                            pick(random, List.of("BROADCAST", "SHUFFLE_HASH", "MERGE")),
                            pick(random, List.of("a", "b")),
                            pick(random, KEYS) + " AND " + pick(random, CONDITIONS),
                            pick(random, List.of("k", "text", "wide", "real")),
                            pick(random, List.of(0, 2, 40, 9000)));
            spark.conf().set("spark.sql.adaptive.enabled", random.nextBoolean());
            spark.conf().set("spark.hypercube.vectorMemory", random.nextInt(2));
            spark.conf().set("spark.hypercube.vector", false);
            List<String> expected = sorted(spark.sql(sql));
            spark.conf().set("spark.hypercube.vector", true);
            Dataset<Row> ours = spark.sql(sql);
            assertTrue(expected.equals(sorted(ours)), sql);
            translated +=
                    vectorJoins(ours.queryExecution().executedPlan(), false).count();
        }
        assertTrue(translated > QUERIES_PER_SEED / 2, "Only " + translated + " joins were ours");
    }

    /** The views end in an aggregate, so that a pipeline has begun below each join. */
    private static SparkSession session(int seed) {
        var extensions = new SparkSessionExtensions();
        new SparkFixesExtension().apply(extensions);
        extensions.injectColumnar(session -> new ColumnarRule() {
            @Override
            public Rule<SparkPlan> postColumnarTransitions() {
                return new PlanVectorPipelines(plan -> true);
            }
        });
        SparkSession spark = LocalSpark.sessionWith(extensions, LocalSpark.session());
        spark.conf().set("spark.sql.shuffle.partitions", 1 + seed % 2);
        spark.sql(TABLE.formatted(seed, 5000)).localCheckpoint().distinct().createOrReplaceTempView("a");
        spark.sql(TABLE.formatted(~seed, seed % 4 == 1 ? 200 : 6000))
                .localCheckpoint()
                .distinct()
                .createOrReplaceTempView("b");
        return spark;
    }

    private static Stream<SparkPlan> vectorJoins(SparkPlan plan, boolean isInPipeline) {
        if (plan instanceof AdaptiveSparkPlanExec adaptive) {
            return vectorJoins(adaptive.executedPlan(), false);
        }
        if (plan instanceof QueryStageExec stage) {
            return vectorJoins(stage.plan(), false);
        }
        boolean goesOn = plan instanceof VectorPipelineExec || isInPipeline && !(plan instanceof VectorInputExec);
        Stream<SparkPlan> below = asJava(plan.children()).stream().flatMap(child -> vectorJoins(child, goesOn));
        return isInPipeline && plan instanceof BaseJoinExec ? Stream.concat(Stream.of(plan), below) : below;
    }

    private static List<String> sorted(Dataset<Row> rows) {
        return rows.collectAsList().stream().map(Row::toString).sorted().toList();
    }

    private static <T> T pick(SplittableRandom random, List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
