package hypercube.store.disk;

import java.io.IOException;
import java.util.EnumSet;
import org.apache.hadoop.fs.CreateFlag;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.Options.ChecksumOpt;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hdfs.DamageReportingHdfs;
import org.apache.hadoop.util.Progressable;

/** HDFS for writers that are not ours, such as Spark's: each file that they create is synced, and a {@link VerifiedOutput}. */
public class VerifiedHdfs extends DamageReportingHdfs {
    /** The shorter forms of {@code create} all end here. */
    @Override
    public FSDataOutputStream create(
            Path file,
            FsPermission permission,
            EnumSet<CreateFlag> flags,
            int bufferBytes,
            short copies,
            long blockBytes,
            Progressable progress,
            ChecksumOpt checksums)
            throws IOException {
        return SyncedOutput.create(
                this,
                file,
                flags,
                chosen -> super.create(file, permission, chosen, bufferBytes, copies, blockBytes, progress, checksums));
    }
}
