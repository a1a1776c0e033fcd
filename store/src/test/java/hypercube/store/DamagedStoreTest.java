package hypercube.store;

import static hypercube.store.Fixture.assertFails;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.ObjectMapper;
import hypercube.core.error.ErrorCode;
import hypercube.store.version.Snapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.function.UnaryOperator;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.FileUtil;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A local disk changes or loses a file of the store. No query may answer from it. */
@Tag("slow")
class DamagedStoreTest {
    private static final String QUERY = "SELECT count(*), sum(amount) FROM t";

    /** Thrift writes a count of 1000 so, and with one bit flipped it is 1004. */
    private static final UnaryOperator<String> MORE_ROWS =
            file -> file.replace("\u0016\u00d0\u000f", "\u0016\u00d8\u000f");

    private Fixture it;

    /** The store is moved, so that nothing of it is remembered from the load. */
    @BeforeEach
    void load(@TempDir Path folder) throws IOException {
        Fixture first = Fixture.in(folder);
        first.replace("t=" + first.parquet("SELECT id AS amount FROM range(0, 1000, 1, 1)"));
        it = Fixture.at(
                Files.move(folder.resolve("store"), folder.resolve("moved")).toString(), folder);
    }

    @Test
    void aFooterThatCountsOtherRows() throws IOException {
        damage(".parquet", MORE_ROWS);
        assertFails(ErrorCode.CORRUPT_STORE, ".parquet", () -> it.rows(QUERY));
    }

    @Test
    void aDataFileThatIsLost() throws IOException {
        Files.delete(filesEndingIn(".parquet").get(0));
        assertFails(ErrorCode.CORRUPT_STORE, ".parquet", () -> it.rows(QUERY));
    }

    /** Spark's reader gives NULL for a column that a file lacks. */
    @Test
    void aFooterThatNamesAnotherColumn() throws IOException {
        damage(".parquet", file -> file.replace("amount", "amoumt"));
        assertFails(ErrorCode.CORRUPT_STORE, ".parquet", () -> it.rows(QUERY));
    }

    @Test
    void metadataThatNamesAnotherColumn() throws IOException {
        damage(".metadata.json", file -> file.replace("amount", "amoumt"));
        assertFails(ErrorCode.CORRUPT_STORE, ".metadata.json", () -> it.rows("FROM t"));
    }

    @ParameterizedTest
    @ValueSource(strings = {".metadata.json", "-m0.avro"})
    void metadataThatIsCutShortOrLost(String suffix) throws IOException {
        deleteChecksums();
        damage(suffix, file -> file.substring(0, 500));
        assertFails(ErrorCode.CORRUPT_STORE, ".metadata.json", () -> it.rows(QUERY));
        Files.delete(filesEndingIn(suffix).get(0));
        assertFails(ErrorCode.CORRUPT_STORE, suffix, () -> it.rows(QUERY));
        assertFails(ErrorCode.CORRUPT_STORE, suffix, () -> it.append("t=" + it.csv("amount\n1\n")));
    }

    @Test
    void aStoreWithoutChecksumsIsReadAndItsFootersAreHeldAgainstItsMetadata() throws IOException {
        deleteChecksums();
        assertEquals(List.of("[1000,499500]"), it.rows(QUERY));
        damage(".parquet", MORE_ROWS);
        assertFails(ErrorCode.CORRUPT_STORE, ".parquet", () -> it.rows(QUERY));
    }

    /** The footer gives the least and the greatest value in eight bytes each, and 999 becomes 487. */
    @Test
    void damagedStatisticsOfAFileWithoutChecksumsLoseNoRows() throws IOException {
        deleteChecksums();
        damage(".parquet", file -> file.replace("\u00e7\u0003\0\0\0\0\0\0", "\u00e7\u0001\0\0\0\0\0\0"));
        assertEquals(List.of("[500]"), it.rows("SELECT count(*) FROM t WHERE amount >= 500"));
    }

    /** The row group starts at byte 4, and its size follows. The lowest bit of that is its sign. */
    @Test
    void aRowGroupThatNoTaskWouldRead() throws IOException {
        deleteChecksums();
        damage(".parquet", file -> {
            int size = file.lastIndexOf("\u0016\u00d0\u000f&\u0008\u0016") + 6;
            return file.substring(0, size) + (char) (file.charAt(size) ^ 1) + file.substring(size + 1);
        });
        assertFails(ErrorCode.CORRUPT_STORE, ".parquet", () -> it.rows(QUERY));
    }

    @Test
    void aDamagedTypeOfAFileWithoutItsDotFileIsRefused() throws IOException {
        for (Path file : filesEndingIn(".parquet")) {
            Files.delete(file);
        }
        it.replace("t=" + it.parquet("SELECT timestamp_seconds(1) AS ts"));
        assertEquals(List.of("[1]"), it.rows("SELECT unix_seconds(ts) FROM t"));
        deleteDotFiles();
        damage(".parquet", SavedStore.OTHER_UNIT);
        assertFails(ErrorCode.CORRUPT_STORE, ".parquet", () -> it.rows("SELECT unix_seconds(ts) FROM t"));
    }

