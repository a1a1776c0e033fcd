package hypercube.gateway.watchdog;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.lang.management.ManagementFactory;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;

/**
 * Judges whether this JVM has stalled, from its deadlocks and from probes that block while something is stuck.
 *
 * <p>It reads no clock. Time is counted one look at a time, so a process that was frozen, or paused by its collector,
 * does not blame its own threads when it wakes.
 */
final class StallDetector implements AutoCloseable {
    /** A circle of locks can dissolve only if one of its threads gives up waiting, so it is believed much sooner. */
    private static final int LOOKS_AT_A_DEADLOCK = 10;

    /** @param share of the looks that make a stall; it is one from 1 on */
    record Symptom(String what, double share) {}

    private final int looksAtAProbe;
    private final List<Probe> probes;
    private final ExecutorService threads = Executors.newCachedThreadPool(
            new ThreadFactoryBuilder().setDaemon(true).setNameFormat("probe-%d").build());
    private int looksDeadlocked;

    private final class Probe {
        private final String name;
        private final Runnable call;
        private Future<?> latest = CompletableFuture.completedFuture(null);
        private int looksBlocked;

        Probe(String name, Runnable call) {
            this.name = name;
            this.call = call;
        }

        /** A call that has thrown is not stuck either. */
        Symptom look() {
            looksBlocked = latest.isDone() ? 0 : looksBlocked + 1;
            if (looksBlocked == 0) {
                latest = threads.submit(call);
            }
            return new Symptom(name + " makes no progress", (double) looksBlocked / looksAtAProbe);
        }
    }

    /** @param looksAtAProbe through how many looks one call must block to show a stall */
    StallDetector(Map<String, Runnable> probes, int looksAtAProbe) {
        this.looksAtAProbe = looksAtAProbe;
        this.probes = probes.entrySet().stream()
                .map(probe -> new Probe(probe.getKey(), probe.getValue()))
                .toList();
    }

    /** Returns the gravest symptom, if there is any. It never blocks. */
    Optional<Symptom> look() {
        return Stream.concat(Stream.of(lookForDeadlock()), probes.stream().map(Probe::look))
                .filter(symptom -> symptom.share() > 0)
                .max(Comparator.comparing(Symptom::share));
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }

    private Symptom lookForDeadlock() {
        looksDeadlocked = ManagementFactory.getThreadMXBean().findDeadlockedThreads() == null ? 0 : looksDeadlocked + 1;
        return new Symptom("threads are deadlocked", (double) looksDeadlocked / LOOKS_AT_A_DEADLOCK);
    }
}
