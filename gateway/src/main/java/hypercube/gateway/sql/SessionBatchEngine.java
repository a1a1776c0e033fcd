package hypercube.gateway.sql;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Maps;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.core.schedule.BatchTerms;
import hypercube.core.schedule.QueryDemand;
import hypercube.core.schedule.QueryLease;
import hypercube.gateway.BackgroundThreads;
import hypercube.gateway.CodedFailure;
import hypercube.gateway.GatewayFiles;
import hypercube.gateway.GatewaySetting;
import hypercube.gateway.Json;
import hypercube.gateway.access.SessionSettingsGuard;
import hypercube.gateway.access.User;
import hypercube.gateway.heartbeat.ExecutorCpuCounter;
import hypercube.gateway.night.BatchContext;
import hypercube.gateway.night.BatchEngine;
import hypercube.gateway.night.NightSubmission;
import hypercube.gateway.night.NightUsage;
import hypercube.gateway.night.PendingQuery;
import hypercube.gateway.night.Provenance;
import hypercube.gateway.quarantine.Quarantine;
import hypercube.gateway.quarantine.QueryFingerprint;
import hypercube.gateway.query.QueryLifecycle;
import hypercube.gateway.query.ServerContext;
import hypercube.gateway.query.TrackedQuery;
import hypercube.spark.Hypercube;
import hypercube.spark.foreign.ForeignTables;
import hypercube.spark.foreign.PinLog;
import hypercube.store.catalog.VersionCatalog;
import hypercube.store.catalog.VersionScope;
import java.io.Closeable;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.concurrent.TimeUnit;
import org.apache.commons.lang3.function.Failable;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.classic.SparkSession;

/** Does a night's work by the procedures that its user could call, and so with their guards, limits and audit. */
final class SessionBatchEngine implements BatchEngine {
    /** The {@code check} procedure ends most endless checks much sooner, but cannot stop a thread wherever it may be. */
    private static final Duration LONGEST_CHECK = Duration.ofMinutes(1);

    /** In a site's driver this may follow the working directory. A store is known by its load instead. */
    private static final String STORE_ROOT = "spark.sql.catalog." + VersionCatalog.NAME + ".root";

    private final ServerContext server;
    private final SparkSession session;
    private final NightSubmission night;
    private final Map<String, String> chosenSettings;
    private final QuerySettings querySettings;
    private final Runnable leaveLayout;
    private NightUsage counters = NightUsage.NONE;

    SessionBatchEngine(ServerContext server, SparkSession session, NightSubmission night) {
        this.server = server;
        this.session = session;
        this.night = night;
        this.chosenSettings = Optional.ofNullable(night.options().settings())
                .orElse(Maps.filterKeys(night.session().settings(), key -> !key.equals(STORE_ROOT)));
        this.querySettings = new QuerySettings(session);
        this.leaveLayout = server.layoutFollower().attend(session, isOperators());
    }

    @Override
    public String gateway() {
        return GatewaySetting.PORT
                .find(server.conf())
                .map(port -> GatewaySetting.HOST.text(server.conf()) + ":" + port)
                .orElse(GatewaySetting.NAME.text(server.conf()));
    }

    @Override
    public BatchContext pin(String name, Optional<Long> asked) {
        if (asked.map(version -> version == BatchContext.NO_VERSION)
                .orElseGet(() -> VersionCatalog.of(session).store().latest().isEmpty())) {
            return contextOf(
                    BatchContext.NO_VERSION,
                    "none",
                    session.sessionState().conf().sessionLocalTimeZone());
        }
        var arguments = new HashMap<String, Object>(Map.of("name", name));
        asked.ifPresent(version -> arguments.put("version", version));
        long version = call("pin", arguments).getAs("version");
        Row context = call("read_context", Map.of("version", version));
        return contextOf(version, context.getAs("load"), context.getAs("time_zone"));
    }

    private BatchContext contextOf(long version, String load, String timeZone) {
        return new BatchContext(
                version,
                load,
                timeZone,
                chosenSettings,
                querySettings::usedBy,
                isOff("spark.hypercube.enabled"),
                !isOff("spark.hypercube.reduce"));
    }

    @Override
    public boolean isSweep(String sql) {
        return SweepClause.begins(sql);
    }

    @Override
    public void unpin(String name) {
        call("unpin", Map.of("name", name));
    }

    @Override
    public Closeable pinTables(PinLog log) {
        return ForeignTables.pin(session, log);
    }

    @Override
    public boolean hasLostVersion() {
        try {
            VersionCatalog.numberIn(session.conf().get(VersionCatalog.VERSION, ""))
                    .ifPresent(version -> call("read_context", Map.of("version", version)));
            return false;
        } catch (CodedException failure) {
            return failure.code() == ErrorCode.UNKNOWN_VERSION;
        }
    }

    @Override
    public void setDeadline(Instant deadline) {
        session.conf().set(SessionSettingsGuard.DEADLINE, deadline.toEpochMilli());
    }

