package hypercube.cluster.daemon;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.cluster.report.DaemonHealth;
import hypercube.cluster.report.QuorumMember;
import hypercube.cluster.report.ReplicaPosition;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class QuorumColdStartTest {
    private static final Duration GRACE = Duration.ofSeconds(20);
    private static final DaemonHealth WAITING = DaemonHealth.of(DaemonHealth.State.WAITING, "");
    private static final int EMPTY = -1;

    private static QuorumMember member(String name, int written) {
        return new QuorumMember(name, WAITING, written == EMPTY ? null : new ReplicaPosition(1, 1, written, 1, ""));
    }

    private static QuorumMember running(QuorumMember member) {
        return new QuorumMember(member.machine(), DaemonHealth.UP, member.disk());
    }

    /** Asks once a second, as a supervisor would, and returns the second in which it may start, or -1. */
    private static int startsAfter(QuorumMember self, QuorumMember... others) {
        return startsAfter(false, Map.of(), self, others);
    }

    private static int startsAfter(
            boolean replaceable, Map<String, Long> failedStarts, QuorumMember self, QuorumMember... others) {
        var rule = new QuorumColdStart(3, GRACE, replaceable);
        for (int second = 0; second < 100; second++) {
            try {
                rule.admit(
                        self,
                        List.of(others),
                        failedStarts,
                        Duration.ofSeconds(second).toNanos());
                return second;
            } catch (NotReadyException notReady) {
                assertFalse(notReady.getMessage().isBlank());
            }
        }
        return -1;
    }

    @Test
    void whateverTheDisksHoldExactlyOneMajorityStartsAndItHasTheLongestLog() {
        for (int code = 0; code < 64; code++) {
            int[] written = {code % 4 - 1, code / 4 % 4 - 1, code / 16 - 1};
            int started = 0;
            int formatted = 0;
            int longestStarted = EMPTY;
            int longest = EMPTY;
            for (int i = 0; i < 3; i++) {
                int j = (i + 1) % 3;
                int k = (i + 2) % 3;
                formatted += written[i] == EMPTY ? 0 : 1;
                longest = Math.max(longest, written[i]);
                if (startsAfter(member("m" + i, written[i]), member("m" + j, written[j]), member("m" + k, written[k]))
                        >= 0) {
                    started++;
                    longestStarted = Math.max(longestStarted, written[i]);
                }
            }
            assertEquals(formatted >= 2 ? 2 : 0, started);
            assertTrue(started == 0 || longestStarted == longest);
        }
    }

    /** Which of m0, m1 and m2 are admitted while all wait. */
    private static List<Integer> admitted(boolean replaceable, Map<String, Long> failedStarts, int... written) {
        IntFunction<QuorumMember> at = i -> member("m" + i % 3, written[i % 3]);
        return IntStream.range(0, 3)
                .filter(i -> startsAfter(replaceable, failedStarts, at.apply(i), at.apply(i + 1), at.apply(i + 2)) >= 0)
                .boxed()
                .toList();
    }

    @Test
    void aMemberThatCannotStartGivesUpItsPlace() {
        assertEquals(List.of(1, 2), admitted(false, Map.of("m0", 1L), 5, 5, 5));
        assertEquals(List.of(1, 2), admitted(false, Map.of("m0", 1L), 5, 5, 1));
        assertEquals(List.of(1, 2), admitted(false, Map.of("m0", 1L), 5, 1, 9));
    }

    @Test
    void twoThatFailTakeTurns() {
        assertEquals(List.of(1, 2), admitted(false, Map.of("m0", 8L, "m1", 7L), 5, 5, 5));
        assertEquals(List.of(0, 2), admitted(false, Map.of("m0", 8L, "m1", 8L), 5, 5, 5));
    }

    @Test
    void theOnlyRecordIsPassedOverOnlyIfItCanBeReplaced() {
        assertEquals(List.of(0, 1), admitted(false, Map.of("m0", 99L), 9, 5, 5));
        assertEquals(List.of(0, 1), admitted(true, Map.of("m0", 1L), 9, 5, 5));
        assertEquals(List.of(1, 2), admitted(true, Map.of("m0", 99L), 9, 5, 5));
    }

    @Test
    void whoeverFailsExactlyOneMajorityIsAdmittedAndItHasTheLongestLog() {
        for (int disks = 0; disks < 27; disks++) {
            int[] written = {disks % 3, disks / 3 % 3, disks / 9};
            for (long code = 0; code < 125; code++) {
                Map<String, Long> failedStarts = Map.of("m0", code % 5, "m1", code / 5 % 5, "m2", code / 25);
                List<Integer> admitted = admitted(false, failedStarts, written);
                assertEquals(2, admitted.size());
                assertEquals(
                        IntStream.of(written).max(),
                        admitted.stream().mapToInt(i -> written[i]).max());
            }
        }
    }

    @Test
    void anEmptyDiskNeverStarts() {
        assertEquals(-1, startsAfter(member("a", EMPTY), member("b", EMPTY), member("c", EMPTY)));
        assertEquals(-1, startsAfter(member("a", EMPTY), running(member("b", 5))));
    }

    @Test
    void anEmptyDiskBesideFullOnesDoesNotSuggestFormatting() {
        NotReadyException waiting = assertThrows(
                NotReadyException.class,
                () -> new QuorumColdStart(3, GRACE, false)
                        .admit(member("a", EMPTY), List.of(member("b", 5), member("c", 5)), Map.of(), 0));
        assertFalse(waiting.getMessage().contains("format"), waiting::getMessage);
    }

    @Test
    void aMajorityWaitsForTheAbsentButNotForEver() {
        assertEquals(GRACE.toSeconds(), startsAfter(member("a", 5), member("b", 5)));
        assertEquals(-1, startsAfter(member("a", 5)));
    }

    @Test
    void nobodyJoinsARunningMajorityExceptThroughItsLeader() {
        assertEquals(-1, startsAfter(member("a", 5), running(member("b", 9)), running(member("c", 1))));
    }

    @Test
    void theGraceBeginsWhenAMemberGoesMissing() throws NotReadyException {
        var rule = new QuorumColdStart(3, GRACE, false);
        var old = member("a", 1);
        var best = running(member("b", 9));
        var lagging = running(member("c", 5));
        long missingSince = 30;
        for (long second = 0; second < missingSince + GRACE.toSeconds(); second++) {
            var others = second < missingSince ? List.of(best, lagging) : List.of(lagging);
            long now = Duration.ofSeconds(second).toNanos();
            assertThrows(NotReadyException.class, () -> rule.admit(old, others, Map.of(), now), "in second " + second);
        }
        rule.admit(
                old, List.of(lagging), Map.of(), GRACE.plusSeconds(missingSince).toNanos());
    }

    @Test
    void aLaggingMemberThatStillRunsIsJoinedOnlyByTheBest() {
        var lagging = running(member("a", 1));
        var old = member("b", 5);
        var best = member("c", 9);
        assertEquals(-1, startsAfter(old, lagging, best));
        assertEquals(0, startsAfter(best, lagging, old));
    }
}
