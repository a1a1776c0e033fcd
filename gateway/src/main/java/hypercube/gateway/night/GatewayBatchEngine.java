package hypercube.gateway.night;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.core.schedule.BatchTerms;
import hypercube.core.schedule.QueryDemand;
import hypercube.core.schedule.QueryLease;
import hypercube.gateway.CodedFailure;
import hypercube.gateway.Json;
import hypercube.gateway.access.SessionSettingsGuard;
import hypercube.gateway.access.User;
import hypercube.gateway.quarantine.Quarantine;
import hypercube.gateway.quarantine.QueryFingerprint;
import hypercube.gateway.query.PlanDigest;
import hypercube.gateway.query.QueryAnalyzer;
import hypercube.gateway.query.QueryLifecycle;
import hypercube.gateway.query.QuerySubmission;
import hypercube.gateway.query.ServerContext;
import hypercube.gateway.query.TrackedQuery;
import hypercube.gateway.result.ParquetResult;
import hypercube.spark.Hypercube;
import hypercube.spark.night.BatchEngine;
import hypercube.spark.night.BatchError;
import hypercube.spark.night.BatchQuery;
import hypercube.spark.night.CheckedQuery;
import hypercube.store.Store;
import hypercube.store.catalog.VersionCatalog;
import hypercube.store.catalog.VersionScope;
import hypercube.store.version.LoadVersion;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.apache.commons.lang3.function.Failable;
import org.apache.spark.SparkContext;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.classic.Dataset;
import org.apache.spark.sql.classic.SparkSession;

/**
 * Plans and runs a night's queries as if its user had sent each one: with that user's rights and limits, through the
 * quarantine, and into the audit log. They share a session of their own, which needs no client.
 */
final class GatewayBatchEngine implements BatchEngine, AutoCloseable {
    private static final Duration PIN_LASTS = Duration.ofDays(1);

    /** The ANSI mode is not among them, since a night may be resumed without it for the sake of the queries that failed. */
    private static final List<String> SETTINGS_OF_MEANING =
            List.of("spark.sql.session.timeZone", "spark.sql.timestampType");

    private final NightHost host;
    private final ServerContext serverContext;
    private final NightSubmission night;
    private final ResultFolder folder;
    private final SparkSession session;
    private final KeptPlans plans = new KeptPlans();
    private final Set<String> expected = ConcurrentHashMap.newKeySet();
    private final Set<String> longShapes = ConcurrentHashMap.newKeySet();

    GatewayBatchEngine(NightHost host, NightSubmission night, ResultFolder folder) {
        this.host = host;
        this.serverContext = host.serverContext();
        this.night = night;
        this.folder = folder;
        this.session = host.root().newSession();
    }

    @Override
    public String name() {
        return host.address();
    }

    @Override
    public SparkContext spark() {
        return session.sparkContext();
    }

    /** The pin outlives gateways and clients, so an unfinished night finds its version for another day. */
    @Override
    public long pin(Optional<Long> asked) {
        User user = host.user(night.user());
        var settings = session.sessionState().conf();
        // No analyst's batches may keep an operator's night from its layout.
        session.conf().set("spark.hypercube.precedence", user.mayDoAnything());
        night.settings().forEach((key, value) -> {
            if (user.mayDoAnything() || SessionSettingsGuard.maySet(key, value)) {
                settings.setConfString(key, value);
            }
        });
        // Unlike a session, a night shares unless it is told not to.
        session.conf().set("spark.hypercube.share", night.options().share());
        ServerContext.actFor(session, user);
        long version = asked.or(() -> store().latest().map(LoadVersion::number))
                .orElseThrow(() -> new CodedException(ErrorCode.UNKNOWN_VERSION, "Nothing has been loaded yet."));
        store().keep(version, pinName(), PIN_LASTS);
        session.conf().set(VersionCatalog.VERSION, version);
        return version;
    }

    @Override
    public void unpin() {
        store().release(pinName());
    }

    @Override
    public String settingsOfMeaning() {
        return SETTINGS_OF_MEANING.stream()
                .filter(night.settings()::containsKey)
                .map(key -> key + "=" + night.settings().get(key) + "\n")
                .collect(Collectors.joining());
    }

