package hypercube.gateway.watchdog;

import com.google.common.util.concurrent.Uninterruptibles;
import hypercube.gateway.GatewayExitCode;
import hypercube.gateway.GatewaySetting;
import hypercube.gateway.internals.SparkMasterClient;
import hypercube.gateway.query.ServerContext;
import hypercube.gateway.query.TrackedQuery;
import hypercube.spark.Hypercube;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.apache.spark.SparkContext;

/** Makes a gateway unready halfway to a stall, and at the stall dumps its state and ends its process. */
public final class Watchdog {
    private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(1);
    private static final Duration LONGEST_DUMP = Duration.ofSeconds(30);
    private static final double UNREADY_SHARE = 0.5;

    private final StallDetector detector;
    private final StallDump dump;
    private volatile Optional<StallDetector.Symptom> symptom = Optional.empty();

    private Watchdog(StallDetector detector, StallDump dump) {
        this.detector = detector;
        this.dump = dump;
    }

    public static Watchdog start(SparkContext spark, ServerContext serverContext) {
        int looks = (int) Math.max(
                1, GatewaySetting.STALL_TIMEOUT.duration(serverContext.conf()).dividedBy(BETWEEN_LOOKS));
        var folder = Path.of(
                GatewaySetting.DUMP_FOLDER.find(serverContext.conf()).orElse(System.getProperty("java.io.tmpdir")));
        var watchdog = new Watchdog(
                new StallDetector(probes(spark, serverContext), looks),
                new StallDump(
                        folder,
                        serverContext.queries()::live,
                        serverContext.scheduler(),
                        new SparkMasterClient(spark)));
        var thread = new Thread(watchdog::watch, "watchdog");
        thread.setDaemon(true);
        thread.start();
        return watchdog;
    }

    /** Empty while the gateway makes progress. */
    public Optional<String> whyNotReady() {
        return symptom.filter(seen -> seen.share() >= UNREADY_SHARE).map(StallDetector.Symptom::what);
    }

    static Map<String, Runnable> probes(SparkContext spark, ServerContext serverContext) {
        var master = new SparkMasterClient(spark);
        var probes =
                new HashMap<>(Hypercube.liveness(spark, () -> master.hasJobs() || everyQueryIsHeldBack(serverContext))
                        .probes());
        probes.put("the scheduler", () -> {
            serverContext.scheduler().whenSettled(() -> true).join();
            serverContext.queries().live();
        });
        return probes;
    }

    /** A query that plans, waits for storage or sends its result is not held back, and may be what the others wait for. */
    private static boolean everyQueryIsHeldBack(ServerContext serverContext) {
        List<TrackedQuery> admitted = serverContext.queries().live().stream()
                .filter(query -> query.state() == TrackedQuery.State.RUNNING)
                .toList();
        return !admitted.isEmpty() && admitted.stream().allMatch(TrackedQuery::isHeldBack);
    }

    private void watch() {
        while (symptom.filter(seen -> seen.share() >= 1).isEmpty()) {
            Uninterruptibles.sleepUninterruptibly(BETWEEN_LOOKS);
            symptom = detector.look();
        }
        String what = symptom.orElseThrow().what();
        try {
            // Not through the logger, whose lock may be among those that are stuck. Its supervisor quotes this line.
            System.err.printf("Error: the gateway has stalled: %s. %s%n", what, dumpInTime(what));
        } finally {
            Runtime.getRuntime().halt(GatewayExitCode.STALLED);
        }
    }

    private String dumpInTime(String what) {
        var writing = new FutureTask<>(() -> dump.write(what));
        new Thread(writing, "stall-dump").start();
        try {
            return "Its state is in " + writing.get(LONGEST_DUMP.toSeconds(), TimeUnit.SECONDS);
        } catch (Exception failure) {
            return "Its state could not be written: " + failure;
        }
    }
}
