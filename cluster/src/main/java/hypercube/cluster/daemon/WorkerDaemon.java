package hypercube.cluster.daemon;

import hypercube.cluster.config.ConfigFolder;
import hypercube.cluster.config.Launch;
import hypercube.cluster.config.Site;
import hypercube.cluster.config.SparkSettings;
import hypercube.cluster.layout.Port;
import hypercube.cluster.layout.Role;
import hypercube.cluster.report.Health;
import hypercube.cluster.report.Peers;
import java.io.IOException;
import org.apache.commons.io.FileUtils;

/**
 * A Spark worker. Its port is fixed, so a master can mistake it for its predecessor, and then neither ever registers
 * it. So it starts only when the leader has forgotten the last one, and is restarted if the leader does not know it.
 */
public record WorkerDaemon(Site site, Peers peers) implements Daemon {
    /** Cores decide what the master may place here. The executor's real heap is set by this machine. */
    private static final String ANY_MEMORY = "1000g";

    @Override
    public ProcessBuilder prepare() throws NotYet, IOException {
        var enrolment = peers.enrolment(site.machine()).orElseThrow(() -> new NotYet("no master leads"));
        NotYet.unless(!enrolment.worker(), "the master still counts its predecessor");
        var folder = site.folders().of(Role.WORKER);
        FileUtils.deleteDirectory(folder.resolve("shuffle").toFile());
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
    public Health examine() throws IOException {
        var enrolment = peers.enrolment(site.machine());
        if (enrolment.isEmpty()) {
            return Health.of(Health.State.JOINING, "no master leads");
        }
        if (!enrolment.get().worker()) {
            throw new Stranded();
        }
        return Health.UP;
    }
}