    @Test
    void aDotFileThatIsLostOrDamagedIsMadeAgain() throws IOException {
        Path dotFile = filesEndingIn(".parquet.crc").get(0);
        String sound = Files.readString(dotFile, ISO_8859_1);
        deleteDotFiles();
        assertEquals(List.of("[1000,499500]"), it.rows(QUERY));
        for (String damaged : List.of("", "x" + sound.substring(1), sound.substring(0, sound.length() - 4) + "oops")) {
            assertEquals(sound, Files.readString(dotFile, ISO_8859_1));
            Files.writeString(dotFile, damaged, ISO_8859_1);
            assertEquals(List.of("[1000,499500]"), it.rows(QUERY));
        }
    }

    /** Root may write to any folder, unless it is immutable. */
    @Test
    void aWrongDotFileInAReadOnlyFolderIsIgnored() throws Exception {
        damage(".parquet.crc", file -> file.substring(0, file.length() - 4) + "oops");
        Path load = filesEndingIn(".parquet").get(0).getParent();
        try {
            load.toFile().setWritable(false, false);
            assumeTrue(!Files.isWritable(load) || chattr("+i", load), "No folder can be made read-only here");
            assertEquals(List.of("[1000,499500]"), it.rows(QUERY));
            damage(".parquet", MORE_ROWS);
            assertFails(ErrorCode.CORRUPT_STORE, ".parquet", () -> it.rows(QUERY));
        } finally {
            chattr("-i", load);
            load.toFile().setWritable(true);
        }
    }

    @Test
    void soIsThatOfAListOfFiles() throws IOException {
        damage("-m0.avro.crc", file -> file.substring(0, file.length() - 4) + "oops");
        assertEquals(List.of("[1000,499500]"), it.rows(QUERY));
    }

    @Test
    void aDataFileThatIsCutShortAfterItWasRead() throws IOException {
        assertEquals(List.of("[1000,499500]"), it.rows(QUERY));
        damage(".parquet", file -> "");
        assertFails(ErrorCode.CORRUPT_STORE, "it has 0 bytes", () -> it.rows(QUERY));
    }

    /** The reader of the first rows stops before the file's end. */
    @Test
    void aDataFileThatIsReplacedAfterItsScanWasPlanned() throws IOException {
        var planned = it.spark().sql("FROM t").javaRDD();
        assertEquals(1000, planned.count());
        deleteDotFiles();
        assertEquals(1000, planned.count());
        damage(".parquet", file -> file.replace("amount", "amoumt"));
        assertFails(ErrorCode.CORRUPT_STORE, ".parquet", planned::count);
        assertThrows(Exception.class, planned::first);
    }

    @Test
    void dotFilesThatACopyMadeFromDamagedBytesDoNotCount() throws IOException {
        deleteDotFiles();
        damage(".parquet", MORE_ROWS);
        var local = FileSystem.getLocal(new Configuration());
        Fixture copy = Fixture.at(it.folder().resolve("copy").toString(), it.folder());
        FileUtil.copy(local, it.disk().root(), local, copy.disk().root(), false, local.getConf());
        assertFails(ErrorCode.CORRUPT_STORE, ".parquet", () -> copy.rows(QUERY));
    }

    @ParameterizedTest
    @ValueSource(strings = {".metadata.json", ".avro"})
    void aFlippedBitInAnyByteOfMetadataIsNoticedWithoutDotFiles(String suffix) throws IOException {
        deleteDotFiles();
        Snapshot snapshot = it.store().version(1).tables().get("t");
        for (Path file : filesEndingIn(suffix)) {
            byte[] sound = Files.readAllBytes(file);
            for (int index = 0; index < sound.length; index++) {
                byte[] flipped = sound.clone();
                flipped[index] ^= (byte) (1 << index % 8);
                Files.write(file, flipped, StandardOpenOption.WRITE);
                assertFails(
                        ErrorCode.CORRUPT_STORE,
                        suffix,
                        () -> it.store().snapshots().filesOf(snapshot));
            }
            Files.write(file, sound);
        }
    }

    private static boolean chattr(String change, Path file) throws Exception {
        return new ProcessBuilder("env", "chattr", change, file.toString())
                        .start()
                        .waitFor()
                == 0;
    }

    /** Leaves a store that has never had checksums of either kind. */
    private void deleteChecksums() throws IOException {
        deleteDotFiles();
        var json = new ObjectMapper();
        for (Path file : filesEndingIn(".metadata.json")) {
            var metadata = json.readTree(file.toFile());
            metadata.withObjectProperty("properties")
                    .remove(List.of("hypercube.file-checksums", "hypercube.metadata-crc32c"));
            json.writeValue(file.toFile(), metadata);
        }
    }

    private void deleteDotFiles() throws IOException {
        for (Path file : filesEndingIn(".crc")) {
            Files.delete(file);
        }
    }

    private void damage(String suffix, UnaryOperator<String> change) throws IOException {
        SavedStore.damage(filesEndingIn(suffix).get(0), change);
    }

    private List<Path> filesEndingIn(String suffix) throws IOException {
        try (var files = Files.walk(it.folder().resolve("moved/data"))) {
            return files.filter(file -> file.toString().endsWith(suffix)).toList();
        }
    }
}
