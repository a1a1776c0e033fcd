package hypercube.gateway.leadership;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import hypercube.core.schedule.MembershipEvent;
import hypercube.gateway.internals.SparkMasterClient;
import hypercube.spark.Hypercube;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.apache.spark.SparkContext;
import org.slf4j.LoggerFactory;

/** Has Spark's master give every executor to the active gateway, and none to a standby. */
public record ExecutorAllocation(SparkMasterClient master, Leadership leadership) {
    private static final int ALL = 1_000_000;

    /** A master that has just taken over has forgotten the request, and one starts executors only when it is asked. */
    private static final Duration REMINDER = Duration.ofSeconds(3);

    public static void start(SparkContext spark, Leadership leadership) {
        var allocation = new ExecutorAllocation(new SparkMasterClient(spark), leadership);
        var thread = Executors.newSingleThreadScheduledExecutor(new ThreadFactoryBuilder()
                .setDaemon(true)
                .setNameFormat("executor-allocation")
                .build());
        Runnable soon = () -> thread.execute(allocation::request);
        thread.scheduleWithFixedDelay(allocation::request, 0, REMINDER.toMillis(), TimeUnit.MILLISECONDS);
        leadership.onChange(soon, soon);
        Hypercube.membership(spark).subscribe(event -> {
            if (event instanceof MembershipEvent.Joined && !leadership.isActive()) {
                soon.run();
            }
        });
    }

    private void request() {
        try {
            boolean active = leadership.isActive();
            master.limit(active ? ALL : 0);
            if (!active) {
                master.executors().forEach(master::kill);
            }
        } catch (RuntimeException failure) {
            LoggerFactory.getLogger(ExecutorAllocation.class)
                    .warn("The master cannot be asked: {}", failure.toString());
        }
    }
}
