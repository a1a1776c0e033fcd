package hypercube.gateway.query;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.core.schedule.QueryDemand;
import hypercube.core.schedule.QueryLease;
import hypercube.core.schedule.UserLimits;
import hypercube.gateway.CodedFailure;
import hypercube.gateway.GatewaySetting;
import hypercube.gateway.access.SessionSettingsGuard;
import hypercube.gateway.access.User;
import hypercube.spark.Hypercube;
import hypercube.spark.query.QueryStats;
import hypercube.spark.runtime.scope.PlanningLimit;
import hypercube.spark.runtime.scope.ScopeHandle;
import hypercube.store.catalog.VersionCatalog;
import hypercube.store.version.VersionPin;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.commons.lang3.math.NumberUtils;
import org.apache.spark.SparkConf;
import org.apache.spark.SparkContext;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.util.CallSite;

/** Takes one query through the gateway: it arrives, waits for workers and for its turn, runs, and ends. */
public final class QueryLifecycle {
    private static final String JOB_GROUP = "hypercube-";
    private static final long POLL_MILLIS = 20;

    /** The local properties that make a thread's jobs a query's. */
    private static final List<String> JOB_PROPERTIES = List.of(
            "spark.jobGroup.id",
            "spark.job.description",
            "spark.job.interruptOnCancel",
            CallSite.SHORT_FORM(),
            CallSite.LONG_FORM(),
            ServerContext.CALLER);

    private final ServerContext serverContext;
    private final TrackedQuery query;
    private final SparkSession session;
    private final SparkContext spark;
    private final String jobGroup = JOB_GROUP + UUID.randomUUID();
    /** A script is a query that may call others, and goes on as itself after each. */
    private final Map<String, String> outerProperties = new HashMap<>();

    private QueryLease lease;
    private Runnable leave = () -> {};
    private QueryStats stats;
    private ScopeHandle scope;
    private Optional<VersionPin> pin = Optional.empty();

    public QueryLifecycle(ServerContext serverContext, SparkSession session, QuerySubmission request) {
        this.serverContext = serverContext;
        this.query = new TrackedQuery(request, session.sessionUUID(), deadlineOf(session));
        this.session = session;
        this.spark = session.sparkContext();
        query.limitTo(timeoutOf(session));
        serverContext.queries().add(query);
    }

    /** Whether this thread works for a query that has been admitted, or needs no admission. */
    public static boolean admitted(SparkContext spark) {
        return String.valueOf(spark.getLocalProperty("spark.jobGroup.id")).startsWith(JOB_GROUP);
    }

    /** Lets this thread optimise a plan that it will not run, which would otherwise count as a query. */
    public static void onlyPlanning(SparkContext spark, Runnable planning) {
        spark.setJobGroup(JOB_GROUP + "planning", "", false);
        try {
            planning.run();
        } finally {
            spark.clearJobGroup();
        }
    }

    public TrackedQuery query() {
        return query;
    }

    /** Until the result is closed, this thread cannot go on planning for ever, nor after the query has been stopped. */
    public PlanningLimit limitPlanning() {
        return PlanningLimit.watch(
                GatewaySetting.PLANNING_TIMEOUT.duration(serverContext.conf()),
                query.stopped()::isDone,
                () -> query.stopped().complete(plannedTooLong()));
    }

    public static CodedFailure plannedTooLong() {
        return new CodedFailure(
                ErrorCode.CANCELLED,
                "Planning took longer than %s. Simplify the query or its constants."
                        .formatted(GatewaySetting.PLANNING_TIMEOUT.key()));
    }

    /** Settles the request's version, if that is still to be done, and keeps it from expiry until the query ends. */
    public void pinVersion() {
        pin = VersionCatalog.of(session).pin(session);
        pin.ifPresent(held -> query.note("version", held.version().number()));
    }

    /** Pins the version, and has all that the work plans read it. */
    public <T> T onOneVersion(Callable<T> work) throws Exception {
        pinVersion();
        if (pin.isEmpty()) {
            return work.call();
        }
        return VersionCatalog.reading(pin.get(), () -> {
            try {
                return work.call();
            } catch (Exception e) {
                throw ExceptionUtils.asRuntimeException(e);
            }
        });
    }

    /** Waits, within bounds, until the query may run. From then on, this thread's jobs are the query's. */
    public void admit() throws InterruptedException {
        QuerySubmission request = query.request();
        serverContext.requireToken(request.user(), request.action());
        serverContext.planning().leave(Thread.currentThread());
        query.setAwaitsTurn(true);
        awaitTurn();
        awaitWorkers();
        query.setAwaitsTurn(false);
        serverContext.audit().started(query);
        JOB_PROPERTIES.forEach(name -> outerProperties.put(name, spark.getLocalProperty(name)));
        spark.setJobGroup(jobGroup, request.group() + ": " + request.text(), true);
        // Spark would otherwise walk the stack to name each RDD and job, and find only the gateway's own code.
        spark.setLocalProperty(CallSite.SHORT_FORM(), request.action() + " " + request.id());
        spark.setLocalProperty(CallSite.LONG_FORM(), "");
        Hypercube.propertiesOf(spark, lease).forEach((name, value) -> {
            outerProperties.put(name, spark.getLocalProperty(name));
            spark.setLocalProperty(name, value);
        });
        spark.setLocalProperty(ServerContext.CALLER, request.user().name());
        scope = Hypercube.scope(session);
        stats = Hypercube.watch(session, query::estimated, request.user().estimatedRows(), query::refuse);
        query.start(stats, new StageProgress(spark, jobGroup));
        cancelWhenStopped(query, spark, jobGroup);
        noteIfRunaway(query, lease);
    }

