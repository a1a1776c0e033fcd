package hypercube.gateway.result;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.spark.sql.Column;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.BoundReference;
import org.apache.spark.sql.catalyst.expressions.Cast;
import org.apache.spark.sql.catalyst.expressions.GenericInternalRow;
import org.apache.spark.sql.catalyst.util.DateTimeUtils;
import org.apache.spark.sql.functions;
import org.apache.spark.sql.types.AnsiIntervalType;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.sql.types.CalendarIntervalType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.DatetimeType;
import org.apache.spark.sql.types.MapType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.types.TimestampType;
import scala.Option;

/**
 * Turns the dates, times and intervals of a result into Spark's own text for them, in the session's time zone. A client
 * cannot do this, because Spark hands it Java objects in which old dates have moved and long intervals are cut short.
 */
public final class PrintableRows {
    private PrintableRows() {}

    /** The columns that rows of this schema are printed as. Their names are {@linkplain ColumnNames distinct}. */
    public static StructType schemaOf(StructType schema, String timeZone) {
        boolean clocksChange = !DateTimeUtils.getZoneId(timeZone).getRules().isFixedOffset();
        return (StructType) printable(ColumnNames.distinct(schema), clocksChange);
    }

    /** For rows that a gateway has collected. */
    public static List<InternalRow> of(List<InternalRow> rows, StructType schema, String timeZone) {
        var cast = new Cast(new BoundReference(0, schema, false), schemaOf(schema, timeZone), Option.apply(timeZone));
        return rows.stream()
                .map(row -> (InternalRow) cast.eval(new GenericInternalRow(new Object[] {row})))
                .toList();
    }

    /** For the result of a statement, which a client is about to collect. */
    public static Dataset<Row> of(Dataset<Row> result) {
        if (schemaOf(result.schema(), "UTC").equals(result.schema())) {
            return result;
        }
        StructType schema =
                schemaOf(result.schema(), result.sparkSession().conf().get("spark.sql.session.timeZone"));
        String[] names = IntStream.range(0, schema.size())
                .mapToObj(column -> "c" + column)
                .toArray(String[]::new);
        return result.toDF(names)
                .select(IntStream.range(0, names.length)
                        .mapToObj(column -> functions
                                .col(names[column])
                                .cast(schema.apply(column).dataType()))
                        .toArray(Column[]::new));
    }

    private static DataType printable(DataType type, boolean clocksChange) {
        if (type instanceof ArrayType array) {
            return new ArrayType(printable(array.elementType(), clocksChange), array.containsNull());
        }
        if (type instanceof MapType map) {
            // When the clocks go back, two instants have one text, and a client's map would keep only one such key.
            if (clocksChange && map.keyType().existsRecursively(key -> key instanceof TimestampType)) {
                return DataTypes.StringType;
            }
            return new MapType(
                    printable(map.keyType(), clocksChange),
                    printable(map.valueType(), clocksChange),
                    map.valueContainsNull());
        }
        if (type instanceof StructType struct) {
            return new StructType(Arrays.stream(struct.fields())
                    .map(field -> new StructField(
                            field.name(),
                            printable(field.dataType(), clocksChange),
                            field.nullable(),
                            field.metadata()))
                    .toArray(StructField[]::new));
        }
        boolean isTemporal = type instanceof DatetimeType
                || type instanceof AnsiIntervalType
                || type instanceof CalendarIntervalType;
        return isTemporal ? DataTypes.StringType : type;
    }
}
