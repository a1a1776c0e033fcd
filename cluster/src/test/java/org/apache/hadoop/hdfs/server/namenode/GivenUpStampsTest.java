package org.apache.hadoop.hdfs.server.namenode;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.cluster.config.HdfsSettings;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.FileUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.HdfsConfiguration;
import org.apache.hadoop.hdfs.InProcessHdfs;
import org.apache.hadoop.hdfs.protocol.HdfsConstants.SafeModeAction;
import org.apache.hadoop.hdfs.server.datanode.DataNode;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The coordinators get old disks back, and a DataNode keeps the blocks that their log has forgotten. */
@Tag("slow")
class GivenUpStampsTest extends NameNodePair {
    private static final int GIVEN_UP_BYTES = 3;
    private static final int LATER_BYTES = 50;

    private String acceptedLosses = "";
    private DataNode datanode;

    @Test
    void consentOutlastsARestartAndCoversNoLaterLoad() throws Exception {
        Path old = folder.resolve("old");
        restartAfterCopying(folder, old);
        hearTheDataNode();
        load("/given-up", GIVEN_UP_BYTES);
        restartAfterCopying(old, folder);
        assertEquals(GIVEN_UP_BYTES, hearTheDataNode(), "nothing is given up without consent");

        acceptedLosses = "_after-loss-1";
        restartAfterCopying(old, folder);
        Path accepted = folder.resolve("accepted");
        restartAfterCopying(folder, accepted);
        assertEquals(0, hearTheDataNode(), "the load that was given up holds nothing back");
        load("/later", LATER_BYTES);

        for (Path disks : List.of(accepted, old)) {
            restartAfterCopying(disks, folder);
            assertEquals(LATER_BYTES, hearTheDataNode(), "the later load is protected");
            assertFalse(leavesSafeMode());
        }
    }

    private void load(String path, int bytes) throws Exception {
        assertTrue(leavesSafeMode());
        try (OutputStream file = client.create(path, false, (short) 1, 1 << 20)) {
            file.write(new byte[bytes]);
        }
    }

    private boolean leavesSafeMode() throws IOException {
        return !first.getRpcServer().setSafeMode(SafeModeAction.SAFEMODE_LEAVE, false);
    }

    /** Gives the bytes for whose sake the leader stays in safe mode. */
    private long hearTheDataNode() throws Exception {
        datanode = InProcessHdfs.startDataNode(
                new HdfsConfiguration(), first.getNameNodeAddress(), folder.resolve("datanode"));
        InProcessHdfs.awaitReports(first, 1, PATIENCE);
        return first.getNamesystem().getBytesInFuture();
    }

    private void restartAfterCopying(Path from, Path to) throws IOException {
        stopTheDataNode();
        first.stop();
        first.join();
        journals.forEach(journal -> journal.stop(0));
        journals.clear();
        for (String disk : List.of("first", "journal0", "journal1", "journal2")) {
            FileUtils.deleteDirectory(to.resolve(disk).toFile());
            FileUtils.copyDirectory(
                    from.resolve(disk).toFile(), to.resolve(disk).toFile());
        }
        startJournals();
        Configuration settings = settings("first");
        settings.set(HdfsSettings.ACCEPTED_LOSSES, acceptedLosses);
        // It is still in safe mode when the only DataNode reports.
        settings.setInt("dfs.namenode.safemode.min.datanodes", 2);
        first = startNameNode(settings);
        first.transitionToActive();
    }

    @AfterEach
    void stopTheDataNode() {
        if (datanode != null) {
            datanode.shutdown();
            datanode = null;
        }
    }
}
