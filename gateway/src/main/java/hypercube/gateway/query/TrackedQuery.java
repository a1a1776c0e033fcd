package hypercube.gateway.query;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.core.report.OperatorReport;
import hypercube.core.report.QueryEstimate;
import hypercube.core.report.QueryReport;
import hypercube.core.report.ReductionReport;
import hypercube.gateway.CodedFailure;
import hypercube.gateway.access.RequestToken;
import hypercube.gateway.internals.RunningJob;
import hypercube.spark.query.QueryStats;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** What is known of one query or load, from its arrival until after its end. Any thread may ask. */
public final class TrackedQuery {
    public enum State {
        QUEUED,
        RUNNING,
        COMPLETE,
        FAILED;

        public String word() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public record Status(
            State state, String phase, double progress, Optional<QueryEstimate> estimate, ReductionReport reduction) {
        /** All that the query has told in advance, in words. */
        public Optional<String> text() {
            return Stream.concat(reduction.paragraphs().stream(), estimate.map(QueryEstimate::text).stream())
                    .reduce((earlier, later) -> earlier + "\n" + later);
        }
    }

    /** The report's field that is true if the query has timed out, or has long been held to its share of the cores. */
    public static final String RUNAWAY = "runaway";

    /** The field with sentences that the reader of the result should know. */
    public static final String NOTES = "notes";

    private static final Duration ANNOUNCEMENT = Duration.ofSeconds(15);
    private static final Duration LONGEST_TIDYING = Duration.ofMinutes(1);
    private static final QueryReport NO_JOIN = new QueryReport(
            new QueryEstimate(List.of(), List.of(), List.of()),
            List.of(),
            0,
            0,
            0,
            ReductionReport.NONE,
            OperatorReport.NONE,
            0,
            0);

    private final QuerySubmission request;
    private final String session;
    private final Optional<Instant> deadline;
    private final RequestToken token = RequestToken.ofThisThread();
    private final Instant arrived = Instant.now();
    private final long arrivedNanos = System.nanoTime();
    private final Map<String, Object> facts = new ConcurrentHashMap<>();
    private final CompletableFuture<CodedFailure> stopped = new CompletableFuture<>();

    private volatile BooleanSupplier answered = () -> false;
    private volatile BooleanSupplier writing = () -> false;
    private volatile Consumer<CodedException> tellRefusal = why -> {};
    private volatile State state = State.QUEUED;
    private volatile Duration queued;
    private volatile Duration took;
    private volatile QueryStats stats;
    private volatile StageProgress stageProgress;
    private volatile QueryReport report = NO_JOIN;
    private volatile QueryEstimate estimate;
    private volatile long firstEstimatedRows;
    private volatile CodedFailure failure;
    private volatile boolean isOfNight;
    private volatile boolean awaitsTurn;
    private volatile Duration timeout = ChronoUnit.FOREVER.getDuration();

    /** The time that counts towards the timeout, as it was when {@link #hasTimedOut} last looked. */
    private long ranNanos, lookedNanos = arrivedNanos;

    /**
     * How many estimates have been made, sent to a client, and taken by one. They are guarded by this, which is never
     * held while calling the engine: the engine calls back.
     */
    private int made, sent, taken;

    TrackedQuery(QuerySubmission request, String session, Optional<Instant> deadline) {
        this.deadline = deadline;
        this.request = request;
        this.session = session;
    }

    public QuerySubmission request() {
        return request;
    }

    RequestToken token() {
        return token;
    }

    String session() {
        return session;
    }

    public Instant arrived() {
        return arrived;
    }

    /** The deadline of the batch to which the query belongs. */
    public Optional<Instant> deadline() {
        return deadline;
    }

    public State state() {
        return state;
    }

    public Duration elapsed() {
        return took != null ? took : Duration.ofNanos(System.nanoTime() - arrivedNanos);
    }

    Duration timeout() {
        return timeout;
    }

    void limitTo(Duration timeout) {
        this.timeout = timeout;
    }

    void setAwaitsTurn(boolean awaitsTurn) {
        this.awaitsTurn = awaitsTurn;
    }

    /** To be asked regularly, by one thread at a time. Waiting for workers, a layout or other queries does not count. */
    boolean hasTimedOut() {
        long now = System.nanoTime();
        ranNanos += awaitsTurn || isHeldBack() ? 0 : now - lookedNanos;
        lookedNanos = now;
        return Duration.ofNanos(ranNanos).compareTo(timeout) > 0;
    }

    /** Says that an operator runs it for an analyst, as a night does. */
    public void markAsOfNight() {
        isOfNight = true;
    }

    boolean isOfNight() {
        return isOfNight;
    }

    boolean owns(RunningJob job) {
        return stageProgress != null && stageProgress.jobGroup().equals(job.group());
    }

    /** Adds a field to the report, such as the version read. */
    public void note(String field, Object value) {
        facts.put(field, value);
    }

    /** Ends the query from outside, for this reason unless it was stopped before. */
    public void stop(ErrorCode code, String reason) {
        stopped.complete(new CodedFailure(code, reason));
    }

    CompletableFuture<CodedFailure> stopped() {
        return stopped;
    }

    public void failIfStopped() {
        if (stopped.isDone()) {
            throw stopped.join().exception();
        }
    }

    /**
     * Returns early if there is an estimate that no client has been sent, or the query has ended.
     *
     * @param confirms whether an estimate is taken only by the client's next call, which shows that the answer arrived
     */
    public Status awaitStatus(Duration wait, boolean confirms) throws InterruptedException {
        synchronized (this) {
            taken = sent;
            notifyAll();
            await(wait, () -> sent < made || !live());
            sent = made;
            taken = confirms ? taken : sent;
            notifyAll();
        }
        return status();
    }

