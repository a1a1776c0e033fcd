package hypercube.store.catalog;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.spark.logical.ChangingTable;
import hypercube.store.TableDraft;
import hypercube.store.input.InputSchema;
import hypercube.store.table.IcebergSchema;
import hypercube.store.table.TableTraits;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.spark.sql.catalyst.util.CharVarcharUtils;
import org.apache.spark.sql.connector.catalog.MetadataColumn;
import org.apache.spark.sql.connector.catalog.SupportsMetadataColumns;
import org.apache.spark.sql.connector.catalog.SupportsRead;
import org.apache.spark.sql.connector.catalog.SupportsRowLevelOperations;
import org.apache.spark.sql.connector.catalog.SupportsWrite;
import org.apache.spark.sql.connector.catalog.TableCapability;
import org.apache.spark.sql.connector.catalog.TableCatalog;
import org.apache.spark.sql.connector.catalog.TableInfo;
import org.apache.spark.sql.connector.catalog.TruncatableTable;
import org.apache.spark.sql.connector.read.ScanBuilder;
import org.apache.spark.sql.connector.write.LogicalWriteInfo;
import org.apache.spark.sql.connector.write.RowLevelOperationBuilder;
import org.apache.spark.sql.connector.write.RowLevelOperationInfo;
import org.apache.spark.sql.connector.write.SupportsTruncate;
import org.apache.spark.sql.connector.write.Write;
import org.apache.spark.sql.connector.write.WriteBuilder;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;

/** The table that a statement is changing. Spark plans the statement, and what it writes goes to the draft. */
record DraftTable(TableDraft draft, StructType schema, Optional<SnapshotTable> stored)
        implements SupportsRead,
                SupportsWrite,
                SupportsRowLevelOperations,
                SupportsMetadataColumns,
                TruncatableTable,
                ChangingTable.Source {
    /** A table that the statement makes. Its columns keep their names and types, and may all be NULL. */
    static DraftTable create(TableDraft draft, TableInfo info) {
        boolean isPlain = info.partitions().length == 0
                && info.constraints().length == 0
                && info.properties().entrySet().stream().allMatch(DraftTable::changesNothing)
                && Arrays.stream(info.columns())
                        .allMatch(column -> column.nullable()
                                && column.dataType().equals(column.dataType().asNullable())
                                && column.defaultValue() == null);
        if (!isPlain) {
            throw new CodedException(
                    ErrorCode.BAD_SQL,
                    "A table has only columns and their types: no partitions, location, options, defaults or constraints.");
        }
        var schema = new StructType();
        for (var column : info.columns()) {
            schema = schema.add(column.name(), CharVarcharUtils.replaceCharVarcharWithString(column.dataType()));
        }
        IcebergSchema.of(new InputSchema("The table " + draft.name(), schema).schema());
        draft.create(schema, TableTraits.NONE);
        return new DraftTable(draft, schema, Optional.empty());
    }

    private static boolean changesNothing(Map.Entry<String, String> property) {
        return property.getKey().equals(TableCatalog.PROP_OWNER)
                || property.getKey().equals(TableCatalog.PROP_PROVIDER)
                        && property.getValue().matches("(?i)parquet|iceberg");
    }

    @Override
    public String name() {
        return draft.name().toString();
    }

    @Override
    @SuppressWarnings("deprecation")
    public StructType schema() {
        return schema;
    }

    /** The statement's estimate needs the number of rows. Without a snapshot's name, the table is never laid out. */
    @Override
    public Map<String, String> properties() {
        return stored.map(table ->
                        Map.of("hypercube.rows", Long.toString(table.snapshot().rows())))
                .orElse(Map.of());
    }

    @Override
    public Set<TableCapability> capabilities() {
        return Set.of(TableCapability.BATCH_READ, TableCapability.BATCH_WRITE, TableCapability.TRUNCATE);
    }

    @Override
    public MetadataColumn[] metadataColumns() {
        return stored.map(SnapshotTable::metadataColumns).orElse(new MetadataColumn[0]);
    }

    @Override
    public ChangingTable current() {
        return stored.orElseThrow();
    }

    @Override
    public boolean canRenameConflictingMetadataColumns() {
        return true;
    }

    @Override
    public ScanBuilder newScanBuilder(CaseInsensitiveStringMap options) {
        return stored.orElseThrow().newScanBuilder(options);
    }

    @Override
    public WriteBuilder newWriteBuilder(LogicalWriteInfo info) {
        return new SupportsTruncate() {
            @Override
            public WriteBuilder truncate() {
                draft.truncate();
                return this;
            }

            @Override
            public Write build() {
                return new DraftWrite(draft, schema, Optional.empty(), draft::insert);
            }
        };
    }

    @Override
    public boolean truncateTable() {
        draft.truncate();
        return true;
    }

    @Override
    public RowLevelOperationBuilder newRowLevelOperationBuilder(RowLevelOperationInfo info) {
        return () -> new FileRewrite(draft, stored.orElseThrow(), info.command());
    }
}
