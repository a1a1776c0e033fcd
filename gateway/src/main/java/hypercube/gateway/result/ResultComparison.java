package hypercube.gateway.result;

import static org.apache.spark.sql.functions.bool_and;
import static org.apache.spark.sql.functions.bool_or;
import static org.apache.spark.sql.functions.col;
import static org.apache.spark.sql.functions.lit;
import static org.apache.spark.sql.functions.map_entries;
import static org.apache.spark.sql.functions.not;
import static org.apache.spark.sql.functions.regexp_replace;
import static org.apache.spark.sql.functions.sort_array;
import static org.apache.spark.sql.functions.struct;
import static org.apache.spark.sql.functions.to_json;
import static org.apache.spark.sql.functions.transform;
import static org.apache.spark.sql.functions.when;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.sql.Column;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.catalyst.analysis.AnsiTypeCoercion;
import org.apache.spark.sql.catalyst.expressions.Cast;
import org.apache.spark.sql.catalyst.expressions.EvalMode;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.RowOrdering;
import org.apache.spark.sql.catalyst.util.QuotingUtils;
import org.apache.spark.sql.expressions.Window;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.sql.types.DoubleType;
import org.apache.spark.sql.types.IntegralType;
import org.apache.spark.sql.types.MapType;
import org.apache.spark.sql.types.NullType;
import org.apache.spark.sql.types.StringType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.types.VariantType;
import scala.Option;
import scala.jdk.javaapi.OptionConverters;

/**
 * A result beside an earlier one, as docs/guide/results.md describes {@code result_changes}. Both are read once, and
 * the rows of a key meet in one window. So no row is multiplied by a repeated key, and keys are equal as they are for
 * a GROUP BY.
 */
public final class ResultComparison {
    private static final String CHANGE = "change";
    private static final String IS_PRESENT = "is_present";

    /** @param label names the result in a message */
    public record Side(String label, Dataset<Row> rows) {
        StructType schema() {
            return rows.schema();
        }

        @Override
        public String toString() {
            return label;
        }
    }

    private final Side present;
    private final List<StructField> columns;
    private final Optional<List<StructField>> chosenKey;

    /**
     * @param key empty for all the columns that both results have
     * @param parameters the columns that both results were swept over, which belong to any key
     */
    public ResultComparison(Side present, Optional<List<String>> key, List<String> parameters) {
        this.present = present;
        this.columns = List.of(present.schema().fields());
        this.chosenKey = key.map(names -> Stream.concat(parameters.stream(), names.stream())
                .map(name -> keyColumn(present, name))
                .distinct()
                .toList());
    }

    /** Without an earlier result, every row is new. */
    public Dataset<Row> with(Optional<Side> earlier) {
        var names = new ArrayList<>(List.of(CHANGE));
        columns.forEach(column -> names.add(column.name()));
        List<String> distinct = new ArrayList<>(ColumnNames.distinct(names));
        distinct.add(distinct.remove(0));
        return earlier.map(this::beside)
                .orElseGet(() -> present.rows().select(col("*"), lit("new")))
                .toDF(distinct.toArray(String[]::new));
    }

