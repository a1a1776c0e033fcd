package hypercube.gateway.quarantine;

import com.google.common.base.Splitter;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.GatewaySetting;
import hypercube.gateway.http.ClusterKey;
import hypercube.gateway.quarantine.QuarantineEntry.Verdict;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.commons.lang3.function.FailableSupplier;
import org.apache.spark.SparkConf;
import org.slf4j.LoggerFactory;

/** Decides whether a query may run at this gateway, and whether it must run alone. */
public final class Quarantine {
    private static final int ALL_PERMITS = Integer.MAX_VALUE;
    private static final Duration BETWEEN_PINGS = Duration.ofMillis(500);

    /** A suspect holds other queries back for this long at a time, while it waits for the running ones to end. */
    private static final Duration DRAIN = Duration.ofSeconds(5);

    private final QuarantineFolder folder;
    private final List<SupervisorClient> supervisors;
    private final Duration term;
    private final Duration longestWait;
    private final Consumer<CodedException> stopTrial;
    private final AtomicInteger nights = new AtomicInteger();

    /** The culprits that have been let in only to have their keys looked up. */
    private final Map<Permit, QuarantineEntry> deferred = new ConcurrentHashMap<>();

    /** Held by the one suspect that waits for all permits or has them. */
    private final Semaphore nextTrial = new Semaphore(1, true);

    /** A trial takes all permits, and any other request one. It is fair, so neither kind starves. */
    private final Semaphore permits = new Semaphore(ALL_PERMITS, true);

    /** The right of one request to run. A crash accuses the request until it has ended. */
    public final class Permit {
        private final String fingerprint;
        private final int held;
        private final boolean isAccused;
        private final Optional<Path> mark;

        private Permit(String fingerprint, int held, boolean isAccused, Optional<Path> mark) {
            this.fingerprint = fingerprint;
            this.held = held;
            this.isAccused = isAccused;
            this.mark = mark;
        }

        /** @param answered whether the query has run to its end. Planning it, or cancelling it, proves nothing. */
        public void end(boolean answered) {
            deferred.remove(this);
            mark.ifPresent(file -> file.toFile().delete());
            if (answered) {
                folder.forgetKills(fingerprint);
            }
            if (isAccused && answered) {
                folder.acquit(fingerprint);
                supervisors.forEach(supervisor -> supervisor.acquit(fingerprint));
            }
            permits.release(held);
            if (held == ALL_PERMITS) {
                nextTrial.release();
            }
        }
    }

    /** Until it is closed, every suspect is refused. It may be closed more than once. */
    public final class Night implements AutoCloseable {
        private final AtomicBoolean closed = new AtomicBoolean();

        private Night() {
            nights.incrementAndGet();
        }

        @Override
        public void close() {
            if (!closed.getAndSet(true)) {
                nights.decrementAndGet();
            }
        }
    }

