package hypercube.store.version;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.store.disk.StoreDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.concurrent.RunnableScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.apache.hadoop.conf.Configuration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LeasesTest {
    /** The test runs each renewal itself, and dates the lease back by the time that it would have waited for it. */
    @Test
    void aLeaseIsRenewedInTimeAndOtherwiseLapses(@TempDir Path folder) throws IOException {
        Duration term = Duration.ofDays(5);
        StoreDisk disk = StoreDisk.at(folder.toString(), new Configuration());
        var renewer = new ScheduledThreadPoolExecutor(1);
        var leases = new Leases(disk, term, renewer);
        try {
            leases.take("subject");
            Path file =
                    folder.resolve("leases").resolve(disk.list("leases").get(0).name());
            var renewal = (RunnableScheduledFuture<?>) renewer.getQueue().peek();
            for (int renewals = 0; renewals < 20; renewals++) {
                dateBack(file, Duration.ofSeconds(2 * renewal.getDelay(TimeUnit.SECONDS)));
                assertTrue(leases.claimed("subject"));
                renewer.remove(renewal);
                renewal.run();
            }
            dateBack(file, term.plusMinutes(1));
            assertFalse(leases.claimed("subject"));
        } finally {
            renewer.shutdownNow();
        }
    }

    /** A NameNode with a fast clock has stamped it, and another has taken over. */
    @Test
    void aLeaseFromTheFutureLastsOneTermFromNow(@TempDir Path folder) throws IOException {
        Duration term = Duration.ofHours(1);
        var leases = new Leases(StoreDisk.at(folder.toString(), new Configuration()), term);
        Path file = folder.resolve(leases.grant("subject", term, "dead"));
        dateBack(file, Duration.ofDays(-1));
        assertTrue(leases.claimed("subject"));
        dateBack(file, term.plusMinutes(1));
        assertFalse(leases.claimed("subject"));
    }

    private static void dateBack(Path file, Duration by) throws IOException {
        Files.setLastModifiedTime(
                file, FileTime.from(Files.getLastModifiedTime(file).toInstant().minus(by)));
    }
}
