package hypercube.core.schedule;

import static java.util.stream.Collectors.toSet;

import hypercube.core.join.PartRange;
import hypercube.core.shuffle.Slice;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A host for one {@link JoinStageScheduler}, on a simulated clock. Like Spark, it starts a task for each partition
 * wherever it likes, starts another if that one ends badly, and takes the output of the first that ends well.
 */
final class Simulation implements JoinStageScheduler.ClusterView {
    private static final long HANG_MILLIS = 3_600_000;
    private static final long OFFER_MILLIS = 20;

    /** What is so when the round is scheduled. */
    enum Start {
        PLAIN,
        /** Beside other rounds. */
        CONCURRENT,
        /** Beside so many queries that it gets the fewest tasks. */
        IN_A_BUSY_NIGHT,
        /** The host counted its slots when it had two machines at most. */
        WITH_LATE_MACHINES,
        /** A lost machine's map outputs break off the fetches that are under way. */
        WITH_LONG_FETCHES,
        /** A later block reads its output. */
        EARLY
    }

    private record Event(long millis, long serial, Runnable action) {}

    private static final class Task {
        final TaskAttempt attempt;
        final Machine machine;
        final List<Slice> output = new ArrayList<>();
        SchedulerReply.Work work;
        long fetchedMillis;
        boolean doomed;
        boolean satisfied;

        Task(TaskAttempt attempt, Machine machine) {
            this.attempt = attempt;
            this.machine = machine;
        }
    }

    final JoinStageScheduler scheduler;
    final List<String> log = new ArrayList<>();
    long fetchedRows;
    int declines;
    int lateClaims;
    int recalls;
    boolean exhausted;

    /** If above 1, tasks ask for runs of up to so many slices. */
    int longestRun = 1;

    int slicesInRuns;

    /** Whether the slots that {@link #crowd} takes look free, as if the host just did not use them. */
    boolean leavesSlotsUnused;

