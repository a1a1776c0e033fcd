package hypercube.store;

import static hypercube.store.Fixture.assertFails;
import static hypercube.store.Fixture.request;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.error.ErrorCode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One answer is out of date, as from a NameNode that its HDFS has not fenced. No published version may suffer. */
@Tag("slow")
class StaleDiskTest {
    @TempDir
    private Path folder;

    private Fixture it;
    private final AtomicBoolean struck = new AtomicBoolean();

    @BeforeEach
    void loadOneRow() {
        it = Fixture.in(folder);
        it.replace("t=" + it.csv("x\n1\n"));
    }

    @Test
    void anEmptyListingCostsALoadNoFile() {
        Interrupted listsNoFiles = (call, proceed) ->
                call.startsWith("list[data/") && struck.compareAndSet(false, true) ? List.of() : proceed.call();
        store(listsNoFiles).expire(new RetentionPolicy(1, Duration.ZERO));
        assertRows("[1]");
    }

    @Test
    void aLoadThatMissesItsOwnManifestKeepsItsFiles() {
        assertFails(
                ErrorCode.STORAGE_UNAVAILABLE,
                "no answer",
                () -> appendWhoseRenameSays(() -> {
                    throw new IOException("no answer");
                }));
        assertRows("[1]", "[2]");
    }

    @Test
    void aRenameThatCollidesWithItselfAppendsOnce() {
        appendWhoseRenameSays(() -> false);
        assertRows("[1]", "[2]");
    }

    /** The rename takes effect, but the next search for its manifest finds nothing. */
    private void appendWhoseRenameSays(Callable<Object> answer) {
        var hidden = new AtomicBoolean();
        Interrupted stale = (call, proceed) -> {
            Object truth = proceed.call();
            if (call.startsWith("renameIfAbsent") && struck.compareAndSet(false, true)) {
                hidden.set(true);
                return answer.call();
            }
            return call.equals("exists[versions/2]") && hidden.getAndSet(false) ? Boolean.FALSE : truth;
        };
        store(stale).load(it.spark(), request(LoadSpec.Mode.APPEND, null, "t=" + it.csv("x\n2\n")));
    }

    private Store store(Interrupted test) {
        return new Store(Interrupted.disk(it.disk(), test), Duration.ofMinutes(5));
    }

    private void assertRows(String... rows) {
        assertTrue(struck.get(), "the fault struck");
        assertEquals(List.of(rows), it.rows("SELECT x FROM t"));
    }
}
