package org.apache.hadoop.hdfs.server.namenode;

import static org.apache.hadoop.hdfs.InProcessHdfs.await;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import org.apache.commons.io.FileUtils;
import org.apache.hadoop.hdfs.server.namenode.ha.BootstrapStandby;
import org.apache.hadoop.hdfs.util.MD5FileUtils;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A running NameNode's only image of the file tree is damaged. */
@Tag("slow")
class ImageRepairTest extends NameNodePair {
    @Test
    void theLeaderSavesAnotherFromWhichAnEmptyNameNodeStarts() throws Exception {
        damageAndAwaitRepair(first);
        client.mkdirs("/new", null, true);

        stopAndFreePorts(second);
        FileUtils.deleteDirectory(folder.resolve("second").toFile());
        String[] options = {"-nonInteractive", "-skipSharedEditsCheck"};
        assertEquals(0, BootstrapStandby.run(options, settings("second")));
        second = startNameNode(settings("second"));
        first.transitionToStandby();
        second.transitionToActive();
        assertTrue(client.exists("/old") && client.exists("/new"));
    }

    @Test
    void soDoesTheStandbyWhichThenRestarts() throws Exception {
        damageAndAwaitRepair(second);
        second = restart(second, settings("second"));
        first.transitionToStandby();
        second.transitionToActive();
        assertTrue(client.exists("/old"));
    }

    private static void damageAndAwaitRepair(NameNode namenode) throws Exception {
        byte[] bytes = Files.readAllBytes(newestImage(namenode).toPath());
        bytes[bytes.length / 2] ^= 1;
        Files.write(newestImage(namenode).toPath(), bytes);
        await("a sound image", PATIENCE, () -> isSound(namenode));
    }

    private static boolean isSound(NameNode namenode) throws IOException {
        namenode.getNamesystem().cpLock();
        try {
            File image = newestImage(namenode);
            return MD5FileUtils.computeMd5ForFile(image).equals(MD5FileUtils.readStoredMd5ForFile(image));
        } finally {
            namenode.getNamesystem().cpUnlock();
        }
    }

    private static File newestImage(NameNode namenode) {
        NNStorage storage = namenode.getFSImage().getStorage();
        return storage.getFsImageName(storage.getMostRecentCheckpointTxId());
    }
}