    private Dataset<Row> beside(Side earlier) {
        List<StructField> key = chosenKey.orElseGet(() -> columns.stream()
                .filter(column -> columnOf(earlier, column.name()).isPresent())
                .toList());
        if (key.isEmpty()) {
            throw refusal("%s and %s have no column in common".formatted(present, earlier));
        }
        var now = new ArrayList<Column>();
        var before = new ArrayList<Column>();
        for (StructField column : columns) {
            Optional<StructField> old = columnOf(earlier, column.name());
            DataType type = old.flatMap(found -> widened(column.dataType(), found.dataType()))
                    .orElse(column.dataType());
            now.add(
                    type.equals(column.dataType())
                            ? valueOf(column)
                            : valueOf(column).cast(type));
            before.add(old.flatMap(found -> converted(found, type))
                    .orElseGet(() -> lit(null).cast(type)));
        }
        var keyPlaces = new ArrayList<Column>();
        for (StructField column : key) {
            StructField old = keyColumn(earlier, column.name());
            DataType common = commonType(column.dataType(), old.dataType())
                    .orElseThrow(() -> refusal("the column `%s` is %s in %s, and %s in %s"
                            .formatted(
                                    column.name(),
                                    column.dataType().sql(),
                                    present,
                                    old.dataType().sql(),
                                    earlier)));
            if (column.dataType().equals(old.dataType()) && RowOrdering.isOrderable(common)) {
                keyPlaces.add(place(columns.indexOf(column)));
            } else {
                keyPlaces.add(place(now.size()));
                now.add(keyOf(valueOf(column), column.dataType(), old.dataType(), common));
                before.add(keyOf(valueOf(old), old.dataType(), column.dataType(), common));
            }
        }
        var sameKey = Window.partitionBy(keyPlaces.toArray(Column[]::new));
        Column isPresent = col(IS_PRESENT);
        Column change = when(not(bool_or(isPresent).over(sameKey)), "gone")
                .when(bool_and(isPresent).over(sameKey), "new")
                .otherwise("continuing");
        return byPlace(present, now, true)
                .union(byPlace(earlier, before, false))
                .withColumn(CHANGE, change)
                .where(isPresent.or(col(CHANGE).equalTo("gone")))
                .select(Stream.concat(
                                IntStream.range(0, columns.size()).mapToObj(ResultComparison::place),
                                Stream.of(col(CHANGE)))
                        .toArray(Column[]::new));
    }

    /** The columns are named by their places, so that none of the user's names can be taken for one of ours. */
    private Dataset<Row> byPlace(Side result, List<Column> values, boolean isPresent) {
        return result.rows()
                .select(Stream.concat(
                                IntStream.range(0, values.size())
                                        .mapToObj(index -> values.get(index).as("c" + index)),
                                Stream.of(lit(isPresent).as(IS_PRESENT)))
                        .toArray(Column[]::new));
    }

    private static Column place(int index) {
        return col("c" + index);
    }

    /** The type that holds both results' values exactly, for whole numbers, decimals, and a column of only NULLs. */
    private static Optional<DataType> widened(DataType type, DataType old) {
        return commonType(type, old)
                .filter(common -> type instanceof NullType
                        || (common instanceof DecimalType || common instanceof IntegralType)
                                && Cast.canUpCast(type, common));
    }

    /** An earlier value in its column's present type. It is NULL if that would make it another value. */
    private static Optional<Column> converted(StructField old, DataType type) {
        Column value = valueOf(old);
        if (old.dataType().equals(type)) {
            return Optional.of(value);
        }
        return commonType(old.dataType(), type)
                .filter(any -> mayTryCast(old.dataType(), type))
                .map(common -> when(
                        keyOf(value.try_cast(type), type, old.dataType(), common)
                                .eqNullSafe(keyOf(value, old.dataType(), type, common)),
                        value.try_cast(type)));
    }

    private static boolean mayTryCast(DataType from, DataType to) {
        return new Cast(Literal.create(null, from), to, Option.empty(), EvalMode.TRY())
                .checkInputDataTypes()
                .isSuccess();
    }

    /** A value in a form that equals that of the same value of the other type. No number loses digits on the way. */
    private static Column keyOf(Column value, DataType own, DataType other, DataType common) {
        if (common instanceof DecimalType && !(Cast.canUpCast(own, common) && Cast.canUpCast(other, common))) {
            return numeral(value);
        } else if (common instanceof DoubleType && (isExact(own) || isExact(other))) {
            Column rounded = value.cast(common);
            Column isRounded = isExact(own) ? not(rounded.try_cast(own).eqNullSafe(value)) : lit(false);
            return struct(rounded.as("rounded"), when(isRounded, numeral(value)).as("exact"));
        }
        return comparable(value.cast(common), common);
    }

