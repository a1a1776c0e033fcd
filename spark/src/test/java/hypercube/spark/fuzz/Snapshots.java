package hypercube.spark.fuzz;

import hypercube.spark.logical.DataFile;
import hypercube.spark.logical.FiledTable;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.GenericInternalRow;
import org.apache.spark.sql.catalyst.expressions.JoinedRow;
import org.apache.spark.sql.connector.catalog.SupportsRead;
import org.apache.spark.sql.connector.catalog.TableCapability;
import org.apache.spark.sql.connector.catalog.TableProvider;
import org.apache.spark.sql.connector.expressions.Transform;
import org.apache.spark.sql.connector.read.Batch;
import org.apache.spark.sql.connector.read.InputPartition;
import org.apache.spark.sql.connector.read.PartitionReader;
import org.apache.spark.sql.connector.read.PartitionReaderFactory;
import org.apache.spark.sql.connector.read.Scan;
import org.apache.spark.sql.connector.read.ScanBuilder;
import org.apache.spark.sql.connector.read.SupportsPushDownFilters;
import org.apache.spark.sql.connector.read.SupportsPushDownRequiredColumns;
import org.apache.spark.sql.sources.EqualTo;
import org.apache.spark.sql.sources.Filter;
import org.apache.spark.sql.sources.IsNotNull;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;

/**
 * A data source in memory that behaves as a load version's tables do: a table names its snapshot, and a scan reads only
 * some columns and skips some of the rows that its filters rule out. So two scans of one table may give different rows.
 */
public final class Snapshots implements TableProvider {
    private static final String NAME = "hypercube.snapshot";
    private static final Map<String, Snapshot> OPENING = new ConcurrentHashMap<>();

    /** Holds the query's rows in two splits, as a view of this name. */
    public static void define(SparkSession spark, String name, String sql) {
        hold(spark.sql(sql), 2).createOrReplaceTempView(name);
    }

    public static Dataset<Row> hold(Dataset<Row> table, int partitions) {
        return hold(table, partitions, (Runnable & Serializable) () -> {});
    }

    /** @param beforeEachSplit runs wherever a split is read, and so must be serialisable */
    public static Dataset<Row> hold(Dataset<Row> table, int partitions, Runnable beforeEachSplit) {
        var rows = List.of(table.queryExecution().executedPlan().executeCollect());
        String id = UUID.randomUUID().toString();
        return open(
                table.sparkSession(), new Snapshot(id, id, table.schema(), rows, null, partitions, beforeEachSplit));
    }

    /**
     * A version of a table that lies in files, so that its layout can be merged from that of another version.
     *
     * @param files by name, in the table's order
     */
    public static Dataset<Row> holdFiles(
            String name, Map<String, Dataset<Row>> files, int partitions, Runnable beforeEachSplit) {
        var rows = new ArrayList<InternalRow>();
        var listed = new ArrayList<DataFile>();
        files.forEach((file, table) -> {
            var own = List.of(table.queryExecution().executedPlan().executeCollect());
            rows.addAll(own);
            listed.add(new DataFile(file, own.size()));
        });
        Dataset<Row> any = files.values().iterator().next();
        String id = UUID.randomUUID().toString();
        return open(
                any.sparkSession(), new Snapshot(id, name, any.schema(), rows, listed, partitions, beforeEachSplit));
    }

    private static Dataset<Row> open(SparkSession spark, Snapshot snapshot) {
        OPENING.put(snapshot.id, snapshot);
        try {
            return spark.read()
                    .format(Snapshots.class.getName())
                    .option(NAME, snapshot.id)
                    .load();
        } finally {
            OPENING.remove(snapshot.id);
        }
    }

    @Override
    public StructType inferSchema(CaseInsensitiveStringMap options) {
        return OPENING.get(options.get(NAME)).schema;
    }

    @Override
    public SupportsRead getTable(StructType schema, Transform[] partitioning, Map<String, String> options) {
        return OPENING.get(options.get(NAME));
    }

