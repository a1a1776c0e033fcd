package hypercube.cli.night;

import hypercube.cli.client.GatewaySession;
import hypercube.cli.terminal.ProgressLine;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.spark.sql.Row;

/** Shows the user how far a night has come at one gateway, and its notes, each once. */
final class NightProgress {
    private static final Duration PERIOD = Duration.ofMillis(500);

    private final ProgressLine line;
    private int notesSeen;
    private boolean hasEnded;
    private volatile boolean hasBegun;

    NightProgress(ProgressLine line) {
        this.line = line;
    }

    /** @param url that of the night's folder, unless this client keeps it */
    void followUntil(CompletableFuture<?> end, GatewaySession gateway, Optional<String> url) {
        while (!end.handle((answer, failure) -> true)
                .completeOnTimeout(false, PERIOD.toMillis(), TimeUnit.MILLISECONDS)
                .join()) {
            var arguments = new HashMap<String, Object>(Map.of("notes_seen", notesSeen));
            url.ifPresent(out -> arguments.put("out", out));
            gateway.call("follow_night", arguments).forEach(this::show);
        }
    }

    /** Whether the gateway was seen to work on the night. */
    boolean hasBegun() {
        return hasBegun;
    }

    synchronized void end(List<String> allNotes) {
        hasEnded = true;
        allNotes.stream().skip(notesSeen).forEach(line::note);
    }

    private synchronized void show(Row status) {
        if (hasEnded) {
            return;
        }
        List<String> notes = status.getList(status.fieldIndex("notes"));
        notes.forEach(line::note);
        notesSeen += notes.size();
        long queries = status.getAs("queries");
        long checked = status.getAs("checked");
        long complete = status.getAs("complete");
        long failed = status.getAs("failed");
        hasBegun |= checked > 0;
        if (checked < queries) {
            line.show(checked / (double) queries, "checking %,d queries".formatted(queries));
        } else {
            String forecast = timeOf(status, "forecast_epoch_millis")
                    .map(finish -> "; ends about "
                            + new FinishTimeForecast(finish, timeOf(status, "deadline_epoch_millis")).text())
                    .orElse("");
            line.show(
                    (complete + failed) / (double) queries,
                    "%,d of %,d complete".formatted(complete, queries)
                            + (failed == 0 ? "" : ", %,d failed".formatted(failed))
                            + forecast);
        }
    }

    private static Optional<Instant> timeOf(Row status, String column) {
        return Optional.ofNullable(status.<Long>getAs(column)).map(Instant::ofEpochMilli);
    }
}
