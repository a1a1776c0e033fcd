package hypercube.gateway.sql;

import static hypercube.gateway.access.UserRole.ANALYST;
import static hypercube.gateway.sql.Procedure.optional;
import static hypercube.gateway.sql.Procedure.required;
import static org.apache.spark.sql.types.DataTypes.StringType;

import com.fasterxml.jackson.databind.JsonNode;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.core.report.BatchPlan;
import hypercube.gateway.CodedFailure;
import hypercube.gateway.Json;
import hypercube.gateway.night.PendingQuery;
import hypercube.gateway.query.QueryLifecycle;
import hypercube.spark.Hypercube;
import hypercube.spark.foreign.ForeignTables;
import hypercube.spark.runtime.scope.PlanningLimit;
import java.io.Closeable;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.classic.Dataset;

/** One call of {@code explain_batch}. As in a night, a query with a mistake is named and stops no other. */
final class ExplainBatchProcedure {
    static final Procedure PROCEDURE = new Procedure(
            "explain_batch",
            "Plans queries as one night: the layout, the groups, the ceilings and a rough forecast. No row moves.",
            ANALYST,
            List.of(required("queries", StringType), optional("id", StringType)),
            ExplainBatchProcedure::answer);

    private static final int PLANS_AT_ONCE = 8;
    private static final Duration LONGEST_STEP = Duration.ofSeconds(20);

    private final ProcedureCall call;
    private final QueryLifecycle run;
    private final Map<String, Dataset<Row>> queries = new ConcurrentHashMap<>();
    private final Map<String, String> digests = new ConcurrentHashMap<>();
    private final SortedMap<String, CodedFailure> mistakes = new ConcurrentSkipListMap<>();

    private ExplainBatchProcedure(ProcedureCall call, QueryLifecycle run) {
        this.call = call;
        this.run = run;
    }

    private static ProcedureResult answer(ProcedureCall call) {
        var texts = textsByName(call);
        return call.tracked(
                "the plan of %,d queries".formatted(texts.size()),
                run -> run.onOneVersion(() -> {
                    Closeable pins = ForeignTables.pin(call.session());
                    try (pins) {
                        return new ExplainBatchProcedure(call, run).explain(texts);
                    }
                }));
    }

    static Map<String, String> textsByName(ProcedureCall call) {
        var malformed = call.bad("queries", "must be a JSON object from each query's name to its SQL");
        try {
            JsonNode given = Json.read(call.text("queries"), JsonNode.class);
            if (!given.isObject()) {
                throw malformed;
            }
            var texts = new TreeMap<String, String>();
            given.properties()
                    .forEach(query -> texts.put(query.getKey(), query.getValue().asText()));
            return texts;
        } catch (UncheckedIOException notJson) {
            throw malformed;
        }
    }

    private ProcedureResult explain(Map<String, String> texts) throws InterruptedException {
        // Only this thread reads the pinned version, so it analyses them all.
        texts.forEach((name, sql) -> attempt(name, () -> analyse(name, sql)));
        run.admit();
        optimiseAll();
        run.query().failIfStopped();
        BatchPlan plan = Hypercube.explainBatch(call.session(), queries, digests);

        var fields = plan.fields();
        run.query().fact("version").ifPresent(version -> fields.put("version", version));
        fields.put("mistakes", mistakes);
        var text = new StringBuilder();
        mistakes.forEach((name, why) -> text.append("%s cannot run: %s\n\n".formatted(name, why.message())));
        return ProcedureResult.row("plan STRING, text STRING", Json.write(fields), text + plan.text());
    }

    /** The threads are new, so that they inherit the local properties that make them work for this query. */
    private void optimiseAll() throws InterruptedException {
        var threads = Executors.newFixedThreadPool(PLANS_AT_ONCE);
        try {
            threads.invokeAll(queries.keySet().stream()
                    .map(name -> Executors.callable(() -> attempt(name, () -> optimise(name))))
                    .toList());
        } finally {
            threads.shutdownNow();
        }
    }

    private Object analyse(String name, String sql) {
        Dataset<Row> query = QueryAnalyzer.analyseForBatch(call, PendingQuery.analystOf(name), sql);
        queries.put(name, query);
        return query;
    }

    private Object optimise(String name) {
        Dataset<Row> query = queries.get(name);
        PlanDigest.of(query).ifPresent(digest -> digests.put(name, digest));
        return query.queryExecution().optimizedPlan();
    }

    private void attempt(String name, Callable<?> step) {
        run.query().failIfStopped();
        try {
            PlanningLimit.within(LONGEST_STEP, step)
                    .orElseThrow(() -> new CodedException(
                            ErrorCode.CANCELLED,
                            "Its planning had not ended after %d s, so it is left out."
                                    .formatted(LONGEST_STEP.toSeconds())));
        } catch (Exception | StackOverflowError failure) {
            queries.remove(name);
            mistakes.put(name, CodedFailure.of(failure));
        }
    }
}
