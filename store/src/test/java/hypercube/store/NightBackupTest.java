package hypercube.store;

import static hypercube.store.Fixture.assertFails;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import hypercube.core.error.ErrorCode;
import hypercube.store.disk.FileChecksum;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.apache.commons.io.FileUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.MiniDFSCluster;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The named nights in a backup. The store has one version, and one night with one result. */
@Tag("slow")
class NightBackupTest {
    private static final String NIGHT = "named-nights/admin/monday@1";
    private static final String PART = "ada/q/part-00000.parquet";

    @TempDir
    Path folder;

    private Fixture it;
    private Path night;
    private Backup backup;

    @BeforeEach
    void loadAndRunANight() throws IOException {
        it = Fixture.in(folder);
        it.replace("t=" + it.csv("x\n1\n"));
        night = folder.resolve("store/" + NIGHT);
        backup = Backup.at(folder + "/backup", it.disk().hadoop());
        publish("ada/q");
        save("running");
    }

    @Test
    void aNightThatEndsDuringTheCopyIsSavedAsItWasBefore() throws IOException {
        Inventory inventory = it.store().listForBackup(Optional.empty(), "held", Duration.ofMinutes(5));
        publish("ada/late");
        save("complete");
        backup.write(inventory, it.store()::open, "id");

        Store.at(folder + "/new", it.disk().hadoop()).restore(backup, Optional.empty());
        Path restored = folder.resolve("new/" + NIGHT);
        assertFalse(Files.exists(restored.resolve("ada/late")));
        assertEquals(logOf("running"), Files.readString(restored.resolve("night.json")));
        assertEquals("running", Files.readString(restored.resolve("night.html")));
    }

    @Test
    void aResultWithOtherBytesIsNotBackedUp() throws IOException {
        Files.writeString(night.resolve(PART), "rowz");
        assertFails(ErrorCode.CORRUPT_STORE, "fails its checksum", this::backUp);
        assertFalse(Files.exists(folder.resolve("backup")));
    }

    @ParameterizedTest
    @ValueSource(strings = {PART, "ada/q/_report.json"})
    void norIsOneThatHasLostAFile(String file) throws IOException {
        Files.delete(night.resolve(file));
        assertFails(ErrorCode.CORRUPT_STORE, "monday@1/ada/q is damaged", this::backUp);
    }

    @Test
    void norIsANightThatHasLostAWholeResultOrItsLog() throws IOException {
        Files.writeString(night.resolve("night.json"), "");
        assertFails(ErrorCode.CORRUPT_STORE, "night.json is lost or damaged", this::backUp);
        Files.delete(night.resolve("night.json"));
        assertFails(ErrorCode.CORRUPT_STORE, "night.json is lost or damaged", this::backUp);
        save("complete");
        FileUtils.deleteDirectory(night.resolve("ada/q").toFile());
        assertFails(ErrorCode.CORRUPT_STORE, "monday@1/ada/q is damaged", this::backUp);
    }

    @Test
    void aRestoreBringsBackANightThatWasDroppedAndHalfDeleted() throws IOException {
        backUp();
        Path mark = Files.createFile(Path.of(night + NightArchives.EXPIRED));
        Files.delete(night.resolve(PART));
        assertFails(ErrorCode.OUTPUT_EXISTS, "only into an empty one", this::restore);
        removeTheTables();
        restore();
        assertFalse(Files.exists(mark));
        assertEquals("rows", Files.readString(night.resolve(PART)));
    }

    @Test
    void aNightThatIsStillTheSameStopsNeitherARestoreNorItsRepeat() throws IOException {
        backUp();
        removeTheTables();
        restore();
        restore();
        assertEquals(List.of("[1]"), it.rows("FROM t"));
    }

    @ParameterizedTest
    @ValueSource(strings = {PART, "ada/more/_report.json", "../tuesday@2/night.json"})
    void anyOtherNightIsNeitherKeptNorReplaced(String file) throws IOException {
        backUp();
        FileUtils.writeStringToFile(night.resolve(file).normalize().toFile(), "else", UTF_8);
        assertFails(ErrorCode.OUTPUT_EXISTS, "named-nights away", this::restore);
        removeTheTables();
        assertFails(ErrorCode.OUTPUT_EXISTS, "named-nights away", this::restore);
        assertEquals("else", Files.readString(night.resolve(file)));
        assertEquals(List.of(), it.numbers());
    }

    @Test
    void aBackupThatHasLostAllOfItsNightsIsRefused() throws IOException {
        backUp();
        FileUtils.deleteDirectory(folder.resolve("backup/night-archives").toFile());
        Files.delete(folder.resolve("backup/night-archives.index"));
        Store empty = Store.at(folder + "/new", it.disk().hadoop());
        assertFails(ErrorCode.CORRUPT_FILE, "0 of the 1 named nights", () -> empty.restore(backup, Optional.empty()));
    }

    @Test
    void aColonIsEscapedOnHdfsAlone() throws IOException {
        publish("ada/after 18:00");
        backUp();
        String part = NIGHT + "/ada/after 18:00/part-00000.parquet";
        Store.at(folder + "/new", it.disk().hadoop()).restore(backup, Optional.empty());
        assertEquals("rows", Files.readString(folder.resolve("new/" + part)));
        try (var cluster = new MiniDFSCluster.Builder(
                        new Configuration(), folder.resolve("hdfs").toFile())
                .build()) {
            Fixture there = Fixture.at(cluster.getURI() + "/store", folder);
            there.store().restore(backup, Optional.empty());
            there.store().restore(backup, Optional.empty());
            assertEquals("rows", new String(there.disk().read(part.replace(":", "%3A")), UTF_8));
        }
    }

    private void backUp() {
        it.store().backUp(Optional.empty(), backup);
    }

    private void restore() {
        it.store().restore(backup, Optional.empty());
    }

    private void removeTheTables() throws IOException {
        for (String own : List.of("versions", "expired", "data")) {
            it.disk().delete(own);
        }
    }

    private void publish(String query) throws IOException {
        Path result = Files.createDirectories(night.resolve(query));
        Files.writeString(result.resolve("part-00000.parquet"), "rows");
        Files.writeString(
                result.resolve(ResultReport.FILE),
                "{\"parts\": 0, \"part_bytes\": [4], \"part_checksums\": [%s]}"
                        .formatted(ResultReport.entryOf(FileChecksum.of("rows".getBytes(UTF_8)))));
    }

    private void save(String status) throws IOException {
        Files.writeString(night.resolve("night.json"), logOf(status));
        Files.writeString(night.resolve("night.html"), status);
    }

    private static String logOf(String status) {
        return "{\"queries\": [{\"name\": \"ada/q\", \"status\": \"%s\"}]}".formatted(status);
    }
}
