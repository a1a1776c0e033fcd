package hypercube.gateway.night;

import hypercube.core.error.CodedException;
import java.io.IOException;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.hadoop.fs.Path;

/** Tells a night that has failed to give a query's result from one that does not have the query, or is still working on it. */
public final class MissingResults {
    /** @param runningAt when the log was saved, if it says that the night is running */
    private record Log(
            Optional<Instant> runningAt, Map<String, BatchQueryRecord.Status> statuses, Set<String> sweeps) {}

    /** Only a small part of each log is kept. */
    private static final long MOST_LOG_BYTES = 128 << 20;

    private static final ParsedFileCache<Log> LOGS = new ParsedFileCache<>(MOST_LOG_BYTES);

    private MissingResults() {}

    /** How the night has failed to give the result, as the predicate of a sentence about the query. */
    public static Optional<String> failureOf(NamedNight night, String query) throws IOException {
        Optional<Log> log = cachedLogOf(night);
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

    /** Whether the log can be read, and calls a result complete that is not there. */
    static boolean isLost(NamedNight night, String query) throws IOException {
        try {
            return cachedLogOf(night)
                            .filter(log -> log.statuses.get(query) == BatchQueryRecord.Status.COMPLETE)
                            .isPresent()
                    && !night.hasResultOf(query);
        } catch (CodedException failure) {
            NamedNight.requireDamagedLog(failure);
            return false;
        }
    }

    /** Whether the log can be read, and calls the query a sweep. */
    static boolean isSwept(NamedNight night, String query) throws IOException {
        try {
            return cachedLogOf(night).filter(log -> log.sweeps.contains(query)).isPresent();
        } catch (CodedException failure) {
            NamedNight.requireDamagedLog(failure);
            return false;
        }
    }

    /** Whether a reader that has to pass over this night fails, as it also does on a damaged log. */
    static boolean stopsReaders(NamedNight night, String query) throws IOException {
        try {
            return failureOf(night, query).isPresent();
        } catch (CodedException failure) {
            NamedNight.requireDamagedLog(failure);
            return true;
        }
    }

    private static Optional<Log> cachedLogOf(NamedNight night) throws IOException {
        return LOGS.get(new Path(night.folder(), BatchSummary.FILE), () -> logOf(night));
    }

    private static Log logOf(NamedNight night) throws IOException {
        Optional<BatchSummary> log = night.log();
        return new Log(
                log.filter(BatchSummary::isRunning).map(last -> Instant.ofEpochMilli(last.updatedEpochMillis())),
                log.stream()
                        .flatMap(last -> last.queries().stream())
                        .collect(Collectors.toMap(BatchQueryRecord::name, BatchQueryRecord::status)),
                log.stream()
                        .flatMap(last -> last.queries().stream())
                        .filter(BatchQueryRecord::swept)
                        .map(BatchQueryRecord::name)
                        .collect(Collectors.toSet()));
    }
}
