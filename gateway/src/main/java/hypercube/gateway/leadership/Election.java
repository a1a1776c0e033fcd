package hypercube.gateway.leadership;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.Uninterruptibles;
import hypercube.gateway.GatewaySetting;
import hypercube.gateway.Json;
import hypercube.gateway.internals.MasterWatch;
import java.time.Duration;
import java.util.Optional;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.CuratorFrameworkFactory;
import org.apache.curator.framework.recipes.atomic.DistributedAtomicValue;
import org.apache.curator.retry.RetryNTimes;
import org.apache.spark.SparkConf;
import org.apache.spark.SparkContext;
import org.apache.zookeeper.Watcher;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a {@link Leadership} up to date, by compare-and-set on one {@link LeaderRecord} in ZooKeeper.
 *
 * <p>The record is tied to no session of ZooKeeper's, so losing ZooKeeper deposes nobody. A standby takes over when
 * Spark's master has dropped the active gateway's application. That is also the moment at which its executors become
 * free, and a gateway that the master has dropped can never get another.
 */
public final class Election {
    private static final Logger LOG = LoggerFactory.getLogger(Election.class);
    private static final String PATH = "/hypercube/active-gateway";

    /** Without news the record is still read this often, which renews the watch and ends an offer. */
    private static final Duration REREAD = Duration.ofSeconds(1);

    private static final Duration RETRY = Duration.ofMillis(250);

    private final GatewayIdentity self;
    private final Leadership leadership;
    private final CuratorFramework zooKeeper;
    private final DistributedAtomicValue value;
    private final Watcher watcher;

    /** The leader's application, once the master has been found to have dropped it. */
    private volatile String dropped = "";

    private Election(GatewayIdentity self, String servers, Duration patience) {
        this.self = self;
        leadership = new Leadership(self);
        var once = new RetryNTimes(0, 0);
        int timeoutMillis = (int) patience.dividedBy(3).toMillis();
        zooKeeper = CuratorFrameworkFactory.builder()
                .connectString(servers)
                .sessionTimeoutMs(timeoutMillis)
                .connectionTimeoutMs(timeoutMillis)
                .ensembleTracker(false)
                .retryPolicy(once)
                .build();
        value = new DistributedAtomicValue(zooKeeper, PATH, once);
        watcher = event -> leadership.wakeElection();
    }

    /** Has the gateway of this driver stand for election. Without a ZooKeeper it is the only one. */
    public static Leadership join(SparkContext spark) {
        SparkConf conf = spark.getConf();
        Optional<String> servers = GatewaySetting.ZOOKEEPER.find(conf);
        if (servers.isEmpty()) {
            return Leadership.sole();
        }
        String address = GatewaySetting.HOST.text(conf) + ":" + GatewaySetting.PORT.text(conf);
        var election = new Election(
                new GatewayIdentity(address, spark.applicationId()),
                servers.get(),
                GatewaySetting.PATIENCE.duration(conf));
        election.zooKeeper.start();
        inBackground("election", election::takePart);
        for (var master : MasterWatch.ofEachMaster(spark)) {
            inBackground("election-master-watch", () -> election.watchLeaderAt(master));
        }
        return election.leadership;
    }

    private void takePart() throws Exception {
        zooKeeper.checkExists().usingWatcher(watcher).forPath(PATH);
        byte[] stored = value.get().preValue();
        if (stored == null) {
            value.initialize(bytesOf(LeaderRecord.ledBy(self)));
            return;
        }
        var record = Json.read(new String(stored, UTF_8), LeaderRecord.class);
        if (!leadership.leader().equals(Optional.of(record.leader()))) {
            LOG.info("The active gateway is {}", record.leader().equals(self) ? "this one" : record.leader());
        }
        boolean leaderIsGone = record.leader().application().equals(dropped);
        if (!leaderIsGone) {
            dropped = "";
        }
        leadership.learn(record);
        var wanted = leadership.revise(record, leaderIsGone);
        if (wanted.equals(record)) {
            leadership.awaitElectionNews(REREAD);
        } else {
            value.compareAndSet(stored, bytesOf(wanted));
        }
    }

    private void watchLeaderAt(MasterWatch master) throws InterruptedException {
        Optional<GatewayIdentity> leader = leadership.leader();
        if (leader.isEmpty()
                || leader.get().equals(self)
                || leader.get().application().equals(dropped)) {
            leadership.awaitOtherLeader(leader, REREAD);
        } else if (master.hasDropped(leader.get().application())) {
            dropped = leader.get().application();
            leadership.wakeElection();
        }
    }

    private static byte[] bytesOf(LeaderRecord record) {
        return Json.write(record).getBytes(UTF_8);
    }

    private interface Step {
        void run() throws Exception;
    }

    /** Repeats the step for as long as the process lives. */
    private static void inBackground(String name, Step step) {
        var thread = new Thread(
                () -> {
                    while (true) {
                        try {
                            step.run();
                        } catch (Exception unanswered) {
                            LOG.debug("{} will try again: {}", name, unanswered.toString());
                            Uninterruptibles.sleepUninterruptibly(RETRY);
                        }
                    }
                },
                name);
        thread.setDaemon(true);
        thread.start();
    }
}
