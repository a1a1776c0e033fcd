package hypercube.gateway.result;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.BoundReference;
import org.apache.spark.sql.catalyst.expressions.Cast;
import org.apache.spark.sql.catalyst.expressions.EvalMode;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.Hex;
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection;
import org.apache.spark.sql.types.BinaryType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.DatetimeType;
import org.apache.spark.sql.types.NumericType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import scala.Option;
import scala.jdk.javaapi.CollectionConverters;

/** Rows as CSV, under a header. Values are as Spark casts them to text, and bytes are in hexadecimal. */
final class CsvEncoder {
    private CsvEncoder() {}

    /** Writes one whole file, leaves the stream open, and returns the number of rows. */
    static long write(StructType schema, String timeZone, Iterator<? extends InternalRow> rows, OutputStream out)
            throws IOException {
        StructField[] columns = schema.fields();
        List<Expression> asText = IntStream.range(0, columns.length)
                .mapToObj(at -> textOf(new BoundReference(at, columns[at].dataType(), true), timeZone))
                .toList();
        UnsafeProjection texts =
                UnsafeProjection.create(CollectionConverters.asScala(asText).toSeq());
        var file = new BufferedWriter(new OutputStreamWriter(out, UTF_8), 1 << 16);
        file.write(Arrays.stream(schema.fieldNames())
                .map(CsvText::neverAltered)
                .collect(Collectors.joining(",", "", "\n")));
        long count = 0;
        for (; rows.hasNext(); count++) {
            InternalRow row = texts.apply(rows.next());
            for (int at = 0; at < columns.length; at++) {
                if (!row.isNullAt(at)) {
                    String text = row.getUTF8String(at).toString();
                    DataType type = columns[at].dataType();
                    file.write(
                            type instanceof NumericType || type instanceof DatetimeType
                                    ? text
                                    : CsvText.neverAltered(text));
                }
                file.write(at == columns.length - 1 ? '\n' : ',');
            }
        }
        file.flush();
        return count;
    }

    /** By the ANSI rules a decimal never gets an exponent. */
    private static Expression textOf(Expression value, String timeZone) {
        return value.dataType() instanceof BinaryType
                ? new Hex(value)
                : new Cast(value, DataTypes.StringType, Option.apply(timeZone), EvalMode.ANSI());
    }
}