    @Override
    public PendingQuery check(PendingQuery query) {
        return BackgroundThreads.supply(() -> {
                    Row answer = callWith(query, named("check"), Map.of("expect", true), NightGrant.NONE);
                    return query.checked(
                            Optional.ofNullable(answer.getAs("plan_digest")), answer.<Double>getAs("weight"));
                })
                .completeOnTimeout(query, LONGEST_CHECK.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }

    @Override
    public Provenance provenanceOf(PendingQuery query) {
        Row answer = callWith(query, QueryProcedures.PROVENANCE, Map.of(), NightGrant.NONE);
        return new Provenance(answer.getString(0), answer.getBoolean(1));
    }

    @Override
    public void lookAhead() {
        QueryLifecycle.onlyPlanning(session.sparkContext(), () -> Hypercube.lookAhead(session));
    }

    @Override
    public void startLayout() {
        if (server.enoughWorkers() && server.workers().settled()) {
            QueryLifecycle.onlyPlanning(session.sparkContext(), () -> Hypercube.startLayout(session));
        }
    }

    @Override
    public void expectMore(boolean more) {
        Hypercube.expectMore(session, more);
    }

    @Override
    public void expectRestIn(Duration forecast) {
        Hypercube.expectRestIn(session, forecast);
    }

    @Override
    public List<QueryLease> submit(List<PendingQuery> queries, BatchTerms terms) {
        User user = server.caller(session);
        return server.scheduler()
                .submitAll(queries.stream()
                        .map(query -> new QueryDemand(
                                query.name(),
                                QueryLifecycle.limitsOf(user, 0),
                                user.mayDoAnything() ? query.analyst() : user.name(),
                                Optional.of(terms),
                                query.shape(),
                                query.weight()))
                        .toList());
    }

    @Override
    public OptionalDouble fractionDone(BatchTerms terms) {
        return server.scheduler().fractionDone(terms.id()).join();
    }

    @Override
    public Answer run(PendingQuery query, String id, Optional<QueryLease> turn, Optional<Target> target) {
        var arguments = new HashMap<String, Object>(Map.of("id", id));
        target.ifPresent(folder -> arguments.put("out", folder.url()));
        Row answer = callWith(
                query,
                named("run"),
                arguments,
                new NightGrant(turn, target.map(Target::rename).orElse(GatewayFiles::rename)));
        return new Answer(Json.read(answer.getAs("report"), ObjectNode.class), answer.getAs("parquet"));
    }

    @Override
    public void copyResult(String originalUrl, Target target, ObjectNode report) {
        var arguments = Map.<String, Object>of(
                "original",
                originalUrl,
                "parts",
                report.path("parts").asInt(),
                "out",
                target.url(),
                "report",
                Json.write(report));
        call(named("copy_result"), arguments, new NightGrant(Optional.empty(), target.rename()));
    }

    @Override
    public JsonNode reportOf(String id) {
        return server.queries()
                .find(night.user(), id)
                .<JsonNode>map(query -> Json.tree(query.fields(query.state())))
                .orElse(MissingNode.getInstance());
    }

    @Override
    public void stop(String id, CodedFailure why) {
        server.queries()
                .find(night.user(), id)
                .filter(TrackedQuery::live)
                .ifPresent(query -> query.stop(why.code(), why.message()));
    }

    @Override
    public void withoutSuspects(Runnable work) {
        Optional<Quarantine.Night> held = server.quarantine().map(Quarantine::night);
        try {
            work.run();
        } finally {
            held.ifPresent(Quarantine.Night::close);
        }
    }

    @Override
    public synchronized NightUsage takeUsage() {
        NightUsage before = counters;
        counters = new NightUsage(
                ExecutorCpuCounter.seconds(isLocal()),
                server.workers().cores(),
                ExecutorCpuCounter.nanosOfThisProcess() / 1e9,
                Hypercube.tasksLaunched(session.sparkContext()),
                Hypercube.layoutWaitSeconds(session));
        return counters.since(before);
    }

    @Override
    public Optional<String> layoutShortfall() {
        return Hypercube.layoutShortfall(session);
    }

    @Override
    public boolean isLocal() {
        return session.sparkContext().isLocal();
    }

    @Override
    public void close() {
        leaveLayout.run();
        CheckedQueries.dropAllOf(session);
        Hypercube.release(session);
    }

    private boolean isOperators() {
        return server.users()
                .map(users ->
                        users.named(night.user()).filter(User::mayDoAnything).isPresent())
                .orElse(true);
    }

    private boolean isOff(String setting) {
        return "false".equalsIgnoreCase(session.conf().get(setting, "true"));
    }

    /** Does for a night's query what the server does for a request, before it is parsed. */
    private Row callWith(PendingQuery query, Procedure procedure, Map<String, ?> more, NightGrant grant) {
        var arguments = new HashMap<String, Object>(more);
        arguments.putAll(Map.of("sql", query.sql(), "analyst", query.analyst()));
        var fingerprint = QueryFingerprint.ofText(
                night.user(), query.sql(), procedure.name().equals("run"));
        Optional<Quarantine.Permit> permit =
                server.quarantine().map(Failable.asFunction(quarantine -> quarantine.enter(fingerprint.hash())));
        boolean hasRun = false;
        try {
            server.planning().await(server.caller(session));
            Row answer = call(procedure, arguments, grant);
            hasRun = fingerprint.executes();
            return answer;
        } finally {
            if (permit.isPresent()) {
                permit.get().end(hasRun);
            }
            server.planning().leave(Thread.currentThread());
        }
    }

    private Row call(String procedure, Map<String, ?> arguments) {
        return call(named(procedure), arguments, NightGrant.NONE);
    }

    private static Procedure named(String name) {
        return GatewayCatalog.PROCEDURES.get(name);
    }

    private Row call(Procedure procedure, Map<String, ?> arguments, NightGrant grant) {
        VersionScope scope = VersionScope.open(session.sparkContext());
        try (scope) {
            return night.token()
                    .serving(() -> DirectCalls.call(session, procedure, arguments, grant))
                    .orElseThrow()
                    .get(0);
        } catch (RuntimeException failure) {
            throw session.sparkContext().isStopped()
                    ? CodedFailure.ofStoppingGateway(failure).exception(failure)
                    : failure;
        }
    }
}
