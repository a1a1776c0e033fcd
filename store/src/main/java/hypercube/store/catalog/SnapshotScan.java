package hypercube.store.catalog;

import hypercube.store.table.ColumnBounds;
import hypercube.store.table.DecodedSizes;
import hypercube.store.table.FilePartitions;
import hypercube.store.table.FileSlice;
import hypercube.store.table.ParquetReaderFactories;
import hypercube.store.table.SnapshotContents;
import hypercube.store.table.SplitPlanner;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.commons.codec.digest.DigestUtils;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.GenericInternalRow;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.sql.catalyst.util.QuotingUtils;
import org.apache.spark.sql.connector.expressions.NamedReference;
import org.apache.spark.sql.connector.expressions.filter.Predicate;
import org.apache.spark.sql.connector.read.Batch;
import org.apache.spark.sql.connector.read.InputPartition;
import org.apache.spark.sql.connector.read.PartitionReaderFactory;
import org.apache.spark.sql.connector.read.Scan;
import org.apache.spark.sql.connector.read.Statistics;
import org.apache.spark.sql.connector.read.SupportsPushDownRequiredColumns;
import org.apache.spark.sql.connector.read.SupportsReportStatistics;
import org.apache.spark.sql.connector.read.colstats.ColumnStatistics;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.sql.internal.connector.SupportsMetadata;
import org.apache.spark.sql.internal.connector.SupportsPushDownCatalystFilters;
import org.apache.spark.sql.sources.Filter;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import scala.collection.immutable.Map$;
import scala.collection.immutable.Seq;
import scala.jdk.javaapi.CollectionConverters;

/**
 * Reads a snapshot: Iceberg's metadata says which files, so nothing is listed, and Spark's own vectorised Parquet reader
 * decodes them.
 *
 * @param hints filters by which the reader may skip files and row groups; Spark tests the rows again
 * @param describes whether the join has asked for its files' extremes and digest, which Spark has no use for
 */
