package hypercube.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.spark.HypercubeExtension;
import hypercube.store.catalog.OneVersionExtension;
import hypercube.store.catalog.VersionCatalog;
import hypercube.store.disk.StoreDisk;
import hypercube.store.version.LoadVersion;
import hypercube.store.version.Snapshot;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.hadoop.HadoopFileIO;
import org.apache.iceberg.spark.source.SparkTable;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.classic.Dataset;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.junit.jupiter.api.function.Executable;
import scala.Option;

/** A store, a session that queries it, and a folder for the files to load. */
record Fixture(Path folder, StoreDisk disk, Store store, SparkSession spark) {
    static final SparkSession SPARK = SparkSession.builder()
            .master("local[2]")
            .config("spark.ui.enabled", false)
            .config("spark.driver.host", "127.0.0.1")
            .config("spark.sql.shuffle.partitions", 2)
            .config(
                    "spark.sql.extensions",
                    OneVersionExtension.class.getName() + "," + HypercubeExtension.class.getName())
            .config("spark.hypercube.enabled", false)
            .getOrCreate();

    static Fixture in(Path folder) {
        return at(folder.resolve("store").toString(), folder);
    }

    static Fixture at(String root, Path folder) {
        SparkSession spark = SPARK.newSession();
        VersionCatalog.settings(root, VersionCatalog.class).forEach(spark.conf()::set);
        return new Fixture(
                folder,
                StoreDisk.at(root, SPARK.sparkContext().hadoopConfiguration()),
                VersionCatalog.of(spark).store(),
                spark);
    }

    /** @param sources each TABLE=PATH */
    static LoadSpec request(LoadSpec.Mode mode, String key, String... sources) {
        return new LoadSpec(
                mode,
                Optional.ofNullable(key),
                Arrays.stream(sources)
                        .map(source -> source.split("=", 2))
                        .map(parts -> new LoadSpec.Source(parts[0], parts[1]))
                        .toList());
    }

    static void assertFails(ErrorCode code, String words, Executable action) {
        Exception thrown = assertThrows(Exception.class, action);
        CodedException failure = CodedException.in(thrown).orElseThrow(() -> new AssertionError(thrown));
        assertEquals(code, failure.code(), failure::getMessage);
        assertTrue(failure.reason().contains(words), failure::getMessage);
    }

    LoadVersion replace(String... sources) {
        return store.load(spark, request(LoadSpec.Mode.REPLACE, null, sources));
    }

    LoadVersion append(String... sources) {
        return store.load(spark, request(LoadSpec.Mode.APPEND, null, sources));
    }

    /** Runs a statement that changes the table. */
    void change(String table, String sql) {
        VersionCatalog.of(spark).change(TableName.parse(table), PublishConditions.NONE, draft -> spark.sql(sql));
    }

    Path csv(String text) {
        try {
            return Files.writeString(folder.resolve(UUID.randomUUID() + ".csv"), text);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    Path parquet(String query) {
        Path path = folder.resolve(UUID.randomUUID().toString());
        SPARK.sql(query).write().parquet(path.toString());
        return path;
    }

    /** The rows as sorted text. */
    List<String> rows(String query) {
        return spark.sql(query).collectAsList().stream()
                .map(Row::toString)
                .sorted()
                .toList();
    }

    /** A table's latest snapshot, as Iceberg's own reader gives it. */
    Dataset<Row> throughIceberg(String table) {
        String metadata = disk.path(
                        store.latest().orElseThrow().tables().get(table).metadata())
                .toString();
        var io = new HadoopFileIO(SPARK.sparkContext().hadoopConfiguration());
        var iceberg = new SparkTable(new BaseTable(new StaticTableOperations(metadata, io), table));
        return Dataset.ofRows(spark, DataSourceV2Relation.create(iceberg, Option.empty(), Option.empty()));
    }

    Set<String> dataFiles() {
        return store.onDisk(() -> {
            Set<String> files = new TreeSet<>();
            for (StoreDisk.Entry load : disk.list("data")) {
                disk.list("data/" + load.name()).forEach(file -> files.add("data/" + load.name() + "/" + file.name()));
            }
            return files;
        });
    }

    /** Checks that the store holds the files of its readable versions, and no others. */
    void assertTidy() throws IOException {
        Set<String> needed = new TreeSet<>();
        for (LoadVersion version : store.versions()) {
            for (Snapshot snapshot : version.tables().values()) {
                needed.addAll(store.snapshots().filesOf(snapshot));
            }
        }
        assertEquals(needed, dataFiles());
        assertEquals(List.of(), disk.list("drafts"));
    }

    List<Long> numbers() {
        return store.versions().stream().map(LoadVersion::number).toList();
    }
}
