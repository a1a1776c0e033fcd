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
import java.util.OptionalInt;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The one scheduler of a driver. It decides when each query starts, and when each round of a join gets its tasks, memory
 * and scratch space. Within a round, the slices are dealt out by a {@code JoinStageScheduler}.
 *
 * <p>This class is only the event loop. Any thread may call it, and no call blocks: each becomes an event for the {@link
 * SchedulerStateMachine}, which one thread runs, and each decision completes the future of a lease.
 */
public final class Scheduler implements AutoCloseable {
    private static final long TICK_MILLIS = 100;

    /** What the scheduler needs of the engine that it runs in. */
    public interface Host {
        /** Returns within about a second, with the executors that have answered by then. */
        ClusterReading measure();

        void warn(String message, Optional<Throwable> cause);
    }

    private final Host host;
    private final SchedulerStateMachine machine = new SchedulerStateMachine(steadyClock());

    /** Each entry adds to the events of the next step. */
    private final BlockingQueue<Supplier<List<SchedulerEvent>>> inbox = new LinkedBlockingQueue<>();

    private final Map<String, QueryLease> queries = new ConcurrentHashMap<>();
    private final Map<Long, RoundLease> rounds = new ConcurrentHashMap<>();
    private final AtomicLong serials = new AtomicLong();
    private final Thread loop = daemon(this::run, "hypercube-scheduler");

    /** Whatever waits for a decision goes on in one of these threads, and so cannot hold the loop up. */
    private final Executor callbacks = Executors.newCachedThreadPool(work -> daemon(work, "hypercube-decision"));

    private volatile SchedulerStatus status = machine.status();

    public Scheduler(Host host) {
        this.host = host;
        loop.start();
    }

    public void membershipChanged(MembershipEvent change) {
        post(new SchedulerEvent.MembershipChanged(change));
    }

    /** Sets how many queries may run at once. */
    public void limitQueries(int most) {
        post(new SchedulerEvent.QueriesLimited(most));
    }

    public QueryLease submit(QueryDemand demand) {
        return submitAll(List.of(demand)).get(0);
    }

    /** The scheduler sees all of these before it starts any, so a batch's first queries are chosen from the whole batch. */
    public List<QueryLease> submitAll(List<QueryDemand> demands) {
        var leases = new ArrayList<QueryLease>();
        var events = new ArrayList<SchedulerEvent>();
        for (QueryDemand demand : demands) {
            var lease = new QueryLease("query " + serials.incrementAndGet(), this);
            queries.put(lease.id(), lease);
            leases.add(lease);
            events.add(new SchedulerEvent.QuerySubmitted(lease.id(), demand));
        }
        inbox.add(() -> events);
        return leases;
    }

    /** @param query the id of the query's lease, or if it has none, any name that its other rounds use too */
    public RoundLease openRound(String query) {
        var lease = new RoundLease(serials.incrementAndGet(), this);
        rounds.put(lease.id(), lease);
        post(new SchedulerEvent.RoundOpened(lease.id(), query));
        return lease;
    }

    /** As it was after the last event. */
    public SchedulerStatus status() {
        return status;
    }

    /** How much of its time the batch has behind it. Empty until a query has finished, and once none is left. */
    public CompletableFuture<OptionalDouble> fractionDone(String batch) {
        return inspect(state -> state.fractionDone(batch));
    }

    /** All that runs or waits, for an operator to read. */
    public CompletableFuture<String> describe() {
        return inspect(SchedulerStateMachine::describe);
    }

    /** Whatever still waits is refused. */
    @Override
    public void close() {
        loop.interrupt();
        var stopped = new CodedException(ErrorCode.GATEWAY_UNAVAILABLE, "Spark has stopped.");
        queries.values().forEach(lease -> fail(lease.pool, stopped));
        rounds.values().stream().filter(lease -> lease.answer != null).forEach(lease -> fail(lease.answer, stopped));
    }

    void post(SchedulerEvent event) {
        inbox.add(() -> List.of(event));
    }

    void end(QueryLease lease) {
        if (queries.remove(lease.id()) != null) {
            post(new SchedulerEvent.QueryEnded(lease.id()));
        }
    }

