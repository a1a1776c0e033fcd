package hypercube.gateway.night;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.CodedFailure;
import hypercube.gateway.Json;
import hypercube.gateway.access.User;
import hypercube.gateway.query.ServerContext;
import hypercube.spark.night.BatchCoordinator;
import hypercube.spark.night.BatchError;
import hypercube.spark.night.BatchFolder;
import hypercube.spark.night.BatchSummary;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.apache.commons.lang3.function.Failable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import scala.jdk.javaapi.CollectionConverters;

/**
 * The nights that this gateway runs, at most one for each folder. While it is the active gateway, it also takes over
 * every detached night that it is not running.
 */
public final class NightRegistry {
    private static final Logger LOG = LoggerFactory.getLogger(NightRegistry.class);

    /** A takeover may have failed, or a gateway that was no longer active may have claimed a night and then died. */
    private static final Duration BETWEEN_SEARCHES = Duration.ofSeconds(5);

    private static final BatchError DEPOSED =
            new BatchError(ErrorCode.GATEWAY_UNAVAILABLE, "Another gateway has become the active one.");

    /** Spark creates the catalog of procedures by its class name, so that finds the registry here. */
    private static volatile NightRegistry current;

    private final NightHost host;
    private final DetachedNights detached;

    /** By the folder's URL, or by the session of the client that keeps the folder. Guarded by this. */
    private final Map<String, RunningNight> nights = new HashMap<>();

    private NightRegistry(NightHost host) {
        this.host = host;
        this.detached =
                new DetachedNights(ServerContext.folder(host.serverContext().conf(), "nights"));
    }

    public static NightRegistry open(NightHost host) {
        current = new NightRegistry(host);
        return current;
    }

    public static NightRegistry current() {
        return current;
    }

    /** For a server. An embedded gateway ends with its client, and so has no detached nights. */
    public void followLeadership() {
        ServerContext serverContext = host.serverContext();
        serverContext.leadership().onChange(this::takeOverAll, () -> all().forEach(night -> night.stop(DEPOSED)));
        serverContext.every(BETWEEN_SEARCHES, this::takeOverAll);
    }

    /** The settings in which the session differs from a new one. */
    public Map<String, String> changedSettingsOf(org.apache.spark.sql.SparkSession session) {
        var settings = new TreeMap<>(CollectionConverters.asJava(session.conf().getAll()));
        settings.entrySet()
                .removeAll(
                        CollectionConverters.asJava(host.root().conf().getAll()).entrySet());
        settings.remove(ServerContext.CALLER);
        return settings;
    }

    /**
     * Starts the night, or joins the same one if it is running. Returns when it has ended, or with {@code detach} as soon as
     * any gateway could take it over.
     */
    public RunningNight submit(NightSubmission submission, String session, boolean detach)
            throws IOException, InterruptedException, ExecutionException {
        if (!host.serverContext().leadership().isActive()) {
            throw DEPOSED.exception();
        }
        RunningNight night = join(submission, session);
        try {
            night.claimed().get();
            if (detach) {
                detached.add(night.submission());
                night.detach();
            } else {
                night.ended().get();
            }
            return night;
        } finally {
            night.removeClient();
        }
    }

    /** The night that the cluster writes to this URL, which is taken over first if that is still to be done. */
    public Optional<RunningNight> find(String out) throws IOException {
        if (running(out).isEmpty()) {
            for (NightSubmission submission : detached.in(out)) {
                takeOver(submission);
            }
        }
        return running(out);
    }

    /** The night whose folder this session keeps. Its client asks from another thread, and so may come first. */
    public synchronized Optional<RunningNight> awaitKeptBy(String session, Duration wait) throws InterruptedException {
        long endNanos = System.nanoTime() + wait.toNanos();
        while (!nights.containsKey(session) && endNanos - System.nanoTime() > 0) {
            TimeUnit.NANOSECONDS.timedWait(this, endNanos - System.nanoTime());
        }
        return running(session);
    }

    public synchronized List<RunningNight> all() {
        return List.copyOf(nights.values());
    }

