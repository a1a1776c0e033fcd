package hypercube.store.table;

import java.util.List;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.PartitionSpec;

/**
 * A {@link FileList} as Iceberg's append takes it. It belongs to no snapshot, and its entries inherit the id and the
 * sequence number of whichever snapshot lists it.
 */
record AppendedManifest(String path, long length, Integer addedFilesCount, Long addedRowsCount)
        implements ManifestFile {
    private static final long UNASSIGNED = -1;

    @Override
    public int partitionSpecId() {
        return PartitionSpec.unpartitioned().specId();
    }

    @Override
    public ManifestContent content() {
        return ManifestContent.DATA;
    }

    @Override
    public long sequenceNumber() {
        return UNASSIGNED;
    }

    @Override
    public long minSequenceNumber() {
        return UNASSIGNED;
    }

    @Override
    public Long snapshotId() {
        return null;
    }

    @Override
    public Integer existingFilesCount() {
        return 0;
    }

    @Override
    public Long existingRowsCount() {
        return 0L;
    }

    @Override
    public Integer deletedFilesCount() {
        return 0;
    }

    @Override
    public Long deletedRowsCount() {
        return 0L;
    }

    @Override
    public List<PartitionFieldSummary> partitions() {
        return List.of();
    }

    @Override
    public ManifestFile copy() {
        return this;
    }
}