    private static boolean isExact(DataType type) {
        return type instanceof DecimalType || type instanceof IntegralType;
    }

    /** Without the zeros that end a fraction. */
    private static Column numeral(Column number) {
        return regexp_replace(number.try_cast("STRING"), "\\.0*$|(\\.\\d*[1-9])0+$", "$1");
    }

    /** As for a UNION, but text stays text at any depth, since it may hold anything. */
    private static Optional<DataType> commonType(DataType one, DataType other) {
        if (one.equals(other)) {
            return Optional.of(one);
        } else if (one instanceof ArrayType left && other instanceof ArrayType right) {
            return commonType(left.elementType(), right.elementType()).map(element -> new ArrayType(element, true));
        } else if (one instanceof MapType left && other instanceof MapType right) {
            return commonType(left.keyType(), right.keyType())
                    .flatMap(key -> commonType(left.valueType(), right.valueType())
                            .map(value -> new MapType(key, value, true)));
        } else if (one instanceof StructType left && other instanceof StructType right) {
            return commonFields(left.fields(), right.fields());
        }
        return Stream.of(one, other)
                .filter(type -> type instanceof StringType && Cast.canUpCast(one, type) && Cast.canUpCast(other, type))
                .findFirst()
                .or(() -> OptionConverters.toJava(AnsiTypeCoercion.findWiderTypeForTwo(one, other)));
    }

    private static Optional<DataType> commonFields(StructField[] left, StructField[] right) {
        if (left.length != right.length) {
            return Optional.empty();
        }
        var fields = new StructType();
        for (int place = 0; place < left.length; place++) {
            Optional<DataType> type = commonType(left[place].dataType(), right[place].dataType());
            if (type.isEmpty() || !left[place].name().equalsIgnoreCase(right[place].name())) {
                return Optional.empty();
            }
            fields = fields.add(left[place].name(), type.get());
        }
        return Optional.of(fields);
    }

    /** Spark compares neither maps nor variants. A map becomes its sorted entries, and a variant its JSON. */
    private static Column comparable(Column value, DataType type) {
        if (RowOrdering.isOrderable(type)) {
            return value;
        } else if (type instanceof ArrayType array) {
            return transform(value, (Column element) -> comparable(element, array.elementType()));
        } else if (type instanceof MapType map) {
            var entry = new StructType().add("key", map.keyType()).add("value", map.valueType());
            return sort_array(comparable(map_entries(value), new ArrayType(entry, false)));
        } else if (type instanceof StructType fields) {
            return when(
                    value.isNotNull(),
                    struct(Stream.of(fields.fields())
                            .map(field -> comparable(value.getField(field.name()), field.dataType())
                                    .as(field.name()))
                            .toArray(Column[]::new)));
        } else if (type instanceof VariantType) {
            return to_json(value);
        }
        throw refusal("values of the type %s cannot be compared".formatted(type.sql()));
    }

    private static Column valueOf(StructField column) {
        return col(QuotingUtils.quoteIdentifier(column.name()));
    }

    /** A result never has two columns whose names differ only in case. */
    private static Optional<StructField> columnOf(Side result, String name) {
        return Stream.of(result.schema().fields())
                .filter(column -> column.name().equalsIgnoreCase(name))
                .findFirst();
    }

    private static StructField keyColumn(Side result, String name) {
        return columnOf(result, name)
                .orElseThrow(() -> refusal("%s has no column `%s`, only %s"
                        .formatted(
                                result, name, String.join(", ", result.schema().fieldNames()))));
    }

    private static CodedException refusal(String why) {
        return new CodedException(
                ErrorCode.BAD_SQL,
                "[BAD_ARGUMENT] result_changes cannot tell which rows are the same: %s. Choose another `key`."
                        .formatted(why));
    }
}
