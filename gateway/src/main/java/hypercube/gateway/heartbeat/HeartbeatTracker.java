package hypercube.gateway.heartbeat;

import hypercube.gateway.heartbeat.HeartbeatMessage.Address;
import hypercube.gateway.heartbeat.HeartbeatMessage.Beat;
import hypercube.gateway.heartbeat.HeartbeatMessage.Dismissals;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Tracks the executors' heartbeats, and says which executors are suspect or lost. Silence is counted in periodic
 * checks, called looks, and not by a clock, so that a gateway which was frozen, or whose clock has jumped, blames no
 * executor.
 */
final class HeartbeatTracker {
    /** The gateway's patience, in looks. */
    static final int LOOKS = 48;
    /** An executor beats once in this many looks. */
    static final int BEAT = 2;

    private static final int SUSPECT = 2 * BEAT;
    private static final long SPARE_BYTES = 64 << 20;

    /** @param suspects those whose machines are worth asking about now */
    record Findings(List<Address> suspects, List<String> overdue) {}

    private final Map<String, Integer> silentLooks = new HashMap<>();
    private final Map<String, Beat> latest = new HashMap<>();
    private final List<Address> dismissed = new ArrayList<>();
    private final UnaryOperator<String> failureDomains;

    /** @param failureDomains gives the same name for hosts that may be lost together */
    HeartbeatTracker(UnaryOperator<String> failureDomains) {
        this.failureDomains = failureDomains;
    }

    synchronized Dismissals hear(Beat beat) {
        latest.put(beat.from().executor(), beat);
        silentLooks.put(beat.from().executor(), 0);
        int total = dismissed.size();
        return new Dismissals(List.copyOf(dismissed.subList(beat.heard() < 0 ? total : beat.heard(), total)), total);
    }

    synchronized Findings look(Set<String> executors) {
        silentLooks.keySet().retainAll(executors);
        latest.keySet().retainAll(executors);
        var look = new Findings(new ArrayList<>(), new ArrayList<>());
        for (var executor : executors) {
            int looks = silentLooks.merge(executor, 1, Integer::sum);
            if (looks > (latest.containsKey(executor) ? LOOKS : 3 * LOOKS)) {
                look.overdue().add(executor);
            } else if (looks % SUSPECT == 0 && latest.containsKey(executor)) {
                look.suspects().add(latest.get(executor).from());
            }
        }
        return look;
    }

    /**
     * Whether it is still silent, and nearly all outside its rack are not. If many are, the trouble may be here, or may
     * pass.
     */
    synchronized boolean standsOut(String executor) {
        List<String> silent = silentLooks.keySet().stream()
                .filter(any -> silentLooks.get(any) >= SUSPECT)
                .toList();
        String own = domainOf(executor);
        long elsewhere =
                silent.stream().filter(other -> !domainOf(other).equals(own)).count();
        return silent.contains(executor)
                && silent.size() < silentLooks.size()
                && elsewhere < Math.max(1, silentLooks.size() / 4);
    }

    private String domainOf(String executor) {
        Beat last = latest.get(executor);
        return last == null ? executor : failureDomains.apply(last.from().host());
    }

    /** Forgets the executor and returns its address, unless it had never sent a heartbeat. */
    synchronized List<Address> dismiss(String executor) {
        silentLooks.remove(executor);
        Beat last = latest.remove(executor);
        List<Address> where = last == null ? List.of() : List.of(last.from());
        dismissed.addAll(where);
        return where;
    }

    /** If most disks are nearly as full, the query is too large for them all, and sending executors away cannot help. */
    synchronized boolean othersHaveRoom(String executor, long bytes) {
        var others = latest.values().stream()
                .filter(beat -> !beat.from().executor().equals(executor))
                .toList();
        long roomy = others.stream()
                .filter(beat -> beat.freeBytes() > bytes + SPARE_BYTES)
                .count();
        return 2 * roomy >= others.size();
    }
}
