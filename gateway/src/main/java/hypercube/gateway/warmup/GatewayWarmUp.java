package hypercube.gateway.warmup;

import com.sun.management.OperatingSystemMXBean;
import hypercube.gateway.BackgroundThreads;
import hypercube.gateway.GatewaySetting;
import hypercube.gateway.query.ServerContext;
import hypercube.gateway.sql.GatewayNights;
import hypercube.store.Store;
import hypercube.store.version.LoadVersion;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import org.apache.commons.lang3.function.FailableRunnable;
import org.apache.spark.sql.classic.SparkSession;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a new gateway, and once it is active its executors, through rounds of a {@link MadeUpNight}. A JVM interprets its
 * code until that has run many times, so its first night would otherwise start several times more slowly.
 *
 * <p>Nothing waits for it. It ends when a query or a night comes, but for the first round that runs: that only loads the code
 * which the real work is about to need. See journal/decisions/warming-up.md.
 */
public final class GatewayWarmUp {
    private static final Logger LOG = LoggerFactory.getLogger(GatewayWarmUp.class);
    private static final String OWNER = "warm-up";
    private static final int PLANNED_ROUNDS = 30;
    private static final int RUN_ROUNDS = 10;
    private static final int MOST_SNAPSHOTS = 32;
    private static final Duration BETWEEN_LOOKS = Duration.ofMillis(100);
    private static final Duration QUIET_SPELL = Duration.ofSeconds(5);
    private static final double QUIET_LOAD = 0.2;

    private final ServerContext server;
    private final SparkSession session;
    private final boolean isOn;

    /** Its files lie in the transfer area under this name, so what a crash leaves is swept away. */
    private final String id = UUID.randomUUID().toString();

    private volatile boolean hasSeenWork;

    public GatewayWarmUp(ServerContext server, SparkSession session) {
        this.server = server;
        this.session = session;
        this.isOn = Boolean.parseBoolean(GatewaySetting.WARM_UP.text(server.conf()))
                && !session.sparkContext().isLocal();
    }

    /** To be called as early as possible, since it runs beside the rest of the gateway's start. */
    public void start() {
        if (isOn) {
            inBackground(() -> plan(PLANNED_ROUNDS, () -> isIdle() && !canRun()));
            server.leadership().whenActive(epoch -> inBackground(this::run));
        }
    }

    /** Reads the metadata of the latest version's tables into the store's cache. */
    public void storeOpened(Store store) {
        if (isOn) {
            inBackground(() -> {
                for (var snapshot : store.latest().map(LoadVersion::tables).stream()
                        .flatMap(tables -> tables.values().stream())
                        .limit(MOST_SNAPSHOTS)
                        .toList()) {
                    store.snapshots().read(snapshot);
                }
            });
        } else if (!server.leadership().isActive()) {
            inBackground(() -> plan(1, () -> !server.leadership().isActive()));
        }
    }

    private void plan(int rounds, BooleanSupplier goesOn) throws Exception {
        var night = nightFor(1);
        for (int round = 0; round < rounds && goesOn.getAsBoolean(); round++) {
            if (round > 0) {
                yieldAsStandby();
            }
            night.plan(round, goesOn);
        }
    }

    /** A standby does not see the queries that run, and its machine may have an executor that works on them. */
    private void yieldAsStandby() {
        var machine = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        // Each reading covers the time since the one before.
        machine.getCpuLoad();
        while (server.leadership().leader().isPresent() && !server.leadership().isActive()) {
            BackgroundThreads.pause(QUIET_SPELL);
            if (machine.getCpuLoad() < QUIET_LOAD) {
                return;
            }
        }
    }

    private void run() throws Exception {
        while (!canRun()) {
            BackgroundThreads.pause(BETWEEN_LOOKS);
        }
        try {
            var night = nightFor(Math.max(1, server.workers().held()));
            night.load();
            LOG.info("The first made-up night has ended: {}", night.run(0, () -> true));
            for (int round = 1; round < RUN_ROUNDS && isIdle(); round++) {
                night.run(round, this::isIdle);
            }
        } finally {
            server.transferArea().release(OWNER, id);
        }
    }

    private MadeUpNight nightFor(int executors) {
        return new MadeUpNight(session, server.transferArea().scratch(OWNER, id), executors);
    }

    private boolean canRun() {
        return server.leadership().isActive()
                && server.enoughWorkers()
                && server.workers().settled();
    }

    /** A load does not count. It leaves most cores idle, and a night often follows it. */
    private boolean isIdle() {
        if (GatewayNights.areRunning()
                || server.queries().all().stream()
                        .anyMatch(query -> !query.request().action().equals("load"))) {
            hasSeenWork = true;
        }
        return !hasSeenWork;
    }

    private static void inBackground(FailableRunnable<Exception> work) {
        BackgroundThreads.run(() -> {
            try {
                work.run();
            } catch (Exception failure) {
                LOG.warn("The warm-up has ended early", failure);
            }
        });
    }
}
