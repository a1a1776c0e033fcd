package hypercube.store.catalog;

import hypercube.store.table.SnapshotContents;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.apache.spark.sql.connector.catalog.SupportsRead;
import org.apache.spark.sql.connector.catalog.TableCapability;
import org.apache.spark.sql.connector.read.Batch;
import org.apache.spark.sql.connector.read.InputPartition;
import org.apache.spark.sql.connector.read.PartitionReaderFactory;
import org.apache.spark.sql.connector.read.Scan;
import org.apache.spark.sql.connector.read.ScanBuilder;
import org.apache.spark.sql.connector.read.SupportsPushDownRequiredColumns;
import org.apache.spark.sql.execution.datasources.parquet.ParquetFileFormat;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;

/** Some files of a snapshot, as a layout reads them: with each row's file, and its number in that file. No query can name it. */
record NumberedRows(SnapshotTable table, List<SnapshotContents.File> files) implements SupportsRead {
    /** Spark's Parquet reader fills a column of this name with the rows' numbers. */
    static final String NUMBER = ParquetFileFormat.ROW_INDEX_TEMPORARY_COLUMN_NAME();

    static boolean canNumber(StructType table) {
        return Arrays.stream(table.fieldNames()).noneMatch(NUMBER::equalsIgnoreCase);
    }

    @Override
    public String name() {
        return table.name();
    }

    @Override
    @SuppressWarnings("deprecation")
    public StructType schema() {
        StructType own = table.schema();
        return own.add(HiddenColumn.VERSION.nameIn(own), HiddenColumn.VERSION.dataType(), false)
                .add(HiddenColumn.FILE.nameIn(own), HiddenColumn.FILE.dataType(), false)
                .add(NUMBER, DataTypes.LongType);
    }

    @Override
    public Set<TableCapability> capabilities() {
        return table.capabilities();
    }

    @Override
    public ScanBuilder newScanBuilder(CaseInsensitiveStringMap options) {
        var whole = new SnapshotScan.Builder(table, options);
        whole.pruneColumns(schema());
        return new SupportsPushDownRequiredColumns() {
            @Override
            public void pruneColumns(StructType required) {
                whole.pruneColumns(required);
            }

            @Override
            public Scan build() {
                return new SomeFilesScan(whole.build(), files);
            }
        };
    }

    private record SomeFilesScan(SnapshotScan whole, List<SnapshotContents.File> files) implements Scan, Batch {
        @Override
        public StructType readSchema() {
            return whole.readSchema();
        }

        @Override
        public String description() {
            return whole.description();
        }

        @Override
        public Batch toBatch() {
            return this;
        }

        @Override
        public InputPartition[] planInputPartitions() {
            return whole.partitionsOf(files);
        }

        @Override
        public PartitionReaderFactory createReaderFactory() {
            return whole.createReaderFactory();
        }
    }
}
