package hypercube.gateway.watchdog;

import static java.util.stream.Collectors.joining;

import hypercube.core.schedule.Scheduler;
import hypercube.gateway.internals.SparkMasterClient;
import hypercube.gateway.query.TrackedQuery;
import java.io.IOException;
import java.io.PrintWriter;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A stalled gateway's queries, scheduler, executors and threads, as a file for the operator. */
record StallDump(Path folder, Supplier<List<TrackedQuery>> queries, Scheduler scheduler, SparkMasterClient master) {
    private static final String PREFIX = "gateway-stall-";
    private static final int KEPT = 10;
    private static final int SECONDS_FOR_LOCKS = 5;
    private static final DateTimeFormatter TIME =
            DateTimeFormatter.ofPattern("uuuuMMdd-HHmmss").withZone(ZoneOffset.UTC);

    /** Returns the file. Older ones make room for it. */
    Path write(String symptom) throws IOException {
        var beans = ManagementFactory.getThreadMXBean();
        ThreadInfo[] threads = beans.dumpAllThreads(true, true);
        long[] deadlocked = beans.findDeadlockedThreads();
        try (var files = Files.list(Files.createDirectories(folder))) {
            files.filter(file -> file.getFileName().toString().startsWith(PREFIX))
                    .sorted(Comparator.reverseOrder())
                    .skip(KEPT - 1)
                    .forEach(old -> old.toFile().delete());
        }
        Path file = folder.resolve(PREFIX + TIME.format(Instant.now()) + ".txt");
        try (var out = new PrintWriter(Files.newBufferedWriter(file))) {
            out.printf("The gateway has stalled: %s.%n", symptom);
            if (deadlocked != null) {
                out.printf("%nDeadlocked threads%n");
                Stream.of(beans.getThreadInfo(deadlocked)).forEach(thread -> out.println(heading(thread)));
            }
            out.printf("%nQueries%n");
            out.println(unlessBlocked(
                    () -> queries.get().stream().map(StallDump::describe).collect(joining("\n"))));
            out.printf("%nScheduler%n");
            out.println(unlessBlocked(() -> scheduler.describe().join()));
            out.printf("%nExecutors%n");
            out.println(unlessBlocked(() -> String.join("\n", master.describeExecutors())));
            out.printf("%nThreads%n");
            Stream.of(threads).forEach(thread -> print(thread, out));
        }
        return file;
    }

    /** The answer may need the very lock that is stuck, and the rest of the dump must not wait for it. */
    private static String unlessBlocked(Supplier<String> question) {
        return CompletableFuture.supplyAsync(question, task -> new Thread(task, "stall-dump").start())
                .orTimeout(SECONDS_FOR_LOCKS, TimeUnit.SECONDS)
                .exceptionally(failure -> "Unknown: " + failure)
                .join();
    }

    private static String describe(TrackedQuery query) {
        var request = query.request();
        return "%s of %s: %s, %s%s, for %d s: %s"
                .formatted(
                        request.id(),
                        request.user().name(),
                        query.state().word(),
                        query.phase(),
                        query.isHeldBack() ? ", held back" : "",
                        query.elapsed().toSeconds(),
                        request.text().replaceAll("\\s+", " "));
    }

    private static String heading(ThreadInfo thread) {
        return "\"%s\" %s%s%s"
                .formatted(
                        thread.getThreadName(),
                        thread.getThreadState(),
                        thread.getLockName() == null ? "" : " on " + thread.getLockName(),
                        thread.getLockOwnerName() == null ? "" : ", owned by \"" + thread.getLockOwnerName() + "\"");
    }

    /** {@link ThreadInfo#toString} would stop after eight frames. */
    private static void print(ThreadInfo thread, PrintWriter out) {
        out.println(heading(thread));
        Stream.of(thread.getLockedMonitors())
                .forEach(lock -> out.printf("\tholds %s, taken in %s%n", lock, lock.getLockedStackFrame()));
        Stream.of(thread.getLockedSynchronizers()).forEach(lock -> out.println("\tholds " + lock));
        Stream.of(thread.getStackTrace()).forEach(frame -> out.println("\tat " + frame));
        out.println();
    }
}
