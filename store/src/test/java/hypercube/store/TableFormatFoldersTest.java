package hypercube.store;

import static hypercube.core.error.ErrorCode.UNSUPPORTED_INPUT;
import static hypercube.store.Fixture.assertFails;
import static org.junit.jupiter.api.Assertions.assertEquals;

import hypercube.store.input.FileListing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.MiniDFSCluster;
import org.apache.iceberg.spark.SparkCatalog;
import org.apache.parquet.format.KeyValue;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No path leads a load to the files of a table that has a log, since some of them may be dead. */
@Tag("slow")
class TableFormatFoldersTest {
    private static final String FILE = "lake/t/data/day=1/a.parquet";
    private static final List<String> PATHS =
            List.of("lake/t", "lake", "lake/t/data/day=1", FILE, "lake/t/data/*/*.parquet", "l*/{t,u}/data");

    @TempDir
    private Path folder;

    @ParameterizedTest
    @CsvSource({
        "_delta_log/00000000000000000000.json, Delta Lake",
        ".hoodie/hoodie.properties, Hudi",
        "metadata/v1.metadata.json, Iceberg",
        "metadata/00001-c9bf.gz.metadata.json, Iceberg",
        "metadata/v1.metadata.json.gz, Iceberg",
        "_spark_metadata/0, Spark stream"
    })
    void everyLocalPathIsRefused(String log, String format) throws IOException {
        touch(FILE);
        touch("lake/t/" + log);
        Files.createSymbolicLink(folder.resolve("day"), folder.resolve(FILE).getParent());
        Files.createSymbolicLink(
                Files.createDirectory(folder.resolve("links")).resolve("b.parquet"), folder.resolve(FILE));
        for (String path : PATHS) {
            assertFails(UNSUPPORTED_INPUT, format, () -> list(path));
        }
        assertFails(UNSUPPORTED_INPUT, format, () -> list("day"));
        assertFails(UNSUPPORTED_INPUT, format, () -> list("links"));
    }

    @Test
    void everyPathOnHdfsIsRefused() throws IOException {
        var settings = new Configuration();
        settings.set(MiniDFSCluster.HDFS_MINIDFS_BASEDIR, folder.toString());
        try (var hdfs = new MiniDFSCluster.Builder(settings).numDataNodes(1).build()) {
            var system = hdfs.getFileSystem();
            system.createNewFile(new org.apache.hadoop.fs.Path("/" + FILE));
            for (String log :
                    List.of("_delta_log/0.json", ".hoodie/x", "metadata/v1.metadata.json", "_spark_metadata/0")) {
                assertEquals(
                        1,
                        FileListing.of(hdfs.getURI() + "/lake", settings)
                                .files()
                                .size());
                var entry = new org.apache.hadoop.fs.Path("/lake/t/" + log);
                system.createNewFile(entry);
                for (String path : PATHS) {
                    assertFails(
                            UNSUPPORTED_INPUT,
                            entry.getParent().toString(),
                            () -> FileListing.of(hdfs.getURI() + "/" + path, settings));
                }
                system.delete(entry.getParent(), true);
            }
        }
    }

    @Test
    void aPlainFolderBesideATableOrBesideOtherMetadataIsListed() throws IOException {
        touch("lake/t/_delta_log/0.json");
        touch("lake/metadata/columns.json");
        touch("lake/plain/metadata/a.csv");
        touch("lake/plain/b.csv");
        assertEquals(2, list("lake/plain").files().size());
    }

    @Test
    void aRefusedLoadSavesNothing() throws IOException {
        Fixture it = Fixture.in(folder);
        Path table = it.parquet("SELECT 1 AS id");
        Files.createDirectory(table.resolve("_delta_log"));
        assertFails(UNSUPPORTED_INPUT, "CREATE TABLE", () -> it.replace("t=" + table));
        assertEquals(List.of(), it.numbers());
    }

    @Test
    void soAreAnIcebergTablesFilesThatLieApartFromItsLog() {
        Fixture it = Fixture.in(folder);
        String files = folder.resolve("apart").toString();
        var lake = Fixture.SPARK.newSession();
        lake.conf().set("spark.sql.catalog.lake", SparkCatalog.class.getName());
        lake.conf().set("spark.sql.catalog.lake.type", "hadoop");
        lake.conf()
                .set("spark.sql.catalog.lake.warehouse", folder.resolve("lake").toString());
        lake.sql(
                "CREATE TABLE lake.bank.t TBLPROPERTIES ('write.data.path' = '%s') AS SELECT 1 AS id".formatted(files));
        lake.sql("INSERT OVERWRITE lake.bank.t SELECT 2");
        assertEquals(2, lake.read().parquet(files).count(), "a dead file lies beside the live one");

        assertFails(UNSUPPORTED_INPUT, "a file of an Iceberg table", () -> it.replace("t=" + files));
        assertEquals(List.of(), it.numbers());

        Path export = folder.resolve("export");
        lake.table("lake.bank.t").write().parquet(export.toString());
        it.replace("t=" + export);
        assertEquals(List.of("[2]"), it.rows("FROM t"));
    }

    /** pyarrow keeps a file's notes when a program reads it and writes its rows anew. */
    @Test
    void aFileThatHasOnlyInheritedIcebergsNoteIsLoaded() throws IOException {
        Fixture it = Fixture.in(folder);
        Path file = folder.resolve("copy.parquet");
        try (Stream<Path> written = Files.list(it.parquet("SELECT 1 AS id"))) {
            Files.copy(
                    written.filter(part -> part.toString().endsWith(".parquet"))
                            .findAny()
                            .orElseThrow(),
                    file);
        }
        FooterEditor.editFooter(
                file,
                footer -> footer.setCreated_by("parquet-cpp-arrow version 21.0.0")
                        .addToKey_value_metadata(new KeyValue("iceberg.schema").setValue("{}")));
        it.replace("t=" + file);
        assertEquals(List.of("[1]"), it.rows("FROM t"));
    }

    /** PyIceberg leaves no note. A copy of such a file's rows keeps the ids, but not the name. */
    @Test
    void theFilesOfIcebergsOtherWritersAreKnownByTheirIdsAndNames() throws IOException {
        Fixture it = Fixture.in(folder);
        Path file = folder.resolve("00000-0-f38194e2-f335-4108-a7aa-e8bcb4157adf.parquet");
        try (Stream<Path> written = Files.list(it.parquet("SELECT 1 AS id"))) {
            Files.copy(
                    written.filter(part -> part.toString().endsWith(".parquet"))
                            .findAny()
                            .orElseThrow(),
                    file);
        }
        FooterEditor.editFooter(
                file,
                footer ->
                        footer.setCreated_by("parquet-cpp-arrow version 21.0.0").unsetKey_value_metadata());
        it.replace("t=" + file);
        FooterEditor.editFooter(file, footer -> footer.getSchema().get(1).setField_id(1));
        assertFails(UNSUPPORTED_INPUT, "give it a name without a UUID", () -> it.replace("t=" + file));
        it.replace("t=" + Files.copy(file, folder.resolve("copy.parquet")));
        assertEquals(List.of("[1]"), it.rows("FROM t"));
    }

    private FileListing list(String path) {
        return FileListing.of(folder + "/" + path, new Configuration());
    }

    private void touch(String name) throws IOException {
        Files.createDirectories(folder.resolve(name).getParent());
        Files.createFile(folder.resolve(name));
    }
}
