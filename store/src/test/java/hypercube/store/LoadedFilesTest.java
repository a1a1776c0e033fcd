package hypercube.store;

import static hypercube.core.error.ErrorCode.CORRUPT_FILE;
import static hypercube.core.error.ErrorCode.FILE_NOT_FOUND;
import static hypercube.core.error.ErrorCode.SCHEMA_MISMATCH;
import static hypercube.core.error.ErrorCode.UNSUPPORTED_INPUT;
import static hypercube.store.Fixture.assertFails;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.primitives.Bytes;
import hypercube.store.input.FileListing;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.zip.GZIPInputStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.apache.parquet.column.ParquetProperties.WriterVersion;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.NanoTime;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.schema.MessageTypeParser;
import org.apache.spark.TaskContext;
import org.apache.spark.sql.types.StructType;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A load has each row of each of its files once, with the columns that files and folders give, or it is refused. */
@Tag("slow")
class LoadedFilesTest {
    /** The local disk, on which a file gains a line whenever a task opens it. */
    public static final class GrowingFiles extends RawLocalFileSystem {
        @Override
        public URI getUri() {
            return URI.create("growing:///");
        }

        @Override
        public FSDataInputStream open(org.apache.hadoop.fs.Path file, int bufferBytes) throws IOException {
            if (TaskContext.get() != null) {
                Files.writeString(pathToFile(file).toPath(), "2\n", StandardOpenOption.APPEND);
            }
            return super.open(file, bufferBytes);
        }
    }

    private Fixture it;
    private Path in;

    @BeforeEach
    void open(@TempDir Path folder) {
        it = Fixture.in(folder);
        in = folder.resolve("in");
    }

    @Test
    void wildcardCharactersInNamesAreOnlyCharacters() throws IOException {
        ids(
                "export [2026]/a.parquet",
                "export [2026]/b[1].parquet",
                "export [2026]/{c}*?.parquet",
                "export 2/a.parquet");
        it.replace("t=" + in + "/export [2026]");
        assertEquals(List.of("[0]", "[1]", "[2]"), it.rows("FROM t"));
        it.replace("t=" + in + "/export [2026]/*.parquet");
        assertEquals(List.of("[0]", "[1]", "[2]"), it.rows("FROM t"));
    }

    @Test
    void aWildcardPassesOverHiddenFoldersAndTakesEachFileOnce() throws IOException {
        ids("a/x.parquet", "b/c/x.parquet", "_temporary/x.parquet");
        it.replace("t=" + in + "/*/x.parquet", "u=" + in + "/{a,b/c,?}/x.parquet");
        assertEquals(List.of("[0]"), it.rows("FROM t"));
        assertEquals(List.of("[0]", "[1]"), it.rows("FROM u"));
    }

    @Test
    void aFolderThatAWriteHasLeftUnfinishedIsRefused() throws IOException {
        Files.createDirectories(in.resolve("part-unfinished-write-1.csv"));
        Files.writeString(in.resolve("part-0.csv"), "id\n0\n");
        for (String path : List.of("t=" + in, "t=" + in + "/*.csv")) {
            assertFails(UNSUPPORTED_INPUT, "a write is changing that folder", () -> it.replace(path));
        }
    }

    @Test
    void aHiddenNameThatAWildcardSpellsOutIsLoaded() throws IOException {
        ids("a.parquet", "_b.parquet", "_c.parquet");
        Files.writeString(in.resolve("a.csv"), "id\n0\n");
        Files.writeString(in.resolve("_b.csv"), "id\n1\n");
        it.replace("t=" + in + "/{a,_b}.csv", "u=" + in + "/{*,{x,_b}*}.parquet");
        assertEquals(List.of("[0]", "[1]"), it.rows("FROM t"));
        assertEquals(List.of("[0]", "[1]"), it.rows("FROM u"));
    }

