package hypercube.core.schedule;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;

/** Executors with slots and disks. A free slot, wherever it is, goes to the query with fewest tasks. The tasks of a
 * query that is held go slowly while others want their cores, and their slots are lent. */
final class SimulatedCluster {
    static final long CELL_BYTES = 1_000_000;
    static final long DISK_BYTES = 1_000_000;

    private static final long HELD_STEP_MILLIS = 10_000;

    static final class Executor {
        final String id;
        int slowness = 1;

        /** A silent executor is still a member, until it is given up. */
        boolean isSilent;

        long filesBytes;

        /** The slots that it has beyond its cores, and those of an earlier loan that tasks have yet to give back. */
        private int lent, owed;

        /** What other programs have put on its disk. */
        long foreignBytes;

        Executor(String id) {
            this.id = id;
        }
    }

    /** A task of Spark's, from when it is submitted until it gives its slot back. */
    abstract static class Task {
        private Pool pool;
        Executor executor;
        boolean hasEnded;

        abstract void begin();

        /** Its executor has been given up, and its slot is gone. */
        abstract void lost();
    }

    private static final class Pool {
        final Queue<Task> pending = new ArrayDeque<>();
        int running;

        /** 0 unless its query is held. */
        double heldCores;
    }

    final int coresEach;
    final Map<String, Executor> members = new LinkedHashMap<>();
    long finishedTasks;

    private final SimulatedClock clock;
    private final Random random;
    private final Map<String, Pool> pools = new TreeMap<>();
    private final Set<Task> running = new LinkedHashSet<>();
    private final List<Executor> freeSlots = new ArrayList<>();
    private int serials;
    private boolean isOfferDue;

    SimulatedCluster(int coresEach, SimulatedClock clock, Random random) {
        this.coresEach = coresEach;
        this.clock = clock;
        this.random = random;
    }

    int slots() {
        return members.size() * coresEach;
    }

    Executor any() {
        return members.values().stream()
                .skip(random.nextInt(members.size()))
                .findFirst()
                .orElseThrow();
    }

    void join() {
        var executor = new Executor("e" + serials++);
        members.put(executor.id, executor);
        freeSlots.addAll(Collections.nCopies(coresEach, executor));
        offerSoon();
    }

    void giveUp(Executor executor) {
        members.remove(executor.id);
        for (Task task :
                running.stream().filter(task -> task.executor == executor).toList()) {
            end(task);
            task.lost();
        }
        freeSlots.removeIf(slot -> slot == executor);
    }

    void submit(Task task, String pool) {
        task.pool = pools.computeIfAbsent(pool, name -> new Pool());
        task.pool.pending.add(task);
        offerSoon();
    }

    /** Whether it was pending, running, or over already. */
    void end(Task task) {
        task.hasEnded = true;
        if (running.remove(task)) {
            task.pool.running--;
            free(task.executor);
        }
    }

    void forget(String query) {
        pools.remove(query);
    }

    void hold(Map<String, Double> coresByQuery) {
        pools.forEach((query, pool) -> pool.heldCores = coresByQuery.getOrDefault(query, 0.0));
        var paused = new HashMap<Executor, Double>();
        running.stream()
                .filter(task -> task.pool.heldCores > 0)
                .forEach(task -> paused.merge(
                        task.executor, Math.max(0, 1 - task.pool.heldCores / task.pool.running), Double::sum));
        for (Executor executor : members.values()) {
            long loan = Math.round(paused.getOrDefault(executor, 0.0));
            for (; executor.lent < loan; executor.lent++) {
                free(executor);
            }
            for (; executor.lent > loan; executor.lent--) {
                executor.owed += freeSlots.remove(executor) ? 0 : 1;
            }
        }
    }

    /** Has the task work for so long at a core's usual speed. One that is held may be let go meanwhile. */
    void work(Task task, double millis, Runnable done) {
        double slowness = slowness(task);
        if (task.pool.heldCores == 0 || millis * slowness <= HELD_STEP_MILLIS) {
            clock.after(1 + (long) (millis * slowness), done);
        } else if (!task.hasEnded) {
            clock.after(HELD_STEP_MILLIS, () -> work(task, millis - HELD_STEP_MILLIS / slowness, done));
        }
    }

    /** How many times as long as usual the task's work takes at present. */
    private double slowness(Task task) {
        if (task.pool.heldCores == 0) {
            return task.executor.slowness;
        }
        int others = pools.values().stream()
                .mapToInt(pool -> pool.heldCores == 0 ? pool.running : 0)
                .sum();
        int held = running.size() - others;
        return task.executor.slowness
                * Math.max(
                        1, Math.min(task.pool.running / task.pool.heldCores, held / Math.max(1e-9, slots() - others)));
    }

    boolean isFull(String executor) {
        return !freeSlots.contains(members.get(executor));
    }

    /** @param isCalm whether nothing but the scheduler's own grants can have filled the disks */
    void write(Map<String, Long> bytes, int sign, boolean isCalm) {
        bytes.forEach((id, amount) -> {
            if (members.containsKey(id)) {
                members.get(id).filesBytes += sign * amount;
                assertTrue(!isCalm || members.get(id).filesBytes <= DISK_BYTES, "a disk is overdrawn");
            }
        });
    }

    ClusterReading measure(int queriesInPasses) {
        double load = Math.min(1, (running.size() + 0.5 * queriesInPasses) / slots());
        var answers = members.values().stream()
                .filter(executor -> !executor.isSilent)
                .map(executor -> new ClusterReading.OfExecutor(
                        executor.id,
                        load,
                        CELL_BYTES,
                        executor.id,
                        Math.max(0, DISK_BYTES - executor.filesBytes - executor.foreignBytes)))
                .toList();
        var tasks = new HashMap<String, Integer>();
        pools.forEach((query, pool) -> tasks.put(query, pool.running));
        return new ClusterReading(answers, members.size(), slots(), 0.5, tasks, finishedTasks);
    }

    /** What the members can do, as a part of what they could if none were slow. */
    double pace() {
        return members.values().stream()
                .mapToDouble(executor -> 1.0 / executor.slowness)
                .average()
                .orElse(1);
    }

    boolean runsATask() {
        return !running.isEmpty();
    }

    boolean isEmpty() {
        return running.isEmpty() && members.values().stream().allMatch(executor -> executor.filesBytes == 0);
    }

    private void free(Executor executor) {
        if (executor.owed > 0) {
            executor.owed--;
        } else {
            freeSlots.add(executor);
            offerSoon();
        }
    }

    private void offerSoon() {
        if (!isOfferDue) {
            isOfferDue = true;
            clock.after(5, this::offer);
        }
    }

    private void offer() {
        isOfferDue = false;
        var wanting = new ArrayList<>(pools.values().stream()
                .filter(pool -> !pool.pending.isEmpty()
                        && (pool.heldCores == 0 || running.size() < slots() || pool.running < pool.heldCores))
                .toList());
        while (!freeSlots.isEmpty() && !wanting.isEmpty()) {
            Pool next = Collections.min(
                    wanting,
                    Comparator.comparing((Pool pool) -> pool.heldCores > 0).thenComparingInt(pool -> pool.running));
            Task task = next.pending.remove();
            if (next.pending.isEmpty()) {
                wanting.remove(next);
            }
            if (!task.hasEnded) {
                Collections.swap(freeSlots, random.nextInt(freeSlots.size()), freeSlots.size() - 1);
                task.executor = freeSlots.remove(freeSlots.size() - 1);
                next.running++;
                running.add(task);
                clock.after(random.nextInt(20), task::begin);
            }
        }
    }
}
