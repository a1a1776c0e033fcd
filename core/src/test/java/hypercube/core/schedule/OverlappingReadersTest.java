package hypercube.core.schedule;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.join.PartRange;
import hypercube.core.shuffle.Slice;
import hypercube.core.tile.WordHash;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A program's jobs read one join's output at the same time, and any of their tasks may stand still for long. */
@Tag("slow")
class OverlappingReadersTest {
    private static final int ROUNDS = Integer.getInteger("rounds", 1000);
    private static final List<Shuffle> SHUFFLES = IntStream.range(0, 12)
            .mapToObj(seed -> Shuffle.draw(new Random(WordHash.route(seed))))
            .flatMap(Optional::stream)
            .toList();

    /** One reader of one partition, through all its attempts. */
    private static final class Read {
        final int partition;
        final long reader;
        final List<Slice> output = new ArrayList<>();
        TaskAttempt attempt;
        Machine machine;
        SchedulerReply.Work work;

        Read(int partition, long reader) {
            this.partition = partition;
            this.reader = reader;
        }
    }

    private static final class Host implements JoinStageScheduler.ClusterView {
        final List<Machine> machines = new ArrayList<>();
        final List<Read> reads = new ArrayList<>();
        final Map<Integer, List<Slice>> outputs = new HashMap<>();
        final Random random;
        final boolean lingers;
        final JoinStageScheduler scheduler;
        long now;

        Host(Shuffle shuffle, int seed, boolean lingers) {
            this(shuffle, seed, lingers, false);
        }

        Host(Shuffle shuffle, int seed, boolean lingers, boolean hasFullReserve) {
            this.random = new Random(WordHash.route(seed));
            this.lingers = lingers;
            IntStream.range(0, 3).forEach(i -> machines.add(new Machine("m" + i, 2, 1)));
            var options = new SchedulingOptions(1 << random.nextInt(4), 3 + random.nextInt(3), 3, 0, hasFullReserve, 0);
            this.scheduler = new JoinStageScheduler(shuffle.plan(), shuffle.totals(), options, this);
        }

        /** As in a program, every partition of every job has a reader of its own. */
        void addJob() {
            IntStream.range(0, scheduler.partitions()).forEach(at -> reads.add(new Read(at, reads.size() + 1)));
        }

        <T> T any(List<T> choices) {
            return choices.get(random.nextInt(choices.size()));
        }

        SchedulerReply step(Read read) {
            now += 1000;
            if (read.attempt == null) {
                read.machine = any(machines);
                read.attempt = new TaskAttempt(read.partition, now, read.machine.name, read.reader, 0);
                read.output.clear();
            }
            SchedulerReply reply = scheduler.claim(read.attempt, read.machine.held(random));
            SchedulerReply.Work last = read.work;
            read.work = reply instanceof SchedulerReply.Work work ? work : null;
            if (read.work != null) {
                read.machine.enter(read.work);
                read.output.add(read.work.slice());
                read.output.addAll(scheduler.extend(read.attempt, random.nextInt(2)));
            }
            if (last != null) {
                read.machine.leave(last.group());
            }
            if (reply instanceof SchedulerReply.Done) {
                reads.remove(read);
                assertEquals(outputs.computeIfAbsent(read.partition, first -> read.output), read.output);
            } else if (reply instanceof SchedulerReply.Decline) {
                interrupt(read, false);
            }
            return reply;
        }

        /** The attempt fails, or its consumer stops reading. The partition is then read again. */
        void interrupt(Read read, boolean stopsEarly) {
            if (read.work != null) {
                read.machine.abandon(read.work.group());
            }
            if (stopsEarly) {
                scheduler.stoppedEarly(read.attempt);
            } else {
                scheduler.failed(read.attempt);
            }
            read.attempt = null;
            read.work = null;
        }

        @Override
        public long millis() {
            return now;
        }

