package hypercube.gateway.warmup;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.gateway.client.SessionFactory;
import hypercube.gateway.query.ServerContext;
import hypercube.spark.layout.StandingLayout;
import hypercube.store.catalog.VersionCatalog;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.spark.sql.classic.SparkSession;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class WarmUpTest {
    @TempDir
    Path home;

    /** A failure of the warm-up is only logged, so nothing else would notice that its SQL has stopped working. */
    @Test
    void theMadeUpNightIsReducedOverALayoutThatNobodyElseSees() throws Exception {
        var session = (SparkSession) SessionFactory.embedded(home);
        try {
            int queriesBefore = ServerContext.current().queries().all().size();
            Path folder = home.resolve("made-up");
            var night = new MadeUpNight(session, new org.apache.hadoop.fs.Path(folder.toUri()), 1);
            night.plan(0, () -> true);
            assertFalse(Files.exists(folder), "a standby writes nothing");

            night.load();
            var wasPlaced = new AtomicBoolean();
            MadeUpNight.Outcome outcome = night.run(0, () -> {
                wasPlaced.compareAndSet(false, StandingLayout.existsIn(session.sparkContext()));
                return true;
            });
            assertTrue(outcome.rows() > 0 && outcome.layoutSeconds() > 0, outcome.toString());
            assertFalse(wasPlaced.get());
            assertEquals(new MadeUpNight.Outcome(0, 0), night.run(1, () -> false));

            assertEquals(queriesBefore, ServerContext.current().queries().all().size());
            assertEquals(List.of(), VersionCatalog.of(session).store().versions());
            assertEquals(Optional.empty(), VersionCatalog.of(session).store().layoutDesign());
        } finally {
            session.stop();
        }
    }

    @Test
    void aSmallMachineKeepsRoomForItsOtherProcesses() {
        assertFalse(HeapTouchPlugin.hasRoom(1500L << 20, 4L << 30));
        assertFalse(HeapTouchPlugin.hasRoom(7L << 30, 128L << 30));
        assertTrue(HeapTouchPlugin.hasRoom(3L << 30, 32L << 30));
    }
}
