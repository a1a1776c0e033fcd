package hypercube.gateway.pulse;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import hypercube.gateway.Setting;
import hypercube.gateway.internals.Master;
import hypercube.gateway.pulse.Message.Address;
import hypercube.gateway.pulse.Message.Beat;
import hypercube.gateway.pulse.Message.MayLeave;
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
 * Dismisses an executor that has been silent for the gateway's whole patience, or for a third of it if its machine's
 * {@link Witness} is silent too. It needs no master for that, which may have been on the same machine.
 */
final class RollCall implements DriverPlugin {
    static final ThreadFactory THREADS =
            new ThreadFactoryBuilder().setDaemon(true).setNameFormat("pulse-%d").build();

    private final Roll roll = new Roll();
    private final ExecutorService askers = Executors.newCachedThreadPool(THREADS);
    private Master master;
    private Optional<Witness> witness;

    @Override
    public Map<String, String> init(SparkContext spark, PluginContext context) {
        NativeCodecs.load();
        master = new Master(spark);
        Duration patience = Setting.PATIENCE.duration(context.conf());
        witness = Setting.WITNESS_PORT
                .find(context.conf())
                .map(port -> new Witness(Integer.parseInt(port), patience.dividedBy(5)));
        Executors.newSingleThreadScheduledExecutor(THREADS)
                .scheduleWithFixedDelay(this::look, 0, patience.toMillis() / Roll.LOOKS, TimeUnit.MILLISECONDS);
        return Map.of();
    }

    @Override
    public Object receive(Object message) {
        return message instanceof MayLeave full
                ? roll.othersHaveRoom(full.executor(), full.heldBytes())
                : roll.hear((Beat) message);
    }

    private void look() {
        if (master.isThere()) {
            var look = roll.look(Set.copyOf(master.executors()));
            look.overdue().forEach(executor -> dismiss(executor, "it has long been silent"));
            if (witness.isPresent()) {
                look.suspects().stream()
                        .filter(suspect -> roll.standsOut(suspect.executor()))
                        .forEach(suspect -> askers.execute(() -> askAbout(suspect)));
            }
        }
    }

    private void askAbout(Address suspect) {
        boolean silent = witness.orElseThrow().isSilent(suspect.host());
        boolean gone = silent || witness.orElseThrow().refuses(suspect.host(), suspect.port());
        if (gone && roll.standsOut(suspect.executor())) {
            dismiss(suspect.executor(), silent ? "its whole machine is silent" : "it no longer listens on its machine");
        }
    }

    private void dismiss(String executor, String why) {
        LoggerFactory.getLogger(RollCall.class).warn("Executor {} is given up: {}", executor, why);
        master.giveUp(executor, why);
        roll.dismiss(executor).forEach(Address::hangUp);
        // One that hangs cannot stop itself, and its machine is to get another.
        master.kill(executor);
    }
}