    private RunningNight join(NightSubmission submission, String session)
            throws IOException, InterruptedException, ExecutionException {
        String key = submission.clientKeepsFolder() ? session : submission.out();
        while (true) {
            Optional<RunningNight> other = submission.clientKeepsFolder() ? running(key) : find(key);
            if (other.isEmpty()) {
                requireRoomFor(host.user(submission.user()));
                var night = new RunningNight(host, submission);
                night.addClient();
                if (start(key, night, false)) {
                    return night;
                }
            } else if (!other.get().addClient()) {
                other.get().ended().exceptionally(anyhow -> null).get();
            } else if (submission.clientKeepsFolder()
                    || !other.get().submission().asksTheSameAs(submission)) {
                other.get().removeClient();
                throw new CodedException(
                        ErrorCode.LIMIT_REACHED,
                        "Another night is running in %s. Wait for its end, or cancel it."
                                .formatted(other.get().submission().out()));
            } else {
                return other.get();
            }
        }
    }

    /** A night takes memory even while it waits, so a user may have only as many as they may have queries. */
    private void requireRoomFor(User user) {
        long own = all().stream()
                .filter(night -> night.submission().user().equals(user.name()))
                .count();
        if (own >= user.queries()) {
            throw new CodedException(
                    ErrorCode.LIMIT_REACHED,
                    "%s already has %d nights running. Wait for one to end, or cancel it.".formatted(user.name(), own));
        }
    }

    /** False if the place is taken. */
    private boolean start(String key, RunningNight night, boolean isTakeover) {
        synchronized (this) {
            if (nights.putIfAbsent(key, night) != null) {
                return false;
            }
            notifyAll();
        }
        night.start(isTakeover, summary -> {
            if (summary.isPresent() && night.isDetached()) {
                forget(night.submission());
            }
            synchronized (this) {
                nights.remove(key);
            }
        });
        if (!host.serverContext().leadership().isActive()) {
            night.stop(DEPOSED);
        }
        return true;
    }

    private synchronized Optional<RunningNight> running(String key) {
        return Optional.ofNullable(nights.get(key));
    }

    private void takeOverAll() {
        if (!host.serverContext().leadership().isActive()) {
            return;
        }
        try {
            // A client may give its own folder any name, even that of another's night.
            detached.allExcept(all().stream()
                            .filter(night -> night.clientFolder().isEmpty())
                            .map(night -> night.submission().out())
                            .toList())
                    .forEach(this::tryToTakeOver);
        } catch (IOException | RuntimeException failure) {
            LOG.warn("The detached nights could not be listed, and will be looked for again: {}", failure.toString());
        }
    }

    private void tryToTakeOver(NightSubmission submission) {
        try {
            takeOver(submission);
        } catch (IOException | RuntimeException failure) {
            LOG.warn("The night in {} will be looked at again: {}", submission.out(), failure.toString());
        }
    }

    private void takeOver(NightSubmission submission) throws IOException {
        if (unfinishedLog(host.folderOf(submission), submission).isEmpty()) {
            forget(submission);
            return;
        }
        var night = new RunningNight(host, submission);
        night.detach();
        if (host.serverContext().leadership().isActive() && start(submission.out(), night, true)) {
            LOG.warn("Taking over the night in {}", submission.out());
            night.claimed().exceptionally(thrown -> {
                giveUpIfHopeless(submission, CodedFailure.of(thrown));
                return null;
            });
        }
    }

    /** If the user or the version is gone, no gateway will ever run the night, and its log must say so. */
    private void giveUpIfHopeless(NightSubmission submission, CodedFailure why) {
        LOG.warn("The night in {} could not be taken over: {}", submission.out(), why.message());
        if (why.code() != ErrorCode.BAD_CREDENTIALS && why.code() != ErrorCode.UNKNOWN_VERSION) {
            return;
        }
        Failable.run(() -> {
            ResultFolder folder = host.folderOf(submission);
            folder.claim();
            Optional<BatchSummary> log = unfinishedLog(folder, submission);
            if (log.isPresent()) {
                folder.replace(
                        BatchFolder.LOG, Json.write(log.get().stoppedBy(new BatchError(why.code(), why.message()))));
            }
        });
    }

    private static Optional<BatchSummary> unfinishedLog(BatchFolder folder, NightSubmission submission)
            throws IOException {
        return BatchCoordinator.logIn(folder)
                .filter(log -> log.isUnfinished(submission.options().id()));
    }

    private void forget(NightSubmission submission) {
        try {
            detached.remove(submission);
        } catch (IOException | RuntimeException leftToTheNextSearch) {
            LOG.warn("The ended night in {} is still listed: {}", submission.out(), leftToTheNextSearch.toString());
        }
    }
}
