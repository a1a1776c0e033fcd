package hypercube.cluster.node;

import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;

import hypercube.cluster.config.NodeContext;
import hypercube.cluster.daemon.FixedCoordinators;
import hypercube.cluster.daemon.GatewayDaemon;
import hypercube.cluster.daemon.JournalDaemon;
import hypercube.cluster.daemon.MasterDaemon;
import hypercube.cluster.daemon.NameNodeDaemon;
import hypercube.cluster.report.DaemonHealth;
import hypercube.cluster.report.HttpRequests;
import hypercube.cluster.report.NodeReport;
import hypercube.cluster.report.NodeStatusClient;
import hypercube.cluster.report.QuorumMember;
import hypercube.cluster.report.RunningProcess;
import hypercube.cluster.spec.ClusterFileWatcher;
import hypercube.cluster.spec.ClusterUsageException;
import hypercube.cluster.spec.DaemonRole;
import hypercube.cluster.spec.Port;
import hypercube.gateway.heartbeat.HostProbe;
import hypercube.gateway.http.HttpAnswer;
import hypercube.gateway.http.SmallHttpServer;
import hypercube.gateway.quarantine.SupervisorClient;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Answers {@link NodeStatusClient}. It tells how things are, and takes just three commands: to create a new cluster on
 * empty disks, to start without a lost coordinator, and to acquit a query that was suspected of a crash.
 */
final class NodeStatusServer {
    private final NodeContext context;
    private final Map<DaemonRole, DaemonSupervisor> daemons;
    private final ClusterFileWatcher latest;
    private final SmallHttpServer server;
    /** By method and path, which ends with a slash if an argument follows. */
    private final Map<String, Route> routes = new ConcurrentHashMap<>();

    private NodeStatusServer(
            NodeContext context,
            Map<DaemonRole, DaemonSupervisor> daemons,
            ClusterFileWatcher latest,
            InetSocketAddress address)
            throws IOException {
        this.context = context;
        this.daemons = daemons;
        this.latest = latest;
        this.server = new SmallHttpServer(
                address, context.spec().patience(), context.spec().tls(), this::route);
    }

    static NodeStatusServer bind(
            NodeContext context, Map<DaemonRole, DaemonSupervisor> daemons, ClusterFileWatcher latest) {
        var address = new InetSocketAddress(
                context.machine().address(), context.spec().port(Port.NODE));
        var other =
                new InetSocketAddress(context.others(DaemonRole.JOURNAL).get(0).address(), 0);
        if (!address.isUnresolved()
                && address.getAddress().isLoopbackAddress()
                && !other.isUnresolved()
                && !other.getAddress().isLoopbackAddress()) {
            throw ClusterUsageException.of(
                    "here %s means %s, which other machines cannot reach. Mend /etc/hosts, or list 'addresses' in the cluster file",
                    context.machine().address(), address.getAddress().getHostAddress());
        }
        try {
            return new NodeStatusServer(context, daemons, latest, address);
        } catch (IOException refused) {
            throw ClusterUsageException.of(
                    "cannot listen on %s (%s). Is this machine %s, and is its node not running already?",
                    context.endpoint(Port.NODE), refused.getMessage(), context.machine());
        }
    }

    void start() {
        answer("GET", "report", this::report);
        answer("POST", "found", this::found);
        answer("GET", "coordinators", () -> FixedCoordinators.of(context));
        var spec = context.spec();
        var hostProbe = new HostProbe(spec.port(Port.NODE), spec.patience().dividedBy(5));
        answer("GET", "silence/", name -> hostProbe.isSilent(spec.machine(name).address()));
        daemons.forEach((role, supervisor) -> {
            answer("GET", "health/" + role, supervisor::health);
            answer("GET", "member/" + role, () -> member(supervisor));
            answer("GET", "failed-starts/" + role, supervisor::failedStarts);
            if (supervisor.daemon() instanceof MasterDaemon master) {
                answer(
                        "GET",
                        "enrolment/",
                        name -> master.enrolment(latest.get().machine(name)).orElse(null));
            } else if (supervisor.daemon() instanceof JournalDaemon journal) {
                answer("GET", "segments", journal::segments);
                answer("GET", "continuous", journal::isContinuous);
                answer("GET", "news", () -> journal.news().orElse(null));
                answer("POST", "accept-loss/", id -> journal.acceptLoss(id).orElse(null));
                routes.put(
                        "GET /segment/", first -> new HttpAnswer.Download(journal.segmentFile(Long.parseLong(first))));
            } else if (supervisor.daemon() instanceof NameNodeDaemon namenode) {
                answer("GET", "has-image", namenode::hasImage);
                answer("GET", "drained/", name -> namenode.hasDrained(name).orElse(null));
            } else if (supervisor.daemon() instanceof GatewayDaemon gateway) {
                answer("GET", SupervisorClient.PATH, gateway::quarantined);
                answer("POST", SupervisorClient.PATH, gateway::acquit);
            }
        });
        server.start();
    }

    private NodeReport report() throws IOException {
        var health = new EnumMap<DaemonRole, DaemonHealth>(DaemonRole.class);
        daemons.forEach((role, supervisor) -> health.put(role, supervisor.health()));
        var processes = new ArrayList<>(new MachineProcesses(context.folders()).list());
        processes.removeIf(process -> process.role() == DaemonRole.NODE || process.role() == DaemonRole.ARCHIVER);
        processes.add(
                0,
                new RunningProcess(
                        DaemonRole.NODE,
                        ProcessHandle.current().pid(),
                        context.folders().root().toString()));
        var crashLoops =
                daemons.values().stream().flatMap(DaemonSupervisor::crashLoops).toList();
        return new NodeReport(health, processes, crashLoops, formatted());
    }

    private QuorumMember member(DaemonSupervisor supervisor) throws IOException {
        return new QuorumMember(
                context.machine().name(),
                supervisor.health(),
                supervisor.daemon().replica().orElse(null));
    }

    private boolean formatted() throws IOException {
        for (var role : List.of(DaemonRole.JOURNAL, DaemonRole.NAMENODE)) {
            if (daemons.containsKey(role)
                    && daemons.get(role).daemon().replica().isPresent()) {
                return true;
            }
        }
        return false;
    }

    /** Null, which is no answer, if there is a file system here. */
    private Boolean found() throws IOException {
        if (formatted()) {
            return null;
        }
        daemons.values().forEach(supervisor -> supervisor.daemon().found());
        return true;
    }

    private interface Route {
        HttpAnswer about(String argument) throws Exception;
    }

    private interface Response {
        Object about(String argument) throws Exception;
    }

    private void answer(String method, String path, Callable<Object> answer) {
        answer(method, path, any -> answer.call());
    }

    private void answer(String method, String path, Response answer) {
        routes.put(
                method + " /" + path,
                argument -> new HttpAnswer.Text(
                        HTTP_OK, "application/json", HttpRequests.JSON.writeValueAsString(answer.about(argument))));
    }

    private HttpAnswer route(SmallHttpServer.Request request) throws Exception {
        var asked = request.method() + " " + request.path();
        int split = routes.containsKey(asked) ? asked.length() : asked.lastIndexOf('/') + 1;
        var route = routes.get(asked.substring(0, split));
        return route == null ? HttpAnswer.empty(HTTP_NOT_FOUND) : route.about(asked.substring(split));
    }
}
