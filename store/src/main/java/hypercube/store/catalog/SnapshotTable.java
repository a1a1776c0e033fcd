package hypercube.store.catalog;

import hypercube.core.error.CodedException;
import hypercube.spark.logical.DataFile;
import hypercube.spark.logical.FiledTable;
import hypercube.store.Store;
import hypercube.store.table.FileSlice;
import hypercube.store.table.SnapshotContents;
import hypercube.store.version.Snapshot;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.spark.sql.connector.catalog.MetadataColumn;
import org.apache.spark.sql.connector.catalog.SupportsMetadataColumns;
import org.apache.spark.sql.connector.catalog.SupportsRead;
import org.apache.spark.sql.connector.catalog.Table;
import org.apache.spark.sql.connector.catalog.TableCapability;
import org.apache.spark.sql.connector.read.ScanBuilder;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;

/** A snapshot as a read-only Spark table. Two are equal exactly when they are the same data, in any session. */
record SnapshotTable(Store store, String name, Snapshot snapshot)
        implements SupportsRead, SupportsMetadataColumns, FiledTable {
    SnapshotContents contents() {
        return store.onDisk(() -> store.snapshots().read(snapshot));
    }

    /** Where the id is the same, Spark gives a new query the columns of the table that it has cached under this name. */
    @Override
    public String id() {
        return snapshot.metadata();
    }

    @Override
    @SuppressWarnings("deprecation")
    public StructType schema() {
        return contents().schema();
    }

    @Override
    public Set<TableCapability> capabilities() {
        return Set.of(TableCapability.BATCH_READ);
    }

    @Override
    public Map<String, String> properties() {
        Map<String, String> properties = new HashMap<>(
                Map.of("hypercube.snapshot", snapshot.metadata(), "hypercube.rows", Long.toString(snapshot.rows())));
        try {
            long newest = store.onDisk(() -> store.snapshots().newestIn(snapshot));
            properties.put("hypercube.newest", Long.toString(newest));
        } catch (CodedException unknown) {
            // A damaged manifest of another version must not stop a query that does not ask for _version.
        }
        return properties;
    }

    /** Whether a column that a scan gives is a {@link HiddenColumn}. */
    boolean hides(String column) {
        return schema().getFieldIndex(column).isEmpty() && !column.equals(NumberedRows.NUMBER);
    }

    @Override
    public Optional<List<DataFile>> dataFiles() {
        var files = contents().files().stream().map(file -> new DataFile(file.name(), file.rows()));
        return NumberedRows.canNumber(schema()) ? Optional.of(files.toList()) : Optional.empty();
    }

    @Override
    public boolean isPublic() {
        return VersionCatalog.publicNameOf(this).isPresent();
    }

    @Override
    public Table rowsIn(int[] files) {
        return new NumberedRows(
                this, IntStream.of(files).mapToObj(contents().files()::get).toList());
    }

    long versionOf(FileSlice slice) {
        return store.onDisk(() -> store.snapshots().versionOf(slice));
    }

    @Override
    public MetadataColumn[] metadataColumns() {
        return new MetadataColumn[] {HiddenColumn.VERSION, HiddenColumn.FILE};
    }

    @Override
    public boolean canRenameConflictingMetadataColumns() {
        return true;
    }

    @Override
    public ScanBuilder newScanBuilder(CaseInsensitiveStringMap options) {
        return new SnapshotScan.Builder(this, options);
    }
}
