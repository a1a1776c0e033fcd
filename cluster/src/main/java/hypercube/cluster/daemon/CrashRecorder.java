package hypercube.cluster.daemon;

import hypercube.gateway.GatewayExitCode;
import hypercube.gateway.quarantine.QuarantineEntry;
import hypercube.gateway.quarantine.QuarantineFolder;
import hypercube.gateway.quarantine.SupervisorReport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * Decides whether a gateway has ended by its own fault, and if so quarantines the queries that it was running. Only its
 * supervisor can tell, by the exit code, that from a kill. Any thread may call.
 */
final class CrashRecorder {
    private static final String OVERWHELMED = "became too busy to answer";
    private static final String KILLS_FOR_MEMORY = "oom_kill ";
    private static final Duration LONGEST_EXIT = Duration.ofSeconds(2);

    private final QuarantineFolder folder;
    private final String gateway;
    private final Duration patience;
    private final Path kernelCounters;
    /** Null once its end has been judged. */
    private Process process;

    private long overwhelmedUntilNanos = System.nanoTime();
    private boolean ready;
    private long killsForMemoryAtStart;

    CrashRecorder(QuarantineFolder folder, String gateway, Duration patience) {
        this(folder, gateway, patience, Path.of("/proc/vmstat"));
    }

    /** @param kernelCounters Linux's figures for the whole machine's memory */
    CrashRecorder(QuarantineFolder folder, String gateway, Duration patience, Path kernelCounters) {
        this.kernelCounters = kernelCounters;
        this.folder = folder;
        this.gateway = gateway;
        this.patience = patience;
    }

    /** To be called before each start. */
    synchronized void settlePredecessor() {
        judgeIfEnded();
        folder.forgetRunning();
    }

    synchronized void started(Process process) {
        this.process = process;
        ready = false;
        killsForMemoryAtStart = killsForMemory();
        overwhelmedUntilNanos = System.nanoTime();
    }

    synchronized Duration processorTime() {
        return process == null
                ? Duration.ZERO
                : process.info().totalCpuDuration().orElse(Duration.ZERO);
    }

    /**
     * A gateway that is short of memory collects garbage for a long time before it dies, and its clients have moved on by
     * then. Unlike one that is frozen or cut off, it leaves its own supervisor waiting while it uses the processor. It
     * may still answer between two collections, so it counts as overwhelmed for a while.
     *
     * @param before its processor time when it was asked
     */
    synchronized void timedOut(Duration before) {
        if (processorTime().minus(before).compareTo(patience.dividedBy(4)) > 0) {
            overwhelmedUntilNanos = System.nanoTime() + patience.toNanos();
        }
    }

    synchronized void setReady(boolean now) {
        ready = now;
    }

    /** @param fingerprint empty for all entries */
    synchronized SupervisorReport report(String fingerprint) throws InterruptedException {
        Optional<QuarantineEntry> one = find(fingerprint);
        return new SupervisorReport(
                fingerprint.isEmpty()
                        ? folder.all()
                        : one.map(entry -> Map.of(fingerprint, entry)).orElse(Map.of()),
                ready && process != null);
    }

    void acquit(String fingerprint) {
        folder.acquit(fingerprint);
    }

    /** A client's failover can be quicker than the supervisor's next look, so this looks at the process itself. */
    private Optional<QuarantineEntry> find(String fingerprint) throws InterruptedException {
        // A dying process loses its program, then its connections, and only then is there an exit code to read.
        if (process != null
                && folder.isRunning(fingerprint)
                && process.info().command().isEmpty()) {
            process.waitFor(LONGEST_EXIT.toMillis(), TimeUnit.MILLISECONDS);
        }
        judgeIfEnded();
        return folder.find(fingerprint)
                .or(() -> isOverwhelmed() && folder.isRunning(fingerprint)
                        ? Optional.of(new QuarantineEntry(QuarantineEntry.Verdict.SUSPECT, gateway, OVERWHELMED, 0, 0))
                        : Optional.empty());
    }

    private boolean isOverwhelmed() {
        return overwhelmedUntilNanos - System.nanoTime() > 0;
    }

    private void judgeIfEnded() {
        if (process != null && !process.isAlive()) {
            record(process.exitValue());
            process = null;
        }
    }

    /** Of any process, since the machine started. */
    private long killsForMemory() {
        try {
            return Files.readAllLines(kernelCounters).stream()
                    .filter(line -> line.startsWith(KILLS_FOR_MEMORY))
                    .mapToLong(line -> Long.parseLong(line.substring(KILLS_FOR_MEMORY.length())))
                    .sum();
        } catch (IOException notLinux) {
            return 0;
        }
    }

    private void record(int exitCode) {
        Optional<String> crash = GatewayExitCode.crash(exitCode)
                .or(() -> Optional.of(OVERWHELMED).filter(any -> isOverwhelmed()));
        try {
            if (crash.isPresent()) {
                folder.recordCrash(gateway, crash.get());
            } else if (GatewayExitCode.isKill(exitCode) && killsForMemory() > killsForMemoryAtStart) {
                folder.recordKill(gateway);
            }
        } catch (IOException full) {
            System.err.printf("%s could not quarantine the gateway's queries: %s%n", Instant.now(), full);
        }
    }
}