    @Test
    void bracketsAndEscapesSpellAHiddenNameOutToo() throws IOException {
        for (String name : List.of("a", "_b", ".c")) {
            Files.writeString(Files.createDirectories(in).resolve(name), "id\n0\n");
        }
        var expected = new TreeMap<>(Map.of(
                "[_a]*", "_b a",
                "[a.]*", ".c a",
                "{a,\\_b}", "_b a",
                "{a,\\.*}", ".c a",
                "{,x}[a\\_]*", "_b a",
                "{a,_[b,c]}", "_b a",
                "[!_]*", "a",
                "[^.]*", "a",
                "[A-z]*", "a",
                "{a,?[_b]}", "a"));
        var listed = new TreeMap<String, String>();
        for (String glob : expected.keySet()) {
            var listing = FileListing.of(in + "/" + glob, new Configuration());
            listed.put(glob, listing.files().stream().map(listing::nameOf).collect(Collectors.joining(" ")));
        }
        assertEquals(expected, listed);
    }

    @Test
    void folderValuesKeepSparksTypesWhereThoseAreExact() throws IOException {
        ids(
                "i=1/l=3000000000/n=12345678901234567890/d=1.5/day=2026-12-29/at=2026-12-29 06%3A00%3A00/ok=true/a.parquet",
                "i=__HIVE_DEFAULT_PARTITION__/l=-1/n=12345678901234567891/d=2/day=2026-12-30/at=2026-12-30/ok=false/a.parquet");
        it.replace("t=" + in);
        var bySpark = it.spark().read().parquet(in.toString());
        assertEquals(bySpark.schema(), it.spark().table("t").schema());
        bySpark.createOrReplaceTempView("by_spark");
        assertEquals(it.rows("FROM by_spark"), it.rows("FROM t"));
    }

    @Test
    void folderValuesAreNotAltered() throws IOException {
        ids(
                "branch=007/raw/amount=12345678901234567.89/release=1.10/code=1e5/city=z%C3%BCrich/a.parquet",
                "branch=7/raw/amount=1/release=1.1/code=2/city=a%252Fb/a.parquet");
        var expected = List.of("[0,007,12345678901234567.89,1.10,1e5,zürich]", "[1,7,1,1.1,2,a%2Fb]");
        it.replace("t=" + in, "u=" + in + "/branch=*");
        assertEquals(expected, it.rows("FROM t"));
        assertEquals(expected, it.rows("FROM u"));

        Path more = it.folder().resolve("more");
        parquet(
                more.resolve("branch=8/amount=2/release=2/code=3/city=4/a.parquet"),
                "optional int64 id;",
                Map.of(),
                row -> {});
        it.append("t=" + more);
        assertEquals(List.of("[8]"), it.rows("SELECT branch FROM t WHERE id IS NULL"));
    }

    @Test
    void aFileBesideColumnFoldersIsNotLeftOutAndAFilesOwnColumnIsKept() throws IOException {
        ids("days/day=1/a.parquet", "days/late.parquet", "ids/id=9/a.parquet", "ids/late.parquet");
        assertFails(SCHEMA_MISMATCH, "late.parquet", () -> it.replace("t=" + in + "/days"));
        it.replace("t=" + in + "/ids");
        assertEquals(List.of("[2]", "[3]"), it.rows("FROM t"));
    }

    @Test
    void aCsvFilesOwnColumnIsKeptToo() throws IOException {
        Files.writeString(Files.createDirectories(in.resolve("day=1/hour=6")).resolve("a.csv"), "id,DAY\n7,monday\n");
        it.replace("t=" + in + "/day=*");
        assertEquals(List.of("[7,monday,6]"), it.rows("FROM t"));
    }

    @Test
    void twoDotsAfterALinkLeadAboveItsTarget() throws IOException {
        ids("a.parquet", "real/a.parquet", "real/day/a.parquet");
        Files.createSymbolicLink(in.resolve("link"), Path.of("real/day"));
        it.replace("t=" + in + "/link/../a.parquet", "u=file://" + in + "/link/./../*.parquet");
        assertEquals(List.of("[1,1]"), it.rows("FROM t, u"));
    }

    @Test
    void aMissingPathThatIsNoPatternIsNotFound() {
        assertFails(FILE_NOT_FOUND, "export [2026", () -> it.replace("t=" + in + "/export [2026"));
    }

