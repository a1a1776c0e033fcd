package hypercube.spark.night;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;

/**
 * How a batch is to be run.
 *
 * @param id names one submission. A coordinator that finds it in an unfinished log is taking the batch over
 * @param version null for that of the log, or else the latest
 * @param deadline a time of day, perhaps followed by a zone, as in "06:00 Europe/Paris"; null if there is none
 * @param parallel how many queries may run at once; null to leave that to the scheduler
 * @param patienceSeconds how long the cluster may refuse everything before the batch gives up
 */
public record BatchOptions(
        String id,
        Long version,
        String deadline,
        boolean pairwise,
        boolean reduce,
        boolean share,
        Integer parallel,
        int patienceSeconds) {
    public static final int PATIENCE_SECONDS = 120;

    /** The first time after the start that the clock shows the deadline. A deadline without a zone is in UTC. */
    public static Instant deadlineAfter(Instant start, String deadline) {
        try {
            String[] parts = deadline.strip().split(" ", 2);
            var time = LocalTime.parse(parts[0], DateTimeFormatter.ofPattern("H:mm[:ss]"));
            var local = start.atZone(ZoneId.of(parts.length > 1 ? parts[1] : "UTC"));
            return (time.isAfter(local.toLocalTime()) ? local : local.plusDays(1))
                    .with(time)
                    .toInstant();
        } catch (DateTimeException malformed) {
            throw new CodedException(
                    ErrorCode.BAD_OPTION,
                    "'%s' is not a time of day, such as '06:00' or '06:00 Europe/Paris'.".formatted(deadline));
        }
    }
}