    public synchronized void awaitEnd(Duration wait) throws InterruptedException {
        await(wait, () -> !live());
    }

    /** For a query that may add files to the store. */
    public void writingWhen(BooleanSupplier writing) {
        this.writing = writing;
    }

    /** It may wait for the store. */
    boolean isWriting() {
        return writing.getAsBoolean();
    }

    /** For a query whose rows are streamed, so that its client has them all before it has ended here. */
    public void answeredWhen(BooleanSupplier answered) {
        this.answered = answered;
    }

    /** For a query whose client would otherwise get whichever of Spark's errors the refusal causes. */
    public void tellRefusalTo(Consumer<CodedException> client) {
        tellRefusal = client;
    }

    /** Waits for a query that has only to tidy up, so that a client with all its rows is not told that it runs. */
    public void awaitEndIfAnswered() throws InterruptedException {
        if (answered.getAsBoolean()) {
            awaitEnd(LONGEST_TIDYING);
        }
    }

    public boolean live() {
        return took == null;
    }

    /** Whether the engine keeps it waiting for other queries. */
    public boolean isHeldBack() {
        QueryStats running = stats;
        return running != null && running.isHeldBack();
    }

    /** Unlike {@link #status}, this needs none of the scheduler's locks. */
    public String phase() {
        QueryStats running = stats;
        return running != null && request.mayJoin() ? running.phase() : "preparing";
    }

    public Status status() {
        State now = state;
        QueryStats running = stats;
        // The phase first: the estimate is set before it turns to joining, so the two can then not disagree.
        String phase = phase();
        Optional<QueryEstimate> soFar = Optional.ofNullable(estimate);
        if (running == null) {
            return new Status(now, now.word(), now == State.COMPLETE ? 1 : 0, soFar, report.reduction());
        }
        ReductionReport reduction = running.reduction();
        return (running.hasPhase() ? Optional.<StageProgress.Stage>empty() : stageProgress.latest())
                .map(step -> new Status(now, "step " + step.number(), step.fraction(), soFar, reduction))
                .orElseGet(() -> new Status(now, phase, running.progress(), soFar, reduction));
    }

    public QueryReport report() {
        QueryStats running = stats;
        return running == null ? report : running.report();
    }

    public Optional<CodedFailure> failure() {
        return Optional.ofNullable(failure);
    }

    /** The report under the names that JSON output gives them, as it reads once the query is in this state. */
    public Map<String, Object> fields(State as) {
        var fields = new LinkedHashMap<String, Object>();
        fields.put("status", as.word());
        fields.put("id", request.id());
        fields.putAll(facts);
        fields.put("seconds", List.of(elapsed().toNanos() / 1e9));
        fields.put("queued_seconds", (queued == null ? elapsed() : queued).toNanos() / 1e9);
        failure().ifPresent(why -> fields.put("error", Map.of("code", why.code(), "message", why.message())));
        fields.putAll(report().fields());
        return fields;
    }

    public Optional<Object> fact(String field) {
        return Optional.ofNullable(facts.get(field));
    }

    void start(QueryStats stats, StageProgress stageProgress) {
        this.stageProgress = stageProgress;
        this.stats = stats;
        state = State.RUNNING;
        queued = elapsed();
    }

    /** The figure as it was when it was first told, or 0 if none was. */
    long firstEstimatedRows() {
        return firstEstimatedRows;
    }

    /** Hears from the engine before a block's rows move. Throwing keeps them where they are. */
    synchronized void estimated(QueryEstimate soFar) {
        if (estimate == null) {
            firstEstimatedRows = soFar.rows();
        }
        // Blocks side by side are announced by threads of their own, so an earlier estimate may arrive later.
        if (estimate == null || soFar.blocks().size() >= estimate.blocks().size()) {
            estimate = soFar;
        }
        int number = ++made;
        notifyAll();
        try {
            BooleanSupplier mayGoOn = () -> !request.announce() || taken >= number || stopped.isDone();
            await(ANNOUNCEMENT, mayGoOn);
            if (!mayGoOn.getAsBoolean()) {
                stop(
                        ErrorCode.GATEWAY_UNAVAILABLE,
                        "No client took the query's estimate within %d s, so its rows stay where they are. Run it again, and call status meanwhile."
                                .formatted(ANNOUNCEMENT.toSeconds()));
            }
        } catch (InterruptedException e) {
            // Whoever interrupted the thread knows why, which may be that another stage of the query has failed.
            Thread.currentThread().interrupt();
        }
        failIfStopped();
    }

    /** Hears from the engine that the rows which are about to move would pass the user's limit. */
    void refuse(long rows) {
        var why = new CodedFailure(
                ErrorCode.FORBIDDEN,
                "The query would shuffle at least %,d rows, and the limit of %s is %,d. EXPLAIN says how to ship fewer."
                        .formatted(rows, request.user().name(), request.user().estimatedRows()));
        tellRefusal.accept(why.exception());
        stopped.complete(why);
        failIfStopped();
    }

    void end(Optional<CodedFailure> outcome) {
        report = report();
        failure = outcome.orElse(null);
        state = outcome.isPresent() ? State.FAILED : State.COMPLETE;
        stats = null;
        synchronized (this) {
            took = elapsed();
            notifyAll();
        }
        // A query that is remembered must not keep its execution's responses or its session alive.
        writing = () -> false;
        answered = () -> false;
        tellRefusal = why -> {};
    }

    private void await(Duration wait, BooleanSupplier done) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + wait.toNanos();
        while (!done.getAsBoolean() && deadlineNanos - System.nanoTime() > 0) {
            TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
        }
    }
}
