package hypercube.gateway.sql;

import static hypercube.gateway.access.UserRole.ANALYST;
import static hypercube.gateway.sql.GatewayNights.REGISTRY;
import static hypercube.gateway.sql.NamedNightProcedures.nightsOf;
import static hypercube.gateway.sql.NamedNightProcedures.ownerFor;
import static hypercube.gateway.sql.Procedure.optional;
import static hypercube.gateway.sql.Procedure.required;
import static org.apache.spark.sql.types.DataTypes.BooleanType;
import static org.apache.spark.sql.types.DataTypes.IntegerType;
import static org.apache.spark.sql.types.DataTypes.StringType;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.CodedFailure;
import hypercube.gateway.GatewayFiles;
import hypercube.gateway.GatewaySetting;
import hypercube.gateway.Json;
import hypercube.gateway.access.RequestToken;
import hypercube.gateway.night.BatchOptions;
import hypercube.gateway.night.BatchSummary;
import hypercube.gateway.night.ClientNightFolder;
import hypercube.gateway.night.FolderRequest;
import hypercube.gateway.night.NamedNight;
import hypercube.gateway.night.NamedNights;
import hypercube.gateway.night.NightProgress;
import hypercube.gateway.night.NightSubmission;
import hypercube.gateway.night.RunningNight;
import hypercube.gateway.query.ServerContext;
import hypercube.gateway.result.ResultFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.RowFactory;
import org.apache.spark.sql.connector.catalog.procedures.ProcedureParameter;

/** The procedures that run, list and cancel nights. A night is known by its {@code out}, or by its {@code name}. */
final class NightProcedures {
    private static final String NIGHT_COLUMNS = "night STRING, notes ARRAY<STRING>";
    private static final Duration LONGEST_POLL = Duration.ofSeconds(2);

    /** Each call of a remote client is planned as a statement, so requests go to it in groups. */
    private static final Duration LINGER = Duration.ofMillis(300);

    private static final ProcedureParameter OUT = required("out", StringType);

    private static final ProcedureParameter OUT_UNLESS_NAMED = optional("out", StringType);
    private static final ProcedureParameter NAME = optional("name", StringType);

    static final List<Procedure> ALL = List.of(
            new Procedure(
                    "night",
                    "Runs queries over one version, or what is missing of them, and gives night.json. It needs an out or a name. With detach, it answers once they are accepted.",
                    ANALYST,
                    List.of(
                            required("queries", StringType),
                            OUT_UNLESS_NAMED,
                            optional("detach", BooleanType),
                            optional("options", StringType),
                            NAME),
                    NightProcedures::night),
            new Procedure(
                    "nights",
                    "Lists the nights that run: an analyst's own, or everybody's for an operator. With out or name, that one and its notes.",
                    ANALYST,
                    List.of(OUT_UNLESS_NAMED, optional("notes_seen", IntegerType), optional("id", StringType), NAME),
                    NightProcedures::nights),
            new Procedure(
                    "cancel_night",
                    "Stops a night, and gives its last night.json. Its published results stay.",
                    ANALYST,
                    List.of(OUT_UNLESS_NAMED, NAME),
                    NightProcedures::cancel),
            new Procedure(
                    "night_requests",
                    "Gives what a night wants read or written in its folder, to the client on whose machine that is.",
                    ANALYST,
                    List.of(OUT),
                    NightProcedures::requests),
            new Procedure(
                    "night_replies",
                    "Answers those requests.",
                    ANALYST,
                    List.of(OUT, required("replies", StringType)),
                    NightProcedures::replies));

    private NightProcedures() {}

    private static ProcedureResult night(ProcedureCall call) throws Exception {
        ServerContext server = call.serverContext();
        NightSubmission submission = submissionOf(call);
        RunningNight night = REGISTRY.submit(
                submission,
                () -> new SessionBatchEngine(server, NightSessions.copyOf(call.session(), submission), submission),
                call.user().mayDoAnything() ? Integer.MAX_VALUE : GatewaySetting.ANALYST_SESSIONS.count(server.conf()));
        return answer(
                night,
                submission.detached()
                        ? night.detach()
                        : night.attend(submission.options().id()));
    }

