package hypercube.cluster.daemon;

import hypercube.cluster.config.ConfigFolder;
import hypercube.cluster.config.Launch;
import hypercube.cluster.config.Site;
import hypercube.cluster.layout.Layout;
import hypercube.cluster.layout.Machine;
import hypercube.cluster.layout.Port;
import hypercube.cluster.layout.Role;
import hypercube.cluster.report.Health;
import hypercube.cluster.report.Http;
import hypercube.cluster.report.Peers;
import hypercube.gateway.quarantine.QuarantineEntry;
import hypercube.gateway.quarantine.QuarantineFolder;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;

/** A gateway. Like a {@link WorkerDaemon}, it is of no use unless the leading master knows it. */
public final class GatewayDaemon implements Daemon {
    private static final int HEAD_START_MILLIS = 1500;

    private final Site site;
    private final Peers peers;
    private final CrashRecorder crashes;
    private long startedNanos;
    private boolean answered;

    public GatewayDaemon(Site site, Peers peers) {
        this.site = site;
        this.peers = peers;
        this.crashes = new CrashRecorder(
                new QuarantineFolder(site.folders().quarantine()),
                "%s (sc://%s)".formatted(site.machine(), site.endpoint(Port.GATEWAY)),
                site.layout().patience());
    }

    /** What this machine's gateway's crashes say about a query. Any thread may ask. */
    public Optional<QuarantineEntry> quarantined(String fingerprint) throws InterruptedException {
        return crashes.find(fingerprint);
    }

    /** What the gateway says of itself. One that says why it is not ready is alive, and is left to get there. */
    static Health ask(Layout layout, Machine gateway) throws IOException {
        try {
            new Http(layout.patience().dividedBy(2), Map.of())
                    .send("GET", layout.endpoint(gateway, Port.GATEWAY_WEB) + "/ready");
            return Health.UP;
        } catch (Http.Unavailable notReady) {
            return Health.of(Health.State.JOINING, notReady.getMessage());
        }
    }

    @Override
    public ProcessBuilder prepare() throws NotYet, IOException, InterruptedException {
        crashes.settlePredecessor();
        var enrolment = peers.enrolment(site.machine()).orElseThrow(() -> new NotYet("no master leads"));
        NotYet.unless(!enrolment.gateway(), "the master still counts its predecessor");
        NotYet.unless(peers.haveLeader(Role.NAMENODE), "no NameNode leads");
        Files.createDirectories(site.folders().of(Role.GATEWAY));
        // When all start together the first to register gets the executors, and it should be the one tried first.
        Thread.sleep(site.layout().with(Role.GATEWAY).get(0).equals(site.machine()) ? 0 : HEAD_START_MILLIS);
        startedNanos = System.nanoTime();
        answered = false;
        return new Launch(site, Role.GATEWAY)
                .of(
                        "hypercube.gateway.server.Gateway",
                        new ConfigFolder(site, Role.GATEWAY).properties().toString());
    }

    @Override
    public void started(Process process) {
        crashes.started(process);
    }

    /** It registers with the master well before it answers, and must not be dismissed for silence in between. */
    @Override
    public Health examine() throws IOException {
        Health health;
        Duration computed = crashes.processorTime();
        try {
            health = ask(site.layout(), site.machine());
            answered = true;
        } catch (IOException silent) {
            if (silent instanceof SocketTimeoutException) {
                crashes.timedOut(computed);
            }
            long allowedNanos = site.layout().patience().multipliedBy(12).toNanos();
            if (answered || System.nanoTime() - startedNanos > allowedNanos) {
                throw silent;
            }
            return Health.of(Health.State.JOINING, "it is starting");
        }
        if (peers.enrolment(site.machine()).filter(known -> !known.gateway()).isPresent()) {
            throw new Stranded();
        }
        return health;
    }
}
