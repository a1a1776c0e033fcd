package hypercube.gateway.query;

import com.google.common.collect.MapMaker;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.core.schedule.Scheduler;
import hypercube.gateway.CodedFailure;
import hypercube.gateway.GatewaySetting;
import hypercube.gateway.access.RequestToken;
import hypercube.gateway.access.ResultPathGuard;
import hypercube.gateway.access.User;
import hypercube.gateway.access.UserRegistry;
import hypercube.gateway.internals.RunningJob;
import hypercube.gateway.internals.SparkMasterClient;
import hypercube.gateway.leadership.Leadership;
import hypercube.gateway.quarantine.Quarantine;
import hypercube.gateway.result.FileTransferArea;
import hypercube.gateway.result.StoreReserve;
import hypercube.spark.Hypercube;
import hypercube.store.disk.LocationParser;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.commons.lang3.time.DurationFormatUtils;
import org.apache.hadoop.fs.Path;
import org.apache.spark.SparkConf;
import org.apache.spark.SparkContext;
import org.apache.spark.sql.classic.SparkSession;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What all sessions of one driver share: the scheduler, the users, the audit log, and the watchdog. */
public final class ServerContext {
    /** The session setting in which the server names whom it has authenticated. No analyst can change it. */
    public static final String CALLER = "spark.hypercube.gateway.caller";

    /** Unless the operator sets a limit, it follows the cluster's cores and the gateway's heap from this number up. */
    private static final int FEWEST_QUERIES = 64;

    private static final long HEAP_BYTES_FOR_A_QUERY = 16 << 20;

    private static final Set<String> QUERY_ACTIONS =
            Set.of("query", "show", "draw", "run", "explain", "explain_analyze", "explain_batch");

    static final Logger LOG = LoggerFactory.getLogger(ServerContext.class);

    /**
     * Spark creates catalogs and rules by class name, so they find the context here. A JVM has one driver at a time.
     */
    private static volatile ServerContext current;

    private final SparkContext spark;
    private final SparkConf conf;
    private final Scheduler scheduler;
    private final PlanningTurns planning;
    private final AvailableExecutors workers;
    private final Leadership leadership;
    private final Optional<UserRegistry> users;
    private final AuditLog audit;
    private final StoreReserve reserve;
    private final Optional<Quarantine> quarantine;
    private final QueryRegistry queries = new QueryRegistry();
    private final Set<SparkSession> forwardedSessions =
            Collections.newSetFromMap(new MapMaker().weakKeys().makeMap());
    private final QueryCounters totals = new QueryCounters();
    private final ClusterContact contact = new ClusterContact();
    private final LayoutFollower layoutFollower = new LayoutFollower(this);

    /** Four chores may wait for the store, and the fifth thread is for those that never wait. */
    private final ScheduledExecutorService chores = Executors.newScheduledThreadPool(
            5,
            new ThreadFactoryBuilder()
                    .setDaemon(true)
                    .setNameFormat("server-context-%d")
                    .build());

    private long enoughWorkersNanos = System.nanoTime();

    private interface PeriodicTask {
        void run() throws IOException;
    }

    private ServerContext(
            SparkContext spark, Leadership leadership, AvailableExecutors workers, Optional<UserRegistry> users)
            throws IOException {
        this.spark = spark;
        this.conf = spark.getConf();
        this.leadership = leadership;
        this.workers = workers;
        this.users = users;
        reserve = new StoreReserve(conf);
        scheduler = Hypercube.scheduler(spark);
        planning =
                new PlanningTurns(GatewaySetting.ANALYST_WAITING.count(conf), GatewaySetting.QUEUE_WAIT.duration(conf));
        Optional<Integer> limit = GatewaySetting.QUERIES.find(conf).map(Integer::valueOf);
        int fitting = (int) (Runtime.getRuntime().maxMemory() / HEAP_BYTES_FOR_A_QUERY);
        scheduler.limitQueries(limit.orElse(FEWEST_QUERIES), limit.orElse(fitting));
        audit = new AuditLog(
                GatewaySetting.NAME.text(conf),
                GatewaySetting.AUDIT_FILE.find(conf).map(LocationParser::local),
                text -> users.map(known -> known.withoutTokens(text)).orElse(text));
        audit.whenUnwritable(leadership::offerLead);
        quarantine = GatewaySetting.QUARANTINE_FOLDER
                .find(conf)
                .map(folder -> new Quarantine(conf, LocationParser.local(folder), this::stopTrial));
    }