record SnapshotScan(SnapshotTable table, StructType readSchema, List<Filter> hints, boolean describes)
        implements Scan, Batch, SupportsReportStatistics, SupportsMetadata {
    static final class Builder implements SupportsPushDownRequiredColumns, SupportsPushDownCatalystFilters {
        private final SnapshotTable table;
        private final boolean describes;
        private StructType columns;
        private List<Filter> hints = List.of();

        Builder(SnapshotTable table, CaseInsensitiveStringMap options) {
            this.describes = options.getBoolean("hypercube.describe", false);
            this.table = table;
            this.columns = table.schema();
        }

        @Override
        public void pruneColumns(StructType required) {
            // The reader gives the hidden columns last.
            columns = new StructType(Arrays.stream(required.fields())
                    .sorted(Comparator.comparing(field -> table.hides(field.name())))
                    .toArray(StructField[]::new));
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
            Set<String> exact = new HashSet<>(Set.of(HiddenColumn.VERSION.nameIn(table.schema())));
            if (areBoundsSound(table)) {
                Arrays.stream(table.schema().fields())
                        .filter(field ->
                                field.dataType() != DataTypes.DoubleType && field.dataType() != DataTypes.FloatType)
                        .forEach(field -> exact.add(QuotingUtils.quoteIfNeeded(field.name())));
            }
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
        public SnapshotScan build() {
            return new SnapshotScan(table, columns, hints, describes);
        }
    }

    private static boolean areBoundsSound(SnapshotTable table) {
        return table.contents().files().stream()
                .allMatch(table.store().snapshots().verifier()::hasChecksumsFromItsLoad);
    }

    private record Size(
            OptionalLong sizeInBytes, OptionalLong numRows, Map<NamedReference, ColumnStatistics> columnStats)
            implements Statistics {}

    @Override
    public Statistics estimateStatistics() {
        if (describes) {
            return new Size(
                    OptionalLong.empty(),
                    OptionalLong.empty(),
                    ScannedExtremes.of(areBoundsSound(table) ? slices() : List.of()));
        }
        long rows = slices().stream().mapToLong(FileSlice::rows).sum();
        long guessed = rows * Math.max(1, readSchema.defaultSize());
        boolean mayBeBroadcast = rows <= SQLConf.get().autoBroadcastJoinThreshold() / Long.BYTES;
        return new Size(
                OptionalLong.of(mayBeBroadcast ? Math.max(guessed, wideBytes()) : guessed),
                OptionalLong.of(rows),
                Map.of());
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
                    SparkSession.active().sparkContext()::hadoopConfiguration);
            if (own.isEmpty()) {
                return SQLConf.get().defaultSizeInBytes();
            }
            bytes += own.getAsLong();
        }
        return bytes;
    }

    /** A file never changes, so equal digests mean equal rows. */
    @Override
    public scala.collection.immutable.Map<String, String> getMetaData() {
        if (!describes) {
            return Map$.MODULE$.empty();
        }
        String names =
                files().stream().map(SnapshotContents.File::name).sorted().collect(Collectors.joining("\n"));
        return new scala.collection.immutable.Map.Map1<>("hypercube.files", DigestUtils.sha256Hex(names));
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
        return partitionsOf(files());
    }

    InputPartition[] partitionsOf(List<SnapshotContents.File> files) {
        int cores = SparkSession.active().sparkContext().defaultParallelism();
        Set<String> unchecked =
                table.store().onDisk(() -> table.store().snapshots().verifier().requireSound(files, table.schema()));
        List<FileSlice> slices = slicesOf(files);
        boolean readsVersions = hiddenColumns().exists(column -> column.name().endsWith(HiddenColumn.VERSION.name()));
        var tasks = SplitPlanner.of(
                readsVersions ? slices : FileSlice.joined(slices),
                cores,
                SQLConf.get().filesMaxPartitionBytes());
        InputPartition[] partitions = new InputPartition[tasks.size()];
        var described = new FilePartitions(table.store().snapshots(), hiddenValues(), unchecked);
        Arrays.setAll(partitions, index -> table.store().onDisk(() -> described.of(index, tasks.get(index))));
        return partitions;
    }

    /** The files that may have a row which passes the hints. */
    List<SnapshotContents.File> files() {
        return slices().stream()
                .map(FileSlice::file)
                .collect(Collectors.toMap(
                        SnapshotContents.File::name, file -> file, (first, same) -> first, LinkedHashMap::new))
                .values()
                .stream()
                .toList();
    }

    private List<FileSlice> slices() {
        return slicesOf(table.contents().files());
    }

    /** Those of the files' slices that may have such a row. */
    private List<FileSlice> slicesOf(List<SnapshotContents.File> files) {
        String version = HiddenColumn.VERSION.nameIn(table.schema());
        List<Filter> ofVersion = hints.stream()
                .filter(hint -> List.of(hint.references()).contains(version))
                .toList();
        return files.stream()
                .flatMap(file -> file.slices().stream())
                .filter(slice -> hints.stream().allMatch(slice.bounds()::mayPass))
                .filter(slice -> ofVersion.stream()
                        .allMatch(hint -> ColumnBounds.constant(version, table.versionOf(slice))
                                .mayPass(hint)))
                .toList();
    }

    private StructType columnsThat(java.util.function.Predicate<String> pass) {
        return new StructType(Arrays.stream(readSchema.fields())
                .filter(field -> pass.test(field.name()))
                .toArray(StructField[]::new));
    }

    private StructType hiddenColumns() {
        return columnsThat(table::hides);
    }

    private Function<FileSlice, InternalRow> hiddenValues() {
        StructType hidden = hiddenColumns();
        if (hidden.isEmpty()) {
            return slice -> InternalRow.empty();
        }
        Map<String, Integer> numbers = new HashMap<>();
        table.contents().files().forEach(file -> numbers.put(file.name(), numbers.size()));
        return slice -> new GenericInternalRow(Arrays.stream(hidden.fieldNames())
                .map(name -> name.endsWith(HiddenColumn.FILE.name())
                        ? (Object) numbers.get(slice.file().name())
                        : (Object) table.versionOf(slice))
                .toArray());
    }

    @Override
    public PartitionReaderFactory createReaderFactory() {
        // Parquet would cut a constant down to the narrower type of an older file.
        Set<String> unfit = new HashSet<>(List.of(HiddenColumn.VERSION.nameIn(table.schema())));
        table.contents().traits().widened().forEach(column -> unfit.add(QuotingUtils.quoteIfNeeded(column)));
        Filter[] filters = hints.stream()
                .filter(hint -> Collections.disjoint(unfit, List.of(hint.references())))
                .toArray(Filter[]::new);
        return ParquetReaderFactories.of(
                SparkSession.active(),
                table.store().snapshots().areOnHdfs(),
                table.schema(),
                columnsThat(name -> !table.hides(name)),
                hiddenColumns(),
                filters);
    }
}
