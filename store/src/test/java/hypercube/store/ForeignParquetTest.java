package hypercube.store;

import static hypercube.store.Fixture.assertFails;
import static hypercube.store.FooterEditor.editFooter;
import static hypercube.store.FooterEditor.editPageHeader;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.error.ErrorCode;
import hypercube.testing.KnownIssue;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
import org.apache.commons.lang3.ArrayUtils;
import org.apache.parquet.column.ParquetProperties.WriterVersion;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.NullType;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.schema.MessageTypeParser;
import org.apache.spark.sql.RowFactory;
import org.apache.spark.sql.execution.datasources.parquet.ParquetReadSupport;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.unsafe.types.VariantVal;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Parquet files that Spark did not write are loaded with exactly their rows, unless they are damaged. */
@Tag("slow")
class ForeignParquetTest {
    private Fixture it;

    @BeforeEach
    void open(@TempDir Path folder) {
        it = Fixture.in(folder);
    }

    @ParameterizedTest
    @CsvSource({"i, 488, 1000", "i, 2024, 1000", "i, 488, 488", "'[i, i]', 488, 1000"})
    void aFooterThatMiscountsItsRowsIsRefused(String column, long inRowGroup, long inFile) throws Exception {
        Path file = write("a", "SELECT %s AS c FROM range(1000) r(i)".formatted(column), "");
        editFooter(
                file,
                footer -> footer.setNum_rows(inFile).getRow_groups().get(0).setNum_rows(inRowGroup));
        assertFails(ErrorCode.CORRUPT_FILE, "a.parquet is damaged", () -> it.replace("t=" + file));
        assertTrue(it.store().latest().isEmpty());
    }

    @ParameterizedTest
    @ValueSource(strings = {"INTERVAL 90 SECOND", "[TIME '09:10:00']", "[UUID 'f81d4fae-7dec-11d0-a765-00a0c91e6bf6']"})
    @KnownIssue(name = "sound-parquet-still-refused", failsWith = "UNSUPPORTED_INPUT")
    void intervalsAndNestedTimesAndUuidsLoad(String value) throws Exception {
        Path file = write("a", "SELECT %s AS x".formatted(value), "");
        assertDoesNotThrow(() -> it.replace("t=" + file));
        assertEquals(List.of("[1]"), it.rows("SELECT count(x) FROM t"));
    }

    @Test
    void aFooterThatGivesOneColumnAnothersValuesIsRefused() throws Exception {
        Path file = write("a", "SELECT i AS src, i + 1 AS dst FROM range(100) r(i)", ", COMPRESSION uncompressed");
        editFooter(file, footer -> {
            var chunks = footer.getRow_groups().get(0).getColumns();
            chunks.get(1)
                    .getMeta_data()
                    .setData_page_offset(chunks.get(0).getMeta_data().getData_page_offset());
        });
        assertFails(ErrorCode.CORRUPT_FILE, "two column chunks begin at", () -> it.replace("t=" + file));
    }

