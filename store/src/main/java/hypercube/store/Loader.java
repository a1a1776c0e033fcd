package hypercube.store;

import static java.util.stream.Collectors.collectingAndThen;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.store.input.FileListing;
import hypercube.store.input.InputSchema;
import hypercube.store.input.LoadInput;
import hypercube.store.input.ReadErrorClassifier;
import hypercube.store.input.StoredColumns;
import hypercube.store.table.DataFileWriter;
import hypercube.store.table.DecimalRescaler;
import hypercube.store.table.SnapshotContents;
import hypercube.store.table.TableTraits;
import hypercube.store.version.LoadTransaction;
import hypercube.store.version.LoadVersion;
import hypercube.store.version.Snapshot;
import hypercube.store.version.VersionPin;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.internal.SQLConf;

/**
 * Runs a load: it checks the input, writes and syncs the files, holds them against the input, and then publishes them on
 * top of the latest version. A load that loses the race for a number keeps its files and builds on the winner.
 */
record Loader(VersionPublisher publisher) {
    /** What makes values come back exactly, whatever the caller's session says. */
    private static final Map<String, String> SETTINGS = Map.of(
            "spark.sql.caseSensitive", "false",
            "spark.sql.session.timeZone", "UTC",
            "spark.sql.legacy.parquet.nanosAsLong", "true");

    private static final int FEW_TASKS = 64;
    private static final long BYTES_WORTH_A_TASK = 4 << 20;

    LoadVersion load(SparkSession caller, LoadSpec load, Consumer<LoadedTable> report) throws IOException {
        Optional<Receipt> repeated = publisher.check(load.conditions());
        if (repeated.isPresent()) {
            return repeated.get().version();
        }
        SparkSession spark = caller.newSession();
        SETTINGS.forEach(spark.conf()::set);
        DataFileWriter.SETTINGS.forEach(spark.conf()::set);
        try {
            Map<String, LoadInput> inputs = read(spark, load);
            try (LoadTransaction transaction = publisher.begin()) {
                Map<String, SnapshotContents> written = new TreeMap<>();
                for (var input : inputs.entrySet()) {
                    LoadInput rows = input.getValue();
                    limitTasks(spark, rows.bytes());
                    written.put(
                            input.getKey(),
                            DataFileWriter.write(rows.rows(), rows.bytes(), publisher.disk(), transaction.folder()));
                }
                inputs.forEach((table, input) -> input.verify(written.get(table).rows()));
                List<LoadedTable> tables = new ArrayList<>();
                inputs.forEach((table, input) -> tables.add(new LoadedTable(
                        table, written.get(table).rows(), written.get(table).schema(), input.notes())));
                LoadVersion version = publish(spark, load, written, transaction);
                if (version.load().equals(transaction.id())) {
                    tables.forEach(report);
                }
                return version;
            }
        } catch (Exception failure) { // Spark throws checked exceptions undeclared.
            Optional<CodedException> coded = CodedException.in(failure).or(() -> ReadErrorClassifier.in(failure));
            if (coded.isPresent()) {
                throw coded.get();
            }
            throw failure;
        }
    }

    /** Each task writes a file. On a large cluster Spark would give each of a day's small files a task of its own. */
    private static void limitTasks(SparkSession spark, long inputBytes) {
        long worthwhile = Math.max(FEW_TASKS, inputBytes / BYTES_WORTH_A_TASK);
        if (worthwhile < spark.sparkContext().defaultParallelism()) {
            spark.conf().set(SQLConf.FILES_MIN_PARTITION_NUM().key(), worthwhile);
        } else {
            spark.conf().unset(SQLConf.FILES_MIN_PARTITION_NUM().key());
        }
    }

