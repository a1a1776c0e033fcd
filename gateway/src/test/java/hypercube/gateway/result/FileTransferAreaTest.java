package hypercube.gateway.result;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.File;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Random;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.HdfsConfiguration;
import org.apache.hadoop.hdfs.MiniDFSCluster;
import org.apache.spark.SparkConf;
import org.apache.spark.SparkContext;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Uploads to an HDFS whose limits are small enough to reach. */
@Tag("slow")
class FileTransferAreaTest {
    private static final int BLOCK_BYTES = 4096;
    private static final int MOST_BLOCKS = 10;

    private static SparkContext spark;
    private static MiniDFSCluster hdfs;
    private static FileSystem disk;
    private static FileTransferArea area;

    @BeforeAll
    static void start(@TempDir File folder) throws IOException {
        // A gateway takes its Hadoop settings from Spark's.
        spark = new SparkContext("local[1]", "uploads", new SparkConf().set("spark.ui.enabled", "false"));
        var conf = new HdfsConfiguration();
        conf.setInt("dfs.namenode.fs-limits.min-block-size", BLOCK_BYTES);
        conf.setInt("dfs.namenode.fs-limits.max-blocks-per-file", MOST_BLOCKS);
        hdfs = new MiniDFSCluster.Builder(conf, folder).numDataNodes(3).build();
        disk = hdfs.getFileSystem();
        area = new FileTransferArea(disk.makeQualified(new Path("/spool")));
    }

    @AfterAll
    static void stop() {
        hdfs.close();
        spark.stop();
    }

    @Test
    void aDataNodeCountsAnUploadsBytesOnce() throws IOException {
        var volumes = hdfs.getDataNodes().get(0).getFSDataset();
        long before = volumes.getDfsUsed();
        int chunkBytes = 1 << 20;
        for (int chunk = 0; chunk < 5; chunk++) {
            area.upload("counted/a.csv", chunk * chunkBytes, new byte[chunkBytes]);
        }
        assertEquals(5, Math.round((volumes.getDfsUsed() - before) / (double) chunkBytes));
    }

    @Test
    void aFileMayHaveMoreChunksThanHdfsAllowsBlocks() throws IOException {
        int chunkBytes = 1000;
        byte[] bytes = new byte[2 * MOST_BLOCKS * chunkBytes];
        new Random(1).nextBytes(bytes);
        // The first chunk is written here, to give the file small blocks.
        var file = new Path(area.root(), "upload-long/a.csv");
        try (var out = disk.create(file, true, BLOCK_BYTES, (short) 3, BLOCK_BYTES)) {
            out.write(bytes, 0, chunkBytes);
        }
        for (int offset = chunkBytes; offset < bytes.length; offset += chunkBytes) {
            area.upload("long/a.csv", offset, Arrays.copyOfRange(bytes, offset, offset + chunkBytes));
        }
        try (var in = disk.open(file)) {
            assertArrayEquals(bytes, in.readAllBytes());
        }
    }

    @Test
    void anUploadIsSweptOnlyOnceNothingHasBeenAddedForADay() throws IOException {
        Path file = area.upload("slow/days/a.csv", 0, new byte[1]);
        Path folder = file.getParent().getParent();
        long longAgo = System.currentTimeMillis() - Duration.ofHours(25).toMillis();
        disk.setTimes(folder, longAgo, -1);
        disk.setTimes(file.getParent(), longAgo, -1);
        area.sweep();
        assertTrue(disk.exists(file));

        disk.setTimes(file, longAgo, -1);
        area.sweep();
        assertFalse(disk.exists(folder));
    }
}