    /** Returns once the night may begin, and its start is in the audit log. A refused one gets no folder. */
    private static NightSubmission submissionOf(ProcedureCall call) throws IOException {
        Optional<String> name = nameOf(call);
        Optional<String> known = findPlace(call);
        Map<String, String> queries = ExplainBatchProcedure.textsByName(call);
        BatchOptions options = json(call, "options", "{}", BatchOptions.class);
        NightSubmission.Session session = NightSessions.describe(call.session());
        boolean detach = call.flag("detach");
        if (queries.isEmpty() && options.unreadable().isEmpty()) {
            throw call.bad("queries", "must hold a query");
        }
        if ((detach || name.isPresent()) && options.clientFolder() != null) {
            throw call.bad(detach ? "detach" : "name", "needs a folder that the cluster writes");
        }
        if (detach && !session.repeatable() && REGISTRY.keepsNights()) {
            throw call.bad(
                    "detach",
                    "needs a session without temporary views, variables or functions, which the next gateway would lack");
        }
        if (name.isPresent() && ResultFormat.of(call.session()) != ResultFormat.PARQUET) {
            throw call.bad("name", "keeps only Parquet. For CSV files, write out a query over results(...)");
        }
        // A night that has begun may only be followed. Any result that it still lacks needs room of its own.
        if (options.clientFolder() == null
                && (known.isEmpty() || !GatewayFiles.exists(new Path(known.get(), BatchSummary.FILE)))) {
            call.serverContext().requireRoomFor(call.user());
        }
        call.serverContext().audit().starting(call.user().name(), "night");
        String place = name.isPresent()
                ? nightsOf(call).open(ownerFor(call), name.get()).place()
                : known.orElseThrow();
        String out = name.isPresent() ? place : StringUtils.stripEnd(call.text("out"), "/");
        return new NightSubmission(
                call.user().name(), RequestToken.ofThisThread(), out, place, queries, options, session, detach);
    }

    private static ProcedureResult nights(ProcedureCall call) throws IOException {
        boolean asksForOne = call.find("out", String.class).isPresent()
                || call.find("name", String.class).isPresent();
        Optional<String> place = asksForOne ? Optional.of(findPlace(call).orElse("")) : Optional.empty();
        long seen = asksForOne ? call.number("notes_seen", 0, 0, Integer.MAX_VALUE) : Long.MAX_VALUE;
        return ProcedureResult.rows(
                "out STRING, id STRING, owner STRING, detached BOOLEAN, progress DOUBLE, activity STRING, notes ARRAY<STRING>",
                REGISTRY.all().stream()
                        .filter(night -> maySee(call, night)
                                && place.stream().allMatch(night.submission().place()::equals))
                        .filter(night -> call.find("id", String.class).stream().allMatch(night::answers))
                        .map(night -> {
                            NightSubmission submission = night.submission();
                            NightProgress progress = night.progress();
                            return RowFactory.create(
                                    submission.place(),
                                    submission.options().id(),
                                    submission.user(),
                                    submission.detached(),
                                    progress.fraction(),
                                    progress.activity(),
                                    progress.notes().stream().skip(seen).toList());
                        })
                        .toList());
    }

