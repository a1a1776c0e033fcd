package hypercube.gateway.leadership;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.Uninterruptibles;
import hypercube.gateway.GatewaySetting;
import hypercube.gateway.Json;
import hypercube.gateway.internals.MasterWatch;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.CuratorFrameworkFactory;
import org.apache.curator.framework.recipes.atomic.DistributedAtomicValue;
import org.apache.curator.retry.RetryNTimes;
import org.apache.spark.SparkConf;
import org.apache.spark.SparkContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a {@link Leadership} up to date, by compare-and-set on one {@link LeaderRecord} in ZooKeeper.
 *
 * <p>The record is tied to no session of ZooKeeper's, so losing ZooKeeper deposes nobody. A standby takes over when
 * Spark's master has dropped the active gateway's application. That is also the moment at which its executors become
 * free, and a gateway that the master has dropped can never get another.
 */
public final class Election implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Election.class);
    private static final String PATH = "/hypercube/active-gateway";
    private static final Duration BETWEEN_STEPS = Duration.ofMillis(200);
    private static final Duration AFTER_FAILURE = Duration.ofSeconds(1);

    private final GatewayIdentity self;
    private final String group;
    private final Leadership leadership;
    private final CuratorFramework zooKeeper;
    private final DistributedAtomicValue value;

    private interface Step {
        void run() throws Exception;
    }

    Election(GatewayIdentity self, String servers, Duration timeout) {
        this.self = self;
        group = UUID.nameUUIDFromBytes(servers.getBytes(UTF_8)).toString();
        leadership = new Leadership(self);
        var once = new RetryNTimes(0, 0);
        zooKeeper = CuratorFrameworkFactory.builder()
                .connectString(servers)
                .sessionTimeoutMs((int) timeout.toMillis())
                .connectionTimeoutMs((int) timeout.toMillis())
                .ensembleTracker(false)
                .retryPolicy(once)
                .build();
        value = new DistributedAtomicValue(zooKeeper, PATH, once);
        zooKeeper.start();
    }

    /** To be called before the driver starts, so that it starts without executors. */
    public static void prepare(SparkConf conf) {
        GatewaySetting.ZOOKEEPER.find(conf).ifPresent(servers -> MasterWatch.standBy(conf));
    }

    /** Empty if no ZooKeeper is set. The gateway of this driver is then the only one. */
    public static Optional<Election> of(SparkContext spark) {
        SparkConf conf = spark.getConf();
        String address = GatewaySetting.HOST.text(conf) + ":" + GatewaySetting.PORT.text(conf);
        var self = new GatewayIdentity(address, spark.applicationId());
        Duration timeout = GatewaySetting.PATIENCE.duration(conf).dividedBy(3);
        return GatewaySetting.ZOOKEEPER.find(conf).map(servers -> new Election(self, servers, timeout));
    }

    public Leadership leadership() {
        return leadership;
    }

    /** Names the gateways of this election, as opposed to those of another cluster that uses the same store. */
    public String group() {
        return group;
    }

    /**
     * Raises this gateway's epoch, and so its successors', above one that was given out before ZooKeeper lost its data.
     *
     * @return the new epoch, or nothing if another gateway has taken over
     */
    public OptionalLong raiseEpochAbove(long floor) throws Exception {
        var raised = new AtomicLong();
        revise(record -> {
            LeaderRecord wanted = record.leader().equals(self) ? record.withEpochAbove(floor) : record;
            raised.set(wanted.epoch());
            return wanted;
        });
        return leadership.isActive() ? OptionalLong.of(raised.get()) : OptionalLong.empty();
    }

    /**
     * Takes part for as long as the process lives.
     *
     * @param canWork asked before this gateway takes over from one that is still there
     */
    public void start(SparkContext spark, BooleanSupplier canWork) {
        repeat("election", () -> review(canWork));
        for (MasterWatch master : MasterWatch.ofEachMaster(spark)) {
            repeat("election-master-watch", () -> succeedIf(master::hasDropped));
        }
    }

    @Override
    public void close() {
        zooKeeper.close();
    }

    /** Learns who is active, and makes, withdraws or takes an offer of the lead. */
    void review(BooleanSupplier canWork) throws Exception {
        revise(record -> {
            if (record.leader().equals(self)) {
                return record.withOffer(leadership.isOffering());
            }
            return record.offered() && canWork.getAsBoolean() ? record.takenBy(self) : record;
        });
    }

    /** A master's word is used once and at once, since one that is cut off may be about to lose its own lead. */
    void succeedIf(Predicate<String> masterHasDropped) throws Exception {
        Optional<GatewayIdentity> gone = leadership
                .leader()
                .filter(leader -> !leader.equals(self) && masterHasDropped.test(leader.application()));
        if (gone.isPresent()) {
            revise(record -> record.leader().equals(gone.get()) ? record.takenBy(self) : record);
        }
    }

    /** Synchronized, so that no thread reports an older record after another has reported a newer one. */
    private synchronized void revise(UnaryOperator<LeaderRecord> change) throws Exception {
        while (!leadership.isDeposed()) {
            byte[] stored = value.get().preValue();
            if (stored == null) {
                value.initialize(bytesOf(LeaderRecord.first(self)));
                continue;
            }
            var record = Json.read(new String(stored, UTF_8), LeaderRecord.class);
            if (!leadership.leader().equals(Optional.of(record.leader()))) {
                LOG.warn(
                        "The active gateway is {}",
                        record.leader().equals(self)
                                ? "this one"
                                : record.leader().address());
            }
            leadership.learn(record.leader(), record.epoch());
            LeaderRecord wanted = leadership.isDeposed() ? record : change.apply(record);
            if (wanted.equals(record)) {
                return;
            }
            value.compareAndSet(stored, bytesOf(wanted));
        }
    }

    private static byte[] bytesOf(LeaderRecord record) {
        return Json.write(record).getBytes(UTF_8);
    }

    private static void repeat(String name, Step step) {
        var thread = new Thread(
                () -> {
                    while (true) {
                        try {
                            step.run();
                            Uninterruptibles.sleepUninterruptibly(BETWEEN_STEPS);
                        } catch (Exception unanswered) {
                            LOG.debug("{} will try again: {}", name, unanswered.toString());
                            Uninterruptibles.sleepUninterruptibly(AFTER_FAILURE);
                        }
                    }
                },
                name);
        thread.setDaemon(true);
        thread.start();
    }
}
