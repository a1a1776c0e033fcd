package hypercube.gateway.night;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.File;
import java.io.IOException;
import java.util.List;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.HdfsConfiguration;
import org.apache.hadoop.hdfs.MiniDFSCluster;
import org.apache.spark.SparkConf;
import org.apache.spark.SparkContext;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class NamedNightOnHdfsTest {
    /** A night would take HDFS's refusal for an outage, and try that query again until it halts. */
    @Test
    void aNameThatHdfsRefusesIsThatOfNoResult(@TempDir File folder) throws IOException {
        var spark = new SparkContext("local[1]", "named night", new SparkConf().set("spark.ui.enabled", "false"));
        try (var hdfs = new MiniDFSCluster.Builder(new HdfsConfiguration(), folder).build()) {
            FileSystem disk = hdfs.getFileSystem();
            NamedNight night = new NamedNights(disk.makeQualified(new Path("/nights"))).open("ada", "monday");
            disk.create(new Path(night.folder(), "x/" + NightFolder.REPORT)).close();
            assertTrue(night.hasResultOf("x"));
            for (String name :
                    List.of("y", "a:b", "x/" + NightFolder.REPORT, "x/.snapshot", "deep/".repeat(2000) + "y")) {
                assertFalse(night.hasResultOf(name), name);
            }
        } finally {
            spark.stop();
        }
    }
}
