package hypercube.gateway.heartbeat;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import hypercube.gateway.GatewaySetting;
import hypercube.gateway.heartbeat.HeartbeatMessage.Address;
import hypercube.gateway.heartbeat.HeartbeatMessage.Beat;
import hypercube.gateway.heartbeat.HeartbeatMessage.MayLeave;
import hypercube.gateway.internals.SparkMasterClient;
import hypercube.gateway.topology.RackTable;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import org.apache.spark.SparkContext;
import org.apache.spark.api.plugin.DriverPlugin;
import org.apache.spark.api.plugin.PluginContext;
import org.slf4j.LoggerFactory;

/**
 * Dismisses an executor that has sent no heartbeat for the time set as the gateway's patience, or for a third of it if
 * a {@link HostProbe} finds its machine silent too. It does not rely on Spark's master, which may have been on the same
 * machine. It also withdraws an executor that keeps being paused, until the {@link PauseTracker} finds it recovered.
 */
final class FailureDetector implements DriverPlugin {
    static final ThreadFactory THREADS = new ThreadFactoryBuilder()
            .setDaemon(true)
            .setNameFormat("heartbeat-%d")
            .build();

    private final HeartbeatTracker tracker = new HeartbeatTracker(RackTable.ofThisProcess()::failureDomainOf);
    private final ExecutorService askers = Executors.newCachedThreadPool(THREADS);
    private SparkMasterClient master;
    private PauseTracker pauses;
    private Optional<HostProbe> hostProbe;

    @Override
    public Map<String, String> init(SparkContext spark, PluginContext context) {
        NativeCodecs.load();
        master = new SparkMasterClient(spark);
        Duration patience = GatewaySetting.PATIENCE.duration(context.conf());
        pauses = new PauseTracker(patience, System::nanoTime);
        hostProbe = GatewaySetting.WITNESS_PORT
                .find(context.conf())
                .map(port -> new HostProbe(Integer.parseInt(port), patience.dividedBy(5)));
        Executors.newSingleThreadScheduledExecutor(THREADS)
                .scheduleWithFixedDelay(
                        this::look, 0, patience.toMillis() / HeartbeatTracker.LOOKS, TimeUnit.MILLISECONDS);
        return Map.of();
    }

    @Override
    public Object receive(Object message) {
        if (message instanceof MayLeave full) {
            return tracker.othersHaveRoom(full.executor(), full.heldBytes());
        }
        var beat = (Beat) message;
        ExecutorCpuCounter.add(beat.cpuNanos());
        switch (pauses.hear(beat.from(), beat.pauses())) {
            case WITHDRAW -> askers.execute(() -> withdraw(beat.from()));
            case REPLACE ->
                askers.execute(() -> master.replaceWithdrawn(beat.from().executor()));
            case NONE -> {}
        }
        return tracker.hear(beat);
    }

    private void withdraw(Address paused) {
        if (master.withdraw(paused.executor(), "it keeps being paused on " + paused.host())) {
            pauses.withdrawn(paused);
        }
    }

    private void look() {
        if (master.isThere()) {
            Set<String> executors = Set.copyOf(master.executors());
            pauses.retain(executors);
            var look = tracker.look(executors);
            look.overdue().forEach(executor -> dismiss(executor, "it has long been silent"));
            if (hostProbe.isPresent()) {
                look.suspects().stream()
                        .filter(suspect -> tracker.standsOut(suspect.executor()))
                        .forEach(suspect -> askers.execute(() -> askAbout(suspect)));
            }
        }
    }

    private void askAbout(Address suspect) {
        boolean silent = hostProbe.orElseThrow().isSilent(suspect.host());
        boolean gone = silent || hostProbe.orElseThrow().refuses(suspect.host(), suspect.port());
        if (gone && tracker.standsOut(suspect.executor())) {
            dismiss(suspect.executor(), silent ? "its whole machine is silent" : "it no longer listens on its machine");
        }
    }

    private void dismiss(String executor, String why) {
        LoggerFactory.getLogger(FailureDetector.class).warn("Executor {} is given up: {}", executor, why);
        master.giveUp(executor, why);
        tracker.dismiss(executor).forEach(Address::hangUp);
        // One that hangs cannot stop itself, and its machine is to get another.
        master.kill(executor);
    }
}
