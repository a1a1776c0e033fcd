package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.Serializable;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.spark.SparkContext;
import org.apache.spark.SparkEnv;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.sql.hypercube.ReplicatedRdd;
import org.apache.spark.sql.hypercube.SparkSchedulerState;
import org.apache.spark.storage.BlockManagerId;
import org.apache.spark.storage.hypercube.BlockPeers;
import org.apache.spark.storage.hypercube.StoredBlock;
import org.apache.spark.storage.hypercube.UnlistedBlocks;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import scala.Option;
import scala.jdk.javaapi.CollectionConverters;
import scala.reflect.ClassTag;
import scala.runtime.BoxedUnit;

@Tag("slow")
@Timeout(300)
class ReplicatedRddTest {
    private static final List<Integer> ROWS = IntStream.range(0, 64).boxed().toList();

    /** An executor remembers its peers for a while, and executors come and go between gateways. Spark may list one that has gone. */
    @Test
    void rowsGetASecondCopyOnAnExecutorThatHasJustCome() throws Exception {
        try (var spark = LocalSpark.cluster(2, 2, 1024, Map.of("spark.storage.cachedPeersTtl", 600_000))) {
            var context = spark.sparkContext();
            var scheduler = new SparkSchedulerState(context);
            Eventually.holds("both can store rows", () -> scheduler.locations().size() == 2);
            // Spark counts what is killed and requested from zero, unless it has been told the number.
            context.requestExecutors(2);
            assertTrue(context.killExecutor("1"));
            Eventually.holds(
                    "one executor is left",
                    () -> scheduler.locations().size() == 1
                            && scheduler.locations().contains("0"));
            var peers = context.env().blockManager().master();
            var gone = BlockManagerId.apply("gone", "127.0.0.1", 1, Option.empty());
            peers.registerBlockManager(gone, new String[0], 0, 0, peers.driverHeartbeatEndPoint(), false);
            store(context);
            peers.removeExecutor(gone.executorId());
            context.requestExecutors(1);
            Eventually.holds("a second has come", () -> scheduler.locations().size() == 2);

            var stored = store(context);
            assertADownloadGoesWithItsTask(JavaSparkContext.fromSparkContext(context));
            assertNoCopyIsLeftToAPredecessor(context);
            assertTrue(context.killExecutor("0"));
            Eventually.holds("the first is gone", () -> !scheduler.locations().contains("0"));
            assertEquals(ROWS, stored.collect());
        }
    }

    /** The driver plays an executor that remembers a lost peer, on whose port a living one listens. */
    private static void assertNoCopyIsLeftToAPredecessor(SparkContext context) throws IllegalAccessException {
        var blocks = context.env().blockManager();
        var living = blocks.master().getPeers(blocks.blockManagerId()).head();
        var lost = BlockManagerId.apply("lost", living.host(), living.port(), Option.empty());
        var peers = BlockPeers.of(blocks);
        var remembered = scala.collection.immutable.Map.from(
                CollectionConverters.asScala(Map.of("lost", lost, living.executorId(), living)));
        FieldUtils.writeField(peers, "known", remembered, true);
        var block = UnlistedBlocks.name(context.newRddId(), 0, true);
        StoredBlock.put(block, CollectionConverters.asScala(ROWS.iterator()), ClassTag.apply(Integer.class));
        assertEquals(Option.empty(), peers.copy(block, new scala.collection.immutable.Set.Set1<>("lost")));
        assertEquals(Option.apply(living.executorId()), peers.copy(block, remembered.keySet()));
    }

    /** A block of unknown size comes through a file. Four tasks at once take the slots of both executors. */
    private static void assertADownloadGoesWithItsTask(JavaSparkContext context) {
        int rdd = context.sc().newRddId();
        ClassTag<Integer> kind = ClassTag.apply(Integer.class);
        var tasks = context.parallelize(List.of(0, 1, 2, 3), 4);
        var holders = tasks.map(number -> {
                    StoredBlock.put(
                            UnlistedBlocks.name(rdd, number, true),
                            CollectionConverters.asScala(ROWS.iterator()),
                            kind);
                    return SparkEnv.get().executorId();
                })
                .collect()
                .toArray(String[]::new);
        assertEquals(2, Stream.of(holders).distinct().count());
        var read = tasks.map(any -> IntStream.range(0, holders.length)
                .map(number -> new StoredBlock(
                                UnlistedBlocks.name(rdd, number, true),
                                CollectionConverters.asScala(List.of(holders[number]))
                                        .toSeq(),
                                Long.MAX_VALUE)
                        .read(kind)
                        .get()
                        .size())
                .sum());
        assertEquals(Collections.nCopies(4, 4 * ROWS.size()), read.collect());
        var left = tasks.map(any ->
                SparkEnv.get().blockManager().diskBlockManager().getAllFiles().mkString(" "));
        left.collect().forEach(files -> assertFalse(files.contains("temp_local"), files));
    }

    private static JavaRDD<Integer> store(SparkContext context) {
        var rows = JavaSparkContext.fromSparkContext(context).parallelize(ROWS, 16);
        return ReplicatedRdd.of(rows.rdd(), true, delete -> BoxedUnit.UNIT, new OneRow(), rows.classTag())
                .toJavaRDD();
    }

    record OneRow() implements scala.Function1<Integer, Object>, Serializable {
        @Override
        public Object apply(Integer batch) {
            return 1;
        }
    }
}
