package hypercube.store.table;

import java.io.IOException;
import java.io.OutputStream;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.commons.io.IOUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.ChecksumException;
import org.apache.hadoop.hdfs.BlockMissingException;
import org.apache.spark.sql.execution.datasources.FilePartition;
import org.apache.spark.sql.execution.datasources.PartitionedFile;

/**
 * Tells damage from an outage. A read of a range says that a block is missing both when no DataNode answers and when every
 * copy fails its checksums. Only a read of the stream names the checksum.
 */
final class MissingBlockProbe {
    /** DataNodes that have not shown any damage by then are taken to be out of reach. */
    private static final int LONGEST_SECONDS = 3;

    private MissingBlockProbe() {}

    static Optional<Throwable> damageBehind(BlockMissingException missing, FilePartition task, Configuration hadoop) {
        var reading = new FutureTask<Void>(() -> {
            for (PartitionedFile part : task.files()) {
                if (part.toPath().toUri().getPath().equals(missing.getFile())) {
                    read(part, hadoop);
                }
            }
            return null;
        });
        var thread = new Thread(reading, "missing-block-probe");
        thread.setDaemon(true);
        thread.start();
        try {
            reading.get(LONGEST_SECONDS, TimeUnit.SECONDS);
        } catch (ExecutionException failed) {
            return Optional.of(failed.getCause()).filter(ChecksumException.class::isInstance);
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
        } catch (TimeoutException outOfReach) {
            // The thread ends by HDFS's own time limits.
        }
        return Optional.empty();
    }

    private static void read(PartitionedFile part, Configuration hadoop) throws IOException {
        try (var in = part.toPath().getFileSystem(hadoop).open(part.toPath())) {
            in.seek(part.start());
            IOUtils.copyLarge(in, OutputStream.nullOutputStream(), 0, part.length());
        }
    }
}
