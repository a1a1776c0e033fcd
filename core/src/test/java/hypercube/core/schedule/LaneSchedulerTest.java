package hypercube.core.schedule;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class LaneSchedulerTest {
    private final LaneScheduler<WaitingJob> lanes = new LaneScheduler<>(4);

    private final class WaitingJob implements LaneScheduler.Job {
        final char name;
        final String analyst;
        int waiting = 100;
        boolean isInteractive;
        boolean isHeld;

        WaitingJob(char name, String analyst) {
            this.name = name;
            this.analyst = analyst;
            lanes.add(this);
        }

        @Override
        public String analyst() {
            return analyst;
        }

        @Override
        public boolean isInteractive() {
            return isInteractive;
        }

        @Override
        public boolean isHeld() {
            return isHeld;
        }

        @Override
        public boolean hasWaitingPartitions() {
            return waiting > 0;
        }
    }

    @Test
    void analystsTakeTurnsAndEachOnesOldestJobGoesFirst() {
        var first = new WaitingJob('a', "ann");
        new WaitingJob('A', "ann");
        new WaitingJob('b', "ben");
        assertEquals("abab", started());

        first.waiting = 0;
        lanes.release(first);
        assertEquals("A", started());
    }

    @Test
    void anInteractiveQueryGetsHalfAsManyLanesAgainAtOnce() {
        new WaitingJob('n', "ann");
        assertEquals("nnnn", started());

        new WaitingJob('i', "ann").isInteractive = true;
        new WaitingJob('m', "ben");
        assertEquals("ii", started());
    }

    @Test
    void aHeldQueryLendsItsLanesAndKeepsOne() {
        var runaway = new WaitingJob('r', "ann");
        assertEquals("rrrr", started());
        new WaitingJob('b', "ben");
        assertEquals("", started());

        runaway.isHeld = true;
        assertEquals("bbbb", started());
        for (int ended = 0; ended < 3; ended++) lanes.release(runaway);
        assertEquals("", started());
        lanes.release(runaway);
        assertEquals("r", started());
    }

    @Test
    void runawaysThatBeginInTurnLeaveTheNextQueryAllCores() {
        var all = new StringBuilder();
        for (char name = 'a'; name <= 'f'; name++) {
            var job = new WaitingJob(name, "analyst " + name);
            all.append(started());
            job.isHeld = true;
        }
        assertEquals("aaaabbbbccccddddeeeeffff", all.toString());
    }

    @Test
    void aJobIsDoneOnceAndOnlyWhenItsLastLaneHasEnded() {
        var job = new WaitingJob('a', "ann");
        job.waiting = 1;
        assertFalse(lanes.removeIfDone(job));
        assertEquals("a", started());
        assertFalse(lanes.removeIfDone(job));
        lanes.release(job);
        assertTrue(lanes.removeIfDone(job));
        assertFalse(lanes.removeIfDone(job));
    }

    private String started() {
        var names = new StringBuilder();
        for (var job = lanes.next(); job.isPresent(); job = lanes.next()) {
            job.get().waiting--;
            names.append(job.get().name);
        }
        return names.toString();
    }
}
