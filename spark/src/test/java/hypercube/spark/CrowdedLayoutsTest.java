package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.spark.fuzz.Snapshots;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.spark.SparkEnv;
import org.apache.spark.memory.MemoryMode;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import scala.Option;

/**
 * Many queries share the same tables while their layouts are dropped under them, since there are more tables than there
 * may be layouts. Spark's memory manager evicts what it can meanwhile. {@code -Dqueries=N} for a long run.
 */
@Tag("slow")
@Timeout(1800)
class CrowdedLayoutsTest {
    private static final int QUERIES = Integer.getInteger("queries", 160);
    private static final int ANALYSTS = 8;
    private static final int POPULAR_TABLES = 2;
    private static final int RARE_TABLES = 36;

    /** Memos are so wide that a split has several pieces. */
    private static final int POPULAR_ROWS = 3000;

    private static final int RARE_ROWS = 30;

    private static final List<String> KEYS =
            List.of("%s", "%s", "%s", "CAST(%s AS STRING)", "named_struct('p', %s * 1D)");

    private record Table(Dataset<Row> rows, long size) {}

    @Test
    void everyAnswerIsExact() throws Exception {
        var spark = LocalSpark.session();
        var tables = new ArrayList<Table>();
        for (int table = 0; table < POPULAR_TABLES + RARE_TABLES; table++) {
            tables.add(triangles(spark, 3 * table + (table < POPULAR_TABLES ? POPULAR_ROWS : RARE_ROWS)));
        }
        var evictedBytes = new AtomicLong();
        var outcomes = new ArrayList<Outcome>();
        var evictor = Executors.newSingleThreadScheduledExecutor();
        var analysts = Executors.newFixedThreadPool(ANALYSTS);
        try {
            evictor.scheduleWithFixedDelay(() -> evictedBytes.addAndGet(evict()), 0, 20, TimeUnit.MILLISECONDS);
            var queries = new ArrayList<Callable<Outcome>>();
            for (int query = 0; query < QUERIES; query++) {
                var random = new Random(31L * query * query + query);
                int table = query % 2 == 0 ? random.nextInt(POPULAR_TABLES) : POPULAR_TABLES + query / 2 % RARE_TABLES;
                queries.add(() -> ask(tables.get(table), random));
            }
            for (var asked : analysts.invokeAll(queries)) outcomes.add(asked.get());
        } finally {
            evictor.shutdown();
            analysts.shutdownNow();
        }
        assertTrue(evictedBytes.get() > 0, "Spark evicted something");
        long layouts = outcomes.stream()
                .filter(outcome -> outcome.report().layoutRows() > 0)
                .count();
        int reduced = outcomes.stream().mapToInt(Outcome::reducedBlocks).sum();
        assertTrue(layouts > QUERIES / 8 && reduced > layouts, reduced + " were reduced over " + layouts + " layouts");
    }

    /** Each row is a hop to the next of its group of three. */
    private static Table triangles(SparkSession spark, int size) {
        var rows = spark.sql(
                "SELECT id AS src, id - id %% 3 + (id + 1) %% 3 AS dst, repeat('m', 5000) AS memo FROM range(%d)"
                        .formatted(size));
        return new Table(Snapshots.hold(rows, 3), size);
    }

    private static Outcome ask(Table table, Random random) {
        var spark = LocalSpark.session(Map.of(
                "spark.hypercube.share",
                random.nextInt(4) > 0,
                "spark.hypercube.eager",
                random.nextInt(4) > 0,
                "spark.hypercube.shards",
                random.nextInt(2) * 5,
                "spark.hypercube.workers",
                random.nextInt(2) * (1 + random.nextInt(12)),
                "spark.hypercube.cellMemory",
                random.nextInt(2) * 100_000,
                "spark.sql.codegen.factoryMode",
                random.nextBoolean() ? "NO_CODEGEN" : "FALLBACK"));
        org.apache.spark.sql.classic.Dataset.ofRows(
                        (org.apache.spark.sql.classic.SparkSession) spark,
                        table.rows.queryExecution().analyzed())
                .createOrReplaceTempView("t");
        var key = KEYS.get(random.nextInt(KEYS.size()));
        var hop = key + " = " + key;
        long limit = 1 + random.nextLong(table.size);
        spark.conf().set("spark.hypercube.layoutMemory", limit % 2 * 1000);
        var sql =
                "SELECT count(*), sum(a.src) FROM t a JOIN t b ON %s JOIN t c ON %s AND %s WHERE a.src < %d AND length(b.memo) > 0"
                        .formatted(
                                hop.formatted("a.dst", "b.src"),
                                hop.formatted("b.dst", "c.src"),
                                hop.formatted("c.dst", "a.src"),
                                limit);
        if (random.nextInt(4) > 0) Hypercube.expect(spark.sql(sql));
        return Outcome.of(spark, sql).assertAnswer(new Answer(List.of(limit + " | " + limit * (limit - 1) / 2)));
    }

    /** As when a cell or a sort needs the room. */
    private static long evict() {
        var env = SparkEnv.get();
        synchronized (env.memoryManager()) {
            return env.blockManager()
                    .memoryStore()
                    .evictBlocksToFreeSpace(
                            Option.empty(), ThreadLocalRandom.current().nextLong(1, 1 << 20), MemoryMode.ON_HEAP);
        }
    }
}
