package hypercube.gateway.heartbeat;

import hypercube.gateway.CodedFailure;
import hypercube.gateway.GatewaySetting;
import hypercube.gateway.heartbeat.HeartbeatMessage.Address;
import hypercube.gateway.heartbeat.HeartbeatMessage.Beat;
import hypercube.gateway.heartbeat.HeartbeatMessage.Dismissals;
import hypercube.gateway.heartbeat.HeartbeatMessage.MayLeave;
import hypercube.gateway.internals.BlockServer;
import hypercube.spark.runtime.RelayedFailure;
import java.io.File;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.apache.commons.io.FileUtils;
import org.apache.spark.ExceptionFailure;
import org.apache.spark.TaskFailedReason;
import org.apache.spark.api.plugin.ExecutorPlugin;
import org.apache.spark.api.plugin.PluginContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An executor's side of the {@link FailureDetector}: it sends heartbeats, learns which executors were dismissed, and
 * exits if it cannot write to its disk.
 */
final class Heartbeater implements ExecutorPlugin {
    private static final Logger LOG = LoggerFactory.getLogger(Heartbeater.class);

    private final PauseMeter pauses = PauseMeter.ofThisProcess();
    private PluginContext gateway;
    private Address here;
    private List<File> folders;
    private int heard = -1;
    private long reportedCpuNanos;
    private volatile boolean hasRunATask;

    @Override
    public void init(PluginContext context, Map<String, String> extra) {
        loadCodecsOrLeave();
        // Nothing has ticked so far, so a wait for the disk would count as a pause.
        pauses.take();
        var blocks = BlockServer.here();
        gateway = context;
        here = new Address(context.executorID(), blocks.host(), blocks.port());
        folders = BlockServer.foldersHere();
        long beatMillis = GatewaySetting.PATIENCE.duration(context.conf()).toMillis()
                / HeartbeatTracker.LOOKS
                * HeartbeatTracker.BEAT;
        Executors.newSingleThreadScheduledExecutor(FailureDetector.THREADS)
                .scheduleWithFixedDelay(this::beat, 0, beatMillis, TimeUnit.MILLISECONDS);
        Executors.newSingleThreadScheduledExecutor(FailureDetector.THREADS)
                .scheduleWithFixedDelay(pauses::tick, 0, PauseMeter.TICK.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** By now the executor has started, and it has written no shuffle's block yet. */
    @Override
    public void onTaskStart() {
        if (!hasRunATask) {
            BlockServer.findShuffleManager();
            hasRunATask = true;
        }
    }

    /**
     * Spark would give the task back to the same full disk until it had failed too often. An executor that leaves is
     * only a lost worker, which every query survives; and its exit code tells the master to let the machine rest.
     */
    @Override
    public synchronized void onTaskFailed(TaskFailedReason reason) {
        if (reason instanceof ExceptionFailure failure && failure.exception().exists(Heartbeater::showsOwnDiskFull)) {
            try {
                long held = folders.stream().mapToLong(FileUtils::sizeOf).sum();
                if (gateway.ask(new MayLeave(here.executor(), held)).equals(true)) {
                    folders.forEach(FileUtils::deleteQuietly);
                    Runtime.getRuntime().halt(BlockServer.NO_ROOM);
                }
            } catch (Exception e) {
                LOG.warn("The disk is full, and it is not known whether others have room: {}", e.toString());
            }
        }
    }

    static boolean showsOwnDiskFull(Throwable failure) {
        return CodedFailure.isFullDisk(failure) && !RelayedFailure.isIn(failure);
    }

    private static void loadCodecsOrLeave() {
        try {
            NativeCodecs.load();
        } catch (Error unloadable) {
            if (FileUtils.getTempDirectory().getUsableSpace() < NativeCodecs.ROOM_BYTES) {
                Runtime.getRuntime().halt(BlockServer.NO_ROOM);
            }
            throw unloadable;
        }
    }

    private void beat() {
        try {
            long free = folders.stream().mapToLong(File::getUsableSpace).min().orElseThrow();
            long cpuNanos = ExecutorCpuCounter.nanosOfThisProcess() - reportedCpuNanos;
            reportedCpuNanos += cpuNanos;
            var news = (Dismissals) gateway.ask(new Beat(here, free, cpuNanos, pauses.take(), heard));
            heard = news.total();
            news.dismissed().forEach(Address::hangUp);
        } catch (Exception e) {
            LOG.warn("The gateway does not answer: {}", e.toString());
        }
    }
}
