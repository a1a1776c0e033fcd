package hypercube.cluster.daemon;

import com.fasterxml.jackson.databind.JsonNode;
import hypercube.cluster.config.ConfigFolder;
import hypercube.cluster.config.Launch;
import hypercube.cluster.config.Site;
import hypercube.cluster.config.SparkSettings;
import hypercube.cluster.layout.Machine;
import hypercube.cluster.layout.Port;
import hypercube.cluster.layout.Role;
import hypercube.cluster.report.Enrolment;
import hypercube.cluster.report.Health;
import hypercube.cluster.report.Http;
import hypercube.cluster.report.Peers;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * A Spark master. Left alone it never notices that a gateway has frozen or lost power, and keeps the whole cluster
 * reserved for it; so the leader's supervisor watches the gateways, and dismisses one that has fallen silent: soon, if
 * others confirm that its whole machine has.
 */
public final class MasterDaemon implements Daemon {
    /** Whom the leader counts as alive: workers by address, and the ids of gateways' applications by name. */
    private record Roll(Set<String> workers, Map<String, String> applications) {}

    private final Site site;
    private final Peers peers;
    private final Http http;
    private final Map<String, Long> silentSinceNanos = new HashMap<>();
    private volatile Optional<Roll> roll = Optional.empty();

    public MasterDaemon(Site site, Peers peers) {
        this.site = site;
        this.peers = peers;
        this.http = new Http(
                site.layout().patience().dividedBy(2),
                site.layout()
                        .secrets()
                        .map(secrets -> Map.of("Authorization", secrets.webAuthorization()))
                        .orElse(Map.of()));
    }

    /** Empty unless this master leads. */
    public Optional<Enrolment> enrolment(Machine machine) {
        return roll.map(alive -> new Enrolment(
                alive.workers().contains(machine.address()),
                alive.applications().containsKey(SparkSettings.application(machine))));
    }

    @Override
    public ProcessBuilder prepare() throws NotYet, IOException {
        roll = Optional.empty();
        NotYet.unless(peers.haveLeader(Role.ZOOKEEPER), "ZooKeeper has no leader");
        return new Launch(site, Role.MASTER)
                .of(
                        "org.apache.spark.deploy.master.hypercube.SteadyMaster",
                        "--host",
                        site.machine().address(),
                        "--port",
                        Integer.toString(site.layout().port(Port.MASTER)),
                        "--webui-port",
                        Integer.toString(site.layout().port(Port.MASTER_WEB)),
                        "--properties-file",
                        new ConfigFolder(site, Role.MASTER).properties().toString());
    }

    @Override
    public Health examine() throws IOException {
        Optional<Roll> current = Optional.empty();
        String status;
        try {
            var state = http.json(site.endpoint(Port.MASTER_WEB) + "/json/");
            status = state.path("status").asText();
            current = status.equals("ALIVE") ? Optional.of(roll(state)) : Optional.empty();
        } finally {
            roll = current;
        }
        if (current.isEmpty()) {
            silentSinceNanos.clear();
            return status.equals("STANDBY") ? Health.UP : Health.of(Health.State.JOINING, "it is taking over");
        }
        dismissSilentGateways(current.get());
        return Health.UP.leading();
    }

    private static Roll roll(JsonNode state) {
        var roll = new Roll(new HashSet<>(), new HashMap<>());
        for (var worker : state.path("workers")) {
            if (worker.path("state").asText().equals("ALIVE")) {
                roll.workers().add(worker.path("host").asText());
            }
        }
        for (var application : state.path("activeapps")) {
            roll.applications()
                    .put(
                            application.path("name").asText(),
                            application.path("id").asText());
        }
        return roll;
    }

    private void dismissSilentGateways(Roll roll) throws IOException {
        silentSinceNanos.keySet().retainAll(roll.applications().values());
        long asked = System.nanoTime();
        var answers = peers.health(Role.GATEWAY);
        for (var gateway : site.layout().with(Role.GATEWAY)) {
            var id = roll.applications().get(SparkSettings.application(gateway));
            var health = answers.get(gateway);
            if (id == null || health != null && health.answers()) {
                silentSinceNanos.remove(id);
                continue;
            }
            long silentNanos = asked - silentSinceNanos.computeIfAbsent(id, any -> asked);
            boolean gone = health == null
                    ? peers.confirmSilence(gateway, site.machine())
                    : health.state() == Health.State.WAITING && silentNanos > 0;
            if (gone || silentNanos > site.layout().patience().dividedBy(2).toNanos() && !answers(gateway)) {
                http.send("POST", site.endpoint(Port.MASTER_WEB) + "/app/kill/?terminate=true&id=" + id);
            }
        }
    }

    /** A gateway may outlive its supervisor. */
    private boolean answers(Machine gateway) {
        try {
            GatewayDaemon.ask(site.layout(), gateway);
            return true;
        } catch (IOException silent) {
            return false;
        }
    }
}
