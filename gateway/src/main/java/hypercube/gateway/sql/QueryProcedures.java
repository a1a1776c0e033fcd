package hypercube.gateway.sql;

import static hypercube.gateway.access.UserRole.ANALYST;
import static hypercube.gateway.sql.Procedure.optional;
import static hypercube.gateway.sql.Procedure.required;
import static org.apache.spark.sql.types.DataTypes.BooleanType;
import static org.apache.spark.sql.types.DataTypes.IntegerType;
import static org.apache.spark.sql.types.DataTypes.StringType;

import hypercube.core.report.QueryEstimate;
import hypercube.gateway.GatewaySetting;
import hypercube.gateway.Json;
import hypercube.gateway.query.QueryLifecycle;
import hypercube.gateway.query.TrackedQuery;
import hypercube.gateway.result.ColumnNames;
import hypercube.gateway.result.ParquetResult;
import hypercube.gateway.result.PrintableRows;
import hypercube.gateway.result.ResultParts;
import hypercube.gateway.result.ResultPreview;
import hypercube.gateway.result.ResultPublisher;
import hypercube.spark.Hypercube;
import hypercube.spark.scope.PlanningLimit;
import java.time.Duration;
import java.util.List;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.classic.Dataset;
import org.apache.spark.sql.connector.catalog.procedures.ProcedureParameter;

/** The procedures that take a query's text. */
final class QueryProcedures {
    private static final int MAX_SHOWN_ROWS = 100_000;
    private static final String CHECK_COLUMNS = "columns STRING, plan_digest STRING";
    private static final String RUN_COLUMNS = "report STRING, parquet BINARY";
    private static final ProcedureParameter SQL = required("sql", StringType);
    private static final ProcedureParameter ID = optional("id", StringType);
    private static final ProcedureParameter ANNOUNCE = optional("announce", BooleanType);

    static final List<Procedure> ALL = List.of(
            new Procedure(
                    "check",
                    "Finds a query's mistakes without running it. With expect, the session is to run it soon, as in a night.",
                    ANALYST,
                    List.of(SQL, optional("expect", BooleanType)),
                    QueryProcedures::check),
            new Procedure(
                    "explain",
                    "Plans a query and gives its estimate. No row moves.",
                    ANALYST,
                    List.of(SQL, ID),
                    withQuery(QueryProcedures::explain)),
            ExplainBatchProcedure.PROCEDURE,
            new Procedure(
                    "explain_analyze",
                    "Runs a query, drops its rows, and sets what happened beside the estimate.",
                    ANALYST,
                    List.of(SQL, ID, ANNOUNCE),
                    withQuery(QueryProcedures::explainAnalyze)),
            new Procedure(
                    "show",
                    "Runs a query and gives its first rows. With printable, its dates, times and intervals are text.",
                    ANALYST,
                    List.of(SQL, optional("max_rows", IntegerType), ID, ANNOUNCE, optional("printable", BooleanType)),
                    withQuery(QueryProcedures::show)),
            new Procedure(
                    "run",
                    "Runs a query, and publishes its result as Parquet or hands it to the client.",
                    ANALYST,
                    List.of(SQL, optional("out", StringType), ID, optional("analyst", StringType), ANNOUNCE),
                    withQuery(
                            (call, run, query) -> call.find("out", String.class).isPresent()
                                    ? publish(call, run, query)
                                    : handOver(call, run, query))));

    private interface QueryBody {
        ProcedureResult answer(ProcedureCall call, QueryLifecycle run, Dataset<Row> query) throws Exception;
    }

    private QueryProcedures() {}

    /** Mistakes are found before the query waits for anything, and its version is settled once. */
    private static Procedure.Body withQuery(QueryBody body) {
        return call -> call.tracked(
                call.text("sql"),
                run -> run.onOneVersion(() -> {
                    Dataset<Row> query = analyse(call);
                    run.query().note("columns", List.of(query.columns()));
                    return body.answer(call, run, query);
                }));
    }

    /** A night announces each of its queries with {@code expect}, and runs it for an {@code analyst}. */
    private static Dataset<Row> analyse(ProcedureCall call) {
        return call.flag("expect") || call.find("analyst", String.class).isPresent()
                ? QueryAnalyzer.analyseForBatch(call, call.text("sql"))
                : QueryAnalyzer.analyse(call.session(), call.text("sql"));
    }