    @Test
    void aFooterWhoseSchemaDoesNotFitItsCountsOfNullsIsRefused() throws Exception {
        Path file = it.folder().resolve("a.parquet");
        try (var written = Files.newDirectoryStream(
                it.parquet("SELECT nullif(array(id, NULL), array(-1L)) AS ids FROM range(0, 9, 1, 1)"), "part-*")) {
            Files.copy(written.iterator().next(), file);
        }
        editFooter(file, footer -> footer.getSchema().get(1).setRepetition_type(FieldRepetitionType.REQUIRED));
        assertFails(ErrorCode.CORRUPT_FILE, "ids may be NULL", () -> it.replace("t=" + file));
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "1, -1", "2, 0", "0, -1", "0, 1", "0, -9"})
    void aPageHeaderThatMisplacesItsLevelsIsRefused(int moreRepetitionBytes, int moreDefinitionBytes) throws Exception {
        Path file = withSecondVersionPage();
        it.replace("t=" + file);
        editPageHeader(file, page -> {
            page.data_page_header_v2.repetition_levels_byte_length += moreRepetitionBytes;
            page.data_page_header_v2.definition_levels_byte_length += moreDefinitionBytes;
        });
        assertFails(ErrorCode.CORRUPT_FILE, "a.parquet", () -> it.replace("t=" + file));
        assertEquals(List.of("[20]"), it.rows("SELECT count(x) FROM t"));
    }

    /** Some writers store the zeros that a column outside any list has for its repetition levels. */
    @Test
    void levelsThatAColumnDoesNotNeedAreNoDamage() throws Exception {
        Path file = withSecondVersionPage();
        editPageHeader(file, page -> {
            page.unsetCrc();
            page.data_page_header_v2.repetition_levels_byte_length++;
            page.compressed_page_size++;
            page.uncompressed_page_size++;
        });
        editFooter(file, footer -> footer.row_groups.get(0).columns.get(0).meta_data.total_compressed_size++);
        byte[] bytes = Files.readAllBytes(file);
        byte runOfAllRows = 24 << 1;
        Files.write(file, ArrayUtils.insert(endOfHeader(bytes, 4), bytes, runOfAllRows));
        it.replace("t=" + file);
        assertEquals(List.of("[20,234.0]"), it.rows("SELECT count(x), sum(x) FROM t"));
    }

    private Path withSecondVersionPage() throws Exception {
        Path file = it.folder().resolve("a.parquet");
        var schema = MessageTypeParser.parseMessageType("message m { optional double x; }");
        try (var writer = ExampleParquetWriter.builder(new LocalOutputFile(file))
                .withType(schema)
                .withWriterVersion(WriterVersion.PARQUET_2_0)
                .withDictionaryEncoding(false)
                .build()) {
            for (int row = 0; row < 24; row++) {
                var values = new SimpleGroup(schema);
                writer.write(row % 7 == 0 ? values : values.append("x", (double) row));
            }
        }
        return file;
    }

    private static int endOfHeader(byte[] file, int page) throws IOException {
        var in = new ByteArrayInputStream(file, page, file.length);
        Util.readPageHeader(in);
        return file.length - in.available();
    }

    @Test
    void aDictionaryWithMoreValuesThanBitsIsRefused() throws Exception {
        Path file = write("a", "SELECT i % 3 AS x FROM range(300) r(i)", "");
        editPageHeader(file, page -> page.getDictionary_page_header().setNum_values(Integer.MAX_VALUE));
        assertFails(ErrorCode.CORRUPT_FILE, "a.parquet", () -> it.replace("t=" + file));
    }

    @ParameterizedTest
    @CsvSource({"snappy, CORRUPT_FILE", "zstd, OUT_OF_MEMORY"})
    void aPageThatClaimsGigabytesIsRefusedWithItsFile(String codec, ErrorCode code) throws Exception {
        Path file = write("a", "FROM range(300)", ", COMPRESSION " + codec);
        editPageHeader(file, page -> page.setUncompressed_page_size(Integer.MAX_VALUE));
        assertFails(code, "a.parquet", () -> it.replace("t=" + file));
    }

    @Test
    void aValueThatItsDictionaryLacksIsRefusedWithItsFile() throws Exception {
        Path file = write("a", "SELECT i % 3 AS x FROM range(300) r(i)", "");
        editPageHeader(file, page -> page.getDictionary_page_header().setNum_values(2));
        assertFails(ErrorCode.CORRUPT_FILE, "a.parquet", () -> it.replace("t=" + file));
    }

    @Test
    void aMalformedVariantIsRefusedWithItsFile() throws Exception {
        it.replace("t=" + variants("sound", "0c07"));
        Path malformed = variants("malformed", "03020000020c07");
        assertFails(ErrorCode.CORRUPT_FILE, "malformed.parquet", () -> it.append("t=" + malformed));
        assertEquals(List.of("[[7]]"), it.rows("SELECT to_json(v) FROM t"));
    }

    @Test
    void noStatementStoresAMalformedVariant() throws Exception {
        it.replace("t=" + variants("sound", "0c07"));
        var row = RowFactory.create(List.of(new VariantVal(new byte[] {12, 7}, new byte[0])));
        it.spark().createDataFrame(List.of(row), it.spark().table("t").schema()).createTempView("sent");
        assertFails(
                ErrorCode.UNSUPPORTED_INPUT,
                "malformed VARIANT",
                () -> it.change("t", "INSERT INTO t FROM sent SELECT *"));
        assertEquals(List.of("[[7]]"), it.rows("SELECT to_json(v) FROM t"));
    }

    /** Spark rebuilds it from unchecked bytes, and so repeats the items that overlap, however many they become. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "value: unhex('%s'), typed_value: NULL::DOUBLE                                    | 7",
                "value: NULL::BINARY, typed_value: [{value: NULL::BINARY, typed_value: 1}, {value: unhex('%s'), typed_value: NULL::INT}] | [1,7]",
                "value: NULL::BINARY, typed_value: {metadata: {typed_value: 1}, typed_value: {value: unhex('%s')}}     | {metadata:1,typed_value:7}"
            })
    void aMalformedPartOfAShreddedVariantIsRefused(String parts, String json) throws Exception {
        it.replace("t=" + shreddedVariant("sound", parts.formatted("0c07")));
        assertEquals(List.of("[" + json + "]"), it.rows("SELECT replace(to_json(v), '\"') FROM t"));
        Path malformed = shreddedVariant("malformed", parts.formatted("03020000020c07"));
        assertFails(ErrorCode.CORRUPT_FILE, "malformed.parquet holds a malformed", () -> it.append("t=" + malformed));
    }

    /** Like the readers of Iceberg and Delta Lake, Spark's second one gives only the variant that it has rebuilt. */
    @Test
    @KnownIssue(name = "shredded-variant-unchecked", failsWith = "A malformed part is read")
    void anotherReaderRefusesItToo() throws Exception {
        String parts = "value: NULL::BINARY, typed_value: [{value: unhex('%s'), typed_value: NULL::INT}]";
        Path sound = shreddedVariant("sound", parts.formatted("0c07"));
        Path malformed = shreddedVariant("malformed", parts.formatted("03020000020c07"));
        var session = it.spark().newSession();
        session.conf().set("spark.sql.sources.useV1SourceList", "");
        session.conf().set("spark.sql.variant.pushVariantIntoScan", false);
        assertEquals(
                "[7]",
                session.read()
                        .parquet(sound.toString())
                        .selectExpr("to_json(v)")
                        .first()
                        .get(0));
        var rows = session.read().parquet(malformed.toString()).selectExpr("to_json(v)");
        assertThrows(Exception.class, rows::collectAsList, "A malformed part is read");
    }

    @Test
    void variantsThatSparkHasShreddedAreLoaded() {
        String rows = "SELECT parse_json(element_at(array('{\"a\":[1,{\"b\":2}],\"c\":3}', '{\"a\":[1,2],\"c\":\"x\"}',"
                + " '{\"c\":4,\"k' || id || '\":[true]}', NULL), id::INT % 4 + 1)) AS v FROM range(400)";
        it.replace("t=" + it.parquet("SELECT v, struct(v) AS s FROM (%s)".formatted(rows)));
        assertEquals(
                it.rows("SELECT to_json(v), to_json(v) FROM (%s)".formatted(rows)),
                it.rows("SELECT to_json(v), to_json(s.v) FROM t"));
    }

    private Path shreddedVariant(String name, String shredded) throws Exception {
        String parts = "{metadata: unhex('010000'), %s}".formatted(shredded);
        Path file = write(name, "SELECT %s AS v".formatted(parts), "");
        editFooter(
                file,
                footer -> footer.addToKey_value_metadata(new KeyValue(ParquetReadSupport.SPARK_METADATA_KEY())
                        .setValue(StructType.fromDDL("v VARIANT").json())));
        return file;
    }

    private Path variants(String name, String hex) throws Exception {
        Path file = write(name, "SELECT [{value: unhex('%s'), metadata: unhex('010000')}] AS v".formatted(hex), "");
        editFooter(
                file,
                footer -> footer.addToKey_value_metadata(new KeyValue(ParquetReadSupport.SPARK_METADATA_KEY())
                        .setValue(StructType.fromDDL("v ARRAY<VARIANT>").json())));
        return file;
    }

    @Test
    void durationsInAnyUnitBecomeIntervals() throws Exception {
        for (TimeUnit unit : TimeUnit.values()) {
            long count = java.util.concurrent.TimeUnit.valueOf(unit + "S").convert(Duration.ofSeconds(90));
            it.append("t=" + durations(count, unit));
        }
        assertEquals(List.of("[PT1M30S,4]"), it.rows("SELECT delay, count(*) FROM t GROUP BY 1"));
        Path finer = durations(1, TimeUnit.NANOSECOND);
        assertFails(ErrorCode.UNSUPPORTED_INPUT, "finer than a microsecond", () -> it.append("t=" + finer));
    }

    private Path durations(long count, TimeUnit unit) throws Exception {
        Path file = write(unit + "-" + count, "SELECT %d::BIGINT AS delay".formatted(count), "");
        editFooter(file, footer -> {
            footer.getSchema().get(1).unsetConverted_type();
            footer.getSchema().get(1).unsetLogicalType();
            byte[] note =
                    new Schema(List.of(Field.nullable("delay", new ArrowType.Duration(unit)))).serializeAsMessage();
            footer.addToKey_value_metadata(
                    new KeyValue("ARROW:schema").setValue(Base64.getEncoder().encodeToString(note)));
        });
        return file;
    }

    @Test
    void aDecimalOfMoreThan38DigitsIsRefusedWithItsColumn() throws Exception {
        Path file = write("a", "SELECT 'x'::BLOB AS amount", "");
        editFooter(
                file,
                footer -> footer.getSchema()
                        .get(1)
                        .setConverted_type(ConvertedType.DECIMAL)
                        .setPrecision(76)
                        .setScale(38));
        assertFails(ErrorCode.UNSUPPORTED_INPUT, "DECIMAL(76,38) in amount", () -> it.replace("t=" + file));
    }

    @ParameterizedTest
    @ValueSource(strings = {"brotli", "lz4", "zstd"})
    void compressedPagesAreRead(String codec) throws Exception {
        it.replace("t=" + write("a", "SELECT i, 'k' || i % 3 AS k FROM range(50000) r(i)", ", COMPRESSION " + codec));
        assertEquals(List.of("[1249975000,k2]"), it.rows("SELECT sum(i), max(k) FROM t"));
    }

    @Test
    void doublesThatAreSplitIntoByteStreamsAreRead() throws Exception {
        Path file = write("a", "SELECT i * 1.5::DOUBLE AS amount FROM range(3) r(i)", ", PARQUET_VERSION v2");
        editFooter(file, footer -> assertTrue(footer.toString().contains(Encoding.BYTE_STREAM_SPLIT.name())));
        it.replace("t=" + file);
        assertEquals(List.of("[0.0]", "[1.5]", "[3.0]"), it.rows("FROM t"));
    }

    /** In the second version, the column of doubles makes the load use Spark's other reader. */
    @ParameterizedTest
    @ValueSource(strings = {"v1", "v2"})
    void timesOfDayAndUuidsBecomeText(String version) throws Exception {
        String uuid = "f81d4fae-7dec-11d0-a765-00a0c91e6bf6";
        it.replace("t=" + write("a", """
                FROM (VALUES (1::DOUBLE, TIME '09:10:00', UUID '%s', TIMESTAMP_NS '2026-01-02 03:04:05', 255::UTINYINT),
                             (2, TIME '23:59:59.00025', NULL, NULL, NULL),
                             (3, NULL, NULL, NULL, NULL))""".formatted(uuid), ", PARQUET_VERSION " + version));
        assertEquals(
                List.of(
                        "[1.0,09:10:00,%s,2026-01-02T03:04:05,255]".formatted(uuid),
                        "[2.0,23:59:59.00025,null,null,null]",
                        "[3.0,null,null,null,null]"),
                it.rows("FROM t"));
    }

    @Test
    void aColumnWithoutATypeTakesThatOfTheTableOrOfAnotherFile() throws Exception {
        Path blank = untyped();
        Path full = write("b", "SELECT 7::BIGINT AS fee, [1.5] AS parts", "");
        List<String> both = List.of("[7,1.5]", "[null,null]");
        String query = "SELECT fee, get(parts, 0) FROM ";

        it.replace("appended=" + full, "folder=" + full.getParent(), "paths=" + blank, "paths=" + full);
        it.append("appended=" + blank);
        for (String table : List.of("appended", "folder", "paths")) {
            assertEquals(both, it.rows(query + table), table);
        }
    }

    @Test
    void aColumnThatHasATypeNowhereIsText() throws Exception {
        it.replace("t=" + untyped());
        assertEquals(
                "struct<fee:string,parts:array<string>>",
                it.spark().table("t").schema().catalogString());
    }

    /** As pyarrow writes a column that is None throughout, and one whose lists are all empty. */
    private Path untyped() throws Exception {
        Path file = write("a", "SELECT NULL::INT AS fee, []::INT[] AS parts", "");
        editFooter(
                file,
                footer -> footer.getSchema().stream()
                        .filter(column -> column.getType() == Type.INT32)
                        .forEach(column -> column.setLogicalType(LogicalType.UNKNOWN(new NullType()))
                                .unsetConverted_type()));
        return file;
    }

    private Path write(String name, String query, String options) throws Exception {
        Path file = Files.createDirectories(it.folder().resolve("in")).resolve(name + ".parquet");
        try (var duckDb = DriverManager.getConnection("jdbc:duckdb:")) {
            duckDb.createStatement().execute("COPY (%s) TO '%s' (FORMAT parquet%s)".formatted(query, file, options));
        }
        return file;
    }
}