    public void succeed() {
        end(Optional.empty());
    }

    /** Returns what to throw at the client. */
    public CodedException fail(Throwable thrown) {
        CodedFailure seen = CodedFailure.of(thrown);
        // A load that was stopped while it published may still have been published. Any other query that a stopping
        // Spark has broken, in whichever way, may be sent to another gateway.
        CodedFailure why = seen.code() == ErrorCode.OUTCOME_UNKNOWN
                ? seen
                : query.stopped().getNow(spark.isStopped() ? CodedFailure.ofStoppingGateway(thrown) : seen);
        if (why.code() == ErrorCode.FAILED) {
            ServerContext.LOG.warn("Query {} failed", query.request().id(), thrown);
        }
        end(Optional.of(why));
        return why.exception(thrown);
    }

    /** That of the batch which the session runs. */
    private static Optional<Instant> deadlineOf(SparkSession session) {
        long epochMillis = NumberUtils.toLong(session.conf().get(SessionSettingsGuard.DEADLINE, ""));
        return epochMillis > 0 ? Optional.of(Instant.ofEpochMilli(epochMillis)) : Optional.empty();
    }

    public static UserLimits limitsOf(User user, int mostWaiting) {
        return new UserLimits(user.name(), user.queries(), user.mayDoAnything() ? Integer.MAX_VALUE : mostWaiting);
    }

    /** A session may shorten the gateway's limit, which holds as well. */
    private static Duration timeoutOf(SparkSession session) {
        var setting = GatewaySetting.QUERY_TIMEOUT;
        String text = session.conf().get(setting.key(), setting.fallback());
        try {
            return setting.duration(new SparkConf(false).set(setting.key(), text));
        } catch (NumberFormatException malformed) {
            throw new CodedException(
                    ErrorCode.BAD_OPTION,
                    "%s must be a time such as 90s or 10m, not '%s'.".formatted(setting.key(), text));
        }
    }

    private static void noteIfRunaway(TrackedQuery query, QueryLease lease) {
        lease.namedRunaway().thenRun(() -> query.note(TrackedQuery.RUNAWAY, true));
    }

    /**
     * The query's scope hears of this, and also stops what is not yet a job. Static, so that a query that is remembered
     * keeps no session alive.
     */
    private static void cancelWhenStopped(TrackedQuery query, SparkContext spark, String jobGroup) {
        query.stopped()
                .thenAccept(
                        why -> spark.cancelJobGroup(jobGroup, why.exception().getMessage()));
    }

    /** A query of a batch has had to wait already. */
    private void awaitTurn() throws InterruptedException {
        QuerySubmission request = query.request();
        var limits = limitsOf(request.user(), GatewaySetting.ANALYST_WAITING.count(serverContext.conf()));
        lease = request.turn()
                .orElseGet(() -> serverContext
                        .scheduler()
                        .submit(QueryDemand.interactive(request.id(), limits, request.group())));
        leave = request.turn().isPresent() ? () -> {} : lease::close;
        CompletableFuture<Void> turn = lease.started();
        Duration wait = GatewaySetting.QUEUE_WAIT.duration(serverContext.conf());
        var moved = new CountDownLatch(1);
        CompletableFuture.anyOf(turn, query.stopped()).whenComplete((result, refusal) -> moved.countDown());
        if (!moved.await(wait.toMillis(), TimeUnit.MILLISECONDS)) {
            throw new CodedException(
                    ErrorCode.LIMIT_REACHED,
                    "The query waited %d s for its turn, behind %d running. Try later."
                            .formatted(
                                    wait.toSeconds(),
                                    serverContext.scheduler().status().runningQueries()));
        }
        query.failIfStopped();
        try {
            turn.join();
        } catch (CompletionException refusal) {
            throw refusal.getCause() instanceof RejectedExecutionException tooMany
                    ? new CodedException(ErrorCode.LIMIT_REACHED, tooMany.getMessage())
                    : refusal;
        }
    }

    /** The {@link ServerContext} stops every query if workers stay too few, which bounds this wait. */
    private void awaitWorkers() throws InterruptedException {
        while (!serverContext.enoughWorkers() || !serverContext.workers().settled()) {
            query.failIfStopped();
            Thread.sleep(POLL_MILLIS);
        }
    }

    private void end(Optional<CodedFailure> outcome) {
        try {
            if (stats != null) {
                stats.close();
                scope.close();
                outerProperties.forEach(spark::setLocalProperty);
            }
            query.end(outcome);
        } finally {
            serverContext.queries().retire(query);
            leave.run();
        }
        pin.ifPresent(VersionPin::close);
        serverContext.totals().add(query);
        serverContext.audit().ended(query);
    }
}
