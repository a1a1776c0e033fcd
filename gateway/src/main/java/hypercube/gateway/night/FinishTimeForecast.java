package hypercube.gateway.night;

import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.Optional;

/** When the night will end if the work that is left goes at the pace of the work that is done. */
public record FinishTimeForecast(Instant finish, Optional<Instant> deadline) {
    private static final DateTimeFormatter CLOCK = DateTimeFormatter.ofPattern("HH:mm:ss");

    static FinishTimeForecast of(Instant start, Instant now, double fractionDone, Optional<Instant> deadline) {
        double millis = Duration.between(start, now).toMillis() / Math.max(fractionDone, 1e-6);
        return new FinishTimeForecast(start.plusMillis((long) millis), deadline);
    }

    public String text(ZoneId zone) {
        return CLOCK.format(finish.atZone(zone)) + deadline.map(this::margin).orElse("");
    }

    private String margin(Instant deadline) {
        var margin = Duration.between(finish, deadline).abs();
        var span = margin.toHours() > 0
                ? "%d h %02d min".formatted(margin.toHours(), margin.toMinutesPart())
                : "%d min %02d s".formatted(margin.toMinutes(), margin.toSecondsPart());
        return ", %s %s the deadline".formatted(span, finish.isAfter(deadline) ? "AFTER" : "before");
    }
}
