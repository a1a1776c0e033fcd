package hypercube.gateway.night;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.core.schedule.QueryLease;
import hypercube.gateway.BackgroundThreads;
import hypercube.gateway.CodedFailure;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.hadoop.fs.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The nights that this driver runs, one for each folder. An active gateway also takes over those that others have left. */
public final class NightRegistry {
    private static final Logger LOG = LoggerFactory.getLogger(NightRegistry.class);

    /** A night saves its log several times in this. So a log that has not changed from one look to the next has no owner. */
    private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(5);

    /** How long a night that is taken over runs on while its client looks for the new gateway. */
    private static final Duration CLIENTS_RETURN = Duration.ofMinutes(1);

    private static final Duration LONGEST_DELIVERY = Duration.ofSeconds(10);
    private static final Duration LONGEST_ENDING = Duration.ofSeconds(30);
    private static final int MOST_QUERIES_OF_A_USER = 200_000;
    private static final Duration FAREWELL = Duration.ofSeconds(2);

    private final Duration pinRenewal;
    private final Map<String, RunningNight> nightsByPlace = new HashMap<>();
    private volatile Optional<StoredNights> stored = Optional.empty();

    /** By place, when the logs of the nights that do not run here were last written. Null until the first look. */
    private Map<String, Long> lastLook;

    public NightRegistry(Duration pinRenewal) {
        this.pinRenewal = pinRenewal;
    }

    /** From now on, the submissions of nights are kept in this folder for the next gateway, and their results are fenced. */
    public void keepIn(Path folder) {
        stored = Optional.of(new StoredNights(folder));
    }

    public boolean keepsNights() {
        return stored.isPresent();
    }

    /**
     * Takes over all unfinished nights, since this gateway has just become the active one. From then on it takes over any
     * whose log stands still: a deposed gateway may claim a night and then die, and no event tells of that.
     */
    public void takeOverWhile(BooleanSupplier isActive, Function<NightSubmission, BatchEngine> engines) {
        while (isActive.getAsBoolean()) {
            try {
                look(stored.orElseThrow(), engines);
            } catch (IOException | RuntimeException failure) {
                LOG.warn("The unfinished nights cannot be listed, and will be tried again: {}", failure.toString());
            }
            BackgroundThreads.pause(BETWEEN_LOOKS);
        }
    }

    /**
     * Starts the night, or returns it if it is running already.
     *
     * @param mostOfUser how many nights its user may have at once
     */
    public RunningNight submit(NightSubmission night, Supplier<BatchEngine> engine, int mostOfUser)
            throws IOException, InterruptedException {
        InstantSource clock = clockFor(Optional.ofNullable(night.options().sentEpochMillis()));
        for (RunningNight other : all()) {
            NightSubmission earlier = other.submission();
            // Its client is here again, with a new place, and will not answer at the old one.
            if (other.clientFolder().isPresent()
                    && earlier.user().equals(night.user())
                    && earlier.options().id().equals(night.options().id())) {
                other.abandon(BatchLog.CLIENT_GONE);
            } else if (earlier.place().equals(night.place()) && other.isEnding()) {
                BackgroundThreads.awaitAtMost(other.ended(), LONGEST_ENDING);
            }
        }
        if (night.options().clientFolder() == null) {
            // A detached night that is about to be taken over must not be resumed as this client's own.
            find(night.place());
        }
        RunningNight made = open(night);
        RunningNight running = register(made, mostOfUser);
        if (running == made) {
            made.start(engine, clock, pinRenewal);
        } else if (running.isEnding() || !running.submission().asksTheSameAs(night)) {
            throw new CodedException(
                    ErrorCode.LIMIT_REACHED,
                    "Another night is running in %s. Wait for its end, or stop it with --cancel."
                            .formatted(night.out()));
        }
        return running;
    }

    public synchronized List<RunningNight> all() {
        nightsByPlace.values().removeIf(night -> night.ended().isDone());
        return List.copyOf(nightsByPlace.values());
    }

