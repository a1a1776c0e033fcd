package hypercube.cluster.daemon;

import hypercube.cluster.config.DaemonConfigFolder;
import hypercube.cluster.config.JvmCommand;
import hypercube.cluster.config.NodeContext;
import hypercube.cluster.report.DaemonHealth;
import hypercube.cluster.report.HttpRequests;
import hypercube.cluster.report.NodeStatusClient;
import hypercube.cluster.spec.ClusterSpec;
import hypercube.cluster.spec.DaemonRole;
import hypercube.cluster.spec.Machine;
import hypercube.cluster.spec.Port;
import hypercube.gateway.quarantine.QuarantineFolder;
import hypercube.gateway.quarantine.SupervisorReport;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;

/** A gateway. Like a {@link WorkerDaemon}, it is of no use unless the leading master knows it. */
public final class GatewayDaemon implements Daemon {
    private static final int HEAD_START_MILLIS = 1500;

    /** Each look waits half a patience. A gateway that computes is dismissed only after this many without an answer. */
    private static final int MOST_BUSY_LOOKS = 9;

    private final NodeContext context;
    private final NodeStatusClient statusClient;
    private final Path storeToTakeOver;
    private final CrashRecorder crashes;
    private long startedNanos;
    private boolean answered;
    private int busyLooks;

    /** @param storeToTakeOver while this exists no gateway starts, since it would serve a store that lacks its loads */
    public GatewayDaemon(NodeContext context, NodeStatusClient statusClient, Path storeToTakeOver) {
        this.context = context;
        this.statusClient = statusClient;
        this.storeToTakeOver = storeToTakeOver;
        this.crashes = new CrashRecorder(
                new QuarantineFolder(context.folders().quarantine()),
                "%s (sc://%s)".formatted(context.machine(), context.endpoint(Port.GATEWAY)),
                context.spec().patience());
    }

    /** What this machine's gateway's crashes say about a query, or with no fingerprint about all. Any thread may ask. */
    public SupervisorReport quarantined(String fingerprint) throws InterruptedException {
        return crashes.report(fingerprint);
    }

    public SupervisorReport acquit(String fingerprint) throws InterruptedException {
        crashes.acquit(fingerprint);
        return crashes.report(fingerprint);
    }

    /** What the gateway says of itself. One that says why it is not ready is alive, and is left to get there. */
    static DaemonHealth ask(ClusterSpec spec, Machine gateway) throws IOException {
        try {
            byte[] state = new HttpRequests(spec.patience().dividedBy(2), Map.of())
                    .send("GET", spec.endpoint(gateway, Port.GATEWAY_WEB) + "/ready");
            String[] lines = new String(state, StandardCharsets.UTF_8).strip().split("\n", 2);
            boolean active = lines[0].equals("ready");
            if (active && lines.length > 1) {
                return DaemonHealth.of(DaemonHealth.State.MENDING, lines[1]).leading();
            }
            return active
                    ? DaemonHealth.of(DaemonHealth.State.UP, layoutOf(spec, gateway))
                            .leading()
                    : DaemonHealth.UP;
        } catch (HttpRequests.Unavailable notReady) {
            return DaemonHealth.of(DaemonHealth.State.JOINING, notReady.getMessage());
        }
    }

    /** Empty if it has no standing layout, or does not say. Its health does not depend on that. */
    private static String layoutOf(ClusterSpec spec, Machine gateway) {
        try {
            byte[] layout = new HttpRequests(spec.patience().dividedBy(10), Map.of())
                    .send("GET", spec.endpoint(gateway, Port.GATEWAY_WEB) + "/layout");
            return new String(layout, StandardCharsets.UTF_8).strip();
        } catch (IOException silent) {
            return "";
        }
    }

    @Override
    public ProcessBuilder prepare() throws NotReadyException, IOException, InterruptedException {
        crashes.settlePredecessor();
        NotReadyException.unless(
                !Files.exists(storeToTakeOver), "`hypercube cluster up` has yet to copy the embedded store");
        var enrolment =
                statusClient.enrolment(context.machine()).orElseThrow(() -> new NotReadyException("no master leads"));
        NotReadyException.unless(!enrolment.gateway(), "the master still counts its predecessor");
        NotReadyException.unless(statusClient.haveLeader(DaemonRole.NAMENODE), "no NameNode leads");
        Files.createDirectories(context.folders().of(DaemonRole.GATEWAY));
        // When all start together the first becomes active. By default its machine leads nothing else.
        Thread.sleep(context.spec().with(DaemonRole.GATEWAY).get(0).equals(context.machine()) ? 0 : HEAD_START_MILLIS);
        startedNanos = System.nanoTime();
        answered = false;
        busyLooks = 0;
        return new JvmCommand(context, DaemonRole.GATEWAY)
                .of(
                        "hypercube.gateway.server.GatewayServer",
                        new DaemonConfigFolder(context, DaemonRole.GATEWAY)
                                .properties()
                                .toString());
    }

    @Override
    public void started(Process process) {
        crashes.started(process);
    }

    /** It registers with the master well before it answers, and must not be dismissed for silence in between. */
    @Override
    public DaemonHealth examine() throws IOException {
        DaemonHealth health;
        Duration computed = crashes.processorTime();
        try {
            health = ask(context.spec(), context.machine());
            answered = true;
            busyLooks = 0;
            crashes.setReady(health.serves());
        } catch (IOException silent) {
            crashes.setReady(false);
            if (silent instanceof SocketTimeoutException) {
                crashes.timedOut(computed);
                if (answered && hasComputedSince(computed) && ++busyLooks <= MOST_BUSY_LOOKS) {
                    return DaemonHealth.of(DaemonHealth.State.JOINING, "it is too busy to answer");
                }
            }
            long allowedNanos = context.spec().patience().multipliedBy(12).toNanos();
            if (answered || System.nanoTime() - startedNanos > allowedNanos) {
                throw silent;
            }
            return DaemonHealth.of(DaemonHealth.State.JOINING, "it is starting");
        }
        if (statusClient
                .enrolment(context.machine())
                .filter(known -> !known.gateway())
                .isPresent()) {
            throw new UnregisteredException();
        }
        return health;
    }

    /** A gateway that collects garbage or is overloaded uses the processor. One that is frozen does not. */
    private boolean hasComputedSince(Duration before) {
        return crashes.processorTime()
                        .minus(before)
                        .compareTo(context.spec().patience().dividedBy(20))
                > 0;
    }
}
