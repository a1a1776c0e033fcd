package hypercube.gateway.quarantine;

import com.google.common.base.Splitter;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import hypercube.gateway.GatewaySetting;
import hypercube.gateway.quarantine.QuarantineEntry.Verdict;
import hypercube.store.error.CodedException;
import hypercube.store.error.ErrorCode;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.spark.SparkConf;
import org.slf4j.LoggerFactory;

/** Decides whether a query may run at this gateway, and whether it must run alone. */
public final class Quarantine {
    private static final int ALL_PERMITS = Integer.MAX_VALUE;
    private static final Duration BETWEEN_PINGS = Duration.ofMillis(500);

    private final QuarantineFolder folder;
    private final List<SupervisorClient> supervisors;
    private final Duration term;
    private final Duration longestWait;

    /** A trial takes all permits, and any other request one. It is fair, so neither kind starves. */
    private final Semaphore permits = new Semaphore(ALL_PERMITS, true);

    /** The right of one request to run. A crash accuses the request until it has ended. */
    public final class Permit {
        private final String fingerprint;
        private final boolean trial;
        private final Optional<Path> mark;

        private Permit(String fingerprint, boolean trial) {
            this.fingerprint = fingerprint;
            this.trial = trial;
            this.mark = mark(fingerprint, trial);
        }

        /** @param answered whether the query has run to its end. Planning it, or cancelling it, proves nothing. */
        public void end(boolean answered) {
            mark.ifPresent(file -> file.toFile().delete());
            if (trial && answered) {
                folder.remove(fingerprint);
            }
            permits.release(trial ? ALL_PERMITS : 1);
        }
    }

    public Quarantine(SparkConf conf, Path folder) {
        this.folder = new QuarantineFolder(folder);
        term = GatewaySetting.QUARANTINE.duration(conf);
        longestWait = GatewaySetting.QUEUE_WAIT.duration(conf);
        var http = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .proxy(HttpClient.Builder.NO_PROXY)
                .build();
        String password = GatewaySetting.SUPERVISOR_PASSWORD.find(conf).orElse("");
        Duration timeout = GatewaySetting.PATIENCE.duration(conf).dividedBy(5);
        supervisors = Splitter.on(',')
                .trimResults()
                .omitEmptyStrings()
                .splitToStream(GatewaySetting.SUPERVISORS.find(conf).orElse(""))
                .map(address -> new SupervisorClient(http, address, password, timeout))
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

    /** Waits, within bounds, until the request may run. Throws if it may not run here. */
    public Permit enter(String fingerprint) throws InterruptedException {
        var asked = supervisors.stream()
                .map(supervisor -> supervisor.find(fingerprint))
                .toList();
        Optional<QuarantineEntry> here = folder.find(fingerprint).filter(this::isInForce);
        List<QuarantineEntry> all = Stream.concat(
                        here.stream(), asked.stream().flatMap(answer -> answer.join().stream()))
                .filter(this::isInForce)
                .toList();
        for (QuarantineEntry entry : all) {
            if (entry.verdict() == Verdict.CULPRIT) {
                throw refuseCulprit(fingerprint, entry);
            }
        }
        boolean trial = here.isPresent();
        if (!trial && !all.isEmpty()) {
            throw refuseSuspect(all.get(0));
        }
        if (!permits.tryAcquire(trial ? ALL_PERMITS : 1, longestWait.toMillis(), TimeUnit.MILLISECONDS)) {
            throw new CodedException(
                    ErrorCode.LIMIT_REACHED,
                    "The query waited %d s, because this gateway has crashed and now runs the suspected queries one at a time. Try later."
                            .formatted(longestWait.toSeconds()));
        }
        return new Permit(fingerprint, trial);
    }

    private boolean isInForce(QuarantineEntry entry) {
        return entry.ageSeconds() < term.toSeconds();
    }

    /** A full disk turns no query away here. */
    private Optional<Path> mark(String fingerprint, boolean trial) {
        try {
            return Optional.of(folder.markRunning(fingerprint, trial));
        } catch (IOException failure) {
            LoggerFactory.getLogger(Quarantine.class)
                    .warn("A crash would not be traced to this query: {}", failure.toString());
            return Optional.empty();
        }
    }

    private CodedException refuseCulprit(String fingerprint, QuarantineEntry entry) {
        return new CodedException(
                ErrorCode.QUERY_QUARANTINED,
                "This query has crashed the gateway %s twice. The second time it ran alone, and the gateway %s. No gateway will run it for %d minutes more. Change the query, or ask an operator to release %s."
                        .formatted(
                                entry.gateway(),
                                entry.cause(),
                                (long) Math.ceil((term.toSeconds() - entry.ageSeconds()) / 60.0),
                                fingerprint));
    }

    private static CodedException refuseSuspect(QuarantineEntry entry) {
        return new CodedException(
                ErrorCode.QUERY_SUSPECTED,
                "This query was running when the gateway %s %s, and may have been the cause. Send it to that gateway again, which will run it alone."
                        .formatted(entry.gateway(), entry.cause()));
    }
}
