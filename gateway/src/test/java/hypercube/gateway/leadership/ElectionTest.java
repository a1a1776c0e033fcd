package hypercube.gateway.leadership;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.File;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three gateways and a real ZooKeeper. The test takes each gateway's steps, and plays Spark's master. */
class ElectionTest {
    private final List<Election> gateways = new ArrayList<>();
    private ServerCnxnFactory zooKeeper;
    private Election first;
    private Election second;
    private Election third;

    @BeforeEach
    void start(@TempDir File folder) throws Exception {
        zooKeeper = ServerCnxnFactory.createFactory(new InetSocketAddress("127.0.0.1", 0), 10);
        zooKeeper.startup(new ZooKeeperServer(folder, folder, 30_000));
        first = join("a");
        second = join("b");
        third = join("c");
    }

    @AfterEach
    void stop() {
        gateways.forEach(Election::close);
        zooKeeper.shutdown();
    }

    @Test
    void nobodyTakesOverFromAGatewayThatTheMasterKnows() throws Exception {
        second.succeedIf(application -> false);
        assertActive(first);
    }

    @Test
    void oneOfTwoStandbysTakesOverWithAHigherEpoch() throws Exception {
        second.succeedIf("a"::equals);
        third.succeedIf("a"::equals);
        assertTrue(epochOf(second) > epochOf(first));
        assertActive(second);
    }

    @Test
    void aDeposedGatewayHearsOfItAndNeverLeadsAgain() throws Exception {
        var deposed = new CompletableFuture<Void>();
        first.leadership().whenDeposed(() -> deposed.complete(null));
        second.succeedIf("a"::equals);
        assertFalse(deposed.isDone());
        assertActive(second);
        deposed.join();
        first.succeedIf("b"::equals);
        assertActive(second);
    }

    @Test
    void onlyAStandbyThatCanWorkTakesAnOffer() throws Exception {
        var asked = new CompletableFuture<Void>();
        while (!asked.isDone()) {
            offer(first);
            second.review(() -> {
                asked.complete(null);
                return false;
            });
        }
        assertFalse(second.leadership().isActive());
        while (!third.leadership().isActive()) {
            offer(first);
            third.review(() -> true);
        }
        assertActive(third);
    }

    @Test
    void onlyTheActiveGatewayRaisesTheEpochAndItsSuccessorGoesHigher() throws Exception {
        long forgotten = epochOf(first) + Duration.ofDays(1).toMillis();
        assertEquals(OptionalLong.of(forgotten + 1), first.raiseEpochAbove(forgotten));
        second.succeedIf("a"::equals);
        assertEquals(forgotten + 2, epochOf(second));
        assertEquals(OptionalLong.empty(), first.raiseEpochAbove(forgotten + 2));
        assertActive(second);
    }

    private Election join(String name) throws Exception {
        var election = new Election(
                new GatewayIdentity(name + ":15002", name),
                "127.0.0.1:" + zooKeeper.getLocalPort(),
                Duration.ofMinutes(5));
        gateways.add(election);
        election.review(() -> true);
        return election;
    }

    private void assertActive(Election expected) throws Exception {
        for (Election gateway : gateways) {
            gateway.review(() -> true);
            assertEquals(gateway == expected, gateway.leadership().isActive());
        }
    }

    private static void offer(Election active) throws Exception {
        active.leadership().offerLead();
        active.review(() -> false);
    }

    private static long epochOf(Election gateway) {
        var epoch = new CompletableFuture<Long>();
        gateway.leadership().whenActive(epoch::complete);
        return epoch.join();
    }
}