    @Test
    void parquetFilesThatWereJoinedEndToEndAreRefused() throws IOException {
        ids("a.parquet");
        Files.write(in.resolve("a.parquet"), Files.readAllBytes(in.resolve("a.parquet")), StandardOpenOption.APPEND);
        assertFails(CORRUPT_FILE, "a.parquet", () -> it.replace("t=" + in));

        it.replace("t=" + it.parquet("SELECT 'PAR1PAR1' AS text"));
        assertEquals(List.of("[PAR1PAR1]"), it.rows("FROM t"));
    }

    @ParameterizedTest
    @EnumSource(WriterVersion.class)
    void aGzipPageIsHeldAgainstGzipsOwnChecksum(WriterVersion version) throws IOException {
        Path file = Files.createDirectories(in).resolve("a.parquet");
        var schema = MessageTypeParser.parseMessageType("message m { optional binary text; }");
        try (var writer = ExampleParquetWriter.builder(new LocalOutputFile(file))
                .withType(schema)
                .withWriterVersion(version)
                .withCompressionCodec(CompressionCodecName.GZIP)
                .withPageWriteChecksumEnabled(false)
                .build()) {
            writer.write(new SimpleGroup(schema).append("text", "ab".repeat(99) + "cd".repeat(99)));
        }
        it.replace("t=" + file);

        Files.write(file, withLongerGzipStream(Files.readAllBytes(file)));
        assertFails(CORRUPT_FILE, "a.parquet", () -> it.replace("t=" + file));
    }

    @Test
    void whatCannotBeReadOnceIsRefusedByName() throws Exception {
        ids("latin/a.parquet", "broken/a.parquet", "loop/a.parquet", "twice/day/a.parquet");
        // Java cannot make a name that is not text in its encoding.
        var copy = new ProcessBuilder("sh", "-c", "cp a.parquet \"$(printf 'z\\374rich.parquet')\"");
        assertEquals(0, copy.directory(in.resolve("latin").toFile()).start().waitFor());
        Files.createSymbolicLink(in.resolve("broken/b.parquet"), in.resolve("unmounted"));
        Files.createSymbolicLink(in.resolve("loop/latest"), Path.of("."));
        Files.createSymbolicLink(in.resolve("twice/latest"), Path.of("day"));
        for (String wildcard : List.of("", "/*")) {
            assertFails(UNSUPPORTED_INPUT, "rich.parquet", () -> it.replace("t=" + in + "/latin" + wildcard));
            assertFails(FILE_NOT_FOUND, "b.parquet", () -> it.replace("t=" + in + "/broken" + wildcard));
            assertFails(UNSUPPORTED_INPUT, "latest", () -> it.replace("t=" + in + "/loop" + wildcard));
            assertFails(UNSUPPORTED_INPUT, "latest", () -> it.replace("t=" + in + "/twice" + wildcard));
        }
        assertTrue(it.store().latest().isEmpty());

        it.replace("t=" + in + "/latin/a*", "t=" + in + "/broken/a*", "t=" + in + "/twice/l*");
        assertEquals(List.of("[0]", "[1]", "[3]"), it.rows("FROM t"));
    }

    @Test
    void sparksNoteInAFooterDoesNotDecideTheColumns() throws IOException {
        String noted = StructType.fromDDL("span INTERVAL YEAR, amount BIGINT, s STRUCT<a: INT>")
                .json();
        parquet(
                in.resolve("a.parquet"),
                "optional int32 span; optional int64 cents; optional group s { optional int32 b; } optional int64 fee;",
                Map.of("org.apache.spark.sql.parquet.row.metadata", noted),
                row -> row.append("span", 24)
                        .append("cents", 101L)
                        .append("fee", 7L)
                        .addGroup("s")
                        .append("b", 5));
        it.replace("t=" + in);
        assertEquals(
                "struct<span:interval year,cents:bigint,s:struct<b:int>,fee:bigint>",
                it.spark().table("t").schema().catalogString());
        assertEquals(List.of("[P2Y,101,[5],7]"), it.rows("FROM t"));
    }

