package hypercube.store;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import hypercube.store.disk.Disk;
import hypercube.store.error.CodedException;
import hypercube.store.error.ErrorCode;
import hypercube.store.input.Columns;
import hypercube.store.input.Input;
import hypercube.store.input.Unreadable;
import hypercube.store.table.Contents;
import hypercube.store.table.FileWriter;
import hypercube.store.table.Snapshots;
import hypercube.store.version.Draft;
import hypercube.store.version.History;
import hypercube.store.version.Hold;
import hypercube.store.version.Holds;
import hypercube.store.version.Leases;
import hypercube.store.version.Snapshot;
import hypercube.store.version.Version;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.spark.sql.SparkSession;

/**
 * The way of a load: check the input, write and sync its files, then publish them on top of the latest version. A load
 * that loses the race for a number keeps its files and builds on the winner.
 */
record Loader(Disk disk, History history, Leases leases, Holds holds, Snapshots snapshots) {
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

    Version load(SparkSession caller, Load load) throws IOException {
        Optional<Version> repeated = repeated(load);
        if (repeated.isPresent()) {
            return repeated.get();
        }
        SparkSession spark = caller.newSession();
        SETTINGS.forEach(spark.conf()::set);
        try {
            Map<String, Input> inputs = read(spark, load);
            try (Draft draft = new Draft(disk, history, leases)) {
                Map<String, Contents> written = new TreeMap<>();
                for (var input : inputs.entrySet()) {
                    Input rows = input.getValue();
                    written.put(input.getKey(), FileWriter.write(rows.rows(), rows.bytes(), disk, draft.folder()));
                }
                return publish(load, written, draft);
            }
        } catch (Exception failure) { // Spark throws checked exceptions undeclared.
            Optional<CodedException> coded = CodedException.in(failure).or(() -> Unreadable.in(failure));
            if (coded.isPresent()) {
                throw coded.get();
            }
            throw failure;
        }
    }

    private Map<String, Input> read(SparkSession spark, Load load) throws IOException {
        Map<String, List<String>> paths =
                load.sources().stream().collect(groupingBy(Load.Source::table, mapping(Load.Source::path, toList())));
        Map<String, Input> inputs = new TreeMap<>();
        try (Hold latest = holds.holdLatest().orElse(null)) {
            for (String table : paths.keySet()) {
                Optional<Columns> columns = appendedTo(load, table, latest).map(old -> columnsOf(table, old));
                inputs.put(table, Input.read(spark, paths.get(table), columns));
            }
        }
        return inputs;
    }

    private Version publish(Load load, Map<String, Contents> written, Draft draft) throws IOException {
        for (int lost = 0; lost < MOST_RACES_LOST; lost++) {
            try (Hold base = holds.holdLatest().orElse(null)) {
                Optional<Version> repeated = repeated(load);
                if (repeated.isPresent()) {
                    return repeated.get();
                }
                SortedMap<String, Snapshot> tables =
                        new TreeMap<>(base == null ? Map.of() : base.version().tables());
                for (String table : written.keySet()) {
                    Contents contents = written.get(table);
                    Optional<Contents> old = appendedTo(load, table, base);
                    if (old.isPresent()) {
                        // A rival may have replaced the table since the input was checked.
                        columnsOf(table, old.get()).requireIn(new Columns("the appended files", contents.schema()));
                        contents = old.get().followedBy(contents);
                    }
                    tables.put(table, snapshots.write(draft.folder(), contents));
                }
                long number = base == null ? 1 : base.version().number() + 1;
                Instant now = Instant.now().truncatedTo(ChronoUnit.MILLIS);
                Version version = new Version(number, draft.id(), now, load.key(), tables);
                if (draft.publish(version)) {
                    return version;
                }
            }
        }
        throw new CodedException(ErrorCode.LIMIT_REACHED, "Too many loads are racing; try again later.");
    }

    private Optional<Version> repeated(Load load) throws IOException {
        return load.key().isPresent() ? history.withKey(load.key().get()) : Optional.empty();
    }

    /** @param base null before the first version */
    private Optional<Contents> appendedTo(Load load, String table, Hold base) throws IOException {
        if (load.mode() == Load.Mode.REPLACE
                || base == null
                || !base.version().tables().containsKey(table)) {
            return Optional.empty();
        }
        return Optional.of(snapshots.read(base.version().tables().get(table)));
    }

    private static Columns columnsOf(String table, Contents contents) {
        return new Columns("the table " + table, contents.schema());
    }
}
