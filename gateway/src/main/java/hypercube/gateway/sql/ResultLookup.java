package hypercube.gateway.sql;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.night.NamedNight;
import hypercube.gateway.night.NamedNights;
import hypercube.gateway.night.PendingQuery;
import hypercube.gateway.night.ResultPendingException;
import hypercube.gateway.night.RunningNight;
import hypercube.gateway.query.ServerContext;
import hypercube.gateway.result.KeptResult;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.apache.spark.sql.classic.SparkSession;

/**
 * Finds the results of one query among the named nights. It looks only in the nights where its reader may read that query,
 * so no answer and no error depends on anybody else's results.
 */
final class ResultLookup {
    /** A result, and the night that has it. */
    record Found(NamedNight night, KeptResult result) {}

    private final ServerContext server = ServerContext.current();
    private final SparkSession session;
    private final String query;
    private final NamedNights store;

    /** Empty for an operator. Within an operator's night it is the author of the query that reads. */
    private final Optional<String> analyst;

    /** The latest first. */
    private final List<NamedNight> readable;

    ResultLookup(SparkSession session, String query) throws IOException {
        this.session = session;
        this.query = query;
        this.analyst = GatewayCatalog.analystOf(session);
        this.store = NamedNights.of(server.conf());
        this.readable = store.concerning(analyst.orElse(PendingQuery.analystOf(query))).stream()
                .filter(night -> analyst.stream().allMatch(night.readerOf(query)::equals))
                .toList();
    }

    /** The result in the night of this name, or else in the latest that has one. */
    Found in(Optional<String> name) throws IOException {
        List<NamedNight> nights = readable.stream()
                .filter(night -> name.stream().allMatch(night.name()::equals))
                .toList();
        Optional<RunningNight> running = GatewayNights.of(session);
        if (running.isPresent()) {
            nights = seenFrom(running.get(), nights, name.isPresent());
        }
        return firstAmong(nights, name.map(own -> "the night " + own).orElse("the latest night"))
                .orElseThrow(() -> missing(name));
    }

    /** The latest result before that one. An analyst's trials and the operators' nights are separate series. */
    Optional<Found> before(Found found) throws IOException {
        return firstAmong(
                readable.stream()
                        .dropWhile(night -> !night.equals(found.night))
                        .skip(1)
                        .filter(night -> night.owner().equals(found.night.owner()))
                        .toList(),
                "the night before " + found.night.place());
    }

    /** A night's queries read each other's results from that night alone, and by default nothing from a later one. */
    private List<NamedNight> seenFrom(RunningNight running, List<NamedNight> nights, boolean isNamed) {
        String place = running.submission().place();
        Optional<NamedNight> own =
                nights.stream().filter(night -> night.place().equals(place)).findFirst();
        if (running.hasQuery(query) && own.isPresent()) {
            if (!running.hasCompleted(query)) {
                throw new ResultPendingException(query);
            }
            return List.of(own.get());
        } else if (isNamed) {
            return nights;
        } else if (running.hasQuery(query) && (isReadersOwn() || !isOperator())) {
            throw new CodedException(
                    ErrorCode.BAD_SQL,
                    "%s is a query of this night, which keeps no results in the store. Give the night a --name, or name the night to read."
                            .formatted(query));
        }
        long begun = store.at(place).map(NamedNight::begunEpochMillis).orElse(Long.MAX_VALUE);
        return nights.stream()
                .filter(night -> night.begunEpochMillis() <= begun)
                .toList();
    }

    private Optional<Found> firstAmong(List<NamedNight> nights, String asked) throws IOException {
        for (NamedNight night : nights) {
            Optional<KeptResult> result = night.resultOf(query);
            if (result.isPresent()) {
                return Optional.of(new Found(night, result.get().askedAs(asked)));
            }
        }
        return Optional.empty();
    }

    private CodedException missing(Optional<String> night) {
        if (!isReadersOwn() && (query.contains("/") || isOperator())) {
            var why = new CodedException(
                    ErrorCode.FORBIDDEN,
                    "%s may read only the results of their own folder's queries and of their own nights, and %s is neither."
                            .formatted(analyst.orElseThrow(), query));
            return server.audit().refused(server.caller(session).name(), "sql", why);
        }
        return new CodedException(
                ErrorCode.BAD_SQL,
                "[RESULT_NOT_FOUND] %s has no result of %s. CALL list_results() shows what there is."
                        .formatted(night.map(name -> "The night " + name).orElse("The store"), query));
    }

    private boolean isReadersOwn() {
        return analyst.stream().allMatch(PendingQuery.analystOf(query)::equals);
    }

    private boolean isOperator() {
        return server.caller(session).mayDoAnything();
    }
}
