package hypercube.gateway.sql;

import static hypercube.gateway.access.UserRole.ANALYST;
import static hypercube.gateway.sql.Procedure.optional;
import static hypercube.gateway.sql.Procedure.required;
import static org.apache.spark.sql.types.DataTypes.BooleanType;
import static org.apache.spark.sql.types.DataTypes.IntegerType;
import static org.apache.spark.sql.types.DataTypes.LongType;
import static org.apache.spark.sql.types.DataTypes.StringType;

import hypercube.core.error.ErrorCode;
import hypercube.gateway.Json;
import hypercube.gateway.night.FolderRequest;
import hypercube.gateway.night.NightRegistry;
import hypercube.gateway.night.NightSubmission;
import hypercube.gateway.night.RunningNight;
import hypercube.spark.night.BatchError;
import hypercube.spark.night.BatchOptions;
import hypercube.spark.night.BatchProgress;
import hypercube.spark.night.BatchQuery;
import hypercube.store.catalog.VersionCatalog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.spark.sql.RowFactory;

/** The procedures that submit a night, follow it and cancel it. */
final class NightProcedures {
    private static final long MAX_WAIT_MILLIS = 30_000;
    private static final String STATUS_COLUMNS =
            "out STRING, owner STRING, detached BOOLEAN, queries BIGINT, checked BIGINT,"
                    + " complete BIGINT, failed BIGINT, forecast_epoch_millis BIGINT, deadline_epoch_millis BIGINT, notes ARRAY<STRING>";

    static final List<Procedure> ALL = List.of(
            new Procedure(
                    "night",
                    "Runs queries as one night, and answers at its end. With detach, it answers once the night is accepted.",
                    ANALYST,
                    List.of(
                            required("queries", StringType),
                            required("out", StringType),
                            optional("detach", BooleanType),
                            optional("deadline", StringType),
                            optional("parallel", IntegerType),
                            optional("patience_seconds", IntegerType),
                            optional("id", StringType),
                            optional("on_client", BooleanType)),
                    NightProcedures::night),
            new Procedure(
                    "nights",
                    "Lists the running nights and their progress: an analyst's own, or everybody's for an operator.",
                    ANALYST,
                    List.of(),
                    call -> statusOf(NightRegistry.current().all().stream().filter(night -> maySee(call, night)), 0)),
            new Procedure(
                    "follow_night",
                    "Gives one night's progress, after waiting for its end for so long. It gives no row if that is not running.",
                    ANALYST,
                    List.of(
                            optional("out", StringType),
                            optional("wait_millis", LongType),
                            optional("notes_seen", IntegerType)),
                    NightProcedures::follow),
            new Procedure(
                    "cancel_night",
                    "Stops a night, and answers once its log says so. What it has published stays.",
                    ANALYST,
                    List.of(required("out", StringType)),
                    NightProcedures::cancel),
            new Procedure(
                    "serve_night",
                    "For a client that keeps its night's folder: takes its replies, and gives the next things to read or write.",
                    ANALYST,
                    List.of(required("replies", StringType), optional("wait_millis", LongType)),
                    NightProcedures::serve));

    private NightProcedures() {}

    private static ProcedureResult night(ProcedureCall call) throws Exception {
        boolean onClient = call.flag("on_client");
        boolean detach = call.flag("detach");
        if (detach && onClient) {
            throw call.bad("detach", "needs an out that the cluster writes");
        }
        var registry = NightRegistry.current();
        var submission = new NightSubmission(
                call.user().name(),
                onClient ? call.text("out") : call.place("out").toString(),
                onClient,
                registry.changedSettingsOf(call.session()),
                queriesOf(call),
                optionsOf(call));
        call.serverContext()
                .audit()
                .started(call.user().name(), "night", Map.of("out", submission.out(), "detach", detach));
        RunningNight night = registry.submit(submission, sessionOf(call), detach);
        String summary = detach ? null : Json.write(night.ended().get());
        return ProcedureResult.row(
                "out STRING, night STRING, notes ARRAY<STRING>", submission.out(), summary, night.notes());
    }

    private static List<BatchQuery> queriesOf(ProcedureCall call) {
        var queries = call.textsByName("queries").entrySet().stream()
                .map(query -> new BatchQuery(query.getKey(), query.getValue()))
                .toList();
        if (queries.isEmpty()) {
            throw call.bad("queries", "cannot be empty");
        }
        return queries;
    }