    @Test
    void int96NanosecondsAreNotCut() throws IOException {
        String columns = "optional int96 never; optional group s { repeated int96 at; }";
        for (long nanos : new long[] {1000, 1001}) {
            parquet(
                    in.resolve(nanos + ".parquet"),
                    columns,
                    Map.of(),
                    row -> row.addGroup("s")
                            .append("at", new NanoTime(2_440_588, 0))
                            .append("at", new NanoTime(2_440_588, nanos)));
        }
        assertFails(UNSUPPORTED_INPUT, "1001.parquet", () -> it.replace("t=" + in));
        it.replace("t=" + in + "/1000.parquet");
        assertEquals(List.of("[1]"), it.rows("SELECT unix_micros(s.at[1]) FROM t"));
    }

    @Test
    void aColumnThatIsNamedLikeAnothersFieldIsRefused() {
        Path file = it.parquet("SELECT 1 AS `a.b`, named_struct('b', 2) AS a");
        assertFails(UNSUPPORTED_INPUT, "a.b", () -> it.replace("t=" + file));
    }

    @Test
    void theColumnThatSparksReaderOverwritesIsRefused() {
        Path parquet = it.parquet("SELECT 10L AS _tmp_metadata_row_index");
        for (Path file : List.of(parquet, it.csv("_tmp_metadata_row_index\n10\n"))) {
            assertFails(UNSUPPORTED_INPUT, "_tmp_metadata_row_index", () -> it.replace("t=" + file));
        }
    }

    @Test
    void aFileThatChangesDuringTheLoadIsRefused() {
        Fixture.SPARK.sparkContext().hadoopConfiguration().set("fs.growing.impl", GrowingFiles.class.getName());
        Path file = it.csv("id\n1\n");
        assertFails(CORRUPT_FILE, file + " changed", () -> it.replace("t=growing://" + file));
        assertTrue(it.store().latest().isEmpty());
    }

    @Test
    void rowsThatAFooterCountsAndTheReaderPassesOverAreMissed() throws IOException {
        ids("a.parquet");
        Path file = in.resolve("a.parquet");
        // A row group belongs to the split that holds its middle, which is then beyond the file's end.
        FooterEditor.editFooter(file, footer -> footer.getRow_groups().get(0).setTotal_compressed_size(1 << 20));
        assertFails(CORRUPT_FILE, "a.parquet", () -> it.replace("t=" + file));
        assertTrue(it.store().latest().isEmpty());
    }

    /** Flips the last bit that makes the first gzip stream give more bytes, so that a reader has enough before its end. */
    private static byte[] withLongerGzipStream(byte[] file) throws IOException {
        int start = Bytes.indexOf(file, new byte[] {0x1f, (byte) 0x8b, 8});
        int length = gunzip(file, start).readAllBytes().length;
        for (int bit = 8 * file.length - 1; ; bit--) {
            byte[] damaged = file.clone();
            damaged[bit / 8] ^= (byte) (1 << bit % 8);
            try {
                if (gunzip(damaged, start).readNBytes(length + 1).length > length) {
                    return damaged;
                }
            } catch (IOException noticed) {
                // Any reader would notice this bit.
            }
        }
    }

    private static InputStream gunzip(byte[] bytes, int start) throws IOException {
        return new GZIPInputStream(new ByteArrayInputStream(bytes, start, bytes.length - start));
    }

    /** Files of one row each, whose ids count from 0. */
    private void ids(String... names) throws IOException {
        for (int at = 0; at < names.length; at++) {
            long id = at;
            parquet(in.resolve(names[at]), "optional int64 id;", Map.of(), row -> row.append("id", id));
        }
    }

    private static void parquet(Path file, String columns, Map<String, String> notes, Consumer<Group> fill)
            throws IOException {
        Files.createDirectories(file.getParent());
        var schema = MessageTypeParser.parseMessageType("message m { " + columns + " }");
        try (var writer = ExampleParquetWriter.builder(new LocalOutputFile(file))
                .withType(schema)
                .withExtraMetaData(notes)
                .build()) {
            var row = new SimpleGroup(schema);
            fill.accept(row);
            writer.write(row);
        }
    }
}
