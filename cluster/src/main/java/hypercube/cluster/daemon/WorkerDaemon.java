package hypercube.cluster.daemon;

import hypercube.cluster.config.ConfigFolder;
import hypercube.cluster.config.Launch;
import hypercube.cluster.config.Site;
import hypercube.cluster.config.SparkSettings;
import hypercube.cluster.layout.Port;
import hypercube.cluster.layout.Role;
import hypercube.cluster.report.CrashLoop;
import hypercube.cluster.report.Health;
import hypercube.cluster.report.Peers;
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

    private final Site site;
    private final Peers peers;
    private final LogReader log;
    private final CrashLoopDetector executorDeaths;
    private long examinedNanos = System.nanoTime();
    private ScratchSweeper sweeper;

    public WorkerDaemon(Site site, Peers peers) {
        this.site = site;
        this.peers = peers;
        this.log = LogReader.fromEnd(site.folders().log(Role.WORKER));
        this.executorDeaths = new CrashLoopDetector(
                Role.EXECUTOR, DEATHS_OF_A_LOOP, site.layout().patience());
    }

    @Override
    public ProcessBuilder prepare() throws NotYet, IOException {
        var enrolment = peers.enrolment(site.machine()).orElseThrow(() -> new NotYet("no master leads"));
        NotYet.unless(!enrolment.worker(), "the master still counts its predecessor");
        var folder = site.folders().of(Role.WORKER);
        FileUtils.deleteDirectory(site.folders().shuffle().toFile());
        var launch = new Launch(site, Role.WORKER);
        return launch.of(
                "org.apache.spark.deploy.worker.Worker",
                "--host",
                site.machine().address(),
                "--port",
                Integer.toString(site.layout().port(Port.WORKER)),
                "--webui-port",
                Integer.toString(site.layout().port(Port.WORKER_WEB)),
                "--cores",
                Integer.toString(launch.executorCores()),
                "--memory",
                ANY_MEMORY,
                "--work-dir",
                folder.toString(),
                "--properties-file",
                new ConfigFolder(site, Role.WORKER).properties().toString(),
                SparkSettings.masterUrl(site));
    }

    @Override
    public void started(Process process) {
        sweeper = new ScratchSweeper(site.folders().shuffle(), process.toHandle());
    }

    @Override
    public Health examine() throws IOException {
        sweeper.sweep();
        countExecutorDeaths();
        var enrolment = peers.enrolment(site.machine());
        if (enrolment.isEmpty()) {
            return Health.of(Health.State.JOINING, "no master leads");
        }
        if (!enrolment.get().worker()) {
            throw new Stranded();
        }
        return Health.UP;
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
                    var errors = site.folders()
                            .of(Role.EXECUTOR)
                            .resolve(death.group(1))
                            .resolve("stderr");
                    executorDeaths.died(LogReader.fromStart(errors).causeOfDeath(Integer.parseInt(death.group(2))));
                });
    }
}
