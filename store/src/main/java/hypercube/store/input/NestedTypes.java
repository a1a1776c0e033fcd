package hypercube.store.input;

import java.util.Arrays;
import java.util.function.BinaryOperator;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.MapType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;

/** Walks two schemas side by side, through their structs, arrays and maps. */
final class NestedTypes {
    private NestedTypes() {}

    /**
     * The first schema, with each type replaced by a choice between it and the type in the same place of the second. A
     * field that the second lacks is matched with itself.
     */
    static StructType merge(StructType own, StructType other, BinaryOperator<DataType> choose) {
        return new StructType(Arrays.stream(own.fields())
                .map(field -> DataTypes.createStructField(
                        field.name(), merge(field.dataType(), typeIn(other, field), choose), true))
                .toArray(StructField[]::new));
    }

    static DataType merge(DataType own, DataType other, BinaryOperator<DataType> choose) {
        if (own instanceof StructType struct && other instanceof StructType theirs) {
            return merge(struct, theirs, choose);
        } else if (own instanceof ArrayType array && other instanceof ArrayType theirs) {
            return ArrayType.apply(merge(array.elementType(), theirs.elementType(), choose));
        } else if (own instanceof MapType map && other instanceof MapType theirs) {
            return MapType.apply(
                    merge(map.keyType(), theirs.keyType(), choose), merge(map.valueType(), theirs.valueType(), choose));
        }
        return choose.apply(own, other);
    }

    private static DataType typeIn(StructType schema, StructField field) {
        var index = schema.getFieldIndexCaseInsensitive(field.name());
        return index.isDefined() ? schema.apply((int) index.get()).dataType() : field.dataType();
    }
}
