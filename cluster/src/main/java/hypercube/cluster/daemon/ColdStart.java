package hypercube.cluster.daemon;

import hypercube.cluster.report.Health;
import hypercube.cluster.report.Member;
import hypercube.cluster.report.Replica;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Decides who may vote when a quorum has no leader to catch up from.
 *
 * <p>A member cannot tell that its disk is old. If it formed a majority with one that merely lags, the two would agree
 * to forget what it and the third had acknowledged. So all compare their disks, and only the most advanced majority
 * starts; the others catch up from the leader that it elects. A member that stays away is waited for, but not for ever.
 */
final class ColdStart {
    private static final Comparator<Member> BEST_FIRST =
            Comparator.comparing(Member::disk, Replica.BY_PROGRESS.reversed()).thenComparing(Member::machine);

    private final int size;
    private final Duration grace;
    private long lastAskedNanos;
    private long majoritySinceNanos;
    private boolean majorityPresent;

    /** @param grace how long a majority waits for the absent */
    ColdStart(int size, Duration grace) {
        this.size = size;
        this.grace = grace;
    }

    /** Returns if {@code self} may start now. {@code others} are the members that answered. */
    void admit(Member self, List<Member> others, long nowNanos) throws NotYet {
        int majority = size / 2 + 1;
        var ranked = Stream.concat(Stream.of(self), others.stream())
                .filter(member -> member.replica().isPresent())
                .sorted(BEST_FIRST)
                .toList();
        boolean interrupted = !majorityPresent || nowNanos - lastAskedNanos > grace.toNanos();
        majoritySinceNanos = interrupted ? nowNanos : majoritySinceNanos;
        majorityPresent = ranked.size() >= majority;
        lastAskedNanos = nowNanos;

        if (self.replica().isEmpty()) {
            throw NotYet.emptyDisk();
        }
        long running = others.stream()
                .filter(member -> member.health().state() != Health.State.WAITING)
                .count();
        NotYet.unless(running < majority, "it will catch up when the others have a leader");
        NotYet.unless(majorityPresent, "fewer than %d coordinators are here with their data".formatted(majority));
        NotYet.unless(
                others.size() == size - 1 || nowNanos - majoritySinceNanos >= grace.toNanos(),
                "giving the missing coordinators %d s to show their disks".formatted(grace.toSeconds()));
        NotYet.unless(ranked.indexOf(self) < majority, "others are at least as advanced; it will catch up from them");
        majorityPresent = false;
    }
}
