package hypercube.store.disk;

import java.io.IOException;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.FileUtil;
import org.apache.hadoop.fs.Options.Rename;
import org.apache.hadoop.fs.Path;

/**
 * An atomic rename that a NameNode's failover cannot take back once it has returned.
 *
 * <p>HDFS's client repeats a call whose reply is late, and HDFS's own NameNode may answer the repetition before the
 * journals have the change. Our cluster's NameNodes never do, so this asks them nothing more.
 */
public final class VerifiedRename {
    private VerifiedRename() {}

    public static void rename(FileSystem disk, Path source, Path target, Rename option) throws IOException {
        FileUtil.rename(disk, source, target, option);
        if (HdfsDisk.isForeign(disk)) {
            // Either this change is journalled after the rename, or a successor has made it, which is asked next.
            disk.setTimes(target.getParent(), System.currentTimeMillis(), -1);
            if (ConfirmedReads.read(disk, target.getParent(), () -> disk.exists(source))) {
                throw new IOException(
                        "A NameNode failed before it had saved the renaming of %s to %s.".formatted(source, target));
            }
        }
    }
}
