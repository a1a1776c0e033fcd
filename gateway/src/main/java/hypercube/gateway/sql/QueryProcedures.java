package hypercube.gateway.sql;

import static hypercube.gateway.access.UserRole.ANALYST;
import static hypercube.gateway.sql.Procedure.optional;
import static hypercube.gateway.sql.Procedure.required;
import static org.apache.spark.sql.types.DataTypes.BooleanType;
import static org.apache.spark.sql.types.DataTypes.IntegerType;
import static org.apache.spark.sql.types.DataTypes.StringType;

import hypercube.core.report.QueryEstimate;
import hypercube.gateway.GatewayFiles;
import hypercube.gateway.GatewaySetting;
import hypercube.gateway.Json;
import hypercube.gateway.internals.ConnectExecution;
import hypercube.gateway.night.Provenance;
import hypercube.gateway.night.ResultOrigin;
import hypercube.gateway.page.NetworkPage;
import hypercube.gateway.query.QueryLifecycle;
import hypercube.gateway.query.TrackedQuery;
import hypercube.gateway.result.ColumnNames;
import hypercube.gateway.result.KeptResult;
import hypercube.gateway.result.PrintableRows;
import hypercube.gateway.result.ResultFiles;
import hypercube.gateway.result.ResultFormat;
import hypercube.gateway.result.ResultParts;
import hypercube.gateway.result.ResultPreview;
import hypercube.gateway.result.ResultPublisher;
import hypercube.gateway.result.RingNetwork;
import hypercube.spark.Hypercube;
import hypercube.spark.limits.GatherBudget;
import hypercube.spark.query.ExpectedQuery;
import hypercube.spark.runtime.scope.PlanningLimit;
import hypercube.spark.since.PartialColumns;
import hypercube.store.ResultReport;
import hypercube.store.catalog.ComparedTables;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.DoubleAdder;
import java.util.function.Supplier;
import org.apache.commons.lang3.function.Failable;
import org.apache.hadoop.fs.Path;
import org.apache.spark.SparkContext;
import org.apache.spark.connect.proto.SQL;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.classic.Dataset;
import org.apache.spark.sql.connector.catalog.procedures.ProcedureParameter;

/** The procedures that take a query's text. */
final class QueryProcedures {
    private static final int MAX_SHOWN_ROWS = 100_000;
    private static final int MAX_DRAWN_ROWS = 500;
    private static final String CHECK_COLUMNS = "columns STRING, plan_digest STRING, weight DOUBLE";
    private static final String RUN_COLUMNS = "report STRING, parquet BINARY";
    private static final ProcedureParameter SQL = required("sql", StringType);
    private static final ProcedureParameter ID = optional("id", StringType);
    private static final ProcedureParameter ANNOUNCE = optional("announce", BooleanType);
    private static final ProcedureParameter AFTER = optional("after", StringType);

    static final List<Procedure> ALL = List.of(
            new Procedure(
                    "check",
                    "Finds a query's mistakes without running it. With expect, the session is to run it soon, as in a night.",
                    ANALYST,
                    List.of(SQL, optional("expect", BooleanType), optional("analyst", StringType)),
                    QueryProcedures::check),
            new Procedure(
                    "expect_more",
                    "Says whether more queries will be checked while the first ones run. The layout is then designed for those so far.",
                    ANALYST,
                    List.of(required("more", BooleanType)),
                    QueryProcedures::expectMore),
            new Procedure(
                    "explain",
                    "Plans a query and gives its estimate. No row moves.",
                    ANALYST,
                    List.of(SQL, ID, AFTER),
                    withQuery(QueryProcedures::explain)),
            ExplainBatchProcedure.PROCEDURE,
            new Procedure(
                    "explain_analyze",
                    "Runs a query, drops its rows, and sets what happened beside the estimate.",
                    ANALYST,
                    List.of(SQL, ID, ANNOUNCE, AFTER),
                    withQuery(QueryProcedures::explainAnalyze)),
            new Procedure(
                    "show",
                    "Runs a query and gives its first rows. With printable, its dates, times and intervals are text.",
                    ANALYST,
                    List.of(
                            SQL,
                            optional("max_rows", IntegerType),
                            ID,
                            ANNOUNCE,
                            optional("printable", BooleanType),
                            AFTER),
                    withQuery(QueryProcedures::show)),
            new Procedure(
                    "draw",
                    "Runs a query, and draws its first rings or paths: `html` is a page, and `notebook` is for a notebook's cell.",
                    ANALYST,
                    List.of(SQL, optional("max_rows", IntegerType), ID),
                    withQuery(QueryProcedures::draw)),
            new Procedure(
                    "run",
                    "Runs a query, and publishes its result as Parquet or hands it to the client.",
                    ANALYST,
                    List.of(SQL, optional("out", StringType), ID, optional("analyst", StringType), ANNOUNCE, AFTER),
                    withQuery(
                            (call, run, query) -> call.find("out", String.class).isPresent()
                                    ? publish(call, run, query)
                                    : handOver(call, run, query))));

