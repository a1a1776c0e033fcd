package hypercube.gateway.sql;

import static hypercube.gateway.access.UserRole.ANALYST;
import static hypercube.gateway.sql.Procedure.optional;
import static hypercube.gateway.sql.Procedure.required;
import static org.apache.spark.sql.types.DataTypes.BooleanType;
import static org.apache.spark.sql.types.DataTypes.LongType;
import static org.apache.spark.sql.types.DataTypes.StringType;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.core.report.QueryEstimate;
import hypercube.gateway.GatewaySetting;
import hypercube.gateway.Json;
import hypercube.gateway.heartbeat.ExecutorCpuCounter;
import hypercube.gateway.query.ServerContext;
import hypercube.gateway.query.TrackedQuery;
import hypercube.spark.Hypercube;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.apache.spark.sql.RowFactory;

/** The procedures that look at queries, or stop one. None of them waits for workers or for a turn. */
final class StatusProcedures {
    static final String REPORT_COLUMNS = "report STRING, text STRING";

    private static final String STATUS_COLUMNS =
            "state STRING, phase STRING, progress DOUBLE, estimate STRING, text STRING, layout STRING, ceilings STRING";
    private static final long MAX_WAIT_MILLIS = 30_000;

    /** A client has a streamed query's last row a moment before the query has ended here. */
    private static final Duration ENDING = Duration.ofMillis(500);

    static final List<Procedure> ALL = List.of(
            new Procedure(
                    "status",
                    "Gives a query's progress and its estimate so far.",
                    ANALYST,
                    List.of(
                            optional("id", StringType),
                            optional("wait_millis", LongType),
                            optional("confirm", BooleanType)),
                    StatusProcedures::status),
            new Procedure(
                    "report",
                    "Gives what a query shuffled, beside its estimate.",
                    ANALYST,
                    List.of(optional("id", StringType)),
                    StatusProcedures::report),
            new Procedure(
                    "cancel",
                    "Stops a query or a load. An operator may name another user.",
                    ANALYST,
                    List.of(required("id", StringType), optional("owner", StringType)),
                    StatusProcedures::cancel),
            new Procedure(
                    "queries",
                    "Lists the queries that wait or run: an analyst's own, or everybody's for an operator.",
                    ANALYST,
                    List.of(),
                    StatusProcedures::queries),
            new Procedure(
                    "gateway",
                    "Tells how busy the active gateway is, and how large the cluster.",
                    ANALYST,
                    List.of(),
                    StatusProcedures::gateway));

    private StatusProcedures() {}

    private static ProcedureResult status(ProcedureCall call) throws InterruptedException {
        var wait = Duration.ofMillis(call.number("wait_millis", 0, 0, MAX_WAIT_MILLIS));
        Optional<String> id = call.find("id", String.class);
        Optional<TrackedQuery> query = id.isPresent()
                ? call.serverContext().queries().await(call.user().name(), id.get(), wait)
                : call.serverContext().queries().latest(call.session().sessionUUID());
        if (query.isEmpty()) {
            return ProcedureResult.row(STATUS_COLUMNS, "unknown", "unknown", 0.0, null, null, null, null);
        }
        TrackedQuery.Status status = query.get().awaitStatus(wait, call.flag("confirm"));
        return ProcedureResult.row(
                STATUS_COLUMNS,
                status.state().word(),
                status.phase(),
                status.progress(),
                status.estimate().map(QueryEstimate::fields).map(Json::write).orElse(null),
                status.text().orElse(null),
                status.reduction()
                        .layout()
                        .map(cost -> Json.write(cost.fields()))
                        .orElse(null),
                status.reduction()
                        .ceilings()
                        .map(most -> Json.write(most.fields()))
                        .orElse(null));
    }

    private static ProcedureResult report(ProcedureCall call) throws InterruptedException {
        Optional<String> id = call.find("id", String.class);
        Optional<TrackedQuery> found = id.isPresent()
                ? call.serverContext().queries().find(call.user().name(), id.get())
                : call.serverContext().queries().latest(call.session().sessionUUID());
        if (found.isPresent()) {
            TrackedQuery query = found.get();
            query.awaitEnd(ENDING);
            query.awaitEndIfAnswered();
            return ProcedureResult.row(
                    REPORT_COLUMNS, Json.write(query.fields(query.state())), ReportFormatter.of(query));
        }
        return Hypercube.latestReport(call.session())
                .filter(any -> id.isEmpty())
                .map(report ->
                        ProcedureResult.row(REPORT_COLUMNS, Json.write(report.fields()), ReportFormatter.of(report)))
                .orElseThrow(() -> new CodedException(
                        ErrorCode.BAD_OPTION,
                        id.map("This gateway remembers no query '%s' of yours."::formatted)
                                .orElse("This session has run no query lately.")));
    }

    private static ProcedureResult cancel(ProcedureCall call) {
        String caller = call.user().name();
        String owner = call.find("owner", String.class).orElse(caller);
        if (!owner.equals(caller) && !call.user().mayDoAnything()) {
            throw call.serverContext()
                    .audit()
                    .refused(caller, "cancel", call.user().forbidden("cancel another's query"));
        }
        Optional<TrackedQuery> query =
                call.serverContext().queries().find(owner, call.text("id")).filter(TrackedQuery::live);
        query.ifPresent(live -> live.stop(ErrorCode.CANCELLED, "The query was cancelled by " + caller + "."));
        return ProcedureResult.row("cancelled BOOLEAN", query.isPresent());
    }

    private static ProcedureResult queries(ProcedureCall call) {
        return ProcedureResult.rows(
                "id STRING, owner STRING, analyst STRING, action STRING, phase STRING, progress DOUBLE,"
                        + " seconds DOUBLE, estimated_rows BIGINT, text STRING",
                call.serverContext().queries().live().stream()
                        .filter(query -> call.user().mayDoAnything()
                                || query.request()
                                        .user()
                                        .name()
                                        .equals(call.user().name()))
                        .map(query -> RowFactory.create(
                                query.request().id(),
                                query.request().user().name(),
                                query.request().group(),
                                query.request().action(),
                                query.status().phase(),
                                query.status().progress(),
                                query.elapsed().toMillis() / 1e3,
                                query.status()
                                        .estimate()
                                        .map(QueryEstimate::rows)
                                        .orElse(null),
                                query.request().text()))
                        .toList());
    }

    private static ProcedureResult gateway(ProcedureCall call) {
        ServerContext serverContext = call.serverContext();
        return ProcedureResult.row(
                "name STRING, executors INT, running INT, queued INT, machines INT, cores INT, ready BOOLEAN,"
                        + " executor_cpu_seconds DOUBLE, forwarded BOOLEAN",
                GatewaySetting.NAME.text(serverContext.conf()),
                serverContext.workers().held(),
                serverContext.queries().count(TrackedQuery.State.RUNNING),
                serverContext.queries().count(TrackedQuery.State.QUEUED),
                serverContext.workers().machines(),
                serverContext.workers().cores(),
                serverContext.contact().whyNotReady().isEmpty(),
                ExecutorCpuCounter.seconds(call.session().sparkContext().isLocal()),
                serverContext.forwardedSessions().contains(call.session()));
    }
}
