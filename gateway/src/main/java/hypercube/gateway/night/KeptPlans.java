package hypercube.gateway.night;

import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.classic.Dataset;

/**
 * The optimised plans of a night's queries, from their check until their run. All nights together keep no more than a part
 * of the heap can hold; a query whose plan found no room is planned again.
 */
final class KeptPlans implements AutoCloseable {
    /** As measured over the varied night. */
    private static final long BYTES_PER_PLAN = 600_000;

    private static final Semaphore ROOM =
            new Semaphore((int) (Runtime.getRuntime().maxMemory() / 4 / BYTES_PER_PLAN));

    private final Map<String, Dataset<Row>> plans = new ConcurrentHashMap<>();

    void offer(String key, Dataset<Row> plan) {
        if (ROOM.tryAcquire() && plans.put(key, plan) != null) {
            ROOM.release();
        }
    }

    /** A plan can be run only once, so it is given only once. */
    Optional<Dataset<Row>> take(String key) {
        var plan = Optional.ofNullable(plans.remove(key));
        plan.ifPresent(taken -> ROOM.release());
        return plan;
    }

    @Override
    public void close() {
        plans.keySet().forEach(this::take);
    }
}
