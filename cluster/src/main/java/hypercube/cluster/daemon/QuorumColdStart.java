package hypercube.cluster.daemon;

import hypercube.cluster.report.DaemonHealth;
import hypercube.cluster.report.QuorumMember;
import hypercube.cluster.report.ReplicaPosition;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Decides who may vote when a quorum has no leader to catch up from.
 *
 * <p>A member cannot tell that its disk is old. If it formed a majority with one that merely lags, the two would agree
 * to forget what it and the third had acknowledged. So all compare their disks, and only one majority runs, which has
 * the most advanced; the others catch up from the leader that it elects. A member that stays away is waited for, from
 * when it was last heard, but not for ever. Journals must also satisfy {@link MissingJournals}.
 *
 * <p>A member whose starts fail gives its place to one that has failed less often. Its count only grows while it waits,
 * and it knows the count first, so it never takes a place that another believes it to have given up.
 */
final class QuorumColdStart {
    /** After so many failed starts even the most advanced disk is passed over, if its data can be replaced. */
    private static final int LASTING_FAILURE = 3;

    private final int size;
    private final Duration grace;
    private final boolean replaceable;
    private long lastAskedNanos;
    private long graceSinceNanos;
    private Set<String> heardLastTime = Set.of();
    private boolean majorityPresent;

    /**
     * @param grace how long a majority waits for the absent
     * @param replaceable whether the quorum may forget what only a member that cannot start has
     */
    QuorumColdStart(int size, Duration grace, boolean replaceable) {
        this.size = size;
        this.grace = grace;
        this.replaceable = replaceable;
    }

    /**
     * Returns if {@code self} may start now.
     *
     * @param others the members that answered
     * @param failedStarts by machine, since it last served; none for one that is left out
     */
    void admit(QuorumMember self, List<QuorumMember> others, Map<String, Long> failedStarts, long nowNanos)
            throws NotReadyException {
        int majority = size / 2 + 1;
        List<QuorumMember> withData = Stream.concat(Stream.of(self), others.stream())
                .filter(member -> member.replica().isPresent())
                .toList();
        ToLongFunction<QuorumMember> failures = member -> failedStarts.getOrDefault(member.machine(), 0L);
        List<QuorumMember> ranked = rank(withData, failures);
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
        if (ranked.indexOf(self) >= majority) {
            throw new NotReadyException(ranked.stream()
                    .limit(majority)
                    .filter(member -> failures.applyAsLong(member) >= failures.applyAsLong(self) + LASTING_FAILURE)
                    .findFirst()
                    .map(member -> member.machine() + " fails to start, and may have the only record of the last loads."
                            + " Mend it, or stop its node and run `hypercube cluster accept-loss`")
                    .orElse("others make the majority; it will catch up from them"));
        }
        majorityPresent = false;
    }

    /** Those that run already vote whatever they hold, so the next place must go to the most advanced. */
    private List<QuorumMember> rank(List<QuorumMember> members, ToLongFunction<QuorumMember> failures) {
        Comparator<QuorumMember> running = Comparator.comparing(QuorumColdStart::waits);
        Comparator<QuorumMember> advanced =
                Comparator.comparing(QuorumMember::disk, ReplicaPosition.BY_PROGRESS.reversed());
        Comparator<QuorumMember> sound =
                Comparator.comparingLong(failures).thenComparing(advanced).thenComparing(QuorumMember::machine);
        Optional<QuorumMember> needed = members.stream()
                .filter(member -> !replaceable || failures.applyAsLong(member) < LASTING_FAILURE)
                .min(advanced.thenComparing(running).thenComparing(sound));
        return members.stream()
                .sorted(running.thenComparing(member -> !needed.equals(Optional.of(member)))
                        .thenComparing(sound))
                .toList();
    }

    private static boolean waits(QuorumMember member) {
        return member.health().state() == DaemonHealth.State.WAITING;
    }
}
