package hypercube.core.report;

import java.util.List;
import java.util.Map;

/**
 * What one block of inner joins really shuffled, and how long it took.
 *
 * @param round 1, or one more than the latest round among the blocks that feed this one
 * @param rows every copy granted to a cell, in every attempt
 * @param cellRows the rows that each cell reads, counted once
 * @param cellMillis the time spent on each cell, over all its slices
 * @param phaseMillis the wall time of the statistics, the plan, the map side and the join; and what the tasks spent
 *     fetching
 * @param events what went wrong on the way, and what was done about it
 */
public record JoinReport(
        int workers,
        int round,
        long rows,
        long bytes,
        List<Long> cellRows,
        List<Long> cellMillis,
        Map<String, Long> phaseMillis,
        List<Event> events) {

    public record Event(long epochMillis, String what) {}

    long workerRowsMax() {
        return cellRows.stream().mapToLong(Long::longValue).max().orElse(0);
    }

    Map<String, Object> fields() {
        var recovery = events.stream()
                .map(event -> Map.of("epoch_millis", event.epochMillis(), "what", event.what()))
                .toList();
        return Map.of(
                "shuffled_rows", rows,
                "cell_rows", cellRows,
                "cell_millis", cellMillis,
                "phase_millis", phaseMillis,
                "events", recovery);
    }
}
