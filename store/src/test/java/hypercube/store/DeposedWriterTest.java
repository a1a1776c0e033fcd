package hypercube.store;

import static hypercube.store.Fixture.assertFails;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.store.disk.StoreDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class DeposedWriterTest {
    private static final String GROUP = "gateways";

    private Fixture it;

    @BeforeEach
    void load(@TempDir Path folder) {
        it = Fixture.in(folder);
        it.replace("t=" + it.parquet("SELECT 1 AS x"));
    }

    @Test
    void whereverATakeoverMeetsAChangeNoVersionAppearsAfterIt() throws IOException {
        Set<String> outcomes = new TreeSet<>();
        for (int step = 1; ; step++) {
            long epoch = 2L * step;
            var callsLeft = new AtomicInteger(-1);
            var seenBySuccessor = new AtomicLong();
            Interrupted takeover = (call, proceed) -> {
                if (callsLeft.decrementAndGet() == 0) {
                    seenBySuccessor.set(latestOf(claiming(it.disk(), GROUP, epoch + 1)));
                }
                return proceed.call();
            };
            Store deposed = claiming(Interrupted.disk(it.disk(), takeover), GROUP, epoch);
            long before = latestOf(it.store());
            callsLeft.set(step);
            String outcome = outcomeOfAChangeBy(deposed);
            if (callsLeft.get() > 0) {
                break;
            }
            outcomes.add(outcome);
            assertEquals(seenBySuccessor.get(), latestOf(it.store()), "at step " + step);
            assertEquals(outcome.equals("saved") ? before + 1 : before, latestOf(it.store()), "at step " + step);
        }
        assertEquals(Set.of("saved", "GATEWAY_UNAVAILABLE", "STORAGE_UNAVAILABLE"), outcomes);
    }

    @Test
    void aGatewayThatClaimsLateFencesOnlyItself() throws IOException {
        Store active = claiming(it.disk(), GROUP, 20);
        Store late = claiming(it.disk(), GROUP, 10);
        assertFails(ErrorCode.GATEWAY_UNAVAILABLE, "taken over", () -> change(late));
        assertEquals("saved", outcomeOfAChangeBy(active));
    }

    @Test
    void aTakeoverLeavesOtherWritersAlone() throws IOException {
        var epoch = new AtomicLong(10);
        Interrupted takeover = (call, proceed) -> {
            if (call.startsWith("renameIfAbsent[drafts/")) {
                claiming(it.disk(), GROUP, epoch.incrementAndGet());
            }
            return proceed.call();
        };
        StoreDisk disk = Interrupted.disk(it.disk(), takeover);
        for (Store other : List.of(new Store(disk, Duration.ofMinutes(5)), claiming(disk, "another-cluster", 1))) {
            assertEquals("saved", outcomeOfAChangeBy(other));
        }
        assertTrue(epoch.get() > 11);
        assertEquals(2, it.disk().list("epochs").size());
    }

    private static Store claiming(StoreDisk disk, String group, long epoch) throws IOException {
        var store = new Store(disk, Duration.ofMinutes(5));
        store.fence().claim(group, epoch);
        return store;
    }

    private static long latestOf(Store store) {
        return store.latest().orElseThrow().number();
    }

    private static void change(Store store) {
        store.rollBack(1, Optional.empty(), PublishConditions.NONE);
    }

    private static String outcomeOfAChangeBy(Store store) {
        try {
            change(store);
            return "saved";
        } catch (CodedException failure) {
            return failure.code().name();
        }
    }
}