    public synchronized Optional<RunningNight> runningIn(String place) {
        return Optional.ofNullable(nightsByPlace.get(place));
    }

    /** A client asks about its night from another thread, so the question may overtake it. */
    public synchronized Optional<RunningNight> await(String place, Duration wait) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + wait.toNanos();
        while (!nightsByPlace.containsKey(place) && deadlineNanos - System.nanoTime() > 0) {
            TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
        }
        return runningIn(place);
    }

    /** The night that runs in this place, or that is about to be taken over. */
    public Optional<RunningNight> find(String place) throws IOException, InterruptedException {
        for (NightSubmission night : stored.isPresent() && !places().contains(place)
                ? stored.get().allIn(place)
                : List.<NightSubmission>of()) {
            // A deposed gateway may end the night instead, and then no takeover comes.
            for (int seconds = 0; unfinishedLogOf(night).isPresent(); seconds++) {
                if (seconds == LONGEST_ENDING.toSeconds()) {
                    throw new CodedException(
                            ErrorCode.LIMIT_REACHED,
                            "Another gateway has the night in %s. Try later.".formatted(night.out()));
                }
                Optional<RunningNight> takenOver = await(place, Duration.ofSeconds(1));
                if (takenOver.isPresent()) {
                    return takenOver;
                }
            }
        }
        return runningIn(place);
    }

    /**
     * Cancels a night that does not run. One that has only lost its client must not go on when that comes back.
     *
     * @return its log, if it has ended
     */
    public Optional<BatchSummary> cancelEnded(String place, CodedFailure why) throws IOException {
        var folder = new ClusterNightFolder(place, place, keepsNights() && EpochFence.worksIn(new Path(place)));
        Optional<BatchSummary> last = folder.log().filter(log -> !log.isRunning());
        if (last.isEmpty() || !BatchLog.CLIENT_GONE.equals(last.get().error())) {
            return last;
        }
        BatchSummary cancelled = last.get().stopped(why);
        folder.claim();
        folder.save(cancelled);
        return Optional.of(cancelled);
    }

    /** By name, for monitoring: the nights that run, and their queries that have not ended. */
    public Map<String, Long> gauges() {
        List<RunningNight> nights = all();
        var open = nights.stream().flatMap(night -> night.leases().stream()).toList();
        long running = open.stream().filter(QueryLease::hasStarted).count();
        return Map.of(
                "nights",
                (long) nights.size(),
                "night_queries_running",
                running,
                "night_queries_waiting",
                open.size() - running,
                "night_runaways",
                open.stream().filter(QueryLease::isRunaway).count());
    }

    /** This process is ending. The nights that nobody will go on with get a moment to say so in their logs. */
    public void shutDown() {
        var why = new CodedFailure(
                ErrorCode.CANCELLED, "The night was interrupted. Run the same command again to go on.");
        var last = all().stream().filter(night -> !night.outlivesGateway()).toList();
        last.forEach(night -> night.abandon(why));
        last.forEach(night -> BackgroundThreads.awaitAtMost(night.ended(), FAREWELL));
    }

    private RunningNight open(NightSubmission night) {
        if (night.options().clientFolder() != null) {
            return new RunningNight(night, new ClientNightFolder(night.options().clientFolder()), Optional.empty());
        }
        Optional<StoredNights> fenced = stored.filter(any -> EpochFence.worksIn(new Path(night.place())));
        return new RunningNight(
                night,
                new ClusterNightFolder(night.out(), night.place(), fenced.isPresent()),
                fenced.filter(any -> night.session().repeatable()));
    }

    /** Returns the night that has the place. */
    private synchronized RunningNight register(RunningNight night, int mostOfUser) {
        String user = night.submission().user();
        List<Integer> sizes = Stream.concat(all().stream(), Stream.of(night))
                .map(RunningNight::submission)
                .filter(submission -> submission.user().equals(user))
                .map(submission -> submission.queries().size())
                .toList();
        if (!nightsByPlace.containsKey(night.submission().place())) {
            if (sizes.size() > mostOfUser
                    || sizes.stream().mapToLong(size -> size).sum() > MOST_QUERIES_OF_A_USER) {
                throw new CodedException(
                        ErrorCode.LIMIT_REACHED,
                        "%s has too many nights, or over %,d queries in them. Try later."
                                .formatted(user, MOST_QUERIES_OF_A_USER));
            }
            nightsByPlace.put(night.submission().place(), night);
            night.ended().whenComplete((summary, failure) -> all());
            notifyAll();
        }
        return nightsByPlace.get(night.submission().place());
    }

    private void look(StoredNights nights, Function<NightSubmission, BatchEngine> engines) throws IOException {
        var thisLook = new HashMap<String, Long>();
        for (NightSubmission night : nights.allExcept(places())) {
            try {
                Optional<Long> written = unfinishedLogOf(night).map(BatchSummary::updatedEpochMillis);
                if (written.isEmpty()) {
                    nights.remove(night);
                } else if (lastLook == null || written.get().equals(lastLook.get(night.place()))) {
                    takeOver(night, engines);
                } else {
                    thisLook.put(night.place(), written.get());
                }
            } catch (IOException | RuntimeException failure) {
                LOG.warn("The night in {} cannot be taken over: {}", night.place(), failure.toString());
            }
        }
        lastLook = thisLook;
    }

    private void takeOver(NightSubmission submission, Function<NightSubmission, BatchEngine> engines) {
        RunningNight night = open(submission);
        if (register(night, Integer.MAX_VALUE) == night) {
            LOG.warn("Taking over the night in {}", submission.place());
            night.start(() -> engines.apply(submission), clockFor(Optional.empty()), pinRenewal);
            CompletableFuture.delayedExecutor(CLIENTS_RETURN.toMillis(), TimeUnit.MILLISECONDS)
                    .execute(night::stopIfUnattended);
            night.ended().exceptionally(thrown -> {
                giveUpIfHopeless(submission, CodedFailure.of(thrown));
                return null;
            });
        }
    }

    /** A night whose user or version has gone cannot begin again, and its log must not go on saying that it runs. */
    private static void giveUpIfHopeless(NightSubmission night, CodedFailure why) {
        LOG.warn("The night in {} has been left: {}", night.place(), why.message());
        try {
            Optional<BatchSummary> log = unfinishedLogOf(night);
            if (why.exitCode() == ErrorCode.BAD_OPTION.exitCode() && log.isPresent()) {
                var folder = new ClusterNightFolder(night.out(), night.place(), true);
                folder.claim();
                folder.save(log.get().stopped(why));
            }
        } catch (IOException triedAgainAtTheNextLook) {
            LOG.warn("Its log cannot be written: {}", triedAgainAtTheNextLook.toString());
        }
    }

    /** Empty if the night has ended, or if its folder has been removed or has gone to another night. */
    private static Optional<BatchSummary> unfinishedLogOf(NightSubmission night) throws IOException {
        return new ClusterNightFolder(night.out(), night.place(), true)
                .log()
                .filter(log -> log.isRunning() && night.options().id().equals(log.id()));
    }

    private List<String> places() {
        return all().stream().map(night -> night.submission().place()).toList();
    }

    /** It starts at this machine's time, unless the client's disagrees with that, and nobody can set it afterwards. */
    private static InstantSource clockFor(Optional<Long> sentEpochMillis) {
        long now = System.currentTimeMillis();
        long startNanos = System.nanoTime();
        var start = Instant.ofEpochMilli(sentEpochMillis
                .filter(sent -> now < sent || now - sent > LONGEST_DELIVERY.toMillis())
                .orElse(now));
        return () -> start.plusNanos(System.nanoTime() - startNanos);
    }
}