    private Map<String, LoadInput> read(SparkSession spark, LoadSpec load) throws IOException {
        Configuration hadoop = spark.sessionState().newHadoopConf();
        Map<String, List<FileListing>> listings = load.sources().stream()
                .collect(groupingBy(
                        LoadSpec.Source::table,
                        collectingAndThen(toList(), sources -> LoadSpec.Source.list(sources, hadoop))));
        Map<String, LoadInput> inputs = new TreeMap<>();
        try (VersionPin latest = publisher.pins().pinLatest().orElse(null)) {
            for (String table : listings.keySet()) {
                Map<String, Snapshot> tables =
                        latest == null ? Map.of() : latest.version().tables();
                Optional<SnapshotContents> old = appendedTo(load, table, tables);
                Optional<InputSchema> columns = old.map(contents -> columnsOf(load, table, contents));
                inputs.put(
                        table,
                        LoadInput.read(
                                spark,
                                listings.get(table),
                                columns,
                                () -> namesIn(tables.get(table)),
                                stored(old),
                                load.csv()));
            }
        }
        for (String column : load.csv().types().fieldNames()) {
            if (inputs.values().stream().noneMatch(input -> input.readsFromText(column))) {
                throw new CodedException(
                        ErrorCode.BAD_OPTION,
                        "A type is given for the column %s, which no CSV file of the load has.".formatted(column));
            }
        }
        return inputs;
    }

    /** None if there is no such table or it cannot be read, since a load is how a damaged table is replaced. */
    private List<String> namesIn(Snapshot table) {
        try {
            return table == null
                    ? List.of()
                    : List.of(publisher.snapshots().read(table).schema().fieldNames());
        } catch (IOException | CodedException damaged) {
            return List.of();
        }
    }

    private StoredColumns stored(Optional<SnapshotContents> table) {
        return new StoredColumns(
                table.map(SnapshotContents::files).orElse(List.of()).stream()
                        .filter(file -> file.rows() > 0)
                        .map(file -> publisher.disk().path(file.name()))
                        .toList(),
                publisher.disk().hadoop());
    }

    private LoadVersion publish(
            SparkSession spark, LoadSpec load, Map<String, SnapshotContents> written, LoadTransaction transaction)
            throws IOException {
        var rescaler = new DecimalRescaler(spark, publisher.snapshots(), publisher.disk(), transaction.folder());
        VersionPublisher.Revision revision = (tables, number) -> {
            for (String table : written.keySet()) {
                SnapshotContents own = written.get(table);
                Optional<SnapshotContents> old = appendedTo(load, table, tables);
                SnapshotContents whole = old.isEmpty()
                        ? own.with(own.traits().madeIn(number))
                        : append(load, table, old.get(), own, rescaler);
                tables.put(table, publisher.write(transaction, whole, old.map(any -> tables.get(table)), number));
            }
            return true;
        };
        return publisher
                .publish(transaction, written.keySet(), load.conditions(), revision)
                .orElseThrow()
                .version();
    }

    /** A rival may have changed the table's columns since the input was checked. */
    private static SnapshotContents append(
            LoadSpec load, String table, SnapshotContents old, SnapshotContents written, DecimalRescaler rescaler)
            throws IOException {
        InputSchema before = columnsOf(load, table, old);
        InputSchema files = new InputSchema("the appended files", written.schema());
        InputSchema after = before.admitting(files);
        after.requireIn(files);
        return new SnapshotContents(
                        after.schema(),
                        rescaler.filesOf(old, after.schema()),
                        old.traits().widening(after.widerThanIn(before)))
                .followedBy(written.files());
    }

    private static InputSchema columnsOf(LoadSpec load, String table, SnapshotContents old) {
        return new InputSchema("the table " + table, old.schema(), load.mode() == LoadSpec.Mode.EVOLVE);
    }

    private Optional<SnapshotContents> appendedTo(LoadSpec load, String table, Map<String, Snapshot> tables)
            throws IOException {
        if (load.mode() == LoadSpec.Mode.REPLACE || !tables.containsKey(table)) {
            return Optional.empty();
        }
        SnapshotContents old = publisher.snapshots().read(tables.get(table));
        if (old.traits().kind() != TableTraits.Kind.TABLE) {
            throw new CodedException(
                    ErrorCode.SCHEMA_MISMATCH,
                    "%s is a %s, so nothing can be appended to it."
                            .formatted(table, old.traits().kind()));
        }
        return Optional.of(old);
    }
}
