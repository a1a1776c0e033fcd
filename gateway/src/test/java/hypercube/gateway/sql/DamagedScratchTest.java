package hypercube.gateway.sql;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.gateway.client.SessionFactory;
import hypercube.gateway.internals.BlockServer;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.Serializable;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import org.apache.commons.io.FileUtils;
import org.apache.spark.SparkEnv;
import org.apache.spark.SparkException;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.function.MapFunction;
import org.apache.spark.shuffle.sort.SortShuffleManager;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.functions;
import org.apache.spark.sql.hypercube.DamagedBytesException;
import org.apache.spark.sql.hypercube.LaneTask;
import org.apache.spark.sql.hypercube.ReplicatedRdd;
import org.apache.spark.sql.hypercube.StoredMapInputRdd;
import org.apache.spark.storage.RDDBlockId;
import org.apache.spark.storage.StorageLevel;
import org.apache.spark.storage.TempLocalBlockId;
import org.apache.spark.util.KnownSizeEstimation;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import scala.Function1;
import scala.jdk.javaapi.CollectionConverters;
import scala.runtime.BoxedUnit;

/** Under a gateway's settings, what Spark has in damaged scratch files is computed again. */
@Tag("slow")
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class DamagedScratchTest {
    private static final long ROWS = 20_000;
    private static final long SUM = ROWS * (ROWS - 1) / 2;
    private static final String SPILL_ROWS = "spark.shuffle.spill.numElementsForceSpillThreshold";
    private static final CountDownLatch NEIGHBOUR_HAS_SPILLED = new CountDownLatch(1);
    private static final CountDownLatch RETRY_HAS_BEGUN = new CountDownLatch(1);

    private static SparkSession session;

    enum Damage {
        EMPTIED,
        HALVED,
        FLIPPED;

        void strike(File file) throws IOException {
            try (var bytes = new RandomAccessFile(file, "rw")) {
                long middle = bytes.length() / 2;
                if (this == FLIPPED) {
                    bytes.seek(middle);
                    int old = bytes.read();
                    bytes.seek(middle);
                    bytes.write(old ^ 1);
                } else {
                    bytes.setLength(this == HALVED ? middle : 0);
                }
            }
        }
    }

    @BeforeAll
    static void start(@TempDir Path home) {
        System.setProperty("spark.master", "local[2, 2]");
        System.setProperty(SPILL_ROWS, Long.toString(ROWS + 1));
        session = SessionFactory.embedded(home);
    }

    @AfterAll
    static void stop() {
        session.stop();
        System.clearProperty("spark.master");
        System.clearProperty(SPILL_ROWS);
    }

    @ParameterizedTest
    @EnumSource
    void storedRows(Damage damage) throws IOException {
        var rows = session.range(0, ROWS, 1, 1).toJavaRDD().persist(StorageLevel.DISK_ONLY());
        assertEquals(SUM, sum(rows));
        damage.strike(filesNamed("rdd_" + rows.id() + "_0").get(0));
        assertEquals(SUM, sum(rows));
    }

    @ParameterizedTest
    @EnumSource
    void aShuffle(Damage damage) throws IOException {
        var rows = shuffled();
        damage.strike(newest("shuffle_.*\\.data"));
        assertEquals(SUM, sum(rows));
    }

    /** The reducer reads all the partitions as one block. */
    @Test
    void aShuffleThatEndsBetweenTwoPartitions() throws IOException {
        var rows = shuffled();
        long endOfFirst = ByteBuffer.wrap(
                        Files.readAllBytes(newest("shuffle_.*\\.index").toPath()))
                .getLong(8);
        try (var data = new RandomAccessFile(newest("shuffle_.*\\.data"), "rw")) {
            data.setLength(endOfFirst);
        }
        assertEquals(SUM, sum(rows));
    }

    @Test
    void anIndexThatEndsABlockAPartitionEarly() throws IOException {
        var rows = shuffled();
        Path index = newest("shuffle_.*\\.index").toPath();
        var offsets = ByteBuffer.wrap(Files.readAllBytes(index));
        int last = offsets.capacity() - Long.BYTES;
        Files.write(
                index, offsets.putLong(last, offsets.getLong(last - Long.BYTES)).array());
        assertEquals(SUM, sum(rows));
    }

    @ParameterizedTest
    @EnumSource
    @Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aSpillOfAShufflesWriter(Damage damage) {
        long rows = 2 * ROWS;
        MapFunction<Long, Long> damaging = id -> {
            if (id == rows - 1 && TaskContext.get().attemptNumber() == 0) {
                damage.strike(filesNamed("temp_shuffle_.*").get(0));
            }
            return id;
        };
        assertEquals(
                rows * (rows - 1) / 2,
                sum(session.range(0, rows, 1, 1)
                        .map(damaging, Encoders.LONG())
                        .repartition(4, functions.col("value"))
                        .toJavaRDD()));
    }

    /**
     * The block is sound, so the plugin leaves it, as it would one on another executor. It comes first, since a local Spark
     * no longer knows where its blocks are once a fetch has failed.
     */
    @Test
    @Order(1)
    @Timeout(180)
    void aShufflesStoredInputIsDroppedByATaskThatDidNotHaveItAndMetDamage() throws InterruptedException {
        var stored =
                new StoredMapInputRdd(session.range(0, 1, 1, 1).queryExecution().toRdd(), 1);
        assertThrows(
                SparkException.class,
                () -> stored.toJavaRDD().foreach(row -> {
                    throw new DamagedBytesException(new IOException("The copy is damaged."));
                }));
        while (SparkEnv.get()
                .blockManager()
                .getStatus(new RDDBlockId(stored.id(), 0))
                .isDefined()) {
            Thread.sleep(10);
        }
        Reference.reachabilityFence(stored);
    }

    /** Spark broadcasts stored rows if their size is small. */
    @Test
    void storedRowsOnDiskAreSizedBeforeCompression() {
        var batches = session.range(0, 1, 1, 1).toJavaRDD().map(id -> new TooLargeForMemory(new byte[1 << 20]));
        var stored = ReplicatedRdd.<TooLargeForMemory>of(
                batches.rdd(),
                false,
                discard -> BoxedUnit.UNIT,
                (Function1<TooLargeForMemory, Object> & Serializable) batch -> 1,
                batches.classTag());
        assertTrue(stored.bytes() > 1 << 20, stored.bytes() + " bytes");
    }

    private record TooLargeForMemory(byte[] zeros) implements KnownSizeEstimation, Serializable {
        @Override
        public long estimatedSize() {
            return 1L << 40;
        }
    }

    @Test
    void filesThatGoWhileAShuffleIsWritten() {
        MapFunction<Long, Long> deleting = id -> {
            if (id == ROWS - 1) {
                filesNamed("temp_shuffle_.*").forEach(File::delete);
            }
            return id;
        };
        assertEquals(
                SUM,
                sum(session.range(0, ROWS, 1, 1)
                        .map(deleting, Encoders.LONG())
                        .repartition(4, functions.col("value"))
                        .toJavaRDD()));
    }

    /** Spark cancels a task by an interrupt. The task beside it has a spill of its own, and goes on until then. */
    @Test
    @Timeout(180)
    void aSpillThatAnInterruptBreaksOffIsDeletedAndItsNeighbourIsNot() {
        long rows = 4 * ROWS;
        MapFunction<Long, Long> interrupted = id -> {
            int attempt = TaskContext.get().attemptNumber();
            if (id == 0 && attempt == 0) {
                NEIGHBOUR_HAS_SPILLED.await();
            } else if (id == ROWS && attempt == 0) {
                Thread.currentThread().interrupt();
            } else if (id == 0) {
                RETRY_HAS_BEGUN.countDown();
            } else if (id == rows - 1) {
                assertEquals(0, attempt, "The neighbour has lost its spill");
                NEIGHBOUR_HAS_SPILLED.countDown();
                RETRY_HAS_BEGUN.await();
            }
            return id;
        };
        assertEquals(
                rows * (rows - 1) / 2,
                sum(session.range(0, rows, 1, 2)
                        .map(interrupted, Encoders.LONG())
                        .repartition(4, functions.col("value"))
                        .toJavaRDD()));
        assertEquals(List.of(), filesNamed("temp_shuffle_.*"));
    }

    @Test
    void aLanesSpillOutlastsAFailedTaskButNotItsOwnLane() {
        var lane = new LaneTask(-2, 0, 1, new Properties());
        Function1<TaskContext, Object> cancelledWriter = task -> {
            var disk = SparkEnv.get().blockManager().diskBlockManager();
            File spill = disk.createTempShuffleBlock()._2();
            assertDoesNotThrow(spill::createNewFile);
            var mistaken = CompletableFuture.runAsync(
                    () -> session.range(1).toJavaRDD().map(id -> 1 / id).count(), work -> new Thread(work).start());
            assertInstanceOf(
                    SparkException.class,
                    assertThrows(CompletionException.class, mistaken::join).getCause());
            assertTrue(spill.exists(), "The lane has lost its spill");
            throw new CancellationException();
        };
        assertThrows(
                CancellationException.class,
                () -> lane.run(CollectionConverters.asScala(LaneTask.plugins()), cancelledWriter));
        assertEquals(List.of(), filesNamed("temp_shuffle_.*"));
    }

    @Test
    void everyCutAndEveryFlipIsNoticedOrHarmless() throws IOException {
        var streams = SparkEnv.get().serializerManager();
        var block = new TempLocalBlockId(null);
        byte[] text = "one round, and one round only".repeat(3).getBytes();
        var written = new ByteArrayOutputStream();
        try (var out = streams.wrapForCompression(block, written)) {
            out.write(text);
        }
        for (int at = 0; at < written.size(); at++) {
            byte[] flipped = written.toByteArray();
            flipped[at] ^= 1;
            for (byte[] damaged : List.of(flipped, Arrays.copyOf(written.toByteArray(), at))) {
                try (var in = streams.wrapForCompression(block, new ByteArrayInputStream(damaged))) {
                    assertArrayEquals(text, in.readAllBytes());
                } catch (IOException noticed) {
                    assertFalse(noticed instanceof EOFException, "Spark would take it for the end");
                }
            }
        }
    }

    private static JavaRDD<Long> shuffled() {
        // A query's reducers fetch neighbouring partitions as one block. Those of an RDD must be told to.
        session.sparkContext().setLocalProperty(SortShuffleManager.FETCH_SHUFFLE_BLOCKS_IN_BATCH_ENABLED_KEY(), "true");
        var rows = session.range(0, ROWS, 1, 1).hint("rebalance", "id").toJavaRDD();
        assertEquals(SUM, sum(rows));
        return rows;
    }

    private static long sum(JavaRDD<Long> rows) {
        return rows.fold(0L, Long::sum);
    }

    private static File newest(String pattern) {
        return filesNamed(pattern).stream()
                .max((one, other) -> Long.compare(mapOf(one), mapOf(other)))
                .orElseThrow();
    }

    private static long mapOf(File shuffleFile) {
        return Long.parseLong(shuffleFile.getName().split("_")[2]);
    }

    private static List<File> filesNamed(String pattern) {
        return FileUtils.listFiles(BlockServer.foldersHere().get(0), null, true).stream()
                .filter(file -> file.getName().matches(pattern))
                .toList();
    }
}
