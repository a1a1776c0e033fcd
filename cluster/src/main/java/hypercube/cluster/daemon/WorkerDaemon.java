package hypercube.cluster.daemon;

import hypercube.cluster.config.DaemonConfigFolder;
import hypercube.cluster.config.ExecutorOptions;
import hypercube.cluster.config.JvmCommand;
import hypercube.cluster.config.NodeContext;
import hypercube.cluster.config.ShuffleFolder;
import hypercube.cluster.config.SparkSettings;
import hypercube.cluster.report.CrashLoop;
import hypercube.cluster.report.DaemonHealth;
import hypercube.cluster.report.NodeStatusClient;
import hypercube.cluster.spec.DaemonRole;
import hypercube.cluster.spec.Port;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.regex.Pattern;
import org.apache.commons.io.FileUtils;

/**
 * A Spark worker. Its port is fixed, so a master can mistake it for its predecessor, and then neither ever registers
 * it. So it starts only when the leader has forgotten the last one, and is restarted if the leader does not know it.
 */
public final class WorkerDaemon implements Daemon {
    /** Cores decide what the master may place here. The executor's real heap is set by this machine. */
    private static final String ANY_MEMORY = "1000g";

    /** Only its log tells an executor that died from one that it was told to kill. */
    private static final Pattern EXECUTOR_DIED =
            Pattern.compile("Executor (app-[\\d-]+/\\d+) finished with state EXITED .* exitStatus (\\d+)");

    /** Executors die with their gateways too, so it takes more of them to make a loop. Spark replaces each at once. */
    private static final int DEATHS_OF_A_LOOP = 5;

    private final NodeContext context;
    private final NodeStatusClient statusClient;
    private final LogTailer log;
    private final CrashLoopDetector executorDeaths;
    private long examinedNanos = System.nanoTime();
    private ScratchSweeper sweeper;

    public WorkerDaemon(NodeContext context, NodeStatusClient statusClient) {
        this.context = context;
        this.statusClient = statusClient;
        this.log = LogTailer.fromEnd(context.folders().log(DaemonRole.WORKER));
        this.executorDeaths = new CrashLoopDetector(
                DaemonRole.EXECUTOR, DEATHS_OF_A_LOOP, context.spec().patience());
    }

    @Override
    public ProcessBuilder prepare() throws NotReadyException, IOException {
        var enrolment =
                statusClient.enrolment(context.machine()).orElseThrow(() -> new NotReadyException("no master leads"));
        NotReadyException.unless(!enrolment.worker(), "the master still counts its predecessor");
        var folder = context.folders().of(DaemonRole.WORKER);
        FileUtils.deleteDirectory(ShuffleFolder.of(context).toFile());
        var launch = new JvmCommand(context, DaemonRole.WORKER);
        return launch.of(
                "org.apache.spark.deploy.worker.Worker",
                "--host",
                context.machine().address(),
                "--port",
                Integer.toString(context.spec().port(Port.WORKER)),
                "--webui-port",
                Integer.toString(context.spec().port(Port.WORKER_WEB)),
                "--cores",
                Integer.toString(launch.executorCores()),
                "--memory",
                ANY_MEMORY,
                "--work-dir",
                folder.toString(),
                "--properties-file",
                new DaemonConfigFolder(context, DaemonRole.WORKER).properties().toString(),
                SparkSettings.masterUrl(context));
    }

    @Override
    public void started(Process process) {
        sweeper = new ScratchSweeper(ShuffleFolder.of(context), process.toHandle());
    }

    @Override
    public DaemonHealth examine() throws IOException {
        sweeper.sweep();
        new ExecutorOptions(context).updateOtherBuilds();
        countExecutorDeaths();
        var enrolment = statusClient.enrolment(context.machine());
        if (enrolment.isEmpty()) {
            return DaemonHealth.of(DaemonHealth.State.JOINING, "no master leads");
        }
        if (!enrolment.get().worker()) {
            throw new UnregisteredException();
        }
        return DaemonHealth.UP;
    }

    @Override
    public Optional<CrashLoop> crashLoopOfChildren() {
        return executorDeaths.crashLoop();
    }

    private void countExecutorDeaths() {
        long now = System.nanoTime();
        executorDeaths.served(Duration.ofNanos(now - examinedNanos));
        examinedNanos = now;
        log.newLines().stream()
                .flatMap(line -> EXECUTOR_DIED.matcher(line).results())
                .forEach(death -> {
                    var errors = context.folders()
                            .of(DaemonRole.EXECUTOR)
                            .resolve(death.group(1))
                            .resolve("stderr");
                    executorDeaths.died(LogTailer.fromStart(errors).causeOfDeath(Integer.parseInt(death.group(2))));
                });
    }
}
