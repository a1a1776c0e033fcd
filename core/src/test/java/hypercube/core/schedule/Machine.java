package hypercube.core.schedule;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Random;
import java.util.Set;

/** A simulated executor. It holds a lot while a task is in it, and afterwards only if it was told to. */
final class Machine {
    private static final class Held {
        int users;
        boolean keep;
    }

    final String name;
    private final int slowness;
    private final Map<Integer, Held> lots = new HashMap<>();

    int freeSlots;
    boolean crawls;

    /** Its tasks make no step before this. */
    long frozenUntilMillis;

    /** Other queries have its free slots until this. */
    long busyUntilMillis;

    Machine(String name, int cores, int slowness) {
        this.name = name;
        this.freeSlots = cores;
        this.slowness = slowness;
    }

    int slowness() {
        return crawls ? 20 : slowness;
    }

    /** In any order, as a host may give them. */
    Set<Integer> held(Random random) {
        var held = new ArrayList<>(lots.keySet());
        Collections.shuffle(held, random);
        return new LinkedHashSet<>(held);
    }

    void enter(SchedulerReply.Work work) {
        if (lots.containsKey(work.lot()) == (work.manifest() != null)) {
            throw new AssertionError("A lot must be granted just when it is not held: " + work);
        }
        Held held = lots.computeIfAbsent(work.lot(), lot -> new Held());
        held.users++;
        held.keep = work.keep();
    }

    void leave(int lot) {
        if (--lots.get(lot).users == 0 && !lots.get(lot).keep) {
            lots.remove(lot);
        }
    }

    void abandon(int lot) {
        lots.get(lot).keep = true;
        leave(lot);
    }
}
