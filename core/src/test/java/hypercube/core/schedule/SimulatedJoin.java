package hypercube.core.schedule;

import static java.util.stream.Collectors.toSet;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.schedule.SimulatedCluster.Executor;
import hypercube.core.shuffle.Slice;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;

/** The tasks of one round on a simulated cluster, which get their slices from a real {@link JoinStageScheduler}. */
final class SimulatedJoin implements JoinStageScheduler.ClusterView {
    final JoinStageScheduler scheduler;

    private final PlannedRound planned;
    private final SimulatedCluster cluster;
    private final SimulatedClock clock;
    private final Random random;
    private final double millisPerWork;
    private final Map<Long, Task> tasks = new LinkedHashMap<>();
    private final Map<Executor, Machine> held = new HashMap<>();
    private final List<Slice> output = new ArrayList<>();
    private String pool;
    private Runnable advanced;
    private Consumer<Boolean> ended;
    private long serials;
    private long fetchedRows;

    SimulatedJoin(
            PlannedRound planned,
            int tasks,
            double workMillis,
            SimulatedCluster cluster,
            SimulatedClock clock,
            Random random) {
        this.planned = planned;
        this.cluster = cluster;
        this.clock = clock;
        this.random = random;
        this.millisPerWork = workMillis / planned.work();
        int slicesPerCell = Math.max(1, Math.min(256, 3 * cluster.slots() / planned.cells()));
        var options = new SchedulingOptions(slicesPerCell, tasks, cluster.members.size(), 0, false, 0);
        this.scheduler = new JoinStageScheduler(
                planned.shuffle().plan(), planned.shuffle().totals(), options, this);
    }

    /** @param ended is told whether the join is complete. Otherwise its retry budget is spent */
    void start(String pool, Runnable advanced, Consumer<Boolean> ended) {
        this.pool = pool;
        this.advanced = advanced;
        this.ended = ended;
        for (int partition = 0; partition < scheduler.partitions(); partition++) {
            new Task(partition);
        }
        watchForStragglers();
    }

    private void watchForStragglers() {
        if (!tasks.isEmpty()) {
            scheduler.recallFromStraggler().forEach(task -> tasks.get(task).fail());
            clock.after(1000, this::watchForStragglers);
        }
    }

    void cancel() {
        tasks.values().forEach(cluster::end);
        tasks.clear();
    }

    @Override
    public long millis() {
        return clock.millis();
    }

    @Override
    public Set<String> executors() {
        return cluster.members.keySet();
    }

    @Override
    public boolean outlivesAnExecutor() {
        return true;
    }

    @Override
    public Set<Long> ended(Collection<Long> asked) {
        return asked.stream().filter(task -> !tasks.containsKey(task)).collect(toSet());
    }

    @Override
    public boolean hasSlotsToSpare() {
        return false;
    }

    @Override
    public boolean hasRunConcurrently() {
        return true;
    }

    @Override
    public boolean isSlow(String executor) {
        return cluster.members.containsKey(executor) && cluster.members.get(executor).slowness > 4;
    }

    @Override
    public boolean isFull(String executor) {
        return cluster.isFull(executor);
    }

    private final class Task extends SimulatedCluster.Task {
        private final long id = serials++;
        private final int partition;
        private final List<Slice> slices = new ArrayList<>();
        private TaskAttempt attempt;

        private SchedulerReply.Work work;

        Task(int partition) {
            this.partition = partition;
            tasks.put(id, this);
            cluster.submit(this, pool);
        }

        @Override
        void begin() {
            attempt = new TaskAttempt(partition, id, executor.id, 0, serials++);
            claim();
        }

        @Override
        void lost() {
            runAgain();
        }

        private void claim() {
            if (hasEnded || executor.isSilent) {
                return;
            }
            Machine groups = held.computeIfAbsent(executor, any -> new Machine(executor.id, 0, 1));
            SchedulerReply reply = scheduler.claim(attempt, groups.held(random));
            SchedulerReply.Work last = work;
            work = reply instanceof SchedulerReply.Work next ? next : null;
            if (work != null) {
                groups.enter(work);
            }
            if (last != null) {
                groups.leave(last.group());
            }
            advanced.run();
            follow(reply);
        }

        private void follow(SchedulerReply reply) {
            if (work != null) {
                join();
            } else if (reply instanceof SchedulerReply.Wait pause) {
                clock.after(pause.millis(), this::claim);
            } else if (reply instanceof SchedulerReply.Done) {
                clock.after(random.nextInt(50), this::succeed);
            } else if (reply instanceof SchedulerReply.Exhausted) {
                cancel();
                ended.accept(false);
            } else {
                fail();
            }
        }

        private void join() {
            fetchedRows += work.manifest() == null ? 0 : work.manifest().rows();
            assertTrue(fetchedRows <= 1.5 * scheduler.estimatedRows(), "more than 1.5 times the estimate");
            var run = new ArrayList<>(List.of(work.slice()));
            // As a real task does, it joins a run on the executor's idle cores too.
            int cores = Math.max(1, Math.min(cluster.coresEach, cluster.slots() / tasks.size()));
            run.addAll(scheduler.extend(attempt, cores - 1 + random.nextInt(3)));
            slices.addAll(run);
            double millis = run.stream().mapToDouble(planned::work).sum() * millisPerWork / Math.min(run.size(), cores);
            cluster.work(this, millis * (0.5 + random.nextDouble()), this::claim);
        }

        private void succeed() {
            if (hasEnded || executor.isSilent) {
                return;
            }
            cluster.end(this);
            cluster.finishedTasks++;
            tasks.remove(id);
            output.addAll(slices);
            if (tasks.isEmpty()) {
                planned.assertCoveredOnce(output);
                assertEquals(fetchedRows, scheduler.report(0, 0, Map.of()).rows(), "the rows accounted for");
                ended.accept(true);
            }
        }

        private void fail() {
            scheduler.failed(attempt);
            cluster.end(this);
            runAgain();
        }

        private void runAgain() {
            tasks.remove(id);
            new Task(partition);
        }
    }
}