    /** For a driver that has no other gateway beside it. */
    public static ServerContext open(SparkContext spark, AvailableExecutors workers, Optional<UserRegistry> users) {
        return open(spark, Leadership.sole(), workers, users);
    }

    /** @param users none if every client is trusted as an operator */
    public static ServerContext open(
            SparkContext spark, Leadership leadership, AvailableExecutors workers, Optional<UserRegistry> users) {
        try {
            var serverContext = new ServerContext(spark, leadership, workers, users);
            serverContext.every(Duration.ofMillis(500), serverContext::stopOverdue);
            serverContext.every(Duration.ofMillis(500), serverContext::stopWritersWithoutRoom);
            serverContext.every(
                    Duration.ofHours(1), () -> serverContext.transferArea().sweep());
            var guard = new StarvationGuard(
                    () -> RunningJob.allOf(spark), GatewaySetting.WORKER_WAIT.duration(serverContext.conf));
            serverContext.every(Duration.ofSeconds(1), () -> guard.look(serverContext.queries.live()));
            users.ifPresent(known -> serverContext.every(Duration.ofSeconds(1), known::refresh));
            current = serverContext;
            return serverContext;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /**
     * Keeps asking whether the store and the leading master answer.
     *
     * @param askStore returns once the store has answered, and otherwise throws
     */
    public void watchContact(Runnable askStore) {
        Duration period = GatewaySetting.PATIENCE.duration(conf).dividedBy(ClusterContact.LOOKS);
        watchContact("the store", period, () -> {
            askStore.run();
            return CompletableFuture.completedFuture(true);
        });
        if (!spark.isLocal()) {
            watchContact("the leading master", period, new SparkMasterClient(spark)::isKnownToMaster);
        }
        every(period, contact::look);
    }

    public static ServerContext current() {
        return current;
    }

    /** One of the gateway's own folders, which stand beside the store's. */
    public static Path folder(SparkConf conf, String name) {
        return new Path(LocationParser.store(GatewaySetting.STORE.text(conf)), name);
    }

    /** A session that an admitted query has opened for its own work, as a load does, acts for that query's user. */
    public User caller(SparkSession session) {
        String working = Objects.toString(session.sparkContext().getLocalProperty(CALLER), "");
        return userCalled(session.sessionState().conf().getConfString(CALLER, working));
    }

    User userCalled(String name) {
        if (users.isEmpty()) {
            return User.operator(name.matches("\\w[\\w.@-]*") ? name : System.getProperty("user.name"));
        }
        return users.get()
                .named(name)
                .orElseThrow(() -> new CodedException(ErrorCode.BAD_CREDENTIALS, "The session has no known user."));
    }

    /** Refuses the rest of this thread's request if its token has been revoked or replaced since it came. */
    public void requireToken(User user, String action) {
        if (!stillHas(user.name(), RequestToken.ofThisThread())) {
            throw audit.refused(
                    user.name(), action, new CodedException(ErrorCode.BAD_CREDENTIALS, lostToken(user.name())));
        }
    }

    /** Refuses an analyst's write if the store has only its reserve left. */
    public void requireRoomFor(User user) {
        if (!user.mayDoAnything()) {
            reserve.requireRoom();
        }
    }

    /** The same for a query, which is also stopped if the store comes to that while it runs. */
    public void beginWriting(TrackedQuery query) {
        requireRoomFor(query.request().user());
        query.writingWhen(() -> true);
    }

    /** Refuses an analyst's DELETE if more of the reserve is gone than such statements may use. */
    public void requireRoomToDelete(User user) {
        if (!user.mayDoAnything()) {
            reserve.requireRoomToDelete();
        }
    }

    public SparkConf conf() {
        return conf;
    }

    public Scheduler scheduler() {
        return scheduler;
    }

    public PlanningTurns planning() {
        return planning;
    }

    public Leadership leadership() {
        return leadership;
    }

    public AvailableExecutors workers() {
        return workers;
    }

    public Optional<UserRegistry> users() {
        return users;
    }

    public AuditLog audit() {
        return audit;
    }

    public Optional<Quarantine> quarantine() {
        return quarantine;
    }

    /** Whether this standby reaches the cluster and can write its audit log, which it shows by writing a line. */
    public boolean canTakeOver() {
        if (!contact.isSteady()) {
            return false;
        }
        try {
            audit.starting("", "takeover");
            return true;
        } catch (CodedException unwritable) {
            return false;
        }
    }

    public ClusterContact contact() {
        return contact;
    }

    public LayoutFollower layoutFollower() {
        return layoutFollower;
    }

    public QueryRegistry queries() {
        return queries;
    }

    /** The sessions whose calls come through a standby. */
    public Set<SparkSession> forwardedSessions() {
        return forwardedSessions;
    }

    public QueryCounters totals() {
        return totals;
    }

    public ResultPathGuard pathGuard() {
        return new ResultPathGuard(folder(conf, "results"));
    }

    public FileTransferArea transferArea() {
        return new FileTransferArea(folder(conf, "spool"));
    }

    public boolean enoughWorkers() {
        return workers.held() >= GatewaySetting.MIN_WORKERS.count(conf);
    }

    private void watchContact(String part, Duration period, Supplier<CompletionStage<Boolean>> ask) {
        contact.heard(part);
        every(
                period,
                () -> ask.get().thenAccept(answered -> {
                    if (answered) {
                        contact.heard(part);
                    }
                }));
    }

    /** Spark would let a job wait for executors for ever. */
    private void stopOverdue() {
        if (enoughWorkers()) {
            enoughWorkersNanos = System.nanoTime();
        }
        Duration lacking = Duration.ofNanos(System.nanoTime() - enoughWorkersNanos);
        Duration workerWait = GatewaySetting.WORKER_WAIT.duration(conf);
        Duration timeout = GatewaySetting.QUERY_TIMEOUT.duration(conf);
        Optional<CodedFailure> cutOff = contact.whyCutOff();
        cutOff.ifPresent(why -> leadership.offerLead());
        for (TrackedQuery query : queries.live()) {
            String user = query.request().user().name();
            if (cutOff.isPresent()) {
                query.stop(cutOff.get().code(), cutOff.get().message());
            } else if (lacking.compareTo(workerWait) > 0 && query.elapsed().compareTo(workerWait) > 0) {
                query.stop(
                        ErrorCode.TOO_FEW_WORKERS,
                        "After %d s this gateway has %d workers and needs %d: the others are down. Try later."
                                .formatted(
                                        workerWait.toSeconds(),
                                        workers.held(),
                                        GatewaySetting.MIN_WORKERS.count(conf)));
            } else if (query.elapsed().compareTo(timeout) > 0) {
                query.stop(
                        ErrorCode.CANCELLED, "The query ran longer than " + GatewaySetting.QUERY_TIMEOUT.key() + ".");
            } else if (query.hasTimedOut()) {
                query.note(TrackedQuery.RUNAWAY, true);
                query.stop(
                        ErrorCode.CANCELLED,
                        "The query ran longer than its timeout of %s. Narrow its joins, or give it more time."
                                .formatted(DurationFormatUtils.formatDurationWords(
                                        query.timeout().toMillis(), true, true)));
            } else if (!stillHas(user, query.token())) {
                query.stop(ErrorCode.BAD_CREDENTIALS, lostToken(user));
            }
        }
    }

    private void stopWritersWithoutRoom() {
        List<TrackedQuery> ofAnalysts = queries.live().stream()
                .filter(query -> !query.request().user().mayDoAnything())
                .toList();
        try {
            if (!ofAnalysts.isEmpty()) {
                reserve.requireRoom();
            }
        } catch (CodedException full) {
            ofAnalysts.stream()
                    .filter(TrackedQuery::isWriting)
                    .forEach(query -> query.stop(full.code(), full.reason()));
        }
    }

    /** Nothing runs beside a suspect's trial but loads and other changes, which the quarantine does not hold back. */
    private void stopTrial(CodedException why) {
        queries.live().stream()
                .filter(query -> QUERY_ACTIONS.contains(query.request().action()))
                .forEach(query -> query.stop(why.code(), why.reason()));
    }

    private boolean stillHas(String user, RequestToken token) {
        return users.map(known -> known.stillHas(user, token)).orElse(true);
    }

    private static String lostToken(String user) {
        return "The token of " + user + " has been revoked or replaced.";
    }

    private void every(Duration period, PeriodicTask task) {
        Runnable guarded = () -> {
            try {
                if (spark.isStopped()) {
                    chores.shutdown();
                } else {
                    task.run();
                }
            } catch (IOException | RuntimeException e) {
                LOG.warn("A chore failed and will be tried again: {}", e.toString());
            }
        };
        chores.scheduleWithFixedDelay(guarded, 0, period.toMillis(), TimeUnit.MILLISECONDS);
    }
}
