package hypercube.core.schedule;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * The one scheduler of a driver. It decides when each query starts, which queries are held to their share of the cores,
 * and when each round of a join gets its slots, memory and scratch space. Within a round, the slices are dealt out by a
 * {@link JoinStageScheduler}.
 *
 * <p>This class is only the event loop. Any thread may call it. Each call becomes an event for the {@link
 * SchedulerStateMachine}, which one thread runs, and each decision goes to a lease or to the host.
 */
public final class Scheduler implements AutoCloseable {
    private static final long TICK_MILLIS = 100;

    /** What the scheduler needs of the engine that it runs in. It is called by one thread, which is not the loop's. */
    public interface Host {
        /** Returns within about a second, with the executors that have answered by then. */
        ClusterReading measure();

        /** These queries, and no others, are to get only so many cores while others want them. */
        void holdToShares(Map<String, Double> coresByQuery);

        void warn(String message, Optional<Throwable> cause);
    }

    /** Events that belong to one step, and what to do once its decisions have been carried out. */
    private record Letter(List<SchedulerEvent> events, Runnable afterwards) {}

    private final Host host;
    private final SchedulerStateMachine machine = new SchedulerStateMachine(steadyClock());
    private final BlockingQueue<Letter> inbox = new LinkedBlockingQueue<>();
    private final Map<String, QueryLease> queries = new ConcurrentHashMap<>();
    private final Map<Long, RoundLease> unfinishedRounds = new ConcurrentHashMap<>();
    private final AtomicLong serials = new AtomicLong();
    private final Thread loop = daemon(this::run, "hypercube-scheduler");
    private final ExecutorService hostThread =
            Executors.newSingleThreadExecutor(work -> daemon(work, "hypercube-scheduler-host"));

    private volatile SchedulerStatus status = machine.status();
    private volatile boolean isClosed;
    private ClusterReading lastReading = ClusterReading.NONE;

    public Scheduler(Host host) {
        this.host = host;
        loop.start();
    }

    /** Lets two queries run at once for each of the cluster's cores, within these bounds. */
    public void limitQueries(int least, int most) {
        post(new SchedulerEvent.QueriesLimited(least, most));
    }

    /** Starts no query until {@link #resume}, and tells whether all that were started have ended. */
    public CompletableFuture<Boolean> pause() {
        post(new SchedulerEvent.Paused(true));
        return whenSettled(() -> status.runningQueries() == 0);
    }

    public void resume() {
        post(new SchedulerEvent.Paused(false));
    }

    public QueryLease submit(QueryDemand demand) {
        return submitAll(List.of(demand)).get(0);
    }

    /** The scheduler sees all of these before it starts any, so a batch's first queries are chosen from them all. */
    public List<QueryLease> submitAll(List<QueryDemand> demands) {
        var leases = new ArrayList<QueryLease>();
        var events = new ArrayList<SchedulerEvent>();
        for (QueryDemand demand : demands) {
            var lease = new QueryLease("query " + serials.incrementAndGet(), demand, this);
            queries.put(lease.id(), lease);
            leases.add(lease);
            events.add(new SchedulerEvent.QuerySubmitted(lease.id(), demand));
        }
        send(new Letter(events, () -> {}));
        return leases;
    }

    /** Runs one of a query's reductions. After that the query may leave its place in the window to another. */
    public <T> T reducing(String query, Supplier<T> reduction) {
        post(new SchedulerEvent.QueryReduced(query, false));
        try {
            return reduction.get();
        } finally {
            post(new SchedulerEvent.QueryReduced(query, true));
        }
    }

    /** @param query the id of the query's lease, or if it has none, any name that its other rounds use too */
    public synchronized RoundLease openRound(String query) {
        var lease = new RoundLease(serials.incrementAndGet(), this);
        unfinishedRounds.put(lease.id, lease);
        if (unfinishedRounds.size() > 1) {
            unfinishedRounds.values().forEach(round -> round.hasRunConcurrently = true);
        }
        post(new SchedulerEvent.RoundOpened(lease.id, query));
        return lease;
    }

    /** The rounds that are being planned, wait or run. Unlike {@link #status}, this is never out of date. */
    public synchronized int unfinishedRounds() {
        return unfinishedRounds.size();
    }

    /** As it was after the last step. */
    public SchedulerStatus status() {
        return status;
    }

    /** How much of its time the batch has behind it. Empty until a query has finished, and once none is left. */
    public CompletableFuture<OptionalDouble> fractionDone(String batch) {
        return whenSettled(() -> machine.fractionDone(batch));
    }

    /** All that runs or waits, for an operator to read. */
    public CompletableFuture<String> describe() {
        return whenSettled(machine::describe);
    }

    /** Asks on the scheduler's thread, once it has decided on all that it has been told so far. */
    public <T> CompletableFuture<T> whenSettled(Supplier<T> question) {
        var answer = new CompletableFuture<T>();
        send(new Letter(List.of(), () -> answer.completeAsync(question, Runnable::run)));
        return answer;
    }

