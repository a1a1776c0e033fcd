package hypercube.store.catalog;

import com.google.common.collect.Maps;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.spark.logical.ChangingTable;
import hypercube.spark.logical.DataFile;
import hypercube.spark.logical.FiledTable;
import hypercube.store.Store;
import hypercube.store.table.FileSlice;
import hypercube.store.table.SnapshotContents;
import hypercube.store.version.LoadVersion;
import hypercube.store.version.Snapshot;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.analysis.AsOfVersion;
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
        implements SupportsRead, SupportsMetadataColumns, FiledTable, ChangingTable, ChangingTable.Source {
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

    @Override
    public ChangingTable current() {
        VersionCatalog catalog = VersionCatalog.of(SparkSession.active());
        return catalog.version().flatMap(read -> catalog.table(read, name)).orElse(this);
    }

    @Override
    public long replacedAfter(long version) {
        long made = contents().traits().madeIn();
        return made > version && version > 0 && hasRowsOf(made) && mayHaveHadRowsIn(version) ? made : 0;
    }

    /** A version whose manifest is damaged may have had some. */
    private boolean mayHaveHadRowsIn(long version) {
        try {
            Snapshot then = store.manifest(version).tables().get(name);
            return then != null && then.rows() > 0;
        } catch (CodedException unknown) {
            if (unknown.code() != ErrorCode.CORRUPT_STORE) {
                throw unknown;
            }
            return true;
        }
    }

    @Override
    public Set<String> updatedAfter(long version) {
        Set<String> columns = Maps.filterValues(contents().traits().updated(), last -> last > version)
                .keySet();
        return columns.isEmpty() || hasRowsOf(version) ? columns : Set.of();
    }

    @Override
    public Table asOf(long version) {
        VersionCatalog catalog = VersionCatalog.of(SparkSession.active());
        String need = ("The table %s was replaced or updated after version %d, so only that version's rows can tell "
                        + "what is new. Give a later version, or run the query whole.")
                .formatted(name, version);
        LoadVersion then;
        try {
            then = catalog.versionAsOf(new AsOfVersion(Long.toString(version)));
        } catch (CodedException unread) {
            throw new CodedException(unread.code(), unread.getMessage() + " " + need, unread);
        }
        return catalog.table(then, name)
                .orElseThrow(() -> new CodedException(
                        ErrorCode.UNKNOWN_VERSION,
                        "You cannot read %s in version %d. %s".formatted(name, version, need)));
    }

    /** Whether this version or an earlier one added any of its rows. */
    private boolean hasRowsOf(long version) {
        return contents().files().stream()
                .flatMap(file -> file.slices().stream())
                .anyMatch(slice -> slice.rows() > 0 && versionOf(slice) <= version);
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