    void close(RoundLease lease) {
        if (rounds.remove(lease.id()) != null) {
            post(new SchedulerEvent.RoundClosed(lease.id()));
        }
    }

    private <T> CompletableFuture<T> inspect(Function<SchedulerStateMachine, T> question) {
        var answer = new CompletableFuture<T>();
        inbox.add(() -> {
            complete(answer, question.apply(machine));
            return List.of();
        });
        return answer;
    }

    private void run() {
        try {
            while (true) {
                step(status.isIdle() ? inbox.take() : inbox.poll(TICK_MILLIS, TimeUnit.MILLISECONDS));
            }
        } catch (InterruptedException closed) {
            // The driver has stopped.
        }
    }

    /** @param first null if only time has passed */
    private void step(Supplier<List<SchedulerEvent>> first) {
        var entries = new ArrayList<>(Optional.ofNullable(first).stream().toList());
        inbox.drainTo(entries);
        try {
            List<SchedulerDecision> decisions = machine.step(
                    entries.stream().flatMap(entry -> entry.get().stream()).toList());
            status = machine.status();
            decisions.forEach(this::carryOut);
        } catch (RuntimeException bug) {
            host.warn("The scheduler has failed in one step, and goes on with the next", Optional.of(bug));
        }
    }

    private void carryOut(SchedulerDecision decision) {
        if (decision instanceof SchedulerDecision.Measure) {
            callbacks.execute(this::measure);
        } else if (decision instanceof SchedulerDecision.StartQuery start) {
            query(start.query()).ifPresent(lease -> complete(lease.pool, start.pool()));
        } else if (decision instanceof SchedulerDecision.RefuseQuery refusal) {
            query(refusal.query())
                    .ifPresent(
                            lease -> fail(lease.pool, new CodedException(ErrorCode.LIMIT_REACHED, refusal.reason())));
        } else if (decision instanceof SchedulerDecision.NameRunaway runaway) {
            query(runaway.query()).ifPresent(lease -> lease.isRunaway = true);
        } else if (decision instanceof SchedulerDecision.StartRound start) {
            round(start.round()).ifPresent(lease -> complete(lease.answer, OptionalInt.of(start.tasks())));
        } else if (decision instanceof SchedulerDecision.CountTiles count) {
            round(count.round()).ifPresent(lease -> complete(lease.answer, OptionalInt.empty()));
        } else if (decision instanceof SchedulerDecision.RefuseRound refusal) {
            round(refusal.round())
                    .ifPresent(lease -> fail(lease.answer, new CodedException(ErrorCode.DISK_FULL, refusal.reason())));
        } else if (decision instanceof SchedulerDecision.AllowanceChanged changed) {
            round(changed.round()).ifPresent(lease -> lease.allowance(changed.allowance()));
        } else if (decision instanceof SchedulerDecision.Stalled stalled) {
            host.warn("No work has got further for two minutes: " + stalled.state(), Optional.empty());
        }
    }

    /** The state machine asks for no other measurement until it has this one, so even a failure must give one. */
    private void measure() {
        var reading = new ClusterReading(List.of(), 0, 0, 0);
        try {
            reading = host.measure();
        } catch (RuntimeException failure) {
            host.warn("The cluster could not be measured", Optional.of(failure));
        } finally {
            post(new SchedulerEvent.Measured(reading));
        }
    }

    private Optional<QueryLease> query(String id) {
        return Optional.ofNullable(queries.get(id));
    }

    private Optional<RoundLease> round(long id) {
        return Optional.ofNullable(rounds.get(id));
    }

    private <T> void complete(CompletableFuture<T> future, T value) {
        callbacks.execute(() -> future.complete(value));
    }

    private void fail(CompletableFuture<?> future, CodedException why) {
        callbacks.execute(() -> future.completeExceptionally(why));
    }

    /** It tells the time by the calendar, for deadlines, but keeps it by a clock that nobody sets. */
    private static InstantSource steadyClock() {
        Instant start = Instant.now();
        long startNanos = System.nanoTime();
        return () -> start.plusNanos(System.nanoTime() - startNanos);
    }

    private static Thread daemon(Runnable work, String name) {
        var thread = new Thread(work, name);
        thread.setDaemon(true);
        return thread;
    }
}