    private final Shuffle shuffle;
    private final Random random;
    private final Start start;
    private final boolean lingers;
    private final double millisPerRow;
    private final List<Machine> machines = new ArrayList<>();
    private final Map<Long, Task> running = new LinkedHashMap<>();
    private final Map<Integer, Task> accepted = new TreeMap<>();
    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::millis).thenComparingLong(Event::serial));
    private long now = 1;
    private long hangsAtMillis = HANG_MILLIS;
    private long serials;
    private long execution;

    /** @param workMillis about how long the round takes if nothing goes wrong */
    Simulation(Shuffle shuffle, long workMillis, Random random, Start start) {
        this.start = start;
        this.shuffle = shuffle;
        this.random = random;
        this.lingers = random.nextBoolean() && !hasRunConcurrently();
        int count = shuffle.capacity().machines();
        int cores = shuffle.capacity().cores();
        IntStream.range(0, count)
                .forEach(i -> machines.add(new Machine("m" + i, cores, random.nextInt(10) == 0 ? 4 : 1)));
        int fewestPartitions = Math.min(3, count);
        int partitions =
                random.nextBoolean() ? count * cores : Math.max(fewestPartitions, random.nextInt(count * cores));
        if (start == Start.IN_A_BUSY_NIGHT) {
            int cells = shuffle.plan().grid().cells().size();
            partitions = new GridTaskCount(0, count * cores, cells, count, count * cores).forThroughput(1000);
        }
        int counted = start == Start.WITH_LATE_MACHINES ? Math.min(2, count) : count;
        var options = new SchedulingOptions(
                1 << random.nextInt(5),
                Math.min(partitions, counted * cores),
                counted,
                breakableShare(),
                start == Start.EARLY,
                0);
        this.scheduler = new JoinStageScheduler(shuffle.plan(), shuffle.totals(), options, this);
        long work =
                shuffle.plan().grid().cells().stream().mapToLong(shuffle::work).sum();
        this.millisPerRow = (double) workMillis * scheduler.partitions() / Math.max(1, work);
    }

    /** Until every partition's output is accepted, or the retry budget is exhausted. */
    void run() {
        at(now, this::offerSlots);
        while (accepted.size() < scheduler.partitions() && !exhausted) {
            Event next = events.remove();
            now = next.millis;
            next.action.run();
            if (now > hangsAtMillis) {
                throw new AssertionError("The round hangs");
            }
        }
    }

    /** Another query asks for the same output. */
    void runAgain() {
        execution++;
        accepted.clear();
        events.clear();
        run();
    }

    void at(long millis, Runnable action) {
        events.add(new Event(millis, serials++, action));
    }

    Stream<Slice> output() {
        return accepted.values().stream().flatMap(task -> task.output.stream());
    }

    /** Whether some accepted output is all that its consumer wanted. */
    boolean isSatisfied() {
        return accepted.values().stream().anyMatch(task -> task.satisfied);
    }

    /** Other queries take some machines' slots at the start, so that tasks crowd onto the rest. */
    void crowd(long mostMillis) {
        machines.forEach(machine -> machine.busyUntilMillis = random.nextBoolean() ? 0 : random.nextLong(mostMillis));
    }

    /**
     * Stops a machine, which is given up for lost after {@code patienceMillis}. If it wakes later than that, its tasks
     * go on although nobody will take their output.
     */
    boolean freeze(long millis, long patienceMillis) {
        if (machines.isEmpty()) {
            return false;
        }
        return freeze(machines.get(random.nextInt(machines.size())), millis, patienceMillis);
    }

    private boolean freeze(Machine machine, long millis, long patienceMillis) {
        log.add("%d: %s freezes for %d ms".formatted(now, machine.name, millis));
        machine.frozenUntilMillis = now + millis;
        if (patienceMillis < millis) {
            boolean outputsStay = random.nextBoolean();
            at(now + patienceMillis, () -> lose(machine, outputsStay));
        }
        return running.values().stream().anyMatch(task -> task.machine == machine);
    }

    /** The first machine takes twenty times as long, and the host knows it. */
    void slowDown() {
        machines.get(0).isSlow = true;
    }

    /** From now on the host asks once a second for tasks to restart. A restarted one may still ask for work once. */
    void watchForStragglers() {
        for (long task : scheduler.recallFromStraggler()) {
            log.add("%d: task %d is recalled".formatted(now, task));
            recalls += running.remove(task) == null ? 0 : 1;
        }
        at(now + 1000, this::watchForStragglers);
    }

    boolean kill(long patienceMillis) {
        return freeze(2 * HANG_MILLIS, patienceMillis);
    }

    /** Kills a machine that has company. It comes back with a new executor, which is killed in its turn, and so on. */
    boolean flap(long millis) {
        return machines.size() > 1 && flap(any(machines).orElseThrow(), millis, 3);
    }

    private boolean flap(Machine machine, long millis, int times) {
        long patienceMillis = random.nextLong(millis);
        var next = new Machine(machine.name + "'", shuffle.capacity().cores(), 1);
        long backMillis = now + patienceMillis + 100 + random.nextLong(millis);
        at(backMillis, () -> machines.add(next));
        if (times > 1) {
            at(backMillis + 1 + random.nextLong(millis), () -> flap(next, millis, times - 1));
        }
        return freeze(machine, 2 * HANG_MILLIS, patienceMillis);
    }

    /**
     * A machine is cut off while the finished output is read. The host discards that machine's outputs, and those of
     * another that it could not reach. It is heard again, and may be lost after all.
     */
    void accuse(long millis) {
        Machine cutOff = any(machines).orElseThrow();
        Machine accused = any(machines).orElseThrow();
        log.add("%d: %s is cut off, and accuses %s".formatted(now, cutOff.name, accused.name));
        accepted.values().removeIf(task -> task.machine == cutOff || task.machine == accused);
        events.clear();
        if (random.nextBoolean()) {
            at(now + random.nextLong(millis), () -> lose(cutOff, false));
        }
        run();
    }

    /** A machine is lost with its finished output, which a later block still needs. */
    void loseFinished() {
        events.clear();
        lose(any(machines).orElseThrow(), false);
        run();
    }

    /** The host discards every finished output, since a machine that was cut off could reach none of them. */
    void accuseAll() {
        // The whole round is joined a second time.
        hangsAtMillis = now + HANG_MILLIS;
        accepted.clear();
        events.clear();
        run();
    }

    boolean failAttempt() {
        return any(running.values()).map(task -> task.doomed = true).isPresent();
    }

    boolean satisfyConsumer() {
        return any(running.values().stream().filter(task -> task.work != null).toList())
                .map(task -> task.satisfied = true)
                .isPresent();
    }

    boolean duplicateAttempt() {
        return any(running.values())
                .map(task -> start(task.attempt.partition()))
                .orElse(false);
    }

    boolean loseOutput() {
        return any(accepted.keySet()).map(accepted::remove).isPresent();
    }

    boolean damageFetch() {
        Optional<Task> victim =
                any(running.values().stream().filter(task -> task.work != null).toList());
        long rows = random.nextLong(1 + scheduler.estimatedRows() / 10);
        boolean granted = victim.isPresent() && scheduler.refetch(victim.get().machine.name, rows, 0);
        fetchedRows += granted ? rows : 0;
        return granted;
    }

    @Override
    public long millis() {
        return now;
    }

    @Override
    public Set<String> executors() {
        return machines.stream().map(machine -> machine.name).collect(toSet());
    }

    @Override
    public boolean outlivesAnExecutor() {
        return true;
    }

    @Override
    public Set<Long> ended(Collection<Long> tasks) {
        return tasks.stream().filter(task -> !running.containsKey(task)).collect(toSet());
    }

    @Override
    public boolean isFull(String executor) {
        return machines.stream()
                .anyMatch(machine -> machine.name.equals(executor)
                        && (machine.freeSlots == 0 || !leavesSlotsUnused && now < machine.busyUntilMillis));
    }

    @Override
    public boolean hasSlotsToSpare() {
        return lingers;
    }

    @Override
    public boolean hasRunConcurrently() {
        return start == Start.CONCURRENT || start == Start.IN_A_BUSY_NIGHT;
    }

    @Override
    public boolean isSlow(String executor) {
        return machines.stream().anyMatch(machine -> machine.name.equals(executor) && machine.isSlow);
    }

    private double breakableShare() {
        return start == Start.WITH_LONG_FETCHES ? 1.0 / shuffle.capacity().machines() : 0;
    }

    /** At the worst moment: each has had all but the last of that machine's bytes. */
    private void breakFetches() {
        for (Task task : running.values()) {
            long rows = now < task.fetchedMillis
                    ? (long) (breakableShare() * task.work.manifest().rows())
                    : 0;
            boolean granted = rows == 0 || scheduler.refetch(task.machine.name, rows, 0);
            fetchedRows += granted ? rows : 0;
            exhausted |= !granted;
        }
    }

    private void lose(Machine machine, boolean outputsStay) {
        log.add("%d: %s is lost, %s its outputs".formatted(now, machine.name, outputsStay ? "without" : "with"));
        machines.remove(machine);
        running.values().removeIf(task -> task.machine == machine);
        accepted.values().removeIf(task -> task.machine == machine && !outputsStay);
        breakFetches();
        if (machines.isEmpty()) {
            machines.add(new Machine("m" + serials++ + "'", 2, 1));
        }
    }

    private void offerSlots() {
        Set<Integer> started =
                running.values().stream().map(task -> task.attempt.partition()).collect(toSet());
        IntStream.range(0, scheduler.partitions())
                .filter(partition -> !started.contains(partition) && !accepted.containsKey(partition))
                .forEach(this::start);
        at(now + OFFER_MILLIS, this::offerSlots);
    }

    private boolean start(int partition) {
        var free = machines.stream().filter(machine -> machine.freeSlots > 0 && machine.busyUntilMillis <= now);
        Optional<Machine> chosen = any(free.toList());
        chosen.ifPresent(machine -> {
            var task = new Task(new TaskAttempt(partition, serials++, machine.name, execution, 0), machine);
            machine.freeSlots--;
            running.put(task.attempt.task(), task);
            stepAfter(random.nextInt(30), task);
        });
        return chosen.isPresent();
    }

    private void stepAfter(long millis, Task task) {
        at(now + millis, () -> step(task));
    }

    private void step(Task task) {
        if (now < task.machine.frozenUntilMillis) {
            stepAfter(task.machine.frozenUntilMillis - now, task);
        } else if (task.doomed) {
            fail(task);
        } else if (task.satisfied) {
            log.add("%d: partition %d stops early".formatted(now, task.attempt.partition()));
            task.machine.leave(task.work.group());
            scheduler.stoppedEarly(task.attempt);
            succeed(task);
        } else {
            claim(task);
        }
    }

    private void claim(Task task) {
        lateClaims += running.containsKey(task.attempt.task()) ? 0 : 1;
        SchedulerReply answer = scheduler.claim(task.attempt, task.machine.held(random));
        SchedulerReply.Work last = task.work;
        task.work = null;
        if (answer instanceof SchedulerReply.Work work) {
            begin(task, work);
        }
        if (last != null) {
            task.machine.leave(last.group());
        }
        if (answer instanceof SchedulerReply.Wait pause) {
            stepAfter(pause.millis(), task);
        } else if (answer instanceof SchedulerReply.Done) {
            log.add("%d: partition %d is done on %s".formatted(now, task.attempt.partition(), task.machine.name));
            // The consumer has work of its own to finish, in which anything may happen.
            at(now + random.nextInt(50), () -> commit(task));
        } else if (!(answer instanceof SchedulerReply.Work)) {
            if (answer instanceof SchedulerReply.Exhausted) {
                log.add("%d: partition %d on %s is refused"
                        .formatted(now, task.attempt.partition(), task.machine.name));
            }
            declines += answer instanceof SchedulerReply.Decline ? 1 : 0;
            exhausted |= answer instanceof SchedulerReply.Exhausted && running.containsKey(task.attempt.task());
            fail(task);
        }
    }

    private void begin(Task task, SchedulerReply.Work work) {
        task.machine.enter(work);
        task.work = work;
        task.output.add(work.slice());
        long fetched = work.manifest() == null ? 0 : work.manifest().rows();
        fetchedRows += fetched;
        if (work.manifest() != null) {
            log.add("%d: partition %d on %s fetches group %d of %d rows"
                    .formatted(now, task.attempt.partition(), task.machine.name, work.group(), fetched));
        }
        List<Slice> more = longestRun > 1 ? scheduler.extend(task.attempt, (int) (serials % longestRun)) : List.of();
        task.output.addAll(more);
        slicesInRuns += more.size();
        double rows = rows(work.slice()) + more.stream().mapToDouble(this::rows).sum() + 0.1 * fetched;
        long millis = (long) (rows * millisPerRow * task.machine.slowness() * (0.5 + random.nextDouble()));
        task.fetchedMillis = fetched > 0 ? now + millis / 2 : 0;
        stepAfter(millis, task);
    }

    private double rows(Slice slice) {
        return (double) (slice.parts().to() - slice.parts().from()) / PartRange.COUNT * shuffle.work(slice.cell());
    }

    private void commit(Task task) {
        if (now < task.machine.frozenUntilMillis) {
            at(task.machine.frozenUntilMillis, () -> commit(task));
        } else if (task.doomed) {
            end(task);
        } else {
            succeed(task);
        }
    }

    private void fail(Task task) {
        if (task.work != null) {
            log.add("%d: partition %d fails".formatted(now, task.attempt.partition()));
            task.machine.abandon(task.work.group());
        }
        // The word of a failure may not get through.
        if (!task.doomed || random.nextInt(5) > 0) {
            scheduler.failed(task.attempt);
        }
        end(task);
    }

    private void succeed(Task task) {
        if (end(task)) {
            accepted.putIfAbsent(task.attempt.partition(), task);
        }
    }

    /** Returns whether the host still counted on the task. */
    private boolean end(Task task) {
        task.machine.freeSlots++;
        return running.remove(task.attempt.task()) != null;
    }

    private <T> Optional<T> any(Collection<T> choices) {
        return choices.stream()
                .skip(random.nextInt(Math.max(1, choices.size())))
                .findFirst();
    }
}
