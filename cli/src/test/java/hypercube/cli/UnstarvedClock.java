package hypercube.cli;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.apache.commons.lang3.StringUtils;

/**
 * The time that a process has had. It is real time while the process runs or sleeps, and stands still to the extent
 * that other processes keep it from its cores. On a quiet machine it is real time.
 */
final class UnstarvedClock {
    private record ThreadTime(long ranNanos, long queuedNanos) {}

    private final Path threads;
    private final int cores;
    private Map<Path, ThreadTime> seen;
    private long seenAtNanos = System.nanoTime();
    private double elapsedNanos;

    UnstarvedClock(Process process) throws IOException {
        threads = Path.of("/proc", String.valueOf(process.pid()), "task");
        String status = Files.readString(threads.resolveSibling("status"));
        String mask = StringUtils.substringBetween(status, "Cpus_allowed:", "\n");
        cores = new BigInteger(mask.strip().replace(",", ""), 16).bitCount();
        seen = read();
    }

    /** Ask often, since all the time between two calls is weighed alike. */
    Duration elapsed() throws IOException {
        var now = read();
        long nowNanos = System.nanoTime();
        double ran = 0;
        double queued = 0;
        for (var thread : now.entrySet()) {
            var before = seen.getOrDefault(thread.getKey(), new ThreadTime(0, 0));
            ran += thread.getValue().ranNanos - before.ranNanos;
            queued += thread.getValue().queuedNanos - before.queuedNanos;
        }
        double passed = nowNanos - seenAtNanos;
        double couldHaveRun = Math.min(ran + queued, passed * cores);
        elapsedNanos += ran >= couldHaveRun ? passed : passed * ran / couldHaveRun;
        seen = now;
        seenAtNanos = nowNanos;
        return Duration.ofNanos((long) elapsedNanos);
    }

    private Map<Path, ThreadTime> read() throws IOException {
        var times = new HashMap<Path, ThreadTime>();
        try (var all = Files.newDirectoryStream(threads)) {
            for (Path thread : all) {
                try {
                    var fields = Files.readString(thread.resolve("schedstat")).split(" ");
                    times.put(thread, new ThreadTime(Long.parseLong(fields[0]), Long.parseLong(fields[1])));
                } catch (IOException ended) {
                    // The thread has ended since the listing.
                }
            }
        }
        return times;
    }
}
