package hypercube.gateway.sql;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.night.MissingResults;
import hypercube.gateway.night.NamedNight;
import hypercube.gateway.night.NamedNights;
import hypercube.gateway.night.PendingQuery;
import hypercube.gateway.night.ResultOrigin;
import hypercube.gateway.night.ResultPendingException;
import hypercube.gateway.night.ResultSeries;
import hypercube.gateway.night.RunningNight;
import hypercube.gateway.query.ServerContext;
import hypercube.gateway.result.KeptResult;
import hypercube.store.ResultReport;
import hypercube.store.TableName;
import hypercube.store.catalog.VersionCatalog;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.spark.sql.classic.SparkSession;

/**
 * Decides which result a query's name means, for an owner and as seen from the session's night. It looks only in the nights
 * where its reader may read that query, so no answer and no error depends on anybody else's results.
 */
final class ResultLookup {
    /** A result, and the night that has it. */
    record Found(NamedNight night, ResultOrigin origin, KeptResult result) {}

    private final ServerContext server = ServerContext.current();
    private final SparkSession session;
    private final String query;
    private final NamedNights store;

    /** Whose rights count. Empty for an operator. Within an operator's night it is the author of the query that reads. */
    private final Optional<String> reader;

    /** Whose names count: the reader's, or those of the owner of the view or function that has the call. */
    private final Optional<String> owner;

    /** The latest first. */
    private final List<NamedNight> readable;

    /** @param definition the stored view or function whose text names the query */
    ResultLookup(SparkSession session, String query, Optional<TableName> definition) throws IOException {
        this.session = session;
        this.query = query;
        this.store = NamedNights.of(server.conf());
        this.reader = GatewayCatalog.analystOf(session);
        this.owner = definition.isPresent() ? analystOwning(definition.get()) : reader;
        this.readable = store.concerning(owner.orElse(PendingQuery.analystOf(query))).stream()
                .filter(night -> Stream.concat(reader.stream(), owner.stream()).allMatch(night.readerOf(query)::equals))
                .toList();
    }

    /** The result in the night of this name, or else the latest. It never stands in for a later one that has failed. */
    Found in(Optional<String> name) throws IOException {
        String asked = name.map(own -> "the night " + own).orElse("the latest night");
        List<NamedNight> nights = readable.stream()
                .filter(night -> name.stream().allMatch(night.name()::equals))
                .sorted(preference(name.isPresent()))
                .toList();
        Optional<RunningNight> running = GatewayNights.of(session);
        if (running.isPresent()) {
            nights = seenFrom(running.get(), nights, name.isPresent());
        }
        for (NamedNight night : nights) {
            ResultSeries series = seriesOf(night);
            Optional<ResultSeries.Entry> first = series.in(night);
            if (first.isPresent()) {
                boolean skipsBackTests = running.isPresent() && name.isEmpty() && !isTonight(night);
                Found found = opened(
                        skipsBackTests
                                ? series.upTo(firstOfOwner(nights, night), ResultOrigin.ANY_UNSWEPT)
                                        .orElse(first.get())
                                : first.get(),
                        asked);
                requireNoFailureIn(nights.subList(0, nights.indexOf(found.night)), found, skipsBackTests);
                return found;
            }
        }
        throw missing(name);
    }

    /** The result with which that one is compared. Empty only if there has never been one, or its night was dropped. */
    Optional<Found> before(Found found) throws IOException {
        ResultSeries series = seriesOf(found.night);
        Optional<ResultSeries.Entry> earlier = series.before(found.night, found.origin);
        Optional<ResultOrigin> newerSweep = series.before(found.night, found.origin.withAnyValues())
                .map(ResultSeries.Entry::origin)
                .filter(found.origin::hasOtherValuesThan)
                .filter(sweep ->
                        earlier.stream().allMatch(other -> other.origin().version() < sweep.version()));
        if (newerSweep.isPresent()) {
            throw new CodedException(
                    ErrorCode.BAD_SQL,
                    "[BAD_ARGUMENT] The night %s swept %s over other values. Name the night to compare with, as in previous => '%1$s'."
                            .formatted(newerSweep.get().night(), query));
        }
        return earlier.isEmpty()
                ? Optional.empty()
                : Optional.of(opened(earlier.get(), "the night before " + found.night.place()));
    }

    /** The earlier result that makes this one look like a back-test: of other parameters, or of a later version. */
    Optional<ResultOrigin> displacedBy(Found found) throws IOException {
        return seriesOf(found.night)
                .before(found.night, found.origin.atVersion(Long.MAX_VALUE))
                .map(this::requireSound)
                .map(ResultSeries.Entry::origin)
                .filter(found.origin::isBackTestOf);
    }

    /** Whether it is the night whose queries this session runs. */
    boolean isTonight(NamedNight night) {
        return GatewayNights.placeOf(session).filter(night.place()::equals).isPresent();
    }

    /** An operator may make a view in any schema. One that is no analyst's, and never was, is the operators'. */
    private Optional<String> analystOwning(TableName definition) throws IOException {
        Optional<String> schema = definition.owner().filter(name -> !name.equals(NamedNights.OPERATORS));
        if (schema.isEmpty() || server.users().isEmpty()) {
            return Optional.empty();
        }
        boolean isAnalyst = server.users()
                .flatMap(users -> users.named(schema.get()))
                .filter(user -> !user.mayDoAnything())
                .isPresent();
        return isAnalyst || !store.of(schema.get()).isEmpty() ? schema : Optional.empty();
    }

