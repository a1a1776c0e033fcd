package hypercube.spark.driver;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.report.JoinException;
import hypercube.spark.scope.QueryScope;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.spark.sql.hypercube.FreeSpace;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import scala.Option;
import scala.jdk.javaapi.CollectionConverters;

/** What {@code FullDiskTest} cannot show with its one disk. */
@Timeout(60)
class ScratchBudgetTest {
    @Test
    void aRoundWaitsForOneCrowdedDiskThoughTheOthersHaveRoom() throws Exception {
        var budget = budget(new FreeSpace("a", "1", 100), new FreeSpace("b", "2", 100), new FreeSpace("c", "3", 100));
        var first = budget.reserve(query(), bytes(Map.of("a", 60L)));
        var second = CompletableFuture.runAsync(() -> budget.reserve(query(), bytes(Map.of("a", 60L, "b", 10L))));
        assertThrows(TimeoutException.class, () -> second.get(300, TimeUnit.MILLISECONDS));
        first.close();
        second.get();
    }

    @Test
    void aRoundWaitsForOneWhoseTilesAreHalfWritten() throws Exception {
        var free = new AtomicLong(100);
        var budget = new ScratchBudget(() -> CollectionConverters.asScala(List.of(new FreeSpace("a", "1", free.get())))
                .toSeq());
        var first = budget.reserve(query(), bytes(Map.of("a", 60L)));
        free.set(50);
        var second = CompletableFuture.runAsync(() -> budget.reserve(query(), bytes(Map.of("a", 60L))));
        assertThrows(TimeoutException.class, () -> second.get(300, TimeUnit.MILLISECONDS));
        free.set(100);
        first.close();
        second.get();
    }

    @Test
    void oneFullDiskRefusesNoQuery() {
        var budget = budget(new FreeSpace("a", "1", 0), new FreeSpace("b", "2", 100), new FreeSpace("c", "3", 100));
        budget.reserve(query(), bytes(Map.of("a", 30L, "b", 30L, "c", 30L)));
    }

    @Test
    void executorsOnOneDiskShareIt() {
        var budget = budget(new FreeSpace("a", "1", 100), new FreeSpace("b", "1", 100));
        var needed = bytes(Map.of("a", 60L, "b", 60L));
        assertTrue(budget.tryReserve(query(), needed).isEmpty());
        var refusal = assertThrows(JoinException.class, () -> budget.reserve(query(), needed));
        assertEquals(JoinException.Code.DISK_FULL, refusal.code());
    }

    private static ScratchBudget budget(FreeSpace... executors) {
        return new ScratchBudget(
                () -> CollectionConverters.asScala(List.of(executors)).toSeq());
    }

    private static QueryScope query() {
        return new QueryScope("", new Properties(), true, Option.empty());
    }

    private static scala.collection.immutable.Map<String, Object> bytes(Map<String, Object> byExecutor) {
        return scala.collection.immutable.Map.from(CollectionConverters.asScala(byExecutor));
    }
}
