package hypercube.store.table;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.SpecializedGetters;
import org.apache.spark.sql.catalyst.util.ArrayData;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.MapType;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.types.UserDefinedType;
import org.apache.spark.sql.types.VariantType;

/** Finds a malformed VARIANT in a row, however deep it lies in arrays, maps and structs. */
public final class VariantCheck {
    private interface ValueCheck {
        boolean passes(SpecializedGetters values, int at);
    }

    private static final ValueCheck NOTHING_TO_CHECK = (values, at) -> true;

    private VariantCheck() {}

    public static boolean isNeededFor(DataType type) {
        return ofValues(type) != NOTHING_TO_CHECK;
    }

    public static CodedException malformedIn(Object source) {
        return new CodedException(
                ErrorCode.CORRUPT_FILE,
                source + " holds a malformed VARIANT, or one that Spark cannot read. Write that column as JSON text.");
    }

    /** Holds for a row whose variants are all well formed. */
    public static Predicate<InternalRow> ofRows(StructType schema) {
        ValueCheck[] checks = IntStream.range(0, schema.size())
                .mapToObj(at -> ofValues(schema.apply(at).dataType()))
                .toArray(ValueCheck[]::new);
        int[] checked = IntStream.range(0, checks.length)
                .filter(at -> checks[at] != NOTHING_TO_CHECK)
                .toArray();
        return row -> {
            for (int at : checked) {
                if (!row.isNullAt(at) && !checks[at].passes(row, at)) {
                    return false;
                }
            }
            return true;
        };
    }

    private static ValueCheck ofValues(DataType type) {
        if (!type.existsRecursively(part -> part instanceof VariantType
                || part instanceof UserDefinedType<?> defined && isNeededFor(defined.sqlType()))) {
            return NOTHING_TO_CHECK;
        } else if (type instanceof UserDefinedType<?> defined) {
            return ofValues(defined.sqlType());
        } else if (type instanceof StructType struct) {
            Predicate<InternalRow> fields = ofRows(struct);
            return (values, at) -> fields.test(values.getStruct(at, struct.size()));
        } else if (type instanceof ArrayType array) {
            Predicate<ArrayData> items = ofItems(array.elementType());
            return (values, at) -> items.test(values.getArray(at));
        } else if (type instanceof MapType map) {
            Predicate<ArrayData> keys = ofItems(map.keyType());
            Predicate<ArrayData> items = ofItems(map.valueType());
            return (values, at) -> keys.test(values.getMap(at).keyArray())
                    && items.test(values.getMap(at).valueArray());
        }
        return (values, at) -> VariantBytes.areWellFormed(values.getVariant(at));
    }

    private static Predicate<ArrayData> ofItems(DataType type) {
        ValueCheck check = ofValues(type);
        return items ->
                IntStream.range(0, items.numElements()).allMatch(at -> items.isNullAt(at) || check.passes(items, at));
    }
}
