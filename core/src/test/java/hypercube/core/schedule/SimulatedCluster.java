package hypercube.core.schedule;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Executors with slots and disks. As Spark does, it gives a free slot, wherever that is, to the pool with fewest tasks. */
final class SimulatedCluster {
    static final long CELL_BYTES = 1_000_000;
    static final long DISK_BYTES = 1_000_000;

    static final class Executor {
        final String id;
        int slowness = 1;

        /** A silent executor is still a member, until it is given up. */
        boolean isSilent;

        long filesBytes;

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
    }

    final int coresEach;
    final Map<String, Executor> members = new LinkedHashMap<>();
    long finishedTasks;

    private final SimulatedClock clock;
    private final Random random;
    private final Consumer<MembershipEvent> changes;
    private final Map<String, Pool> pools = new TreeMap<>();
    private final Set<Task> running = new LinkedHashSet<>();
    private final List<Executor> freeSlots = new ArrayList<>();
    private int serials;
    private boolean isOfferDue;

    SimulatedCluster(int coresEach, SimulatedClock clock, Random random, Consumer<MembershipEvent> changes) {
        this.coresEach = coresEach;
        this.clock = clock;
        this.random = random;
        this.changes = changes;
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
        changes.accept(new MembershipEvent.Joined(executor.id, executor.id, coresEach));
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
        changes.accept(new MembershipEvent.Lost(executor.id));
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
            freeSlots.add(task.executor);
            offerSoon();
        }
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
        double load = Math.min(1, (double) running.size() / slots() + 0.02 * queriesInPasses);
        var answers = members.values().stream()
                .filter(executor -> !executor.isSilent)
                .map(executor -> new ClusterReading.OfExecutor(
                        executor.id,
                        load,
                        load,
                        CELL_BYTES,
                        executor.id,
                        Math.max(0, DISK_BYTES - executor.filesBytes - executor.foreignBytes)))
                .toList();
        return new ClusterReading(answers, 0.5, running.size(), finishedTasks);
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

    private void offerSoon() {
        if (!isOfferDue) {
            isOfferDue = true;
            clock.after(5, this::offer);
        }
    }

    private void offer() {
        isOfferDue = false;
        var wanting = new ArrayList<>(
                pools.values().stream().filter(pool -> !pool.pending.isEmpty()).toList());
        while (!freeSlots.isEmpty() && !wanting.isEmpty()) {
            Pool next = Collections.min(wanting, Comparator.comparingInt(pool -> pool.running));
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
