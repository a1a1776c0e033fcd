package hypercube.gateway.night;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The rule by which one owner's named nights expire. A night stays while it is among the last few, or young, or running. It
 * also stays while it has one of the two latest results of a query of those nights, since {@code result_changes} needs both.
 */
public record NightRetention(int keepLast, Duration keepYoungerThan) {
    private static final int COMPARED_RESULTS = 2;

    /** A night saves its log every second. One that has been silent for this long has lost its process. */
    private static final Duration LONGEST_SILENCE = Duration.ofMinutes(2);

    public static boolean isRunning(NamedNight night, Instant now) throws IOException {
        return isRunning(night.logUnlessDamaged(), now);
    }

    /** @param nights the latest first */
    public List<NamedNight> due(List<NamedNight> nights, Instant now) throws IOException {
        var recent = new BitSet();
        Set<String> current = new HashSet<>();
        Map<String, BitSet> completeIn = new HashMap<>();
        int counted = 0;
        for (int place = 0; place < nights.size(); place++) {
            Optional<BatchSummary> log = nights.get(place).logUnlessDamaged();
            recent.set(place, counted < keepLast || isYoung(nights.get(place), now) || isRunning(log, now));
            for (BatchQueryRecord query : log.map(BatchSummary::queries).orElse(List.of())) {
                completeIn
                        .computeIfAbsent(query.name(), first -> new BitSet())
                        .set(place, query.status() == BatchQueryRecord.Status.COMPLETE);
                if (recent.get(place)) {
                    current.add(query.name());
                }
            }
            counted += log.isPresent() ? 1 : 0;
        }
        var kept = (BitSet) recent.clone();
        for (Map.Entry<String, BitSet> query : completeIn.entrySet()) {
            BitSet compared = latestResults(nights, query.getKey(), query.getValue());
            if (current.contains(query.getKey()) || compared.intersects(recent)) {
                kept.or(compared);
            }
        }
        return IntStream.range(0, nights.size())
                .filter(place -> !kept.get(place))
                .mapToObj(nights::get)
                .toList();
    }

    /**
     * The places of the nights that a comparison would read. A log only saves looking: a night that was resumed without the
     * query, or with another text of it, still has its result.
     */
    private static BitSet latestResults(List<NamedNight> nights, String query, BitSet logged) throws IOException {
        var found = new BitSet();
        for (int place = 0; place < nights.size() && found.cardinality() < COMPARED_RESULTS; place++) {
            found.set(place, logged.get(place) || nights.get(place).hasResultOf(query));
        }
        return found;
    }

    private boolean isYoung(NamedNight night, Instant now) {
        return !keepYoungerThan.isZero()
                && night.begunEpochMillis() > now.minus(keepYoungerThan).toEpochMilli();
    }

    private static boolean isRunning(Optional<BatchSummary> log, Instant now) {
        return log.filter(BatchSummary::isRunning)
                .filter(last ->
                        last.updatedEpochMillis() > now.minus(LONGEST_SILENCE).toEpochMilli())
                .isPresent();
    }
}