    private record Snapshot(
            String id,
            String name,
            StructType schema,
            List<InternalRow> rows,
            List<DataFile> files,
            int partitions,
            Runnable beforeEachSplit)
            implements SupportsRead, FiledTable {
        @Override
        public Optional<List<DataFile>> dataFiles() {
            return Optional.ofNullable(files);
        }

        @Override
        public boolean isPublic() {
            return true;
        }

        @Override
        public Snapshot rowsIn(int[] wanted) {
            var numbered = new ArrayList<InternalRow>();
            for (int file : wanted) {
                long first =
                        files.stream().limit(file).mapToLong(DataFile::rows).sum();
                for (long row = 0; row < files.get(file).rows(); row++) {
                    numbered.add(new JoinedRow(
                            rows.get((int) (first + row)), new GenericInternalRow(new Object[] {file, row})));
                }
            }
            var columns = schema.add("_file", "int").add("_row", "long");
            return new Snapshot(
                    UUID.randomUUID().toString(), name, columns, numbered, null, partitions, beforeEachSplit);
        }

        @Override
        public Set<TableCapability> capabilities() {
            return Set.of(TableCapability.BATCH_READ);
        }

        @Override
        public Map<String, String> properties() {
            return Map.of(NAME, id, "hypercube.rows", String.valueOf(rows.size()));
        }

        @Override
        public ScanBuilder newScanBuilder(CaseInsensitiveStringMap options) {
            return new Builder(this);
        }

        @Override
        public String toString() {
            return name;
        }
    }

    private static final class Builder implements SupportsPushDownFilters, SupportsPushDownRequiredColumns {
        private final Snapshot snapshot;
        private StructType columns;
        private Filter[] filters = {};

        Builder(Snapshot snapshot) {
            this.snapshot = snapshot;
            this.columns = snapshot.schema;
        }

        @Override
        public Filter[] pushFilters(Filter[] filters) {
            return this.filters = filters;
        }

        @Override
        public Filter[] pushedFilters() {
            return filters;
        }

        @Override
        public void pruneColumns(StructType required) {
            columns = new StructType(
                    Stream.of(required.fieldNames()).map(snapshot.schema::apply).toArray(StructField[]::new));
        }

        @Override
        public Scan build() {
            return new Reading(snapshot, columns, List.of(filters));
        }
    }

    private record Reading(Snapshot snapshot, StructType readSchema, List<Filter> filters) implements Scan, Batch {
        @Override
        public Batch toBatch() {
            return this;
        }

        @Override
        public InputPartition[] planInputPartitions() {
            var rows = snapshot.rows.stream()
                    .filter(this::mayMatch)
                    .map(this::project)
                    .toList();
            int parts = snapshot.partitions;
            return IntStream.range(0, parts)
                    .mapToObj(i ->
                            new Part(List.copyOf(rows.subList(i * rows.size() / parts, (i + 1) * rows.size() / parts))))
                    .toArray(InputPartition[]::new);
        }

        @Override
        public PartitionReaderFactory createReaderFactory() {
            Runnable before = snapshot.beforeEachSplit;
            return part -> {
                before.run();
                return new Reader(((Part) part).rows.iterator());
            };
        }

        private boolean mayMatch(InternalRow row) {
            return filters.stream()
                    .allMatch(filter ->
                            filter instanceof EqualTo equal && equal.attribute().equals("tag")
                                    ? equal.value().equals(value(row, "tag"))
                                    : !(filter instanceof IsNotNull known
                                            && snapshot.schema
                                                    .getFieldIndex(known.attribute())
                                                    .isDefined()
                                            && value(row, known.attribute()) == null));
        }

        private InternalRow project(InternalRow row) {
            return new GenericInternalRow(Stream.of(readSchema.fieldNames())
                    .map(name -> value(row, name))
                    .toArray());
        }

        private Object value(InternalRow row, String column) {
            return row.get(
                    snapshot.schema.fieldIndex(column),
                    snapshot.schema.apply(column).dataType());
        }
    }

    private record Part(List<InternalRow> rows) implements InputPartition {}

    private record Reader(Iterator<InternalRow> rows) implements PartitionReader<InternalRow> {
        @Override
        public boolean next() {
            return rows.hasNext();
        }

        @Override
        public InternalRow get() {
            return rows.next();
        }

        @Override
        public void close() {}
    }
}