    /**
     * No analyst's trial hides an operators' night from an operator, or from another such night. An analyst's names for
     * nights come before the operators', as their names for tables do.
     */
    private Comparator<NamedNight> preference(boolean isNamed) {
        Comparator<NamedNight> operatorsLast =
                Comparator.comparing(night -> night.owner().equals(NamedNights.OPERATORS));
        if (owner.isEmpty() || isOperator() && reader.isPresent()) {
            return operatorsLast.reversed();
        }
        return isNamed ? operatorsLast : NamedNight.LATEST_FIRST;
    }

    private static NamedNight firstOfOwner(List<NamedNight> nights, NamedNight member) {
        return nights.stream()
                .filter(night -> night.owner().equals(member.owner()))
                .findFirst()
                .orElseThrow();
    }

    /** An analyst's trials and the operators' nights are separate series. */
    private ResultSeries seriesOf(NamedNight member) {
        return new ResultSeries(
                VersionCatalog.of(session).store(),
                query,
                readable.stream()
                        .filter(night -> night.owner().equals(member.owner()))
                        .toList());
    }

    /** A night's queries read each other's results from that night alone, and by default nothing from a later one. */
    private List<NamedNight> seenFrom(RunningNight running, List<NamedNight> nights, boolean isNamed) {
        Optional<NamedNight> tonight = store.at(running.submission().place());
        if (running.hasQuery(query) && tonight.filter(nights::contains).isPresent()) {
            if (!running.hasCompleted(query)) {
                throw new ResultPendingException(query);
            }
            return List.of(tonight.get());
        } else if (isNamed) {
            return nights;
        } else if (running.hasQuery(query) && tonight.isEmpty() && (isReadersOwn() || !isOperator())) {
            throw new CodedException(
                    ErrorCode.BAD_SQL,
                    "%s is a query of this night, which keeps no results in the store. Give the night a --name, or name the night to read."
                            .formatted(query));
        }
        long begun = tonight.map(NamedNight::begunEpochMillis).orElse(Long.MAX_VALUE);
        return nights.stream()
                .filter(night -> night.begunEpochMillis() <= begun)
                .toList();
    }

    private Found opened(ResultSeries.Entry entry, String asked) throws IOException {
        requireSound(entry);
        Optional<KeptResult> result =
                entry.night().isPresent() ? entry.night().get().resultOf(query) : Optional.empty();
        if (result.isEmpty()) {
            throw notFound(
                    "This needs the result of %s in the night %s, which has expired. Name the night to read or to compare with."
                            .formatted(query, entry.origin().night()));
        }
        String choice = asked + owner.map(analyst -> " of " + analyst).orElse("");
        return new Found(entry.night().get(), entry.origin(), result.get().askedAs(choice));
    }

    private ResultSeries.Entry requireSound(ResultSeries.Entry entry) {
        if (entry.damage().isPresent()) {
            throw ResultReport.damaged(
                    entry.night().orElseThrow().place() + "/" + query,
                    entry.damage().get());
        }
        return entry;
    }

    private void requireNoFailureIn(List<NamedNight> passedOver, Found found, boolean skipsBackTests)
            throws IOException {
        ResultSeries series = seriesOf(found.night);
        for (NamedNight night : passedOver) {
            Optional<String> failure = MissingResults.failureOf(night, query);
            if (failure.isPresent() && !(skipsBackTests && series.wouldPassOver(night, found.origin, found.night))) {
                String other = found.night.name();
                throw notFound("%s %s. Resume that night%s."
                        .formatted(
                                query,
                                failure.get(),
                                other.equals(night.name())
                                        ? ""
                                        : ", or ask for the older result with night => '%s'".formatted(other)));
            }
        }
    }

    private CodedException missing(Optional<String> night) {
        boolean isAnothersDefinition = reader.isPresent() && owner.isPresent() && !reader.equals(owner);
        if (isAnothersDefinition) {
            return forbidden(owner.get() + "'s " + query);
        } else if (!isReadersOwn() && (query.contains("/") || isOperator() || owner.isEmpty())) {
            return forbidden(query);
        }
        return notFound("%s has no result of %s. CALL list_results() shows what there is."
                .formatted(night.map(name -> "The night " + name).orElse("The store"), query));
    }

    private CodedException forbidden(String result) {
        var why = new CodedException(
                ErrorCode.FORBIDDEN,
                "%s may read only the results of their own folder's queries and of their own nights, and %s is neither."
                        .formatted(reader.orElseThrow(), result));
        return server.audit().refused(server.caller(session).name(), "sql", why);
    }

    private static CodedException notFound(String why) {
        return new CodedException(ErrorCode.BAD_SQL, "[RESULT_NOT_FOUND] " + why);
    }

    private boolean isReadersOwn() {
        return reader.stream().allMatch(PendingQuery.analystOf(query)::equals);
    }

    private boolean isOperator() {
        return server.caller(session).mayDoAnything();
    }
}
