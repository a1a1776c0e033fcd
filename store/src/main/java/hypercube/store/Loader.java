package hypercube.store;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import hypercube.store.disk.StoreDisk;
import hypercube.store.error.CodedException;
import hypercube.store.error.ErrorCode;
import hypercube.store.input.FileListing;
import hypercube.store.input.InputSchema;
import hypercube.store.input.LoadInput;
import hypercube.store.input.ReadErrorClassifier;
import hypercube.store.table.DataFileWriter;
import hypercube.store.table.SnapshotContents;
import hypercube.store.table.SnapshotMetadata;
import hypercube.store.version.Leases;
import hypercube.store.version.LoadTransaction;
import hypercube.store.version.LoadVersion;
import hypercube.store.version.Snapshot;
import hypercube.store.version.VersionHistory;
import hypercube.store.version.VersionPin;
import hypercube.store.version.VersionPins;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.sql.SparkSession;

/**
 * Runs a load: it checks the input, writes and syncs the files, holds them against the input, and then publishes them on
 * top of the latest version. A load that loses the race for a number keeps its files and builds on the winner.
 */
record Loader(StoreDisk disk, VersionHistory history, Leases leases, VersionPins pins, SnapshotMetadata snapshots) {
    private static final int MOST_RACES_LOST = 1000;

    /** What makes values come back exactly, whatever the caller's session says. */
    private static final Map<String, String> SETTINGS = Map.of(
            "spark.sql.caseSensitive", "false",
            "spark.sql.session.timeZone", "UTC",
            "spark.sql.legacy.parquet.nanosAsLong", "true",
            "spark.sql.parquet.outputTimestampType", "TIMESTAMP_MICROS",
            "spark.sql.parquet.datetimeRebaseModeInWrite", "CORRECTED",
            "spark.sql.parquet.fieldId.write.enabled", "false",
            "spark.sql.parquet.writeLegacyFormat", "false");

    /** A table's next snapshot depends on nothing else in the version before, so it can survive a lost race. */
    private record Change(String table, Optional<Snapshot> appendedTo) {}

    LoadVersion load(SparkSession caller, LoadSpec load, Consumer<LoadedTable> report) throws IOException {
        Optional<LoadVersion> repeated = repeated(load);
        if (repeated.isPresent()) {
            return repeated.get();
        }
        SparkSession spark = caller.newSession();
        SETTINGS.forEach(spark.conf()::set);
        try {
            Map<String, LoadInput> inputs = read(spark, load);
            try (LoadTransaction transaction = new LoadTransaction(disk, history, leases)) {
                Map<String, SnapshotContents> written = new TreeMap<>();
                for (var input : inputs.entrySet()) {
                    LoadInput rows = input.getValue();
                    written.put(
                            input.getKey(),
                            DataFileWriter.write(rows.rows(), rows.bytes(), disk, transaction.folder()));
                }
                inputs.forEach((table, input) -> input.verify(written.get(table).rows()));
                List<LoadedTable> tables = new ArrayList<>();
                inputs.forEach((table, input) -> tables.add(new LoadedTable(
                        table, written.get(table).rows(), written.get(table).schema(), input.notes())));
                LoadVersion version = publish(load, written, transaction);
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

    private Map<String, LoadInput> read(SparkSession spark, LoadSpec load) throws IOException {
        Configuration hadoop = spark.sessionState().newHadoopConf();
        Map<String, List<FileListing>> listings = load.sources().stream()
                .collect(groupingBy(LoadSpec.Source::table, mapping(source -> source.list(hadoop), toList())));
        Map<String, LoadInput> inputs = new TreeMap<>();
        try (VersionPin latest = pins.pinLatest().orElse(null)) {
            for (String table : listings.keySet()) {
                Optional<Snapshot> old = appendedTo(load, table, latest);
                Optional<InputSchema> columns =
                        old.isPresent() ? Optional.of(columnsOf(table, old.get())) : Optional.empty();
                inputs.put(table, LoadInput.read(spark, listings.get(table), columns, load.csv()));
            }
        }
        for (String column : load.csv().types().fieldNames()) {
            if (inputs.values().stream().noneMatch(input -> input.hasCsvColumn(column))) {
                throw new CodedException(
                        ErrorCode.BAD_OPTION,
                        "A type is given for the column %s, which no CSV file of the load has.".formatted(column));
            }
        }
        return inputs;
    }

    private LoadVersion publish(LoadSpec load, Map<String, SnapshotContents> written, LoadTransaction transaction)
            throws IOException {
        Map<Change, Snapshot> built = new HashMap<>();
        for (int lost = 0; lost < MOST_RACES_LOST; lost++) {
            try (VersionPin base = pins.pinLatest().orElse(null)) {
                Optional<LoadVersion> repeated = repeated(load);
                if (repeated.isPresent()) {
                    return repeated.get();
                }
                SortedMap<String, Snapshot> tables =
                        new TreeMap<>(base == null ? Map.of() : base.version().tables());
                for (String table : written.keySet()) {
                    Change change = new Change(table, appendedTo(load, table, base));
                    if (!built.containsKey(change)) {
                        built.put(change, snapshots.write(transaction.folder(), apply(change, written.get(table))));
                    }
                    tables.put(table, built.get(change));
                }
                long number = base == null ? 1 : base.version().number() + 1;
                Instant now = Instant.now().truncatedTo(ChronoUnit.MILLIS);
                LoadVersion version = new LoadVersion(number, transaction.id(), now, load.key(), tables);
                if (transaction.publish(version)) {
                    return version;
                }
            }
        }
        throw new CodedException(ErrorCode.LIMIT_REACHED, "Too many loads are racing; try again later.");
    }

    private Optional<LoadVersion> repeated(LoadSpec load) throws IOException {
        return load.key().isPresent() ? history.withKey(load.key().get()) : Optional.empty();
    }

    private SnapshotContents apply(Change change, SnapshotContents written) throws IOException {
        if (change.appendedTo.isEmpty()) {
            return written;
        }
        // A rival may have replaced the table since the input was checked.
        columnsOf(change.table, change.appendedTo.get())
                .requireIn(new InputSchema("the appended files", written.schema()));
        return snapshots.read(change.appendedTo.get()).followedBy(written);
    }

    private InputSchema columnsOf(String table, Snapshot snapshot) throws IOException {
        return new InputSchema("the table " + table, snapshots.read(snapshot).schema());
    }

    /** @param base null before the first version */
    private static Optional<Snapshot> appendedTo(LoadSpec load, String table, VersionPin base) {
        return Optional.ofNullable(base)
                .filter(pin -> load.mode() == LoadSpec.Mode.APPEND)
                .map(pin -> pin.version().tables().get(table));
    }
}
