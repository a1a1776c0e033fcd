package org.apache.hadoop.hdfs.server.namenode;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.fs.permission.PermissionStatus;
import org.apache.hadoop.hdfs.DFSUtil;
import org.apache.hadoop.hdfs.server.namenode.snapshot.Snapshot;

/**
 * The copies of blocks that have been reported as damaged. HDFS keeps such reports in one NameNode's memory. Here each is
 * an empty folder in the file tree, so it is journalled, and reaches every later leader.
 */
public record DamageReports(FSNamesystem files) {
    private static final String FOLDER = "/.damaged-copies";
    private static final Pattern NAME = Pattern.compile("(-?\\d{1,18})_(.+)");

    /** @param holder the DataNode's UUID, which it loses with its disk */
    public record Copy(long blockId, String holder) {
        private String path() {
            return FOLDER + "/" + blockId + "_" + holder;
        }
    }

    public record Report(Copy copy, long madeMillis) {}

    /** Returns once they are journalled. It works in safe mode too, since it changes no block. */
    void add(List<Copy> copies) throws IOException {
        files.writeLock();
        try {
            files.checkOperation(NameNode.OperationCategory.WRITE);
            PermissionStatus owner = files.createFsOwnerPermissions(FsPermission.getDirDefault());
            for (Copy copy : copies) {
                FSDirMkdirOp.mkdirs(files, files.getPermissionChecker(), copy.path(), owner, true);
            }
        } finally {
            files.writeUnlock();
        }
        files.getEditLog().logSync();
    }

    /** The caller holds the NameNode's lock. */
    public List<Report> list() {
        INode folder = files.getFSDirectory()
                .getRoot()
                .getChild(DFSUtil.string2Bytes(FOLDER.substring(1)), Snapshot.CURRENT_STATE_ID);
        List<Report> reports = new ArrayList<>();
        if (folder != null && folder.isDirectory()) {
            for (INode entry : folder.asDirectory().getChildrenList(Snapshot.CURRENT_STATE_ID)) {
                Matcher name = NAME.matcher(entry.getLocalName());
                if (name.matches()) {
                    var copy = new Copy(Long.parseLong(name.group(1)), name.group(2));
                    reports.add(new Report(copy, entry.getModificationTime()));
                }
            }
        }
        return reports;
    }

    public void remove(Copy copy) throws IOException {
        files.delete(copy.path(), true, false);
    }
}
