package hypercube.store.table;

import static org.apache.spark.sql.types.DataTypes.IntegerType;
import static org.apache.spark.sql.types.DataTypes.LongType;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import java.util.Map;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.spark.SparkSchemaUtil;
import org.apache.iceberg.types.Type.TypeID;
import org.apache.iceberg.types.TypeUtil;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DayTimeIntervalType;
import org.apache.spark.sql.types.MapType;
import org.apache.spark.sql.types.NullType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.types.UserDefinedType;
import org.apache.spark.sql.types.YearMonthIntervalType;

/** A table's columns as other Iceberg readers see them. A type that Iceberg lacks appears as Parquet stores it. */
public final class IcebergSchema {
    private IcebergSchema() {}

    public static Schema of(StructType schema) {
        try {
            return SparkSchemaUtil.convert((StructType) stored(schema));
        } catch (UnsupportedOperationException unknown) {
            throw new CodedException(
                    ErrorCode.UNSUPPORTED_INPUT,
                    "A table cannot have such a column, so cast it. " + unknown.getMessage(),
                    unknown);
        } catch (ValidationException ambiguous) {
            throw new CodedException(
                    ErrorCode.UNSUPPORTED_INPUT,
                    "A table cannot have these columns, so rename one. " + ambiguous.getMessage(),
                    ambiguous);
        }
    }

    /**
     * The table's properties by which Iceberg can read these columns. VARIANT and VOID need version 3 of its format, which
     * fewer readers know. Its vectorised reader lacks the encoding that version 2 of Parquet has for a BOOLEAN, as which a
     * VOID is stored too.
     */
    static Map<String, String> propertiesFor(Schema schema) {
        return Map.of(
                TableProperties.FORMAT_VERSION,
                has(schema, TypeID.VARIANT) || has(schema, TypeID.UNKNOWN) ? "3" : "2",
                TableProperties.PARQUET_VECTORIZATION_ENABLED,
                String.valueOf(!has(schema, TypeID.BOOLEAN) && !has(schema, TypeID.UNKNOWN)));
    }

    private static boolean has(Schema schema, TypeID type) {
        return TypeUtil.indexById(schema.asStruct()).values().stream()
                .anyMatch(field -> field.type().typeId() == type);
    }

    private static DataType stored(DataType type) {
        if (type instanceof StructType struct) {
            StructType stored = new StructType();
            for (StructField field : struct.fields()) {
                stored = stored.add(field.name(), stored(field.dataType()));
            }
            return stored;
        } else if (type instanceof ArrayType array) {
            return ArrayType.apply(stored(array.elementType()));
        } else if (type instanceof MapType map) {
            // Iceberg has no VOID key. Such a map is always empty.
            DataType key = map.keyType() instanceof NullType ? IntegerType : stored(map.keyType());
            return MapType.apply(key, stored(map.valueType()));
        } else if (type instanceof UserDefinedType<?> defined) {
            return stored(defined.sqlType());
        } else if (type instanceof YearMonthIntervalType) {
            return IntegerType;
        }
        return type instanceof DayTimeIntervalType ? LongType : type;
    }
}