    /** Only a night calls this, so the catalog does not list it. */
    static final Procedure PROVENANCE = new Procedure(
            "provenance",
            "Tells what a run of a night's query would be computed from.",
            ANALYST,
            List.of(SQL, optional("analyst", StringType)),
            call -> planned(call, () -> provenance(call)));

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
                    SinceClause.in(SweepClause.in(call.text("sql"))
                                    .map(SweepClause::query)
                                    .orElse(call.text("sql")))
                            .ifPresent(since -> noteSince(run, since, query));
                    noteParameters(call, run);
                    List<String> notes = ComparedTables.notesOn(query);
                    if (!notes.isEmpty()) {
                        run.query().note(TrackedQuery.NOTES, notes);
                    }
                    noteResultsRead(run, query);
                    return body.answer(call, run, query);
                }));
    }

    /** So a later night can tell a back-test's result from a plain one. */
    private static void noteParameters(ProcedureCall call, QueryLifecycle run) {
        SweepClause.in(call.text("sql")).ifPresent(sweep -> {
            run.query().note(ResultOrigin.SWEPT, sweep.parameters(call.session()));
            run.query().note(ResultOrigin.SWEPT_VALUES, sweep.digestOfValues(call.session()));
        });
    }

    private static void noteSince(QueryLifecycle run, SinceClause since, Dataset<Row> query) {
        run.query().note("since", since.version());
        List<String> partial = PartialColumns.of(query.queryExecution().analyzed());
        if (!partial.isEmpty()) {
            run.query().note(ResultCall.PARTIAL_COLUMNS, partial);
        }
    }

    /** So a report tells which nights were compared. */
    private static void noteResultsRead(QueryLifecycle run, Dataset<Row> query) {
        var read = KeptResult.allIn(query.queryExecution().analyzed()).stream()
                .map(result -> Map.of("query", result.query(), "night", result.night()))
                .distinct()
                .toList();
        if (!read.isEmpty()) {
            run.query().note("results_read", read);
        }
    }

    /** A night announces each of its queries with {@code expect}, and runs it for an {@code analyst}. */
    private static Dataset<Row> analyse(ProcedureCall call) {
        String sql = call.text("sql");
        String author = QueryAnalyzer.authorOf(call);
        if (call.flag("expect")) {
            return QueryAnalyzer.analyseForBatch(call, author, sql);
        }
        return call.find("analyst", String.class).isPresent()
                ? CheckedQueries.take(call.session(), author, sql)
                        .orElseGet(() -> QueryAnalyzer.analyseForBatch(call, author, sql))
                : QueryAnalyzer.analyse(call.session(), sql);
    }

    /** A batch waits for its checks. So a query that is slow to plan is left unchecked, and is planned when it runs. */
    private static ProcedureResult check(ProcedureCall call) {
        if (call.flag("expect")) {
            return PlanningLimit.within(PlanningLimit.ForABatch(), () -> checked(call))
                    .orElseGet(() -> ProcedureResult.row(CHECK_COLUMNS, null, null, 0.0));
        }
        return planned(call, () -> checked(call));
    }

    private static ProcedureResult provenance(ProcedureCall call) {
        Provenance found = ProvenanceDigest.provenanceOf(
                QueryAnalyzer.analyseForBatch(call, QueryAnalyzer.authorOf(call), call.text("sql")));
        return ProcedureResult.row("digest STRING, follows_from_text BOOLEAN", found.digest(), found.followsFromText());
    }

    private static ProcedureResult planned(ProcedureCall call, Supplier<ProcedureResult> planning) {
        Duration limit =
                GatewaySetting.PLANNING_TIMEOUT.duration(call.serverContext().conf());
        return PlanningLimit.within(limit, planning::get)
                .orElseThrow(() -> QueryLifecycle.plannedTooLong().exception());
    }

    private static ProcedureResult checked(ProcedureCall call) {
        Dataset<Row> query = analyse(call);
        Optional<String> digest = PlanDigest.of(query);
        var weight = new DoubleAdder();
        if (call.flag("expect")) {
            QueryLifecycle.onlyPlanning(call.session().sparkContext(), () -> {
                ExpectedQuery plans = Hypercube.expect(query, call.user().mayDoAnything());
                weight.add(plans.weight());
                digest.ifPresent(
                        any -> CheckedQueries.keep(query, QueryAnalyzer.authorOf(call), call.text("sql"), plans));
            });
        }
        return ProcedureResult.row(CHECK_COLUMNS, query.schema().toDDL(), digest.orElse(null), weight.sum());
    }

    private static ProcedureResult expectMore(ProcedureCall call) {
        Hypercube.expectMore(call.session(), call.flag("more"));
        return ProcedureResult.row("more BOOLEAN", call.flag("more"));
    }

    private static ProcedureResult explain(ProcedureCall call, QueryLifecycle run, Dataset<Row> query)
            throws Exception {
        run.admit();
        QueryEstimate estimate = Hypercube.explain(query);
        var fields = estimate.fields();
        run.query().fact("version").ifPresent(version -> fields.put("version", version));
        run.query().fact(TrackedQuery.NOTES).ifPresent(notes -> fields.put(TrackedQuery.NOTES, notes));
        return ProcedureResult.row(
                "estimate STRING, text STRING",
                Json.write(fields),
                estimate.text() + ReportFormatter.notesOn(run.query()));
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

    private static ProcedureResult draw(ProcedureCall call, QueryLifecycle run, Dataset<Row> query) throws Exception {
        RingNetwork network = RingNetwork.of(query)
                .orElseThrow(
                        () -> call.bad("sql", "must give the columns `accounts` and `hops`, as rings and paths do"));
        ResultPreview preview =
                preview(run, query, (int) call.number("max_rows", RingNetwork.USUAL_ROWS, 1, MAX_DRAWN_ROWS));
        NetworkPage page = NetworkPage.of(network.describe(preview.first(), preview.rows()));
        return ProcedureResult.row("html STRING, notebook STRING", page.html(), page.framed());
    }

    private static ProcedureResult publish(ProcedureCall call, QueryLifecycle run, Dataset<Row> query)
            throws Exception {
        Path out = call.place("out");
        run.query().note("out", out.toString());
        call.serverContext().beginWriting(run.query());
        try (var publisher = new ResultPublisher(out, call.grant().lastRename())) {
            ResultFiles result = result(call, run, query, publisher.scratch());
            publisher.publish(result, report(run, query, result));
            return ProcedureResult.row(RUN_COLUMNS, report(run, query, result), null);
        }
    }

    private static ProcedureResult handOver(ProcedureCall call, QueryLifecycle run, Dataset<Row> query)
            throws Exception {
        var transferArea = call.serverContext().transferArea();
        String id = run.query().request().id();
        Path scratch = transferArea.scratch(call.user().name(), id);
        // A small result needs no file, and so no room.
        run.query()
                .writingWhen(() ->
                        Failable.getAsBoolean(() -> GatewayFiles.of(scratch).exists(scratch)));
        try {
            ResultFiles result = result(call, run, query, scratch);
            if (!result.parts().isEmpty()) {
                call.serverContext().requireRoomFor(call.user());
            }
            transferArea.keep(call.user().name(), id, result);
            return ProcedureResult.row(RUN_COLUMNS, report(run, query, result), result.head());
        } catch (Exception failure) {
            transferArea.discard(scratch);
            throw failure;
        }
    }

    private static ResultPreview preview(QueryLifecycle run, Dataset<Row> query, int maxRows)
            throws InterruptedException {
        run.admit();
        Optional<GatherBudget> budget = Optional.empty();
        if (ConnectExecution.ownsThisThread()) {
            SparkContext spark = query.sparkSession().sparkContext();
            ConnectExecution.ofThisThread(spark).limitUnreadRows();
            budget = ConnectExecution.gatherBudget(spark);
        }
        ResultPreview preview = ResultPreview.of(query, maxRows);
        budget.ifPresent(room -> room.admit(preview.first(), query.schema()));
        run.query().note("result_rows", preview.rows());
        return preview;
    }

    private static ResultFiles result(ProcedureCall call, QueryLifecycle run, Dataset<Row> query, Path scratch)
            throws Exception {
        if (call.find("analyst", String.class).isPresent()) {
            run.query()
                    .note(Provenance.FIELD, ProvenanceDigest.provenanceOf(query).digest());
        }
        PlanDigest.of(query).ifPresent(digest -> run.query().note("plan_digest", digest));
        run.admit();
        ResultFiles result =
                ResultFiles.of(query, scratch, RingNetwork.of(query).isPresent() ? RingNetwork.USUAL_ROWS : 0);
        run.query().failIfStopped();
        run.query().note("result_rows", result.rows());
        run.query().note("parts", result.parts().size());
        run.query().note(ResultFormat.FIELD, result.format().extension());
        run.query().note(ResultParts.LENGTHS, result.lengths());
        run.query()
                .note(
                        ResultReport.CHECKSUMS,
                        result.checksums().stream().map(ResultReport::entryOf).toList());
        return result;
    }

    /** The network is made of the result's rows. So it goes with the result, and the gateway does not keep it. */
    private static String report(QueryLifecycle run, Dataset<Row> query, ResultFiles result) {
        var fields = run.query().fields(TrackedQuery.State.COMPLETE);
        RingNetwork.of(query)
                .ifPresent(network -> fields.put(RingNetwork.FIELD, network.describe(result.first(), result.rows())));
        return Json.write(fields);
    }

    private static String report(QueryLifecycle run) {
        return Json.write(run.query().fields(TrackedQuery.State.COMPLETE));
    }
}
