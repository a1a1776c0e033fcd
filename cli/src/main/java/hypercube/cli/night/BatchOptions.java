package hypercube.cli.night;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.Map;
import java.util.Optional;

/**
 * How a night is to be run. What is empty, the night chooses.
 *
 * @param settings those that the command has given its session
 * @param inFlight how many queries run at once
 * @param patience how long the cluster may refuse everything before the night gives up
 */
public record BatchOptions(
        Optional<Long> version,
        Map<String, String> settings,
        Optional<LocalTime> deadline,
        boolean pairwise,
        boolean reduce,
        boolean share,
        Optional<Integer> inFlight,
        Duration patience) {

    public static final int PATIENCE_SECONDS = 120;

    /** The first time that the clock shows the deadline after the night's start. */
    Optional<Instant> deadlineAfter(Instant start) {
        var local = start.atZone(ZoneId.systemDefault());
        return deadline.map(time -> (time.isAfter(local.toLocalTime()) ? local : local.plusDays(1))
                .with(time)
                .toInstant());
    }

    public static BatchOptions usualFor(long version) {
        var patience = Duration.ofSeconds(PATIENCE_SECONDS);
        return new BatchOptions(
                Optional.of(version), Map.of(), Optional.empty(), false, true, true, Optional.empty(), patience);
    }
}
