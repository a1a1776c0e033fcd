package hypercube.cluster.daemon;

import com.fasterxml.jackson.databind.JsonNode;
import hypercube.cluster.config.DaemonConfigFolder;
import hypercube.cluster.config.JvmCommand;
import hypercube.cluster.config.NodeContext;
import hypercube.cluster.config.SparkSettings;
import hypercube.cluster.report.DaemonHealth;
import hypercube.cluster.report.HttpRequests;
import hypercube.cluster.report.MasterRegistration;
import hypercube.cluster.report.NodeStatusClient;
import hypercube.cluster.spec.DaemonRole;
import hypercube.cluster.spec.Machine;
import hypercube.cluster.spec.Port;
import hypercube.gateway.heartbeat.HostProbe;
import java.io.IOException;
import java.io.Writer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * A Spark master. Left alone it never notices that a gateway has frozen or lost power, and keeps the whole cluster
 * reserved for it; so the leader's supervisor watches the gateways, and dismisses one that has fallen silent: soon, if
 * others confirm that its whole machine has.
 */
public final class MasterDaemon implements Daemon {
    /** Whom the leader counts as alive: workers by address, and the ids of gateways' applications by name. */
    private record LiveMembers(Set<String> workers, Map<String, String> applications) {}

    private final NodeContext context;
    private final NodeStatusClient statusClient;
    private final HttpRequests http;
    private final Map<String, Long> silentSinceNanos = new HashMap<>();
    private volatile Optional<LiveMembers> members = Optional.empty();

    /** The master drops each application whose id is written here. It gives up the lead if it long gets no empty line. */
    private Writer input;

    public MasterDaemon(NodeContext context, NodeStatusClient statusClient) {
        this.context = context;
        this.statusClient = statusClient;
        this.http = new HttpRequests(
                context.spec().patience().dividedBy(2),
                context.spec()
                        .secrets()
                        .map(secrets -> Map.of("Authorization", secrets.webAuthorization()))
                        .orElse(Map.of()),
                context.spec().tls());
    }

    /** Empty unless this master leads. */
    public Optional<MasterRegistration> enrolment(Machine machine) {
        return members.map(alive -> new MasterRegistration(
                alive.workers().contains(machine.address()),
                alive.applications().containsKey(SparkSettings.application(machine))));
    }

    @Override
    public ProcessBuilder prepare() throws NotReadyException, IOException {
        members = Optional.empty();
        NotReadyException.unless(statusClient.haveLeader(DaemonRole.ZOOKEEPER), "ZooKeeper has no leader");
        return new JvmCommand(context, DaemonRole.MASTER)
                .of(
                        "org.apache.spark.deploy.master.hypercube.SteadyMaster",
                        "--host",
                        context.machine().address(),
                        "--port",
                        Integer.toString(context.spec().port(Port.MASTER)),
                        "--webui-port",
                        Integer.toString(context.spec().port(Port.MASTER_WEB)),
                        "--properties-file",
                        new DaemonConfigFolder(context, DaemonRole.MASTER)
                                .properties()
                                .toString())
                .redirectInput(ProcessBuilder.Redirect.PIPE);
    }

    @Override
    public void started(Process process) {
        input = process.outputWriter();
    }

    @Override
    public DaemonHealth examine() throws IOException {
        Optional<LiveMembers> current = Optional.empty();
        String status;
        try {
            var state = http.json(SparkSettings.masterPages(context) + "/json/");
            status = state.path("status").asText();
            current = status.equals("ALIVE") ? Optional.of(members(state)) : Optional.empty();
        } finally {
            members = current;
        }
        if (current.isEmpty()) {
            silentSinceNanos.clear();
            return status.equals("STANDBY")
                    ? DaemonHealth.UP
                    : DaemonHealth.of(DaemonHealth.State.JOINING, "it is taking over");
        }
        tell("");
        dismissSilentGateways(current.get());
        return DaemonHealth.UP.leading();
    }

    private static LiveMembers members(JsonNode state) {
        var members = new LiveMembers(new HashSet<>(), new HashMap<>());
        for (var worker : state.path("workers")) {
            if (worker.path("state").asText().equals("ALIVE")) {
                members.workers().add(worker.path("host").asText());
            }
        }
        for (var application : state.path("activeapps")) {
            members.applications()
                    .put(
                            application.path("name").asText(),
                            application.path("id").asText());
        }
        return members;
    }

    private void dismissSilentGateways(LiveMembers members) throws IOException {
        silentSinceNanos.keySet().retainAll(members.applications().values());
        long asked = System.nanoTime();
        var answers = statusClient.health(DaemonRole.GATEWAY);
        for (var gateway : context.spec().with(DaemonRole.GATEWAY)) {
            var id = members.applications().get(SparkSettings.application(gateway));
            var health = answers.get(gateway);
            if (id == null || health != null && health.answers()) {
                silentSinceNanos.remove(id);
                continue;
            }
            long silentNanos = asked - silentSinceNanos.computeIfAbsent(id, any -> asked);
            boolean gone =
                    health == null ? isLost(gateway) : health.state() == DaemonHealth.State.WAITING && silentNanos > 0;
            if (gone || silentNanos > context.spec().patience().dividedBy(2).toNanos() && !answers(gateway)) {
                tell(id);
            }
        }
    }

    private void tell(String line) throws IOException {
        input.write(line + "\n");
        input.flush();
    }

    /** A machine's kernel accepts connections however short of processor time its supervisor is. */
    private boolean isLost(Machine machine) {
        var probe = new HostProbe(
                context.spec().port(Port.NODE), context.spec().patience().dividedBy(5));
        var accepts = CompletableFuture.supplyAsync(() -> probe.accepts(machine.address()));
        return statusClient.confirmSilence(machine, context.machine()) && !accepts.join();
    }

    /** A gateway may outlive its supervisor. */
    private boolean answers(Machine gateway) {
        try {
            GatewayDaemon.ask(context.spec(), gateway);
            return true;
        } catch (IOException silent) {
            return false;
        }
    }
}
