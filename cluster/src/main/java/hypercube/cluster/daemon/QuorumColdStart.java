package hypercube.cluster.daemon;

import hypercube.cluster.report.DaemonHealth;
import hypercube.cluster.report.QuorumMember;
import hypercube.cluster.report.ReplicaPosition;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Decides who may vote when a quorum has no leader to catch up from.
 *
 * <p>A member cannot tell that its disk is old. If it formed a majority with one that merely lags, the two would agree
 * to forget what it and the third had acknowledged. So all compare their disks, and only one majority runs, which has
 * the most advanced; the others catch up from the leader that it elects. A member that stays away is waited for, from
 * when it was last heard, but not for ever. Journals must also satisfy {@link MissingJournals}.
 */
final class QuorumColdStart {
    /** Those that run already vote whatever they hold, so the places that are left must go to the most advanced. */
    private static final Comparator<QuorumMember> FIRST_TO_VOTE = Comparator.comparing(QuorumColdStart::waits)
            .thenComparing(QuorumMember::disk, ReplicaPosition.BY_PROGRESS.reversed())
            .thenComparing(QuorumMember::machine);

    private final int size;
    private final Duration grace;
    private long lastAskedNanos;
    private long graceSinceNanos;
    private Set<String> heardLastTime = Set.of();
    private boolean majorityPresent;

    /** @param grace how long a majority waits for the absent */
    QuorumColdStart(int size, Duration grace) {
        this.size = size;
        this.grace = grace;
    }

    /** Returns if {@code self} may start now. {@code others} are the members that answered. */
    void admit(QuorumMember self, List<QuorumMember> others, long nowNanos) throws NotReadyException {
        int majority = size / 2 + 1;
        var ranked = Stream.concat(Stream.of(self), others.stream())
                .filter(member -> member.replica().isPresent())
                .sorted(FIRST_TO_VOTE)
                .toList();
        boolean interrupted = !majorityPresent || nowNanos - lastAskedNanos > grace.toNanos();
        var heard = others.stream().map(QuorumMember::machine).collect(Collectors.toSet());
        graceSinceNanos = interrupted || !heard.containsAll(heardLastTime) ? nowNanos : graceSinceNanos;
        heardLastTime = heard;
        majorityPresent = ranked.size() >= majority;
        lastAskedNanos = nowNanos;

        if (self.replica().isEmpty()) {
            throw NotReadyException.emptyDisk();
        }
        long running = others.stream().filter(member -> !waits(member)).count();
        NotReadyException.unless(running < majority, "it will catch up when the others have a leader");
        NotReadyException.unless(
                majorityPresent, "fewer than %d coordinators are here with their data".formatted(majority));
        NotReadyException.unless(
                others.size() == size - 1 || nowNanos - graceSinceNanos >= grace.toNanos(),
                "giving the missing coordinators %d s to show their disks".formatted(grace.toSeconds()));
        NotReadyException.unless(
                ranked.indexOf(self) < majority, "others make the majority; it will catch up from them");
        majorityPresent = false;
    }

    private static boolean waits(QuorumMember member) {
        return member.health().state() == DaemonHealth.State.WAITING;
    }
}