    /** Equal queries have one plan between them, which is optimised for whichever is checked first. */
    @Override
    public CheckedQuery check(BatchQuery query) {
        return asOneRequest(query, false, () -> {
            Dataset<Row> plan = QueryAnalyzer.analyse(session, query.sql());
            var digest = night.options().share() ? PlanDigest.of(plan) : Optional.<String>empty();
            var checked = new CheckedQuery(query, digest, PlanDigest.shapeOf(plan));
            if (expected.add(planKey(checked))) {
                try {
                    QueryLifecycle.onlyPlanning(spark(), () -> {
                        if (Hypercube.expect(plan)) {
                            longShapes.add(checked.shape());
                        }
                    });
                } catch (Throwable failed) {
                    expected.remove(planKey(checked));
                    throw failed;
                }
                plans.offer(planKey(checked), plan);
            }
            return checked;
        });
    }

    @Override
    public QueryDemand demandOf(CheckedQuery query, BatchTerms terms) {
        User user = host.user(night.user());
        return new QueryDemand(
                query.name(),
                serverContext.limitsOf(user),
                groupOf(user, query),
                Optional.of(terms),
                query.shape(),
                longShapes.contains(query.shape()));
    }

    @Override
    public QueryRun prepare(
            CheckedQuery query, String runId, QueryLease lease, Optional<Instant> deadline, boolean optimistic) {
        User user = host.user(night.user());
        deadline.ifPresent(time -> session.conf().set(SessionSettingsGuard.DEADLINE, time.toEpochMilli()));
        var run = new QueryLifecycle(
                serverContext,
                session,
                new QuerySubmission(
                        runId, user, groupOf(user, query), "run", query.query().sql(), false));
        run.setOptimistic(optimistic);
        return new QueryRun() {
            @Override
            public CompletableFuture<ObjectNode> execute() {
                CompletableFuture<ObjectNode> published;
                try {
                    published =
                            asOneRequest(query.query(), true, () -> run.onOneVersion(() -> publish(query, run, lease)));
                } catch (Throwable thrown) {
                    throw run.fail(thrown);
                }
                run.succeed();
                return published;
            }

            @Override
            public JsonNode report() {
                return Json.tree(run.query().fields(run.query().state()));
            }

            @Override
            public void stop(BatchError why) {
                run.query().stop(why.code(), why.message());
            }
        };
    }

    @Override
    public BatchError describe(Throwable thrown) {
        CodedFailure failure = CodedFailure.of(thrown, spark());
        return new BatchError(failure.code(), failure.message());
    }

    @Override
    public void close() {
        plans.close();
        if (!spark().isStopped()) {
            Hypercube.endBatch(session);
        }
    }

    private CompletableFuture<ObjectNode> publish(CheckedQuery query, QueryLifecycle run, QueryLease lease)
            throws Exception {
        TrackedQuery tracked = run.query();
        Dataset<Row> plan = plans.take(planKey(query))
                .orElseGet(() -> QueryAnalyzer.analyse(session, query.query().sql()));
        tracked.note("columns", List.of(plan.columns()));
        query.digest().or(() -> PlanDigest.of(plan)).ifPresent(digest -> tracked.note("plan_digest", digest));
        try (var draft = folder.draft(query.name(), tracked.request().id())) {
            draft.url().ifPresent(url -> tracked.note("out", url));
            run.admit(lease);
            ParquetResult result = ParquetResult.of(plan, draft.scratch());
            tracked.failIfStopped();
            tracked.note("result_rows", result.rows());
            tracked.note("parts", result.parts().size());
            ObjectNode report = Json.tree(tracked.fields(TrackedQuery.State.COMPLETE));
            return draft.publish(result, Json.write(report)).thenApply(done -> report);
        }
    }

    /**
     * Does for a thread of the night what the server does for a client's request.
     *
     * @param executes whether the work runs the query, and does not only plan it
     */
    private <T> T asOneRequest(BatchQuery query, boolean executes, Callable<T> work) {
        Optional<Quarantine.Permit> permit = host.quarantine()
                .map(quarantine ->
                        Failable.call(() -> quarantine.enter(QueryFingerprint.ofText(night.user(), query.sql()))));
        boolean answered = false;
        try (var scope = VersionScope.open(spark())) {
            T result = session.withActive(() -> Failable.call(work::call));
            answered = executes;
            return result;
        } finally {
            if (permit.isPresent()) {
                permit.get().end(answered);
            }
        }
    }

    private static String planKey(CheckedQuery query) {
        return query.digest().orElse("/" + query.name());
    }

    /** Only an operator may run queries in the names of others. */
    private static String groupOf(User user, CheckedQuery query) {
        return user.mayDoAnything() ? query.query().analyst() : user.name();
    }

    private String pinName() {
        return night.user() + "/night " + night.out();
    }

    private Store store() {
        return VersionCatalog.of(session).store();
    }
}
