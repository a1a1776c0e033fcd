package hypercube.gateway.night;

import com.fasterxml.jackson.databind.PropertyNamingStrategies.SnakeCaseStrategy;
import com.fasterxml.jackson.databind.annotation.JsonNaming;
import hypercube.gateway.CodedFailure;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;

/**
 * How a night is to be run, besides what its session's settings say: the {@code options} of {@code CALL night}. Any may be
 * left out, and the numbers and times are then null.
 *
 * @param id the same each time that one command submits the night, as it does after losing a gateway
 * @param settings those of the session that were chosen for this night. A result that was made with others is not its own
 * @param deadline a time of day in {@code timeZone}
 * @param parallel how many queries run at once
 * @param patienceSeconds how long the cluster may refuse everything before the night gives up
 * @param startedEpochMillis when the command began
 * @param sentEpochMillis the client's clock, by which the log goes if the gateway's disagrees
 * @param clientFolder where the results go, if that is on the client's machine
 * @param unreadable by name, why the queries that have no text have failed
 */
@JsonNaming(SnakeCaseStrategy.class)
public record BatchOptions(
        String id,
        Map<String, String> settings,
        String deadline,
        String timeZone,
        Boolean share,
        Integer parallel,
        Integer patienceSeconds,
        Long startedEpochMillis,
        Long sentEpochMillis,
        String clientFolder,
        Map<String, CodedFailure> unreadable) {
    public static final int PATIENCE_SECONDS = 120;

    public BatchOptions {
        id = id == null ? UUID.randomUUID().toString() : id;
        settings = settings == null ? null : Map.copyOf(settings);
        deadline = deadline == null ? null : LocalTime.parse(deadline).toString();
        timeZone = (timeZone == null ? ZoneId.systemDefault() : ZoneId.of(timeZone)).getId();
        share = share == null || share;
        patienceSeconds = patienceSeconds == null ? PATIENCE_SECONDS : patienceSeconds;
        unreadable = unreadable == null ? Map.of() : Map.copyOf(unreadable);
        if (parallel != null && parallel < 1 || patienceSeconds < 1) {
            throw new IllegalArgumentException("parallel and patience_seconds must be positive");
        }
        unreadable.values().forEach(why -> Objects.requireNonNull(why.code()));
    }

    /** The first time that the clock shows the deadline after the night's start. */
    public Optional<Instant> deadlineAfter(Instant start) {
        var local = start.atZone(ZoneId.of(timeZone));
        return Optional.ofNullable(deadline)
                .map(LocalTime::parse)
                .map(time -> (time.isAfter(local.toLocalTime()) ? local : local.plusDays(1))
                        .with(time)
                        .toInstant());
    }

    /** The options of a command that begins now. */
    public static BatchOptions of(
            Map<String, String> settings,
            Optional<LocalTime> deadline,
            boolean share,
            Integer parallel,
            int patienceSeconds) {
        String time = deadline.map(LocalTime::toString).orElse(null);
        long now = System.currentTimeMillis();
        return new BatchOptions(null, settings, time, null, share, parallel, patienceSeconds, now, now, null, null);
    }

    public static BatchOptions usual() {
        return of(Map.of(), Optional.empty(), true, null, PATIENCE_SECONDS);
    }

    /** As a client sends them at this moment. */
    public BatchOptions sentWith(String submission, Optional<String> folder, Map<String, CodedFailure> failures) {
        return new BatchOptions(
                submission,
                settings,
                deadline,
                timeZone,
                share,
                parallel,
                patienceSeconds,
                startedEpochMillis,
                System.currentTimeMillis(),
                folder.orElse(null),
                failures);
    }
}
