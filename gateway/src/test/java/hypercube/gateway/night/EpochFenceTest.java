package hypercube.gateway.night;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.client.SessionFactory;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Collections;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import org.apache.hadoop.fs.FileAlreadyExistsException;
import org.apache.hadoop.fs.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class EpochFenceTest {
    private static org.apache.spark.sql.SparkSession session;
    private java.nio.file.Path folder;

    /** The gateway's files take their settings from a running Spark. */
    @BeforeAll
    static void startSpark(@TempDir java.nio.file.Path home) {
        session = SessionFactory.embedded(home);
    }

    @AfterAll
    static void stopSpark() {
        session.stop();
    }

    @BeforeEach
    void useFolder(@TempDir java.nio.file.Path temporary) {
        folder = temporary;
    }

    @Test
    void aDeposedOwnerCanNeitherOverwriteNorPublish() throws IOException {
        var first = EpochFence.claim(path(""));
        first.replace(path("log"), "first");

        var second = EpochFence.claim(path(""));
        second.replace(path("log"), "second");

        assertEquals(
                ErrorCode.GATEWAY_UNAVAILABLE,
                assertThrows(CodedException.class, () -> first.replace(path("log"), "late"))
                        .code());
        assertThrows(CodedException.class, () -> first.publish(draft("late"), path("result")));
        assertEquals("second", Files.readString(folder.resolve("log")));
        assertFalse(Files.exists(folder.resolve("result")));
    }

    @Test
    void theOwnerPublishesOnlyOnce() throws IOException {
        var owner = EpochFence.claim(path(""));
        owner.publish(draft("first"), path("result"));
        assertThrows(FileAlreadyExistsException.class, () -> owner.publish(draft("again"), path("result")));
        assertEquals("first", Files.readString(folder.resolve("result")));
    }

    @Test
    void ofManyClaimantsAtOnceOneRemains() throws Exception {
        var threads = Executors.newFixedThreadPool(8);
        Callable<Optional<EpochFence>> claim = () -> {
            try {
                return Optional.of(EpochFence.claim(path("")));
            } catch (CodedException | IOException overtaken) {
                return Optional.empty();
            }
        };
        for (int round = 0; round < 20; round++) {
            int owners = 0;
            for (var claimed : threads.invokeAll(Collections.nCopies(8, claim))) {
                try {
                    claimed.get().orElseThrow().replace(path("log"), "");
                    owners++;
                } catch (CodedException | NoSuchElementException deposed) {
                    // Another claimed it later.
                }
            }
            assertEquals(1, owners);
        }
        threads.shutdown();
    }

    private Path draft(String text) throws IOException {
        return new Path(Files.writeString(Files.createTempFile(folder, ".draft", ""), text)
                .toUri());
    }

    private Path path(String name) {
        return new Path(folder.resolve(name).toUri());
    }
}