    /** Whatever waits, now or later, is refused. */
    @Override
    public void close() {
        isClosed = true;
        loop.interrupt();
    }

    void post(SchedulerEvent event) {
        send(new Letter(List.of(event), () -> {}));
    }

    void request(RoundLease lease, RoundDemand demand) {
        if (unfinishedRounds.containsKey(lease.id)) {
            post(new SchedulerEvent.RoundRequested(lease.id, demand));
        } else {
            lease.answer.completeExceptionally(new CodedException(ErrorCode.CANCELLED, "The round has ended."));
        }
    }

    void end(QueryLease lease) {
        if (queries.remove(lease.id()) != null) {
            post(new SchedulerEvent.QueryEnded(lease.id()));
        }
    }

    boolean finish(RoundLease lease) {
        boolean isFirst = unfinishedRounds.remove(lease.id) != null;
        if (isFirst) {
            post(new SchedulerEvent.RoundFinished(lease.id));
        }
        return isFirst;
    }

    private void send(Letter letter) {
        inbox.add(letter);
        if (isClosed) {
            refuseAll();
        }
    }

    private void run() {
        try {
            while (true) {
                step(status.isIdle() ? inbox.take() : inbox.poll(TICK_MILLIS, TimeUnit.MILLISECONDS));
            }
        } catch (InterruptedException closed) {
            hostThread.shutdownNow();
            refuseAll();
        }
    }

    private void refuseAll() {
        var stopped = new CodedException(ErrorCode.CANCELLED, "Spark has stopped.");
        queries.values().forEach(lease -> lease.start.completeExceptionally(stopped));
        unfinishedRounds.values().forEach(lease -> lease.answer.completeExceptionally(stopped));
        for (Letter left = inbox.poll(); left != null; left = inbox.poll()) {
            left.afterwards().run();
        }
    }

    /** @param first null if only time has passed */
    private void step(Letter first) {
        var letters = new ArrayList<>(Optional.ofNullable(first).stream().toList());
        inbox.drainTo(letters);
        try {
            List<SchedulerDecision> decisions = machine.step(
                    letters.stream().flatMap(letter -> letter.events().stream()).toList());
            status = machine.status();
            decisions.forEach(this::carryOut);
        } catch (RuntimeException bug) {
            host.warn("The scheduler has failed in one step, and goes on with the next", Optional.of(bug));
        }
        letters.forEach(letter -> letter.afterwards().run());
    }

    private void carryOut(SchedulerDecision decision) {
        if (decision instanceof SchedulerDecision.Measure) {
            hostThread.execute(this::measure);
        } else if (decision instanceof SchedulerDecision.HoldToShares hold) {
            hostThread.execute(() -> host.holdToShares(hold.coresByQuery()));
        } else if (decision instanceof SchedulerDecision.StartQuery start) {
            query(start.query()).ifPresent(lease -> lease.start.complete(null));
        } else if (decision instanceof SchedulerDecision.RefuseQuery refusal) {
            var why = new RejectedExecutionException(refusal.reason());
            query(refusal.query()).ifPresent(lease -> lease.start.completeExceptionally(why));
        } else if (decision instanceof SchedulerDecision.NameRunaway runaway) {
            query(runaway.query()).ifPresent(lease -> lease.runaway.complete(null));
        } else if (decision instanceof SchedulerDecision.StartRound start) {
            round(start.round()).ifPresent(lease -> lease.answer.complete(true));
        } else if (decision instanceof SchedulerDecision.CountTiles count) {
            round(count.round()).ifPresent(lease -> lease.answer.complete(false));
        } else if (decision instanceof SchedulerDecision.RefuseRound refusal) {
            var why = new CodedException(ErrorCode.DISK_FULL, refusal.reason());
            round(refusal.round()).ifPresent(lease -> lease.answer.completeExceptionally(why));
        } else if (decision instanceof SchedulerDecision.Stalled stalled) {
            host.warn("No work has got further for two minutes: " + stalled.state(), Optional.empty());
        }
    }

    /** The state machine asks for no other measurement until it has this one, so even a failure must give one. */
    private void measure() {
        try {
            unfinishedRounds.values().forEach(RoundLease::reportDemand);
            lastReading = host.measure();
        } catch (RuntimeException failure) {
            if (!isClosed) {
                host.warn("The cluster could not be measured", Optional.of(failure));
            }
        } finally {
            post(new SchedulerEvent.Measured(lastReading));
        }
    }

    private Optional<QueryLease> query(String id) {
        return Optional.ofNullable(queries.get(id));
    }

    private Optional<RoundLease> round(long id) {
        return Optional.ofNullable(unfinishedRounds.get(id));
    }

    /** It tells the time by the calendar, for deadlines, but keeps it by a clock that nobody sets. */
    private static InstantSource steadyClock() {
        Instant start = Instant.now();
        long startNanos = System.nanoTime();
        return () -> start.plusNanos(System.nanoTime() - startNanos);
    }

    private static Thread daemon(Runnable work, String name) {
        var thread = new Thread(null, work, name, 0, false);
        thread.setDaemon(true);
        return thread;
    }
}