        @Override
        public Set<String> executors() {
            return machines.stream().map(machine -> machine.name).collect(Collectors.toSet());
        }

        @Override
        public boolean outlivesAnExecutor() {
            return true;
        }

        @Override
        public Set<Long> ended(Collection<Long> tasks) {
            return tasks.stream()
                    .filter(task ->
                            reads.stream().noneMatch(read -> read.attempt != null && read.attempt.task() == task))
                    .collect(Collectors.toSet());
        }

        @Override
        public boolean isFull(String executor) {
            return false;
        }

        @Override
        public boolean hasSlotsToSpare() {
            return lingers;
        }

        @Override
        public boolean hasRunConcurrently() {
            return false;
        }

        @Override
        public boolean isSlow(String executor) {
            return false;
        }
    }

    @Test
    void eachGetsEverySliceOnceAlthoughTasksFailOrStopEarly() {
        int finished = 0;
        for (int seed = 0; seed < ROUNDS; seed++) {
            Shuffle shuffle = SHUFFLES.get(seed % SHUFFLES.size());
            var host = new Host(shuffle, seed, false);
            host.addJob();
            host.addJob();
            if (readsToTheEnd(host)) {
                finished++;
                var all = shuffle.plan().grid().cells().stream().map(cell -> new Slice(cell, PartRange.ALL, false));
                var covered = shuffle.coveredOnce(host.outputs.values().stream().flatMap(List::stream));
                assertTrue(shuffle.coveredOnce(all).equals(covered), "A slice is missing with seed " + seed);
            }
        }
        assertTrue(finished > ROUNDS / 2, "Only %d rounds stayed within their retry budget".formatted(finished));
    }

    /** The reader that stands still may be waiting for this one. */
    @Test
    void noneWaitsForAnother() {
        for (int seed = 0; seed < ROUNDS / 10; seed++) {
            var host = new Host(SHUFFLES.get(seed % SHUFFLES.size()), seed, true);
            host.addJob();
            while (!host.reads.isEmpty()) {
                var reply = host.step(host.any(host.reads));
                assertFalse(reply instanceof SchedulerReply.Wait, "A reader waits with seed " + seed);
                assertFalse(reply instanceof SchedulerReply.Exhausted, "The budget is spent with seed " + seed);
            }
        }
    }

    /** Under an RDD's {@code coalesce(1)}, one task reads every partition. Its executor is lost just before it ends. */
    @Test
    void oneTaskMayReadAllPartitionsAndBeLost() {
        var host = new Host(
                SHUFFLES.stream()
                        .filter(some -> some.plan().grid().cells().size() > 6)
                        .findFirst()
                        .orElseThrow(),
                0,
                false,
                true);
        for (long task = 0; task < 2; task++) {
            Machine machine = host.machines.get(0);
            for (int partition = 0; partition < host.scheduler.partitions(); partition++) {
                var read = new Read(partition, 1);
                read.machine = machine;
                read.attempt = new TaskAttempt(partition, task, machine.name, read.reader, partition);
                host.reads.add(read);
                while (!host.reads.isEmpty()) {
                    assertFalse(host.step(read) instanceof SchedulerReply.Exhausted, "The retry budget is exhausted");
                }
            }
            host.machines.remove(machine);
        }
    }

    /** False if the faults use up the retry budget. */
    private static boolean readsToTheEnd(Host host) {
        int faults = 3;
        while (!host.reads.isEmpty()) {
            Read read = host.any(host.reads);
            if (read.work != null && faults > 0 && host.random.nextInt(4) == 0) {
                faults--;
                host.interrupt(read, host.random.nextInt(3) == 0);
                continue;
            }
            for (int steps = 1 << host.random.nextInt(6); steps > 0 && host.reads.contains(read); steps--) {
                if (host.step(read) instanceof SchedulerReply.Exhausted) {
                    return false;
                }
            }
        }
        return true;
    }
}
