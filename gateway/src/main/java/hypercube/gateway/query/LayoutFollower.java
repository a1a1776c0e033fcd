package hypercube.gateway.query;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import hypercube.core.layout.LayoutDesign;
import hypercube.gateway.BackgroundThreads;
import hypercube.gateway.CodedFailure;
import hypercube.spark.layout.StandingLayout;
import hypercube.store.Store;
import hypercube.store.TableName;
import hypercube.store.catalog.VersionCatalog;
import hypercube.store.table.TableTraits;
import hypercube.store.version.LoadVersion;
import hypercube.store.version.VersionPin;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.util.QuotingUtils;
import org.apache.spark.sql.classic.SparkSession;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the standing layout at the store's latest version, by the design of the operators' last night. It asks the store
 * twice a second, so it also sees what other processes publish. No answer depends on it.
 *
 * <p>It builds nothing until it is started, as an active gateway does, or until somebody asks it to {@link #layOut}.
 */
public final class LayoutFollower {
    private static final Logger LOG = LoggerFactory.getLogger(LayoutFollower.class);
    private static final Duration BETWEEN_LOOKS = Duration.ofMillis(500);

    /** An operator's change that is under way would soon outdate a rebuild, but a feed may always have one. */
    private static final Duration LONGEST_WAIT_FOR_CHANGES = Duration.ofSeconds(30);

    private static final Set<String> CHANGES = Set.of("load", "change", "compact", "rollback");

    /** @param version the latest that the layout was seen to have exactly */
    public record Status(long version, long bytes) {}

    /** The design as it applies to one version. */
    private record Target(long version, LayoutDesign design, StandingLayout layout) {}

    private final ServerContext server;
    private final RebuildPacing pacing = new RebuildPacing(InstantSource.system());
    private final AtomicBoolean isStarted = new AtomicBoolean();
    private final Set<SparkSession> operatorsNights = ConcurrentHashMap.newKeySet();
    private final Queue<CompletableFuture<Optional<Status>>> requests = new ConcurrentLinkedQueue<>();
    private volatile Optional<Status> status = Optional.empty();

    /** That of the latest night here, whether or not it could be saved. */
    private volatile Optional<LayoutDesign> nightsDesign = Optional.empty();

    // Only the follower's own thread uses the rest.
    private SparkSession session;
    private Optional<LayoutDesign> storedDesign = Optional.empty();
    private long designReadAtVersion;
    private Optional<Target> target = Optional.empty();
    private Optional<Instant> behindSince = Optional.empty();

    LayoutFollower(ServerContext server) {
        this.server = server;
    }

    /** @param any a session that has the store's catalog. It is not kept */
    public void start(SparkSession any) {
        if (isStarted.compareAndSet(false, true)) {
            SparkSession own = any.newSession();
            Map<String, String> settings = asJava(any.conf().getAll());
            settings.keySet().stream()
                    .filter(key -> key.startsWith("spark.sql.catalog." + VersionCatalog.NAME))
                    .forEach(key -> own.conf().set(key, settings.get(key)));
            own.conf().set(ServerContext.CALLER, "admin");
            BackgroundThreads.run(() -> follow(own));
        }
    }

    /**
     * Returns once the layout has a version that is no older than the latest is now, or with nothing if there is no design
     * for its tables. If the query is stopped, a building that has begun goes on.
     */
    public Optional<Status> layOut(SparkSession any, TrackedQuery query) throws InterruptedException {
        var request = new CompletableFuture<Optional<Status>>();
        requests.add(request);
        start(any);
        try {
            CompletableFuture.anyOf(request, query.stopped()).get();
            query.failIfStopped();
            return request.get();
        } catch (ExecutionException failed) {
            throw CodedFailure.of(failed.getCause()).exception(failed.getCause());
        } finally {
            request.cancel(false);
        }
    }

    public Optional<Status> status() {
        return status;
    }

    /** Leaves a night its layout until the result is run. An operator's night sets the design, and goes before any rebuild. */
    public Runnable attend(SparkSession night, boolean isOperators) {
        Runnable leave = StandingLayout.attend(night);
        if (isOperators) {
            operatorsNights.add(night);
        }
        return () -> {
            if (isOperators) {
                learnFrom(night);
                pacing.nightEnded(StandingLayout.toleratesAppends(night));
            }
            leave.run();
            operatorsNights.remove(night);
        };
    }

    /** A night that the stored design serves leaves it alone, so a few queries that are run again do not shrink it. */
    private synchronized void learnFrom(SparkSession night) {
        try {
            Optional<LayoutDesign> chosen = StandingLayout.designOf(night, VersionCatalog::publicNameOf);
            if (chosen.isPresent()) {
                Store store = VersionCatalog.of(night).store();
                nightsDesign = chosen;
                store.layoutDesign()
                        .filter(stored -> stored.covers(chosen.get()))
                        .ifPresentOrElse(
                                stored -> nightsDesign = Optional.of(stored),
                                () -> store.saveLayoutDesign(chosen.get()));
            }
        } catch (RuntimeException failure) {
            LOG.warn("The layout's design could not be saved: {}", failure.toString());
        }
    }

    private void follow(SparkSession own) {
        session = own;
        while (!session.sparkContext().isStopped()) {
            requests.removeIf(CompletableFuture::isDone);
            var asked = List.copyOf(requests);
            try {
                saveNewDesigns();
                if (catchUp(!asked.isEmpty())) {
                    asked.forEach(request -> request.complete(status));
                }
            } catch (Exception | LinkageError | VirtualMachineError failure) {
                LOG.warn("The standing layout could not be brought up to date: {}", failure.toString());
                asked.forEach(request -> request.completeExceptionally(failure));
                BackgroundThreads.pause(BETWEEN_LOOKS.multipliedBy(10));
            }
            BackgroundThreads.pause(BETWEEN_LOOKS);
        }
        requests.forEach(request -> request.completeExceptionally(new IllegalStateException("Spark was stopped")));
    }

    /** A gateway may die during a night, and its successor wants the design. */
    private void saveNewDesigns() {
        for (SparkSession night : operatorsNights) {
            StandingLayout.designOf(night, VersionCatalog::publicNameOf)
                    .filter(chosen ->
                            nightsDesign.filter(known -> known.covers(chosen)).isEmpty())
                    .ifPresent(chosen -> learnFrom(night));
        }
    }

    /** Returns whether the layout has what was the latest version at the call, or there is nothing to lay out. */
    private boolean catchUp(boolean isAsked) {
        Optional<Target> latest = latestTarget(isAsked);
        if (latest.isEmpty() || latest.get().layout.isEmpty()) {
            status = Optional.empty();
            return true;
        }
        Target wanted = latest.get();
        if (isLaidOut(wanted)) {
            return true;
        }
        if (server.enoughWorkers() && server.workers().settled() && (isAsked || isDue(wanted.layout))) {
            rebuild(wanted, isAsked || pacing.mayTakeInAppends());
        }
        return isLaidOut(wanted);
    }

    private boolean isLaidOut(Target wanted) {
        Optional<Long> bytes = wanted.layout.bytes();
        if (bytes.isPresent()) {
            status = Optional.of(new Status(wanted.version, bytes.get()));
            behindSince = Optional.empty();
        } else if (!StandingLayout.isAnyReady(session.sparkContext())) {
            status = Optional.empty();
        }
        return bytes.isPresent();
    }

    /** After a takeover it may start before the night that is resumed has checked its queries. */
    private boolean isDue(StandingLayout layout) {
        if (!pacing.mayRebuild()
                || !operatorsNights.isEmpty() && StandingLayout.existsIn(session.sparkContext())
                || !pacing.mayTakeInAppends() && layout.lacksOnlyAppends()) {
            return false;
        }
        behindSince = behindSince.or(() -> Optional.of(Instant.now()));
        return Instant.now().isAfter(behindSince.get().plus(LONGEST_WAIT_FOR_CHANGES))
                || server.queries().live().stream()
                        .map(TrackedQuery::request)
                        .noneMatch(request -> request.user().mayDoAnything() && CHANGES.contains(request.action()));
    }

    private void rebuild(Target wanted, boolean takesInAppends) {
        Instant start = Instant.now();
        boolean isForAppends = takesInAppends && wanted.layout.hasAppends();
        behindSince = Optional.empty();
        VersionPin pin = store().pin(wanted.version);
        try (pin) {
            var started = new CompletableFuture<Optional<CompletableFuture<Void>>>();
            QueryLifecycle.onlyPlanning(
                    session.sparkContext(), () -> started.complete(wanted.layout.build(takesInAppends)));
            started.join().ifPresentOrElse(this::await, () -> BackgroundThreads.pause(BETWEEN_LOOKS.multipliedBy(10)));
            pacing.rebuilt(start);
            if (isForAppends && started.join().isPresent()) {
                pacing.tookInAppends();
            }
        } catch (RuntimeException failure) {
            pacing.failed();
            throw failure;
        }
    }

    /** Stops a building that a new version has outdated, unless somebody waits for it. */
    private void await(CompletableFuture<Void> building) {
        while (!BackgroundThreads.awaitAtMost(building, BETWEEN_LOOKS)) {
            saveNewDesigns();
            if (requests.isEmpty()
                    && latestTarget(false)
                            .filter(latest -> latest.layout.isUnderWay())
                            .isEmpty()) {
                StandingLayout.stopBuilding(session.sparkContext());
            }
        }
        building.join();
    }

    /** Another process may have run a night, so without one here the store's design is read again for each version. */
    private Optional<Target> latestTarget(boolean isAsked) {
        Optional<Long> version = store().latest().map(LoadVersion::number);
        if (version.isPresent() && nightsDesign.isEmpty() && (isAsked || designReadAtVersion != version.get())) {
            storedDesign = store().layoutDesign();
            designReadAtVersion = version.get();
        }
        Optional<LayoutDesign> design = nightsDesign.or(() -> storedDesign).filter(any -> version.isPresent());
        target = design.map(own -> target.filter(known -> known.version == version.get() && known.design.equals(own))
                .orElseGet(() -> targetOf(own)));
        return target;
    }

    private Target targetOf(LayoutDesign design) {
        try (VersionPin pin = store().pinLatest().orElseThrow()) {
            StandingLayout layout = session.withActive(() -> VersionCatalog.reading(
                    pin, () -> new StandingLayout(session, design, name -> relationOf(name, pin.version()))));
            return new Target(pin.version().number(), design, layout);
        }
    }

    /** A name may have been dropped since, or given to a view. */
    private Optional<LogicalPlan> relationOf(String name, LoadVersion version) {
        return Optional.ofNullable(version.tables().get(name))
                .filter(snapshot -> TableName.parse(name).owner().isEmpty())
                .filter(snapshot -> store().onDisk(() -> store().snapshots().read(snapshot))
                                .traits()
                                .kind()
                        == TableTraits.Kind.TABLE)
                .map(snapshot -> String.join(
                        ".", VersionCatalog.NAME, TableName.DEFAULT_SCHEMA, QuotingUtils.quoteIdentifier(name)))
                .map(table -> session.table(table).queryExecution().analyzed());
    }

    private Store store() {
        return VersionCatalog.of(session).store();
    }
}
