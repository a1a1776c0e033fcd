package hypercube.gateway.sql;

import static hypercube.gateway.access.UserRole.ANALYST;
import static hypercube.gateway.sql.Procedure.optional;
import static hypercube.gateway.sql.Procedure.required;
import static org.apache.spark.sql.types.DataTypes.IntegerType;
import static org.apache.spark.sql.types.DataTypes.StringType;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.night.BatchQueryRecord;
import hypercube.gateway.night.BatchSummary;
import hypercube.gateway.night.NamedNight;
import hypercube.gateway.night.NamedNights;
import hypercube.gateway.night.NightRetention;
import hypercube.store.catalog.VersionCatalog;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.RowFactory;
import org.apache.spark.sql.connector.catalog.procedures.ProcedureParameter;

/** The procedures that list and expire the results of named nights. */
final class NamedNightProcedures {
    /** Longer than a query may run by default, and as long as a backup holds its versions. */
    private static final int GRACE_HOURS = 24;

    private static final ProcedureParameter GRACE = optional("grace_hours", IntegerType);

    static final List<Procedure> ALL = List.of(
            new Procedure(
                    "list_results",
                    "Lists the queries of the named nights, the latest night first: an analyst's own, or everybody's for an operator.",
                    ANALYST,
                    List.of(optional("night", StringType), optional("query", StringType)),
                    NamedNightProcedures::list),
            new Procedure(
                    "expire_nights",
                    "Expires old named nights: those that an analyst has begun, or everybody's for an operator.",
                    ANALYST,
                    List.of(required("keep", IntegerType), optional("older_than_hours", IntegerType), GRACE),
                    NamedNightProcedures::expire),
            new Procedure(
                    "drop_night",
                    "Expires one named night, and frees its name. An operator names an analyst's as `OWNER/NAME`.",
                    ANALYST,
                    List.of(required("name", StringType), GRACE),
                    NamedNightProcedures::drop));

    private NamedNightProcedures() {}

    /** Each analyst names nights for themselves, and the operators together. */
    static String ownerFor(ProcedureCall call) {
        return call.user().mayDoAnything() ? NamedNights.OPERATORS : call.user().name();
    }

    static NamedNights nightsOf(ProcedureCall call) throws IOException {
        return NamedNights.of(call.serverContext().conf());
    }

    private static ProcedureResult list(ProcedureCall call) throws IOException {
        var rows = new ArrayList<Row>();
        for (NamedNight night : visibleTo(call)) {
            Optional<BatchSummary> log;
            try {
                log = matches(call, "night", night.name()) ? night.log() : Optional.empty();
            } catch (CodedException failure) {
                if (failure.code() != ErrorCode.CORRUPT_FILE) {
                    throw failure;
                }
                rows.add(damaged(night));
                continue;
            }
            if (log.isEmpty()) {
                continue;
            }
            for (BatchQueryRecord query : queriesOf(call, night, log.get())) {
                if (mayRead(call, night, query.name()) && matches(call, "query", query.name())) {
                    rows.add(RowFactory.create(
                            night.name(),
                            night.owner(),
                            Instant.ofEpochMilli(night.begunEpochMillis()),
                            log.orElseThrow().version(),
                            query.name(),
                            query.status().name().toLowerCase(Locale.ROOT),
                            query.resultRows(),
                            query.error() == null ? null : query.error().message()));
                }
            }
        }
        return ProcedureResult.rows(
                "night STRING, owner STRING, begun TIMESTAMP, version BIGINT, query STRING, status STRING, result_rows BIGINT, error STRING",
                rows);
    }

    /** The one row of a night whose log cannot be read. Its queries are not known. */
    private static Row damaged(NamedNight night) {
        return RowFactory.create(
                night.name(),
                night.owner(),
                Instant.ofEpochMilli(night.begunEpochMillis()),
                null,
                null,
                "damaged",
                null,
                "Its %s cannot be read. Put that file back, or drop the night.".formatted(BatchSummary.FILE));
    }

