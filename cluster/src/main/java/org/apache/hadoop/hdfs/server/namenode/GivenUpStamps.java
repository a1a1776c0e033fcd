package org.apache.hadoop.hdfs.server.namenode;

import java.io.IOException;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.fs.permission.PermissionStatus;
import org.apache.hadoop.hdfs.server.blockmanagement.BlockIdManager;
import org.apache.hadoop.hdfs.server.namenode.FSDirectory.DirOp;

/**
 * The generation stamps that a part of the log may have used before an operator gave it up.
 *
 * <p>A leader stays in safe mode if it hears of a block whose stamp is later than its log's. So the first leader after an
 * accepted loss skips all those stamps, and notes that with an empty folder. Both are journalled, so the consent outlasts
 * a restart. It covers no later load, since that has a later stamp, even if old disks cause the skip to be made again.
 */
record GivenUpStamps(FSNamesystem files) {
    private static final String FOLDER = "/.accepted-losses/";

    /** Each new block and each recovery takes one stamp. */
    private static final long MOST_LOST_STAMPS = 1L << 32;

    /**
     * The caller holds the NameNode's lock, so that no DataNode is heard first.
     *
     * @param losses a name for all the losses that have been accepted, which is empty if there are none
     */
    void skipOnceFor(String losses) throws IOException {
        if (losses.isEmpty() || files.getFSDirectory().getINode(FOLDER + losses, DirOp.READ) != null) {
            return;
        }
        BlockIdManager stamps = files.getBlockManager().getBlockIdManager();
        long last = stamps.getGenerationStamp() + MOST_LOST_STAMPS;
        stamps.setGenerationStamp(last);
        files.getEditLog().logGenerationStamp(last);
        PermissionStatus owner = files.createFsOwnerPermissions(FsPermission.getDirDefault());
        FSDirMkdirOp.mkdirs(files, files.getPermissionChecker(), FOLDER + losses, owner, true);
        files.getEditLog().logSync();
    }
}
