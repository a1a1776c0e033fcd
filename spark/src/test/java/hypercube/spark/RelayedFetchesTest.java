package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.spark.runtime.ExecutorRuntime;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.spark.HashPartitioner;
import org.apache.spark.SparkEnv;
import org.apache.spark.api.java.JavaPairRDD;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.api.java.function.Function0;
import org.apache.spark.scheduler.ExecutorCacheTaskLocation;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.hypercube.CheckedShuffles;
import org.apache.spark.storage.BroadcastBlockId;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import scala.Option;
import scala.Tuple2;
import scala.jdk.javaapi.CollectionConverters;
import scala.reflect.ClassTag;

/** Four executors in a square with no shortcuts fetch Spark's shuffles and broadcasts, as a thousand would. */
@Tag("slow")
@Timeout(300)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RelayedFetchesTest {
    private static final int EXECUTORS = 4;
    private static final int ROWS = 4000;

    private static SparkSession cluster;

    private final JavaSparkContext context = JavaSparkContext.fromSparkContext(cluster.sparkContext());
    private final ExecutorProcesses executors = new ExecutorProcesses(cluster);

    @BeforeAll
    static void startExecutors() throws IOException {
        var settings = Map.<String, Object>of(
                "spark.hypercube.directPeers",
                0,
                "spark.shuffle.manager",
                CheckedShuffles.class.getName(),
                "spark.shuffle.readHostLocalDisk",
                false,
                "spark.shuffle.io.maxRetries",
                0,
                "spark.locality.wait.process",
                "20s",
                "spark.shuffle.reduceLocality.enabled",
                false,
                "spark.broadcast.blockSize",
                "64k");
        cluster = LocalSpark.cluster(EXECUTORS, 2, 600, settings);
    }

    @AfterAll
    static void stopExecutors() {
        cluster.stop();
    }

    @BeforeEach
    void awaitExecutors() throws Exception {
        executors.awaitGreeted(EXECUTORS);
        Eventually.holds(
                "each knows the others",
                () -> Set.copyOf(onEach(
                                () -> ExecutorRuntime.here().peers().members().size()))
                        .equals(Set.of(EXECUTORS)));
    }

    @Test
    @Order(0)
    void aShuffleConnectsEachExecutorOnlyToItsRowAndItsColumn() {
        var before = onEach(RelayedFetchesTest::blockConnections);
        // The square was smaller while the executors were coming.
        var across = onEach(RelayedFetchesTest::isConnectedAcross);
        assertTrue(across.contains(false));
        assertEveryRowOnce(shuffled(10));
        assertEquals(before, onEach(RelayedFetchesTest::blockConnections));
        assertEquals(across, onEach(RelayedFetchesTest::isConnectedAcross));
    }

    @Test
    void blocksThatFillManyAnswersArriveOnce() {
        assertEveryRowOnce(shuffled(10_000));
    }

    @Test
    void aBroadcastArrivesWholeAndTheDriverListsNoCopyOfIt() throws Exception {
        byte[] value = randomBytes(1, 1 << 20);
        var broadcast = context.broadcast(value);
        long id = broadcast.id();
        var master = SparkEnv.get().blockManager().master();
        var piece = new BroadcastBlockId(id, "piece3");

        assertEquals(
                Collections.nCopies(EXECUTORS, Arrays.hashCode(value)),
                onEach(() -> Arrays.hashCode(broadcast.value())));
        assertEquals(1, master.getLocations(piece).size());
        assertEquals(EXECUTORS + 1, master.getBlockStatus(piece, true).size());

        SparkEnv.get().broadcastManager().unbroadcast(id, true, true);
        Eventually.holds(
                "nobody has it", () -> master.getBlockStatus(piece, true).isEmpty());
    }

    @Test
    void aFrozenRelayHoldsUpNoBroadcast() throws Exception {
        byte[] value = randomBytes(2, 200_000);
        var broadcast = context.broadcast(value);
        var ids = new TreeSet<>(executors.ids());
        var frozen = executors.freeze(ids.pollFirst());
        try (frozen) {
            assertEquals(
                    Collections.nCopies(ids.size(), Arrays.hashCode(value)),
                    on(ids, () -> Arrays.hashCode(broadcast.value())));
        }
    }

    /** The others still take it for a relay, and it has map outputs of its own. */
    @Test
    void aRelayThatDiesCostsNoRow() {
        var rows = shuffled(10);
        assertEquals(ROWS, rows.count());
        assertTrue(executors.kill(Collections.min(executors.ids())));
        assertEveryRowOnce(rows);
    }

    /** It comes last, since the ports stay closed. */
    @Test
    @Order(Integer.MAX_VALUE)
    void blocksArriveOnceWhenNoRelayAnswers() {
        onEach(() -> {
            ExecutorRuntime.here().peers().close();
            return true;
        });
        assertEveryRowOnce(shuffled(10));
        assertFalse(onEach(RelayedFetchesTest::blockConnections).contains(0));
    }

    /** Every executor writes a part. A row's bytes follow from its key. */
    private JavaPairRDD<Integer, byte[]> shuffled(int rowBytes) {
        return oneFor(executors.ids())
                .flatMapToPair(part -> IntStream.range(0, ROWS)
                        .filter(row -> row % EXECUTORS == part)
                        .mapToObj(row -> new Tuple2<>(row / 7, randomBytes(row / 7, rowBytes)))
                        .iterator())
                .partitionBy(new HashPartitioner(2 * EXECUTORS));
    }

    private static void assertEveryRowOnce(JavaPairRDD<Integer, byte[]> rows) {
        Map<Integer, Long> expected = new HashMap<>();
        IntStream.range(0, ROWS).forEach(row -> expected.merge(row / 7, 1L, Long::sum));
        var whole = rows.filter(row -> Arrays.equals(row._2(), randomBytes(row._1(), row._2().length)));
        assertEquals(expected, new HashMap<>(whole.keys().countByValue()));
    }

    private <T> List<T> onEach(Function0<T> work) {
        return on(executors.ids(), work);
    }

    private <T> List<T> on(Set<String> ids, Function0<T> work) {
        return new ArrayList<>(oneFor(ids).map(any -> work.call()).collect());
    }

    /** The numbers from 0, each in a partition that wants one of the executors. */
    private JavaRDD<Integer> oneFor(Set<String> ids) {
        List<Tuple2<Integer, scala.collection.immutable.Seq<String>>> placed = new ArrayList<>();
        for (String id : new TreeSet<>(ids)) {
            var place = List.of(new ExecutorCacheTaskLocation("any", id).toString());
            placed.add(new Tuple2<>(
                    placed.size(), CollectionConverters.asScala(place).toSeq()));
        }
        ClassTag<Integer> kind = ClassTag.apply(Integer.class);
        return context.sc()
                .makeRDD(CollectionConverters.asScala(placed).toSeq(), kind)
                .toJavaRDD();
    }

    private static byte[] randomBytes(int seed, int length) {
        byte[] bytes = new byte[length];
        new Random(seed).nextBytes(bytes);
        return bytes;
    }

    /** Those of Spark's own transport to other executors. */
    private static int blockConnections() throws IllegalAccessException {
        var blocks = SparkEnv.get().blockManager();
        Object clients = FieldUtils.readField(blocks.blockTransferService(), "clientFactory", true);
        Set<?> addresses = ((Map<?, ?>) FieldUtils.readField(clients, "connectionPool", true)).keySet();
        return (int) CollectionConverters.asJava(blocks.master().getPeers(blocks.blockManagerId())).stream()
                .filter(peer -> addresses.contains(InetSocketAddress.createUnresolved(peer.host(), peer.port())))
                .count();
    }

    /** Whether its peer port's client has a connection to the square's opposite corner. */
    private static boolean isConnectedAcross() throws IllegalAccessException {
        var peers = ExecutorRuntime.here().peers();
        var members = CollectionConverters.asJava(peers.members());
        var opposite = members.get(EXECUTORS - 1 - members.indexOf(peers.address()));
        var opened = (Option<?>) FieldUtils.readField(peers, "opened", true);
        return ((Map<?, ?>) FieldUtils.readField(opened.get(), "connections", true)).containsKey(opposite);
    }
}
