package hypercube.store.table;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.column.ParquetProperties.WriterVersion;
import org.apache.parquet.column.values.factory.DefaultValuesWriterFactory;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.GenericInternalRow;
import org.apache.spark.sql.execution.datasources.parquet.ParquetWriteSupport;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.sql.types.Decimal;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.unsafe.types.UTF8String;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Loads and results share one Parquet writer. Here it meets values that all collide in Parquet's own dictionaries. */
@Tag("slow")
class CollidingValuesTest {
    private static final int DISTINCT = 1 << 16;
    private static final int REPEATS = 4;

    /** A tree makes colliding values a few times dearer than others, and linear probing some hundreds of times. */
    private static final int MOST_SLOWDOWN = 40;

    /** The tables of Parquet's dictionaries spread a key by multiplying it with these. */
    private static final int INT_PHI = 0x9E3779B9;

    private static final long LONG_PHI = 0x9E3779B97F4A7C15L;

    /** @param colliding gives different values that share their hash, Parquet's or Java's, or else the slot that it leads to */
    record Column(String type, IntFunction<Object> colliding, IntFunction<Object> ordinary) {
        @Override
        public String toString() {
            return type;
        }
    }

    static Stream<Column> columns() {
        return Stream.of(
                new Column("STRING", i -> text(i, "Aa", "BB"), i -> text(i, "Aa", "Cz")),
                new Column("DECIMAL(38, 0)", i -> decimal(i, 31), i -> decimal(i, 7)),
                new Column("BIGINT", i -> collidingLong(i), i -> (long) i),
                new Column("TIMESTAMP", i -> (long) i << 32 | i, i -> (long) i),
                new Column("DOUBLE", i -> Double.longBitsToDouble(collidingLong(i)), i -> (double) i),
                new Column("INT", i -> collidingInt(i), i -> i),
                new Column("FLOAT", i -> Float.intBitsToFloat(collidingInt(i)), i -> (float) i));
    }

    @ParameterizedTest
    @MethodSource("columns")
    void collidingValuesCostLittleMoreThanOthers(Column column) throws Exception {
        cpuNanosToWrite(column.type, column.ordinary);
        long ordinaryNanos = cpuNanosToWrite(column.type, column.ordinary);
        long collidingNanos = cpuNanosToWrite(column.type, column.colliding);
        System.out.printf("%s: %,d and %,d ns%n", column, ordinaryNanos, collidingNanos);
        assertTrue(collidingNanos < MOST_SLOWDOWN * ordinaryNanos, collidingNanos + " ns against " + ordinaryNanos);
    }

    /** The dictionary is kept in the first row group, outgrown in the second, and never pays in the third. */
    @ParameterizedTest
    @MethodSource("columns")
    void theFileIsTheOneThatParquetWouldWrite(Column column) throws Exception {
        List<InternalRow> rows = rows(IntStream.range(0, 9000).map(i -> i < 4000 ? i % 50 : i), column.ordinary);
        for (WriterVersion version : WriterVersion.values()) {
            var files = List.of(new ByteArrayOutputStream(), new ByteArrayOutputStream());
            var ours = builder(column.type, files.get(0));
            var theirs = builder(column.type, files.get(1));
            ((ParquetProperties.Builder) FieldUtils.readField(theirs, "encodingPropsBuilder", true))
                    .withValuesWriterFactory(new DefaultValuesWriterFactory());
            for (var builder : List.of(ours, theirs)) {
                builder.withWriterVersion(version)
                        .withRowGroupRowCountLimit(3000)
                        .withPageRowCountLimit(500)
                        .withDictionaryPageSize(4096);
                write(builder, rows);
            }
            assertArrayEquals(files.get(1).toByteArray(), files.get(0).toByteArray());
        }
    }

    /** Each value comes several times in a row, so that the dictionary pays and is kept. */
    private static long cpuNanosToWrite(String type, IntFunction<Object> value) throws IOException {
        List<InternalRow> rows = rows(IntStream.range(0, DISTINCT * REPEATS).map(i -> i / REPEATS), value);
        var builder = builder(type, new ByteArrayOutputStream())
                .withWriterVersion(WriterVersion.PARQUET_2_0)
                .withDictionaryPageSize(16 << 20);
        long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        write(builder, rows);
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
    }

    private static List<InternalRow> rows(IntStream numbers, IntFunction<Object> value) {
        return numbers.<InternalRow>mapToObj(i -> new GenericInternalRow(new Object[] {value.apply(i)}))
                .toList();
    }

    private static RowWriterBuilder builder(String type, ByteArrayOutputStream file) {
        var conf = new Configuration(false);
        ParquetWriteSupport.setSchema(StructType.fromDDL("value " + type), conf);
        conf.setBoolean(SQLConf.PARQUET_WRITE_LEGACY_FORMAT().key(), false);
        conf.setBoolean(SQLConf.PARQUET_FIELD_ID_WRITE_ENABLED().key(), false);
        conf.setBoolean(SQLConf.PARQUET_ANNOTATE_VARIANT_LOGICAL_TYPE().key(), true);
        conf.set(SQLConf.PARQUET_OUTPUT_TIMESTAMP_TYPE().key(), "TIMESTAMP_MICROS");
        return new RowWriterBuilder(new FSDataOutputStream(file, null)).withConf(conf);
    }

    private static void write(RowWriterBuilder builder, List<InternalRow> rows) throws IOException {
        try (var writer = builder.build()) {
            for (InternalRow row : rows) {
                writer.write(row);
            }
        }
    }

    /** The number's bits, each spelt as one of two words. */
    private static UTF8String text(int number, String zero, String one) {
        var text = new StringBuilder();
        IntStream.range(0, 16).forEach(bit -> text.append((number >> bit & 1) == 0 ? zero : one));
        return UTF8String.fromString(text.toString());
    }

    /** Each pair of bytes is (digit, 100 - step * digit), and with a step of 31 adds the same to Java's hash. */
    private static Decimal decimal(int number, int step) {
        byte[] bytes = new byte[14];
        for (int pair = 0, rest = number; pair < 7; pair++, rest /= 5) {
            bytes[2 * pair] = (byte) (rest % 5);
            bytes[2 * pair + 1] = (byte) (100 - step * (rest % 5));
        }
        return Decimal.apply(new BigDecimal(new BigInteger(bytes)), 38, 0);
    }

    /** Undoes the table's mixing of a hash whose low bits are all zero. */
    private static long collidingLong(int number) {
        long hash = (long) number << 32;
        hash ^= hash >>> 16;
        return hash * inverseOf(LONG_PHI);
    }

    private static int collidingInt(int number) {
        int hash = Integer.rotateLeft(number, 17);
        return (hash ^ hash >>> 16) * (int) inverseOf(INT_PHI);
    }

    private static long inverseOf(long odd) {
        return BigInteger.valueOf(odd).modInverse(BigInteger.ONE.shiftLeft(64)).longValue();
    }
}
