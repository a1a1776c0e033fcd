package hypercube.store;

import static hypercube.core.error.ErrorCode.BAD_OPTION;
import static hypercube.core.error.ErrorCode.CORRUPT_FILE;
import static hypercube.core.error.ErrorCode.FILE_NOT_FOUND;
import static hypercube.core.error.ErrorCode.MALFORMED_CSV;
import static hypercube.core.error.ErrorCode.SCHEMA_MISMATCH;
import static hypercube.core.error.ErrorCode.UNSUPPORTED_INPUT;
import static hypercube.store.Fixture.assertFails;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.common.primitives.Bytes;
import hypercube.core.error.ErrorCode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.apache.commons.compress.compressors.CompressorStreamFactory;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Bad input gets one coded error, and leaves every file of the store as it was. */
@Tag("slow")
class BadInputTest {
    private static final String NUMBERS = "SELECT xxhash64(id) AS id, 1.25BD AS amount FROM range(0, 5000, 1, 1)";

    private Fixture it;

    @BeforeEach
    void loadOneTable(@TempDir Path folder) {
        it = Fixture.in(folder);
        it.replace("t=" + it.parquet(NUMBERS));
    }

    @Test
    void missingFiles() throws IOException {
        assertRefused(FILE_NOT_FOUND, "nowhere.csv does not exist", "nowhere.csv");
        assertRefused(
                FILE_NOT_FOUND, "holds no", Files.createDirectory(it.folder().resolve("empty")));
        assertRefused(FILE_NOT_FOUND, "Cannot find", "");
        assertRefused(UNSUPPORTED_INPUT, "06:00.csv", write("06:00.csv", "id,amount\n".getBytes()));
        assertRefused(BAD_OPTION, "no file system is installed for nosuch", "nosuch://host/file");
        assertRefused(BAD_OPTION, "no file system is installed for s3a", "s3a://bucket/file.csv");
        assertFails(BAD_OPTION, "cannot name a table", () -> it.replace("../t=x.csv"));
    }

    @Test
    void corruptParquet() throws IOException {
        byte[] whole = Files.readAllBytes(parquetIn(it.parquet(NUMBERS)));
        assertRefused(CORRUPT_FILE, "cut.parquet", write("cut.parquet", Arrays.copyOf(whole, whole.length / 2)));
        assertRefused(CORRUPT_FILE, "none.parquet", write("none.parquet", new byte[0]));
        whole[whole.length / 2] ^= 1;
        assertRefused(CORRUPT_FILE, "flipped.parquet", write("flipped.parquet", whole));
        Arrays.fill(whole, whole.length - 600, whole.length - 8, (byte) -1);
        assertRefused(CORRUPT_FILE, "footer.parquet", write("footer.parquet", whole));
    }

    @Test
    void malformedCsv() throws IOException {
        assertRefused(
                MALFORMED_CSV, "line 3: the header has 2 fields, and this has 3", it.csv("id,amount\n1,1\n2,2,2\n"));
        assertRefused(MALFORMED_CSV, "line 4: the header has 2", it.csv("id,amount\r\n1,1\r\n\r\n2"));
        assertRefused(MALFORMED_CSV, "line 2: a quote is never closed", it.csv("id,amount\n1,\"1\n2,2\n"));
        assertRefused(MALFORMED_CSV, "line 2: text follows", it.csv("id,amount\n1,\"1\"2\n"));
        assertRefused(MALFORMED_CSV, "line 3: the column id is BIGINT", it.csv("id,amount\n1,1\nx,2\n"));
        assertRefused(MALFORMED_CSV, "cannot hold '1.255' exactly", it.csv("id,amount\n1,1.255\n"));
        assertRefused(MALFORMED_CSV, "cannot hold '10' exactly", it.csv("id,amount\n1,10\n"));
        assertRefused(MALFORMED_CSV, "line 1: the file is empty", it.csv(""));
        assertRefused(
                MALFORMED_CSV, "line 2: it is not UTF-8", write("l.csv", "id,amount\né,1".getBytes("ISO-8859-1")));
        assertRefused(CORRUPT_FILE, "z.csv.gz", write("z.csv.gz", "id,amount\n".getBytes()));
        assertRefused(SCHEMA_MISMATCH, "extra column ID_2", it.csv("id,ID,amount\n1,2,1\n"));
    }

