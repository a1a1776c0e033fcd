package hypercube.store.table;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.store.disk.DiskChecksums;
import hypercube.store.disk.FileChecksum;
import hypercube.store.disk.StoreDisk;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.Serializable;
import java.util.List;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.sql.execution.datasources.FilePartition;
import scala.collection.immutable.Map;
import scala.jdk.javaapi.OptionConverters;

/**
 * A data file as the driver found it when it planned a scan. A task opens the file later and by its name, so it may have read
 * a copy that was put there since, whose own checksums vouch for any damage.
 *
 * @param root the store's
 * @param stamps those with which it is known to be sound
 */
record VerifiedFile(String root, String name, FileChecksum checksum, List<String> stamps) implements Serializable {
    private static final String KEY = "hypercube.verified";

    /** As a value that Spark carries to the reader of a range. */
    Map<String, Object> asMetadata() {
        return new Map.Map1<>(KEY, this);
    }

    /** For a task that has read its files. Only a file that has been replaced is read again. */
    static void requireStillSound(FilePartition partition, Configuration hadoop) throws IOException {
        List<VerifiedFile> files = Stream.of(partition.files())
                .flatMap(range -> OptionConverters.toJava(
                        range.otherConstantMetadataColumnValues().get(KEY))
                        .stream())
                .map(VerifiedFile.class::cast)
                .distinct()
                .toList();
        if (!files.isEmpty()) {
            DiskChecksums disk = DiskChecksums.of(StoreDisk.at(files.get(0).root, hadoop));
            for (VerifiedFile file : files) {
                file.requireStillSound(disk);
            }
        }
    }

    private void requireStillSound(DiskChecksums disk) throws IOException {
        try {
            if (!stamps.contains(disk.stamp(name)) && !disk.read(name).confirms(checksum)) {
                throw new CodedException(
                        ErrorCode.CORRUPT_STORE,
                        "The file %s has been replaced by a damaged one. Restore it, or load its table again."
                                .formatted(name));
            }
        } catch (FileNotFoundException deletedSinceItWasRead) {
            // A reader that needs it fails by itself.
        }
    }
}