    private static ProcedureResult cancel(ProcedureCall call) throws Exception {
        String caller = call.user().name();
        var why = new CodedFailure(
                ErrorCode.CANCELLED,
                "The night was cancelled by %s. Run the same command again to go on.".formatted(caller));
        String where = nameOf(call).map(name -> "under the name " + name).orElseGet(() -> "in " + call.text("out"));
        var none = new CodedException(ErrorCode.BAD_OPTION, "No night is running " + where + ".");
        String place = findPlace(call).orElseThrow(() -> none);
        Optional<RunningNight> running = REGISTRY.find(place);
        if (running.isEmpty()) {
            BatchSummary last = REGISTRY.cancelEnded(place, why).orElseThrow(() -> none);
            return ProcedureResult.row(NIGHT_COLUMNS, Json.write(last), List.of());
        }
        RunningNight night = running.get();
        if (!maySee(call, night)) {
            throw call.serverContext()
                    .audit()
                    .refused(caller, "cancel_night", call.user().forbidden("cancel another's night"));
        }
        BatchSummary ended = night.cancel(why);
        // Its client may have left just before.
        BatchSummary summary = night.clientFolder().isPresent()
                ? ended
                : REGISTRY.cancelEnded(place, why).orElse(ended);
        call.serverContext()
                .audit()
                .did(caller, "cancel_night", Map.of("out", night.submission().place()));
        return answer(night, summary);
    }

    private static ProcedureResult requests(ProcedureCall call) throws Exception {
        Optional<ClientNightFolder> folder = clientFolder(call, LONGEST_POLL);
        Duration linger = call.session().sparkContext().isLocal() ? Duration.ZERO : LINGER;
        List<FolderRequest> requests = folder.isPresent() ? folder.get().takeRequests(LONGEST_POLL, linger) : List.of();
        return ProcedureResult.rows(
                "number BIGINT, action STRING, name STRING, text STRING, bytes BINARY",
                requests.stream()
                        .map(request -> RowFactory.create(
                                request.number(),
                                request.action().name(),
                                request.name(),
                                request.text(),
                                request.bytes()))
                        .toList());
    }

    private static ProcedureResult replies(ProcedureCall call) throws Exception {
        FolderRequest.Reply[] replies = json(call, "replies", "[]", FolderRequest.Reply[].class);
        Optional<ClientNightFolder> folder = clientFolder(call, Duration.ZERO);
        folder.ifPresent(served -> Stream.of(replies).filter(Objects::nonNull).forEach(served::answer));
        return ProcedureResult.row("running BOOLEAN", folder.isPresent());
    }

    private static Optional<ClientNightFolder> clientFolder(ProcedureCall call, Duration wait) throws Exception {
        return REGISTRY.await(placeOf(call), wait)
                .filter(night -> night.submission().user().equals(call.user().name()))
                .flatMap(RunningNight::clientFolder);
    }

    private static boolean maySee(ProcedureCall call, RunningNight night) {
        return call.user().mayDoAnything()
                || night.submission().user().equals(call.user().name());
    }

    /** Empty if the call has an {@code out} instead. */
    private static Optional<String> nameOf(ProcedureCall call) {
        Optional<String> name = call.find("name", String.class);
        if (name.isPresent() == call.find("out", String.class).isPresent()) {
            throw call.bad("out", "or name must be given, but not both");
        }
        return name.map(NamedNights::requireName);
    }

    /** Empty if the call has a name that no night has yet. */
    private static Optional<String> findPlace(ProcedureCall call) throws IOException {
        Optional<String> name = nameOf(call);
        return name.isPresent()
                ? nightsOf(call).find(ownerFor(call), name.get()).map(NamedNight::place)
                : Optional.of(placeOf(call));
    }

    private static String placeOf(ProcedureCall call) throws IOException {
        Path out = call.place("out");
        return GatewayFiles.of(out).makeQualified(out).toString();
    }

    private static <T> T json(ProcedureCall call, String parameter, String fallback, Class<T> type) {
        try {
            return Optional.ofNullable(
                            Json.read(call.find(parameter, String.class).orElse(fallback), type))
                    .orElseThrow(() -> call.bad(parameter, "cannot be null"));
        } catch (UncheckedIOException malformed) {
            throw call.bad(parameter, "is not the JSON that docs/reference/night-rules.md describes");
        }
    }

    private static ProcedureResult answer(RunningNight night, BatchSummary summary) {
        return ProcedureResult.row(
                NIGHT_COLUMNS, Json.write(summary), night.progress().notes());
    }
}
