package hypercube.gateway.night;

import java.io.IOException;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.apache.hadoop.fs.Path;

/** Tells a night that has failed to give a query's result from one that does not have the query, or is still working on it. */
public final class MissingResults {
    /** @param runningAt when the log was saved, if it says that the night is running */
    private record Log(Optional<Instant> runningAt, Map<String, BatchQueryRecord.Status> statuses) {}

    private static final ParsedFileCache<Log> LOGS = new ParsedFileCache<>();

    private MissingResults() {}

    /** How the night has failed to give the result, as the predicate of a sentence about the query. */
    public static Optional<String> failureOf(NamedNight night, String query) throws IOException {
        Optional<Log> log = LOGS.get(new Path(night.folder(), BatchSummary.FILE), () -> logOf(night));
        BatchQueryRecord.Status status =
                log.map(found -> found.statuses.get(query)).orElse(null);
        if (status == null || night.hasResultOf(query)) {
            return Optional.empty();
        }
        return switch (status) {
            case FAILED -> Optional.of("failed in the night " + night.name());
            case COMPLETE -> Optional.of("has lost its result in the night " + night.name());
            case WAITING, RUNNING ->
                log.get()
                                .runningAt
                                .filter(saved -> NightRetention.isAlive(saved, Instant.now()))
                                .isPresent()
                        ? Optional.empty()
                        : Optional.of("was not finished when the night %s stopped".formatted(night.name()));
        };
    }

    private static Log logOf(NamedNight night) throws IOException {
        Optional<BatchSummary> log = night.log();
        return new Log(
                log.filter(BatchSummary::isRunning).map(last -> Instant.ofEpochMilli(last.updatedEpochMillis())),
                log.stream()
                        .flatMap(last -> last.queries().stream())
                        .collect(Collectors.toMap(BatchQueryRecord::name, BatchQueryRecord::status)));
    }
}
