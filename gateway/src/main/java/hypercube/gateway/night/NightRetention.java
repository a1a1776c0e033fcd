package hypercube.gateway.night;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The rule by which one owner's named nights expire. A night stays while it is among the last few, or young, or running. It
 * also stays while it has one of the two latest results of a query of those nights, since {@code result_changes} needs both.
 */
public record NightRetention(int keepLast, Duration keepYoungerThan) {
    private static final int COMPARED_RESULTS = 2;

    /** A night saves its log every second. One that has been silent for this long has lost its process. */
    private static final Duration LONGEST_SILENCE = Duration.ofMinutes(2);

    public static boolean isRunning(NamedNight night, Instant now) throws IOException {
        return isRunning(night.log(), now);
    }

    /** @param nights the latest first */
    public List<NamedNight> due(List<NamedNight> nights, Instant now) throws IOException {
        var due = new ArrayList<NamedNight>();
        Set<String> current = new HashSet<>();
        Multiset<String> results = HashMultiset.create();
        int counted = 0;
        for (NamedNight night : nights) {
            Optional<BatchSummary> log = night.log();
            List<BatchQueryRecord> queries = log.map(BatchSummary::queries).orElse(List.of());
            List<String> complete = queries.stream()
                    .filter(query -> query.status() == BatchQueryRecord.Status.COMPLETE)
                    .map(BatchQueryRecord::name)
                    .toList();
            if (counted < keepLast || isYoung(night, now) || isRunning(log, now)) {
                queries.forEach(query -> current.add(query.name()));
            } else if (complete.stream()
                    .noneMatch(query -> current.contains(query) && results.count(query) < COMPARED_RESULTS)) {
                due.add(night);
            }
            results.addAll(complete);
            counted += log.isPresent() ? 1 : 0;
        }
        return due;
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