    private static BatchOptions optionsOf(ProcedureCall call) {
        Optional<String> deadline = call.find("deadline", String.class);
        deadline.ifPresent(time -> BatchOptions.deadlineAfter(Instant.now(), time));
        return new BatchOptions(
                call.find("id", String.class).orElseGet(() -> UUID.randomUUID().toString()),
                VersionCatalog.versionAskedFor(call.session().sessionState().conf())
                        .orElse(null),
                deadline.orElse(null),
                !isOn(call, "spark.hypercube.enabled"),
                isOn(call, "spark.hypercube.reduce"),
                isOn(call, "spark.hypercube.share"),
                call.find("parallel", Integer.class)
                        .map(given -> (int) call.number("parallel", 1, 1, Integer.MAX_VALUE))
                        .orElse(null),
                (int) call.number("patience_seconds", BatchOptions.PATIENCE_SECONDS, 1, Integer.MAX_VALUE));
    }

    private static boolean isOn(ProcedureCall call, String setting) {
        return !"false"
                .equalsIgnoreCase(call.session().conf().get(setting, "true").strip());
    }

    private static ProcedureResult follow(ProcedureCall call) throws Exception {
        Duration wait = waitOf(call);
        Optional<RunningNight> night = call.find("out", String.class).isPresent()
                ? nightIn(call)
                : NightRegistry.current().awaitKeptBy(sessionOf(call), wait);
        if (night.isPresent()) {
            night.get()
                    .ended()
                    .handle((summary, failure) -> null)
                    .completeOnTimeout(null, wait.toMillis(), TimeUnit.MILLISECONDS)
                    .get();
        }
        return statusOf(night.stream(), call.number("notes_seen", 0, 0, Integer.MAX_VALUE));
    }

    private static ProcedureResult cancel(ProcedureCall call) throws Exception {
        Optional<RunningNight> night = nightIn(call);
        if (night.isPresent()) {
            String caller = call.user().name();
            call.serverContext()
                    .audit()
                    .did(
                            caller,
                            "cancel_night",
                            Map.of("out", night.get().submission().out()));
            night.get().stop(new BatchError(ErrorCode.CANCELLED, "The night was cancelled by " + caller + "."));
            night.get().ended().get();
        }
        return ProcedureResult.row("cancelled BOOLEAN", night.isPresent());
    }

    private static ProcedureResult serve(ProcedureCall call) throws InterruptedException {
        List<FolderRequest.Reply> replies;
        try {
            replies = List.of(Json.read(call.text("replies"), FolderRequest.Reply[].class));
        } catch (UncheckedIOException | NullPointerException malformed) {
            throw call.bad("replies", "must be a JSON array of replies");
        }
        var folder = NightRegistry.current()
                .awaitKeptBy(sessionOf(call), waitOf(call))
                .flatMap(RunningNight::clientFolder);
        List<FolderRequest> requests = folder.isPresent() ? folder.get().exchange(replies, waitOf(call)) : List.of();
        return ProcedureResult.rows(
                "number BIGINT, action STRING, name STRING, sources STRING, text STRING, parquet BINARY",
                requests.stream()
                        .map(request -> RowFactory.create(
                                request.number(),
                                request.action().name(),
                                request.name(),
                                Json.write(request.sources()),
                                request.text(),
                                request.parquet()))
                        .toList());
    }

    private static Optional<RunningNight> nightIn(ProcedureCall call) throws IOException {
        Optional<RunningNight> night =
                NightRegistry.current().find(call.place("out").toString());
        if (night.isPresent() && !maySee(call, night.get())) {
            throw call.serverContext()
                    .audit()
                    .refused(
                            call.user().name(),
                            call.procedure().name(),
                            call.user().forbidden("use another's night"));
        }
        return night;
    }

    private static boolean maySee(ProcedureCall call, RunningNight night) {
        return call.user().mayDoAnything()
                || night.submission().user().equals(call.user().name());
    }

    private static ProcedureResult statusOf(Stream<RunningNight> nights, long notesSeen) {
        return ProcedureResult.rows(
                STATUS_COLUMNS,
                nights.map(night -> {
                            BatchProgress progress = night.progress();
                            return RowFactory.create(
                                    night.submission().out(),
                                    night.submission().user(),
                                    night.isDetached(),
                                    progress.queries(),
                                    progress.checked(),
                                    progress.complete(),
                                    progress.failed(),
                                    progress.forecastEpochMillis(),
                                    progress.deadlineEpochMillis(),
                                    night.notes().stream().skip(notesSeen).toList());
                        })
                        .toList());
    }

    /** The gateway makes this up, so no other client can know it. */
    private static String sessionOf(ProcedureCall call) {
        return call.session().sessionUUID();
    }

    private static Duration waitOf(ProcedureCall call) {
        return Duration.ofMillis(call.number("wait_millis", 0, 0, MAX_WAIT_MILLIS));
    }
}
