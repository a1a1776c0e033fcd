package hypercube.store.disk;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.store.version.VersionHistory;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Options.Rename;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.MiniDFSCluster;
import org.apache.hadoop.hdfs.MiniDFSNNTopology;
import org.apache.hadoop.hdfs.server.namenode.NameNodeAdapter;
import org.apache.hadoop.hdfs.server.namenode.ha.HATestUtil;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A NameNode whose disk is full goes into safe mode, in which it answers reads and journals nothing. */
@Tag("slow")
class HdfsDiskTest {
    @TempDir
    private Path folder;

    @Test
    void theLatestVersionWaitsForADeposedNameNodeInSafeModeToGo() throws Exception {
        try (MiniDFSCluster hdfs = pair()) {
            var history = new VersionHistory(diskBehindADeposedNameNode(hdfs));
            var latest = new FutureTask<>(history::latest);
            new Thread(latest).start();
            assertThrows(TimeoutException.class, () -> latest.get(1, TimeUnit.SECONDS));
            hdfs.shutdownNameNode(0);
            assertEquals(2, latest.get());
        }
    }

    @Test
    void aPairThatIsNeverStaleIsReadInSafeMode() throws IOException {
        try (MiniDFSCluster hdfs = pair()) {
            hdfs.transitionToActive(0);
            var service = HATestUtil.getLogicalHostname(hdfs);
            var settings = new Configuration();
            HATestUtil.setFailoverConfigurations(hdfs, settings);
            settings.setBoolean(StoreDisk.NEVER_STALE_PREFIX + service, true);
            StoreDisk disk = StoreDisk.at("hdfs://" + service + "/store", settings);
            disk.touch("versions/1");
            NameNodeAdapter.enterSafeMode(hdfs.getNameNode(0), true);
            assertEquals(1, new VersionHistory(disk).latest());
        }
    }

    @Test
    void aLoneNameNodeInSafeModeIsReadOnceItIsDeclaredFenced() throws IOException {
        try (MiniDFSCluster hdfs = builder().build()) {
            var settings = new Configuration();
            settings.setBoolean("fs.hdfs.impl.disable.cache", true);
            settings.setBoolean(StoreDisk.FENCED_PREFIX + hdfs.getURI().getHost(), true);
            StoreDisk disk = StoreDisk.at(hdfs.getURI() + "/store", settings);
            disk.touch("versions/1");
            NameNodeAdapter.enterSafeMode(hdfs.getNameNode(), true);
            assertEquals(1, new VersionHistory(disk).latest());
        }
    }

    /** This is how a lease is renewed. */
    @Test
    void touchingAFileAgainGivesItThePresentTime() throws IOException {
        try (MiniDFSCluster hdfs = builder().build()) {
            StoreDisk disk = StoreDisk.at(hdfs.getURI() + "/store", new Configuration());
            disk.touch("leases/1");
            Instant taken = disk.list("leases").get(0).modified();
            hdfs.getFileSystem().setTimes(disk.path("leases/1"), 1000, -1);
            assertTrue(disk.list("leases").get(0).modified().isBefore(taken));
            disk.touch("leases/1");
            assertFalse(disk.list("leases").get(0).modified().isBefore(taken));
        }
    }

    @Test
    void aRenameThatAFailoverTookBackFails() throws IOException {
        try (MiniDFSCluster hdfs = builder().build()) {
            var settings = new Configuration();
            settings.set("fs.hdfs.impl", ForgetsRenames.class.getName());
            settings.setBoolean("fs.hdfs.impl.disable.cache", true);
            StoreDisk disk = StoreDisk.at(hdfs.getURI() + "/store", settings);
            disk.touch("drafts/1");
            disk.makeFolder("versions");
            assertThrows(IOException.class, () -> disk.renameIfAbsent("drafts/1", "versions/1"));
            assertThrows(IOException.class, () -> disk.renameFolder("drafts", "versions"));

            StoreDisk sound = StoreDisk.at(hdfs.getURI() + "/store", new Configuration());
            assertTrue(sound.renameIfAbsent("drafts/1", "versions/1"));
        }
    }

    /** A client sees this if a NameNode answers a rename and dies before the journals have it. */
    static final class ForgetsRenames extends DistributedFileSystem {
        @Override
        @SuppressWarnings("deprecation")
        public void rename(org.apache.hadoop.fs.Path source, org.apache.hadoop.fs.Path target, Rename... options) {}
    }

    /** Its NameNode knows of version 1, and the other has published version 2. */
    private static StoreDisk diskBehindADeposedNameNode(MiniDFSCluster hdfs) throws IOException {
        hdfs.transitionToActive(0);
        var settings = new Configuration();
        HATestUtil.setFailoverConfigurations(hdfs, settings);
        StoreDisk disk = StoreDisk.at("hdfs://" + HATestUtil.getLogicalHostname(hdfs) + "/store", settings);
        disk.touch("versions/1");

        NameNodeAdapter.enterSafeMode(hdfs.getNameNode(0), true);
        NameNodeAdapter.abortEditLogs(hdfs.getNameNode(0));
        hdfs.transitionToActive(1);
        StoreDisk.at(hdfs.getURI(1) + "/store", new Configuration()).touch("versions/2");
        return disk;
    }

    private MiniDFSCluster pair() throws IOException {
        return builder().nnTopology(MiniDFSNNTopology.simpleHATopology()).build();
    }

    private MiniDFSCluster.Builder builder() {
        return new MiniDFSCluster.Builder(new Configuration(), folder.toFile()).numDataNodes(0);
    }
}