    /** @param stopTrial stops the suspect that is running, with that failure */
    public Quarantine(SparkConf conf, Path folder, Consumer<CodedException> stopTrial) {
        this.stopTrial = stopTrial;
        this.folder = new QuarantineFolder(folder);
        term = GatewaySetting.QUARANTINE.duration(conf);
        longestWait = GatewaySetting.QUEUE_WAIT.duration(conf);
        var tls = GatewaySetting.SUPERVISOR_KEY
                .find(conf)
                .map(file -> new ClusterKey(Path.of(file), GatewaySetting.SUPERVISOR_PASSWORD.text(conf)).context());
        var builder =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).proxy(HttpClient.Builder.NO_PROXY);
        tls.ifPresent(builder::sslContext);
        var http = builder.build();
        String scheme = tls.isPresent() ? "https://" : "http://";
        Duration timeout = GatewaySetting.PATIENCE.duration(conf).dividedBy(5);
        supervisors = Splitter.on(',')
                .trimResults()
                .omitEmptyStrings()
                .splitToStream(GatewaySetting.SUPERVISORS.find(conf).orElse(""))
                .map(address -> new SupervisorClient(http, scheme + address, timeout))
                .toList();
        var pings = Executors.newScheduledThreadPool(
                supervisors.size(),
                new ThreadFactoryBuilder()
                        .setDaemon(true)
                        .setNameFormat("quarantine-%d")
                        .build());
        supervisors.forEach(supervisor ->
                pings.scheduleWithFixedDelay(supervisor::ping, 0, BETWEEN_PINGS.toMillis(), TimeUnit.MILLISECONDS));
        this.folder.removeOlderThan(term);
    }

    /** To be held for as long as a night has queries left that are no suspects. */
    public Night night() {
        return new Night();
    }

    /** Waits, within bounds, until the request may run. Throws if it may not run now. */
    public Permit enter(String fingerprint) throws InterruptedException {
        Optional<QuarantineEntry> suspicion = suspicionOf(fingerprint);
        if (suspicion.isPresent()) {
            awaitStandby(longestWait.minusSeconds(suspicion.get().ageSeconds()));
            if (beginTrial(fingerprint)) {
                return new Permit(fingerprint, ALL_PERMITS, true, mark(() -> folder.markRunning(fingerprint, true)));
            }
        }
        long halfMillis = longestWait.toMillis() / 2;
        if (!permits.tryAcquire(halfMillis, TimeUnit.MILLISECONDS)) {
            if (permits.availablePermits() == 0) {
                stopTrial.accept(
                        new CodedException(
                                ErrorCode.QUERY_SUSPECTED,
                                "This query was running when a gateway crashed, so it must run alone, and it has kept others waiting for too long. Send it again when the cluster is idle."));
            }
            if (!permits.tryAcquire(halfMillis, TimeUnit.MILLISECONDS)) {
                throw waitedTooLong();
            }
        }
        return new Permit(fingerprint, 1, false, mark(() -> folder.markRunning(fingerprint, false)));
    }

    /** A load or another statement neither waits nor runs alone. It is judged by how many crashes it has run into. */
    public Permit enterStatement(String fingerprint) {
        return enterStatement(fingerprint, false);
    }

    /**
     * @param takesKey whether the statement may prove to be saved already. A culprit is then refused only by {@link
     *     #refuseIfDeferred}, unless it has run into another crash before getting that far.
     */
    public Permit enterStatement(String fingerprint, boolean takesKey) {
        List<QuarantineEntry> all = entriesOf(fingerprint);
        int crashes = all.stream().mapToInt(QuarantineEntry::crashes).max().orElse(0);
        Optional<QuarantineEntry> conviction = convictionIn(all);
        if (conviction.isPresent() && (!takesKey || crashes > QuarantineFolder.CRASHES_TO_CONVICT_A_STATEMENT)) {
            throw refuseCulprit(fingerprint, conviction.get());
        }
        boolean isSuspect = !all.isEmpty() && conviction.isEmpty();
        var permit = new Permit(fingerprint, 0, isSuspect, mark(() -> folder.markStatement(fingerprint, crashes)));
        conviction.ifPresent(entry -> deferred.put(permit, entry));
        return permit;
    }

    /** To be called before a statement that takes a key begins its work. */
    public void refuseIfDeferred(String fingerprint) {
        deferred.forEach((permit, entry) -> {
            if (permit.fingerprint.equals(fingerprint)) {
                throw refuseCulprit(fingerprint, entry);
            }
        });
    }

    /** Throws for a culprit, and for a suspect while a night runs. */
    private Optional<QuarantineEntry> suspicionOf(String fingerprint) {
        List<QuarantineEntry> all = entriesOf(fingerprint);
        convictionIn(all).ifPresent(entry -> {
            throw refuseCulprit(fingerprint, entry);
        });
        if (!all.isEmpty() && nights.get() > 0) {
            throw refuseSuspect(all.get(0));
        }
        return all.stream().findFirst();
    }

    private List<QuarantineEntry> entriesOf(String fingerprint) {
        var asked = supervisors.stream()
                .map(supervisor -> supervisor.find(fingerprint))
                .toList();
        return Stream.concat(
                        folder.find(fingerprint).stream(), asked.stream().flatMap(answer -> answer.join().stream()))
                .filter(this::isInForce)
                .toList();
    }

    private static Optional<QuarantineEntry> convictionIn(List<QuarantineEntry> entries) {
        return entries.stream()
                .filter(entry -> entry.verdict() == Verdict.CULPRIT)
                .findFirst();
    }

    /** A trial may crash this gateway too, so the one that crashed is given time to come back. */
    private void awaitStandby(Duration longest) throws InterruptedException {
        long end = System.nanoTime() + longest.toNanos();
        while (!supervisors.isEmpty()
                && end - System.nanoTime() > 0
                && supervisors.stream().noneMatch(SupervisorClient::gatewayIsReady)) {
            Thread.sleep(BETWEEN_PINGS.toMillis());
        }
    }

    /** False if the query has been acquitted while it waited. It then holds no permit. */
    private boolean beginTrial(String fingerprint) throws InterruptedException {
        long end = System.nanoTime() + longestWait.toNanos();
        if (!nextTrial.tryAcquire(longestWait.toNanos(), TimeUnit.NANOSECONDS)) {
            throw waitedTooLong();
        }
        int taken = 0;
        boolean begun = false;
        try {
            takeAllPermits(end);
            taken = ALL_PERMITS;
            begun = suspicionOf(fingerprint).isPresent();
            return begun;
        } finally {
            if (!begun) {
                permits.release(taken);
                nextTrial.release();
            }
        }
    }

    /** After each drain that fails, the queries that have queued behind the suspect start. */
    private void takeAllPermits(long endNanos) throws InterruptedException {
        while (!permits.tryAcquire(
                ALL_PERMITS, Math.min(DRAIN.toNanos(), endNanos - System.nanoTime()), TimeUnit.NANOSECONDS)) {
            if (endNanos - System.nanoTime() <= 0) {
                throw waitedTooLong();
            }
        }
    }

    private CodedException waitedTooLong() {
        return new CodedException(
                ErrorCode.LIMIT_REACHED,
                "The query waited %d s, because a gateway has crashed and the suspected queries now run one at a time. Try later."
                        .formatted(longestWait.toSeconds()));
    }

    private boolean isInForce(QuarantineEntry entry) {
        return entry.ageSeconds() < term.toSeconds();
    }

    /** A full disk turns no query away here. */
    private static Optional<Path> mark(FailableSupplier<Path, IOException> write) {
        try {
            return Optional.of(write.get());
        } catch (IOException failure) {
            LoggerFactory.getLogger(Quarantine.class)
                    .warn("A crash would not be traced to this query: {}", failure.toString());
            return Optional.empty();
        }
    }

    private CodedException refuseCulprit(String fingerprint, QuarantineEntry entry) {
        String charge = entry.crashes() > 0
                ? "This statement was running at %d crashes in a row. The last time, the gateway %s"
                        .formatted(entry.crashes(), entry.gateway())
                : "This query has crashed the gateway %s twice. The second time it ran alone, and the gateway"
                        .formatted(entry.gateway());
        return new CodedException(
                ErrorCode.QUERY_QUARANTINED,
                "%s %s. No gateway will run it for %d minutes more. Change it, or ask an operator to release %s."
                        .formatted(
                                charge,
                                entry.cause(),
                                (long) Math.ceil((term.toSeconds() - entry.ageSeconds()) / 60.0),
                                fingerprint));
    }

    private static CodedException refuseSuspect(QuarantineEntry entry) {
        return new CodedException(
                ErrorCode.QUERY_SUSPECTED,
                "This query was running when the gateway %s %s, and may have been the cause. It may not run beside a night. Send it again when the night has ended."
                        .formatted(entry.gateway(), entry.cause()));
    }
}
