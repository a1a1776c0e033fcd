package hypercube.cli.night;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import hypercube.cli.client.BackgroundThreads;
import hypercube.cli.client.FailoverSession;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.spark.sql.Row;

/** Tells what the executors have used from one reading to the next. Each gateway counts their CPU time for itself. */
final class ExecutorCpuMeter {
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(2);

    private final Consumer<CpuUse> onUse;
    private final Map<Object, Double> highestReadings = new HashMap<>();

    ExecutorCpuMeter(Consumer<CpuUse> onUse) {
        this.onUse = onUse;
    }

    /** The result completes soon, and never fails. The next reading makes up for one that was missed. */
    CompletableFuture<Void> read(FailoverSession gateways) {
        return BackgroundThreads.run(() -> {
                    var session = gateways.current();
                    Row row = session.call("gateway", Map.of()).get(0);
                    enter(session, row.<Double>getAs("executor_cpu_seconds"), row.<Integer>getAs("cores"));
                })
                .exceptionally(missed -> null)
                .completeOnTimeout(null, LONGEST_WAIT.toMillis(), MILLISECONDS);
    }

    /** A session's first reading is its zero, since its gateway may be another or have been restarted. */
    synchronized void enter(Object session, double totalSeconds, int cores) {
        double before = highestReadings.getOrDefault(session, totalSeconds);
        onUse.accept(new CpuUse(highestReadings.merge(session, totalSeconds, Math::max) - before, cores));
    }
}