    /** A night that was resumed without a query keeps its result, though its log no longer has it. */
    private static List<BatchQueryRecord> queriesOf(ProcedureCall call, NamedNight night, BatchSummary log)
            throws IOException {
        var queries = new ArrayList<>(log.queries());
        Optional<String> asked = call.find("query", String.class);
        Predicate<String> isWanted = top -> mayRead(call, night, top + "/")
                && asked.stream().allMatch(query -> (query + "/").startsWith(top + "/"));
        for (String name : night.unloggedResults(Optional.of(log), isWanted)) {
            night.reportOf(name).ifPresent(report -> queries.add(BatchQueryRecord.published(name, report)));
        }
        return queries;
    }

    private static boolean mayRead(ProcedureCall call, NamedNight night, String query) {
        return call.user().mayDoAnything()
                || night.readerOf(query).equals(call.user().name());
    }

    private static ProcedureResult expire(ProcedureCall call) throws IOException {
        call.need("keep", Integer.class);
        var rule = new NightRetention(
                (int) call.number("keep", 1, 1, Integer.MAX_VALUE),
                Duration.ofHours(call.number("older_than_hours", 0, 0, Integer.MAX_VALUE)));
        NamedNights nights = nightsOf(call);
        List<String> owners = call.user().mayDoAnything() ? nights.owners() : List.of(ownerFor(call));
        var due = new ArrayList<NamedNight>();
        for (String owner : owners) {
            List<NamedNight> all = nights.of(owner);
            due.addAll(rule.due(VersionCatalog.of(call.session()).store(), all, Instant.now()));
        }
        return expire(call, due, owners, false);
    }

    private static ProcedureResult drop(ProcedureCall call) throws IOException {
        String[] name = call.text("name").split("/", 2);
        String owner = name.length == 2 ? name[0] : ownerFor(call);
        NamedNight night = nightsOf(call)
                .find(owner, name[name.length - 1])
                .filter(found -> call.user().mayDoAnything() || owner.equals(ownerFor(call)))
                .orElseThrow(() -> call.bad("name", "is that of no night which you may drop"));
        if (NightRetention.isRunning(night, Instant.now())) {
            throw new CodedException(
                    ErrorCode.LIMIT_REACHED,
                    "The night %s is running. Wait for its end, or stop it with --cancel.".formatted(night.name()));
        }
        return expire(call, List.of(night), List.of(night.owner()), true);
    }

    /** Also deletes the files of these owners' nights whose grace is over. */
    private static ProcedureResult expire(
            ProcedureCall call, List<NamedNight> due, List<String> owners, boolean areDropped) throws IOException {
        var grace = Duration.ofHours(call.number(GRACE.name(), GRACE_HOURS, 0, Integer.MAX_VALUE));
        NamedNights nights = nightsOf(call);
        call.serverContext()
                .audit()
                .starting(call.user().name(), call.procedure().name());
        for (String owner : owners) {
            NightRetention.recordExpiry(nights.of(owner), due, areDropped);
        }
        for (NamedNight night : due) {
            nights.expire(night);
        }
        var names =
                due.stream().map(night -> night.owner() + "/" + night.name()).toList();
        call.serverContext().audit().did(call.user().name(), call.procedure().name(), Map.of("nights", names));
        for (String owner : owners) {
            // Without a grace, the disk's clock must not matter.
            nights.deleteExpiredBy(
                    owner,
                    grace.isZero()
                            ? Instant.ofEpochMilli(Long.MAX_VALUE)
                            : Instant.now().minus(grace));
        }
        return ProcedureResult.rows(
                "night STRING, owner STRING",
                due.stream()
                        .map(night -> RowFactory.create(night.name(), night.owner()))
                        .toList());
    }

    private static List<NamedNight> visibleTo(ProcedureCall call) throws IOException {
        NamedNights nights = nightsOf(call);
        if (!call.user().mayDoAnything()) {
            return nights.concerning(call.user().name());
        }
        var all = new ArrayList<NamedNight>();
        for (String owner : nights.owners()) {
            all.addAll(nights.of(owner));
        }
        all.sort(NamedNight.LATEST_FIRST);
        return all;
    }

    private static boolean matches(ProcedureCall call, String parameter, String value) {
        return call.find(parameter, String.class).stream().allMatch(value::equals);
    }
}
