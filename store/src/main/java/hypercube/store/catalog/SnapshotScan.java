package hypercube.store.catalog;

import hypercube.store.table.DecodedSizes;
import hypercube.store.table.SnapshotContents;
import hypercube.store.table.SnapshotMetadata;
import hypercube.store.table.SplitPlanner;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.spark.paths.SparkPath;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.sql.catalyst.util.QuotingUtils;
import org.apache.spark.sql.connector.expressions.filter.Predicate;
import org.apache.spark.sql.connector.read.Batch;
import org.apache.spark.sql.connector.read.InputPartition;
import org.apache.spark.sql.connector.read.PartitionReaderFactory;
import org.apache.spark.sql.connector.read.Scan;
import org.apache.spark.sql.connector.read.Statistics;
import org.apache.spark.sql.connector.read.SupportsPushDownRequiredColumns;
import org.apache.spark.sql.connector.read.SupportsReportStatistics;
import org.apache.spark.sql.execution.datasources.FilePartition;
import org.apache.spark.sql.execution.datasources.PartitionedFile;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.sql.internal.connector.SupportsPushDownCatalystFilters;
import org.apache.spark.sql.sources.Filter;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import scala.collection.immutable.Map$;
import scala.collection.immutable.Seq;
import scala.jdk.javaapi.CollectionConverters;

/**
 * Reads a snapshot: Iceberg's metadata says which files, so nothing is listed, and Spark's own vectorised Parquet reader
 * decodes them.
 *
 * @param hints filters by which the reader may skip files and row groups; Spark tests the rows again
 */
record SnapshotScan(SnapshotTable table, StructType readSchema, List<Filter> hints)
        implements Scan, Batch, SupportsReportStatistics {
    static final class Builder implements SupportsPushDownRequiredColumns, SupportsPushDownCatalystFilters {
        private final SnapshotTable table;
        private StructType columns;
        private List<Filter> hints = List.of();

        Builder(SnapshotTable table) {
            this.table = table;
            this.columns = table.schema();
        }

        @Override
        public void pruneColumns(StructType required) {
            columns = required;
        }

        /** Spark tests every condition again, the simple ones first. */
        @Override
        public Seq<Expression> pushFilters(Seq<Expression> conditions) {
            List<Expression> inOrder = new ArrayList<>();
            List<Expression> complex = new ArrayList<>();
            List<Filter> filters = new ArrayList<>();
            for (Expression condition : CollectionConverters.asJava(conditions)) {
                Optional<Filter> filter = ZonelessFilters.of(condition);
                filter.ifPresent(filters::add);
                (filter.isPresent() ? inOrder : complex).add(condition);
            }
            hints = hintsAmong(filters);
            inOrder.addAll(complex);
            return CollectionConverters.asScala(inOrder).toSeq();
        }

        /**
         * Parquet tells -0.0 from 0.0 and SQL does not, so floating-point columns give no hints. Nor does a table with a file
         * that has been without checksums, since damage to its statistics would skip rows unnoticed.
         */
        private List<Filter> hintsAmong(List<Filter> filters) {
            if (!table.contents().files().stream()
                    .allMatch(table.store().snapshots().verifier()::hasChecksumsFromItsLoad)) {
                return List.of();
            }
            Set<String> exact = Arrays.stream(table.schema().fields())
                    .filter(field ->
                            field.dataType() != DataTypes.DoubleType && field.dataType() != DataTypes.FloatType)
                    .map(StructField::name)
                    .map(QuotingUtils::quoteIfNeeded)
                    .collect(Collectors.toSet());
            return filters.stream()
                    .filter(filter -> exact.containsAll(List.of(filter.references())))
                    .toList();
        }

        /** Spark only logs these. A plan shows the hints in the scan's description. */
        @Override
        public Predicate[] pushedFilters() {
            return new Predicate[0];
        }

        @Override
        public Scan build() {
            return new SnapshotScan(table, columns, hints);
        }
    }

    private record Size(OptionalLong sizeInBytes, OptionalLong numRows) implements Statistics {}

    @Override
    public Statistics estimateStatistics() {
        long rows = files().stream().mapToLong(SnapshotContents.File::rows).sum();
        long guessed = rows * Math.max(1, readSchema.defaultSize());
        boolean mayBeBroadcast = rows <= SQLConf.get().autoBroadcastJoinThreshold() / Long.BYTES;
        return new Size(
                OptionalLong.of(mayBeBroadcast ? Math.max(guessed, wideBytes()) : guessed), OptionalLong.of(rows));
    }

    /** What the columns of no fixed width take. Spark would guess 20 bytes for a string, and one element for an array. */
    private long wideBytes() {
        Set<String> wide = Arrays.stream(readSchema.fields())
                .filter(field -> !UnsafeRow.isMutable(field.dataType()))
                .map(field -> field.name().toLowerCase(Locale.ROOT))
                .collect(Collectors.toSet());
        long bytes = 0;
        for (SnapshotContents.File file : wide.isEmpty() ? List.<SnapshotContents.File>of() : files()) {
            OptionalLong own = DecodedSizes.of(
                    table.store().snapshots().pathOf(file),
                    wide,
                    SparkSession.active().sessionState()::newHadoopConf);
            if (own.isEmpty()) {
                return SQLConf.get().defaultSizeInBytes();
            }
            bytes += own.getAsLong();
        }
        return bytes;
    }

    @Override
    public String description() {
        return table.name() + " " + hints;
    }

    @Override
    public Batch toBatch() {
        return this;
    }

    @Override
    public InputPartition[] planInputPartitions() {
        int cores = SparkSession.active().sparkContext().defaultParallelism();
        List<SnapshotContents.File> files = files();
        table.store().onDisk(() -> {
            table.store().snapshots().verifier().requireSound(files, table.schema());
            return null;
        });
        var tasks = SplitPlanner.of(files, cores, SQLConf.get().filesMaxPartitionBytes());
        InputPartition[] partitions = new InputPartition[tasks.size()];
        Arrays.setAll(partitions, index -> table.store().onDisk(() -> partition(index, tasks.get(index))));
        return partitions;
    }

    private List<SnapshotContents.File> files() {
        return table.contents().files().stream()
                .filter(file -> hints.stream().allMatch(file.bounds()::mayPass))
                .toList();
    }

    private FilePartition partition(int index, List<SplitPlanner.RowGroupRange> ranges) throws IOException {
        SnapshotMetadata snapshots = table.store().snapshots();
        List<PartitionedFile> files = new ArrayList<>();
        for (SplitPlanner.RowGroupRange range : ranges) {
            files.add(new PartitionedFile(
                    InternalRow.empty(),
                    SparkPath.fromPath(snapshots.pathOf(range.file())),
                    range.start(),
                    range.end() - range.start(),
                    snapshots.hostsOf(range.file()),
                    0,
                    range.file().bytes(),
                    Map$.MODULE$.empty()));
        }
        return new FilePartition(index, files.toArray(PartitionedFile[]::new));
    }

    @Override
    public PartitionReaderFactory createReaderFactory() {
        return new DamageReportingReaders(ParquetReaderFactories.of(
                SparkSession.active(), table.schema(), readSchema, hints.toArray(Filter[]::new)));
    }
}
