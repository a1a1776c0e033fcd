package hypercube.gateway.sql;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.management.ThreadMXBean;
import hypercube.gateway.client.SessionFactory;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import org.apache.spark.serializer.KryoSerializer;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.execution.columnar.InMemoryRelation;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each test has an embedded engine of its own. */
@Tag("slow")
class EmbeddedDriverTest {
    @TempDir
    Path home;

    private SparkSession session;

    @AfterEach
    void stop() {
        session.stop();
        System.clearProperty("spark.master");
        System.clearProperty("spark.serializer");
    }

    /** Fifty times as many numbers would exhaust a gateway's heap, and fail everybody's queries there. */
    @Test
    void theDriverComputesNoLargeConstant() {
        start();
        bytesToPlan("SELECT size(sequence(1L, 20L))");
        long bytes = bytesToPlan("SELECT size(sequence(1L, 20000000L))");
        assertTrue(bytes < 80_000_000, "Planning took %,d bytes".formatted(bytes));
    }

    @Test
    void aQueryRunsWithKryo() {
        System.setProperty("spark.serializer", KryoSerializer.class.getName());
        start();
        assertDoesNotThrow(() -> SessionFactory.call(session, "CALL show('SELECT count(*) FROM range(9)')", Map.of()));
    }

    @Test
    void aCachedViewOfFilesFollowsItsSessionsWrite() {
        start();
        String folder = home.resolve("rows").toString();
        session.range(3).write().parquet(folder);
        // A remote client's DataFrame lists the folder anew for each call.
        session.read().parquet(folder).cache();
        session.read().parquet(folder).createOrReplaceTempView("cached");
        assertEquals(3, session.table("cached").count());
        session.range(2).write().mode("append").parquet(folder);
        assertEquals(5, session.table("cached").count(), "The rows after the session's own write");
        session.range(7).write().mode("overwrite").parquet(folder);
        session.range(1).write().mode("append").parquet(folder);
        assertEquals(8, session.table("cached").count(), "The rows after two more writes");
        assertTrue(session.catalog().isCached("cached"));

        String other = home.resolve("other").toString();
        session.range(3).write().parquet(other);
        session.read().parquet(other).createOrReplaceTempView("uncached");
        session.read().parquet(other).where("id > 1").cache();
        session.range(2).write().mode("append").parquet(other);
        assertEquals(3, session.table("uncached").count(), "The rows of a view that no cache serves");
    }

    @Test
    void aCachedDrawOverAJoinOfFilesIsReadFromTheCacheByBothUses() {
        start();
        String folder = home.resolve("rows").toString();
        session.range(100).write().parquet(folder);
        session.read().parquet(folder).createOrReplaceTempView("t");
        var drawn = session.sql("SELECT a.id, rand() + a.id + b.id AS r FROM t a JOIN t b ON a.id = b.id")
                .where("id < 90")
                .cache();
        var rows = Set.copyOf(drawn.collectAsList());
        var twice = drawn.union(drawn);
        assertEquals(
                2, twice.queryExecution().withCachedData().collectLeaves().count(InMemoryRelation.class::isInstance));
        assertEquals(rows, Set.copyOf(twice.collectAsList()));
    }

    private void start() {
        System.setProperty("spark.master", "local[2]");
        session = SessionFactory.embedded(home);
    }

    private long bytesToPlan(String sql) {
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        session.sql(sql).queryExecution().optimizedPlan();
        return threads.getCurrentThreadAllocatedBytes() - before;
    }
}
