package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.spark.runtime.ClusterModel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Holds the join strategies of a sample of each night against text files, as planned for one machine and for 250.
 * A change to the planner then shows in a diff. With {@code -Dregenerate}, the files are written instead.
 *
 * <p>A night's strategies go by what its reductions leave, so the queries are run, over small tables that are magnified.
 * Both clusters must give the same answers, within their estimates.
 */
@Tag("slow")
class NightStrategiesTest {
    private static final Path RECORDS = Path.of("src/test/resources/plans/nights");
    private static final int QUERIES = 10;
    private static final long HEAP_BYTES = 24L << 30;

    /** @param rows of the largest table */
    private record Size(String title, double rows, ClusterModel.Assumed cluster) {}

    private static final List<Size> SIZES = List.of(
            new Size("one machine", 24e6, new ClusterModel.Assumed(1, 8, HEAP_BYTES, HEAP_BYTES, true)),
            new Size("250 machines", 6e9, new ClusterModel.Assumed(250, 2000, HEAP_BYTES, HEAP_BYTES, false)));

    /** The memory and the cores are given, so that the plans do not depend on this computer's. */
    private static final Map<String, Object> SETTINGS = Map.of(
            "spark.hypercube.cellMemory", 1L << 30, "spark.buffer.pageSize", "4m", "spark.sql.shuffle.partitions", 8);

    @TempDir
    private Path folder;

    private final Map<String, Answer> answers = new HashMap<>();

    @Test
    void varied() throws Exception {
        assertAsRecorded(new BenchNight("varied", null, 0));
    }

    @Test
    void batch() throws Exception {
        assertAsRecorded(new BenchNight("batch", null, 0));
    }

    @Test
    void securities() throws Exception {
        assertAsRecorded(new BenchNight("securities", "securities.sql", 0.1));
    }

    @Test
    void layered() throws Exception {
        assertAsRecorded(new BenchNight("layered", "remittances.sql", 0.1));
    }

    @Test
    void marketplace() throws Exception {
        assertAsRecorded(new BenchNight("marketplace", "marketplace.sql", 0.1));
    }

    @Test
    void airline() throws Exception {
        assertAsRecorded(new BenchNight("airline", "airline.sql", 0.1));
    }

    /** At a smaller scale one pool has traded nothing, and a query divides by its total. */
    @Test
    void cards() throws Exception {
        assertAsRecorded(new BenchNight("cards", "cards.sql", 0.2));
    }

    private void assertAsRecorded(BenchNight night) throws Exception {
        var queries = night.sample(QUERIES, folder.resolve("queries"));
        var tables = night.tables(folder);
        var text = new StringBuilder();
        try (var own = LocalSpark.start("local[8]", SETTINGS)) {
            for (Size size : SIZES) {
                var spark = own.newSession();
                spark.conf().set("spark.hypercube.magnify", "" + size.rows / BenchNight.define(spark, tables));
                var assumption = ClusterModel.assume(spark, size.cluster);
                try (assumption) {
                    queries.values().forEach(sql -> Hypercube.expect(spark.sql(sql)));
                    queries.forEach((name, sql) ->
                            text.append("%s, on %s\n%s".formatted(name, size.title, run(spark, name, sql))));
                }
            }
        }
        var file = RECORDS.resolve(night.name() + ".txt");
        if (Boolean.getBoolean("regenerate")) Files.writeString(file, text);
        assertEquals(Files.readString(file), text.toString(), "CONTRIBUTING.md says how to record an intended change.");
    }

    private JoinStrategies run(SparkSession spark, String name, String sql) {
        var firstEstimate = new AtomicLong(-1);
        try (var watch =
                Hypercube.watch(spark, told -> firstEstimate.compareAndSet(-1, told.rows() + told.rowsAfterJoins()))) {
            var query = spark.sql(sql);
            var answer = Answer.of(query).sorted();
            assertTrue(answers.computeIfAbsent(name, any -> answer).equals(answer), name + " has two answers");
            long moved = watch.report().shuffledRows() + watch.report().otherRows();
            assertTrue(
                    firstEstimate.get() < 0 || moved <= 1.5 * firstEstimate.get(),
                    "%s moved %d rows after an estimate of %s".formatted(name, moved, firstEstimate));
            return JoinStrategies.of(query.queryExecution().optimizedPlan(), watch);
        }
    }
}
