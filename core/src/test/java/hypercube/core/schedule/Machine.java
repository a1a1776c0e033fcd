package hypercube.core.schedule;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Random;
import java.util.Set;

/** A simulated executor. It holds a group while a task is in it, and afterwards only if it was told to. */
final class Machine {
    private static final class Held {
        int users;
        boolean keep;
    }

    final String name;
    private final int slowness;
    private final Map<Integer, Held> groups = new HashMap<>();

    int freeSlots;
    boolean isSlow;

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
        return isSlow ? 20 : slowness;
    }

    /** In any order, as a host may give them. */
    Set<Integer> held(Random random) {
        var held = new ArrayList<>(groups.keySet());
        Collections.shuffle(held, random);
        return new LinkedHashSet<>(held);
    }

    void enter(SchedulerReply.Work work) {
        if (groups.containsKey(work.group()) == (work.manifest() != null)) {
            throw new AssertionError("A group must be granted just when it is not held: " + work);
        }
        Held held = groups.computeIfAbsent(work.group(), group -> new Held());
        held.users++;
        held.keep = work.keep();
    }

    void leave(int group) {
        if (--groups.get(group).users == 0 && !groups.get(group).keep) {
            groups.remove(group);
        }
    }

    void abandon(int group) {
        groups.get(group).keep = true;
        leave(group);
    }
}