    /** A batch waits for its checks. So a query that is slow to plan is left unchecked, and is planned when it runs. */
    private static ProcedureResult check(ProcedureCall call) {
        if (call.flag("expect")) {
            return PlanningLimit.within(PlanningLimit.ForABatch(), () -> checked(call))
                    .orElseGet(() -> ProcedureResult.row(CHECK_COLUMNS, null, null));
        }
        Duration limit =
                GatewaySetting.PLANNING_TIMEOUT.duration(call.serverContext().conf());
        return PlanningLimit.within(limit, () -> checked(call))
                .orElseThrow(() -> QueryLifecycle.plannedTooLong().exception());
    }

    private static ProcedureResult checked(ProcedureCall call) {
        Dataset<Row> query = analyse(call);
        if (call.flag("expect")) {
            call.serverContext().workers().expect();
            QueryLifecycle.onlyPlanning(
                    call.session().sparkContext(),
                    () -> Hypercube.expect(query, call.user().mayDoAnything()));
        }
        return ProcedureResult.row(
                CHECK_COLUMNS, query.schema().toDDL(), PlanDigest.of(query).orElse(null));
    }

    private static ProcedureResult explain(ProcedureCall call, QueryLifecycle run, Dataset<Row> query)
            throws Exception {
        run.admit();
        QueryEstimate estimate = Hypercube.explain(query);
        var fields = estimate.fields();
        run.query().fact("version").ifPresent(version -> fields.put("version", version));
        return ProcedureResult.row("estimate STRING, text STRING", Json.write(fields), estimate.text());
    }

    private static ProcedureResult explainAnalyze(ProcedureCall call, QueryLifecycle run, Dataset<Row> query)
            throws Exception {
        preview(run, query, 0);
        return ProcedureResult.row(StatusProcedures.REPORT_COLUMNS, report(run), ReportFormatter.of(run.query()));
    }

    private static ProcedureResult show(ProcedureCall call, QueryLifecycle run, Dataset<Row> query) throws Exception {
        ResultPreview preview = preview(run, query, (int) call.number("max_rows", 1000, 0, MAX_SHOWN_ROWS));
        if (call.flag("printable")) {
            String timeZone = call.session().sessionState().conf().sessionLocalTimeZone();
            return new ProcedureResult(
                    PrintableRows.schemaOf(query.schema(), timeZone),
                    PrintableRows.of(preview.first(), query.schema(), timeZone).toArray(InternalRow[]::new));
        }
        return new ProcedureResult(
                ColumnNames.distinct(query.schema()), preview.first().toArray(InternalRow[]::new));
    }

    private static ProcedureResult publish(ProcedureCall call, QueryLifecycle run, Dataset<Row> query)
            throws Exception {
        Path out = call.place("out");
        run.query().note("out", out.toString());
        try (var publisher = new ResultPublisher(out)) {
            ParquetResult result = result(run, query, publisher.scratch());
            publisher.publish(result, report(run));
            return ProcedureResult.row(RUN_COLUMNS, report(run), null);
        }
    }

    private static ProcedureResult handOver(ProcedureCall call, QueryLifecycle run, Dataset<Row> query)
            throws Exception {
        var transferArea = call.serverContext().transferArea();
        String id = run.query().request().id();
        Path scratch = transferArea.scratch(call.user().name(), id);
        try {
            ParquetResult result = result(run, query, scratch);
            transferArea.keep(call.user().name(), id, result);
            return ProcedureResult.row(RUN_COLUMNS, report(run), result.head());
        } catch (Exception failure) {
            transferArea.discard(scratch);
            throw failure;
        }
    }

    private static ResultPreview preview(QueryLifecycle run, Dataset<Row> query, int maxRows)
            throws InterruptedException {
        run.admit();
        ResultPreview preview = ResultPreview.of(query, maxRows);
        run.query().note("result_rows", preview.rows());
        return preview;
    }

    private static ParquetResult result(QueryLifecycle run, Dataset<Row> query, Path scratch) throws Exception {
        PlanDigest.of(query).ifPresent(digest -> run.query().note("plan_digest", digest));
        run.admit();
        ParquetResult result = ParquetResult.of(query, scratch);
        run.query().failIfStopped();
        run.query().note("result_rows", result.rows());
        run.query().note("parts", result.parts().size());
        run.query().note(ResultParts.LENGTHS, result.lengths());
        return result;
    }

    private static String report(QueryLifecycle run) {
        return Json.write(run.query().fields(TrackedQuery.State.COMPLETE));
    }
}