    @Test
    void damagedCompressedCsv() throws Exception {
        for (String format : List.of("bzip2", "gz")) {
            String name = format.equals("gz") ? "z.csv.gz" : "z.csv.bz2";
            byte[] first = compressed(format, "id,amount\n1,1\n");
            byte[] next = compressed(format, "2,2\n");
            assertRefused(CORRUPT_FILE, name, write(name, Bytes.concat(first, new byte[next.length], next)));
            assertRefused(CORRUPT_FILE, name, write(name, Bytes.concat(first, Arrays.copyOf(next, 8))));
        }
        byte[] twoStreams = Bytes.concat(compressed("bzip2", "id\n1\n"), compressed("bzip2", "2\n"));
        it.replace("whole=" + write("whole.csv.bz2", twoStreams));
        assertEquals(List.of("[1]", "[2]"), it.rows("FROM whole"));
    }

    @Test
    void anEmptyStringIsNullAmongNumbersAndItselfAmongText() {
        it.replace("t=" + it.csv("a,b\n1,x\n\"\",\"\"\n"));
        it.append("t=" + it.csv("a,b\n\"\",\n"));
        assertEquals(List.of("[1,x]", "[null,]", "[null,null]"), it.rows("FROM t"));
    }

    @Test
    void aKeyThatLostCharactersInDecoding() {
        assertFails(BAD_OPTION, "not UTF-8", () -> Fixture.request(LoadSpec.Mode.APPEND, "z\uFFFDrich", "t=a.csv"));
    }

    @Test
    void differentSchemas() throws IOException {
        assertRefused(SCHEMA_MISMATCH, "lacks the column amount", it.csv("id\n1\n"));
        assertRefused(SCHEMA_MISMATCH, "extra column more", it.csv("id,amount,more\n1,1,1\n"));
        assertRefused(SCHEMA_MISMATCH, "id is INT, not BIGINT", it.parquet("SELECT 1 AS id, 1.25BD AS amount"));
        Path mixed = it.parquet(NUMBERS);
        Files.copy(parquetIn(it.parquet("SELECT 1L AS id")), mixed.resolve("z.parquet"));
        assertRefused(SCHEMA_MISMATCH, "z.parquet differs", mixed);
    }

    @Test
    void aDamagedOrLostFileOfTheStoreFailsTheQueryWhateverTheSessionSays() throws IOException {
        it.spark().conf().set("spark.sql.files.ignoreCorruptFiles", true);
        it.spark().conf().set("spark.sql.files.ignoreMissingFiles", true);
        Path file = parquetIn(it.folder().resolve("store"));
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length / 2] ^= 1;
        Files.write(file, bytes);
        assertFails(ErrorCode.CORRUPT_STORE, "damaged", () -> it.rows("SELECT * FROM t"));
        Files.delete(file);
        assertFails(ErrorCode.CORRUPT_STORE, "damaged or lost", () -> it.rows("SELECT * FROM t"));
    }

    /** The good table comes first, so that its files are written before the bad one is read. */
    private void assertRefused(ErrorCode code, String words, Object path) {
        Set<String> before = it.dataFiles();
        assertFails(code, words, () -> it.append("good=" + it.csv("x\n1\n"), "t=" + path));
        assertEquals(before, it.dataFiles());
        assertEquals(1, it.store().latest().orElseThrow().number());
    }

    private Path write(String name, byte[] bytes) throws IOException {
        return Files.write(it.folder().resolve(name), bytes);
    }

    private static byte[] compressed(String format, String text) throws IOException {
        var bytes = new ByteArrayOutputStream();
        try (var out = new CompressorStreamFactory().createCompressorOutputStream(format, bytes)) {
            out.write(text.getBytes());
        }
        return bytes.toByteArray();
    }

    private static Path parquetIn(Path folder) {
        return FileUtils.iterateFiles(folder.toFile(), new String[] {"parquet"}, true)
                .next()
                .toPath();
    }
}
