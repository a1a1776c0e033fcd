package hypercube.gateway.server;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import hypercube.gateway.GatewaySetting;
import hypercube.gateway.internals.SparkMasterClient;
import hypercube.gateway.query.AvailableExecutors;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.apache.spark.SparkContext;
import org.slf4j.LoggerFactory;

/**
 * The executors of a cluster, which all belong to the active gateway.
 *
 * <p>A join keeps the tasks that it was planned with. So after a time without executors, as at a takeover, queries wait
 * until every machine has one, or until no more arrive.
 */
final class ClusterExecutors implements AvailableExecutors {
    private static final int ALL = 1_000_000;
    private static final Duration LOOK = Duration.ofMillis(100);

    /** Queries wait for more executors until none has come for the first of these, and at most for the second. */
    private static final long LOOKS_BETWEEN_ARRIVALS = 15, LOOKS_OF_GATHERING = 150;

    /** A master that has just taken over has forgotten the request, and one starts executors only when it is asked. */
    private static final long LOOKS_BETWEEN_REQUESTS = 30;

    /** An executor that has not been replaced for this long was on a machine that is down. */
    private static final long LOOKS_UNTIL_MISSING = 200;

    private final SparkMasterClient master;
    private volatile int machines;
    private volatile int coresEach = 1;
    private volatile boolean settled;
    private volatile boolean hasHadAny;
    private int heldBefore;
    private long looks;
    private long lastEmptyLook;
    private long lastArrivalLook;
    private long lastWholeLook;

    ClusterExecutors(SparkContext spark) {
        master = new SparkMasterClient(spark);
        machines = GatewaySetting.MACHINES.count(spark.getConf());
    }

    /** To be called once, when this gateway has become active. */
    void acquire() {
        Executors.newSingleThreadScheduledExecutor(new ThreadFactoryBuilder()
                        .setDaemon(true)
                        .setNameFormat("cluster-executors")
                        .build())
                .scheduleWithFixedDelay(this::look, 0, LOOK.toMillis(), TimeUnit.MILLISECONDS);
    }

    boolean hasHadAny() {
        return hasHadAny;
    }

    @Override
    public int held() {
        return master.executors().size();
    }

    @Override
    public boolean settled() {
        return settled;
    }

    @Override
    public int machines() {
        return machines;
    }

    @Override
    public int cores() {
        return machines * coresEach;
    }

    private void look() {
        try {
            if (looks++ % LOOKS_BETWEEN_REQUESTS == 0) {
                master.limit(ALL);
            }
            count(held());
        } catch (RuntimeException failure) {
            LoggerFactory.getLogger(ClusterExecutors.class).warn("The master cannot be asked: {}", failure.toString());
        }
    }

    private void count(int held) {
        if (held == 0) {
            lastEmptyLook = looks;
            lastWholeLook = looks;
            settled = false;
        } else {
            if (held > heldBefore) {
                lastArrivalLook = looks;
            }
            if (held >= machines || looks - lastWholeLook > LOOKS_UNTIL_MISSING) {
                lastWholeLook = looks;
                machines = held;
            }
            coresEach = Math.max(1, master.cores() / held);
            settled |= held >= machines
                    || looks - lastArrivalLook > LOOKS_BETWEEN_ARRIVALS
                    || looks - lastEmptyLook > LOOKS_OF_GATHERING;
            hasHadAny = true;
        }
        heldBefore = held;
    }
}
