package hypercube.cluster.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpServer;
import hypercube.cluster.config.Site;
import hypercube.cluster.daemon.GatewayDaemon;
import hypercube.cluster.daemon.MasterDaemon;
import hypercube.cluster.layout.Mistake;
import hypercube.cluster.layout.Port;
import hypercube.cluster.layout.Role;
import hypercube.cluster.report.Health;
import hypercube.cluster.report.Http;
import hypercube.cluster.report.Member;
import hypercube.cluster.report.NodeReport;
import hypercube.cluster.report.Peers;
import hypercube.cluster.report.Running;
import hypercube.gateway.pulse.Witness;
import hypercube.gateway.quarantine.SupervisorClient;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;

/** Answers {@link Peers}. It tells how things are, and takes just one order: to found a cluster on empty disks. */
final class NodeServer {
    private static final int THREADS = 8;
    private static final int BACKLOG = 4096;

    private final Site site;
    private final Map<Role, Supervision> daemons;
    private final HttpServer server;
    private final byte[] password;

    private NodeServer(Site site, Map<Role, Supervision> daemons, HttpServer server) {
        this.site = site;
        this.daemons = daemons;
        this.server = server;
        this.password = Peers.password(site.layout()).getBytes(UTF_8);
    }

    static NodeServer bind(Site site, Map<Role, Supervision> daemons) {
        System.setProperty("sun.net.httpserver.nodelay", "true");
        // A caller that freezes in mid-request must not keep a thread.
        System.setProperty(
                "sun.net.httpserver.maxReqTime",
                Long.toString(site.layout().patience().toSeconds()));
        var address =
                new InetSocketAddress(site.machine().address(), site.layout().port(Port.NODE));
        var other = new InetSocketAddress(site.others(Role.JOURNAL).get(0).address(), 0);
        if (!address.isUnresolved()
                && address.getAddress().isLoopbackAddress()
                && !other.isUnresolved()
                && !other.getAddress().isLoopbackAddress()) {
            throw Mistake.of(
                    "here %s means %s, which other machines cannot reach. Mend /etc/hosts, or list 'addresses' in the cluster file",
                    site.machine().address(), address.getAddress().getHostAddress());
        }
        try {
            return new NodeServer(site, daemons, HttpServer.create(address, BACKLOG));
        } catch (IOException refused) {
            throw Mistake.of(
                    "cannot listen on %s (%s). Is this machine %s, and is its node not running already?",
                    site.endpoint(Port.NODE), refused.getMessage(), site.machine());
        }
    }

    void start() {
        answer("GET", "report", this::report);
        answer("POST", "found", this::found);
        var layout = site.layout();
        var witness = new Witness(layout.port(Port.NODE), layout.patience().dividedBy(5));
        answer("GET", "silence/", name -> witness.isSilent(layout.machine(name).address()));
        daemons.forEach((role, supervision) -> {
            answer("GET", "health/" + role, supervision::health);
            answer("GET", "member/" + role, () -> member(supervision));
            if (supervision.daemon() instanceof MasterDaemon master) {
                answer(
                        "GET",
                        "enrolment/",
                        name -> master.enrolment(site.layout().machine(name)).orElse(null));
            } else if (supervision.daemon() instanceof GatewayDaemon gateway) {
                answer(
                        "GET",
                        SupervisorClient.PATH,
                        fingerprint -> gateway.quarantined(fingerprint).orElse(null));
            }
        });
        server.setExecutor(Executors.newFixedThreadPool(THREADS));
        server.start();
    }

    private NodeReport report() throws IOException {
        var health = new EnumMap<Role, Health>(Role.class);
        daemons.forEach((role, supervision) -> health.put(role, supervision.health()));
        var processes = new ArrayList<>(new Processes(site.folders()).list());
        processes.removeIf(process -> process.role() == Role.NODE || process.role() == Role.ARCHIVER);
        processes.add(
                0,
                new Running(
                        Role.NODE,
                        ProcessHandle.current().pid(),
                        site.folders().root().toString()));
        var crashLoops =
                daemons.values().stream().flatMap(Supervision::crashLoops).toList();
        return new NodeReport(health, processes, crashLoops, formatted());
    }

    private Member member(Supervision supervision) throws IOException {
        return new Member(
                site.machine().name(),
                supervision.health(),
                supervision.daemon().replica().orElse(null));
    }

    private boolean formatted() throws IOException {
        for (var role : List.of(Role.JOURNAL, Role.NAMENODE)) {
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
        daemons.values().forEach(supervision -> supervision.daemon().found());
        return true;
    }

    private interface Answer {
        Object about(String restOfPath) throws Exception;
    }

    private void answer(String method, String path, Callable<Object> answer) {
        answer(method, path, any -> answer.call());
    }

    private void answer(String method, String path, Answer answer) {
        server.createContext("/" + path, exchange -> {
            try (exchange) {
                var shown = Objects.toString(exchange.getRequestHeaders().getFirst(Peers.PASSWORD_HEADER), "");
                if (!MessageDigest.isEqual(password, shown.getBytes(UTF_8))
                        || !exchange.getRequestMethod().equals(method)) {
                    exchange.sendResponseHeaders(403, -1);
                    return;
                }
                var rest = exchange.getRequestURI().getPath().substring(1 + path.length());
                var body = Http.JSON.writeValueAsBytes(answer.about(rest));
                exchange.sendResponseHeaders(200, body.length);
                exchange.getResponseBody().write(body);
            } catch (Exception failure) {
                throw new IOException(failure);
            }
        });
    }
}
