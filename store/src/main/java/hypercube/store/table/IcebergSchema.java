package hypercube.store.table;

import static org.apache.spark.sql.types.DataTypes.BinaryType;
import static org.apache.spark.sql.types.DataTypes.IntegerType;
import static org.apache.spark.sql.types.DataTypes.LongType;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import org.apache.iceberg.Schema;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.spark.SparkSchemaUtil;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DayTimeIntervalType;
import org.apache.spark.sql.types.MapType;
import org.apache.spark.sql.types.NullType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.types.UserDefinedType;
import org.apache.spark.sql.types.VariantType;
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
            return MapType.apply(stored(map.keyType()), stored(map.valueType()));
        } else if (type instanceof UserDefinedType<?> defined) {
            return stored(defined.sqlType());
        } else if (type instanceof VariantType) {
            return new StructType().add("value", BinaryType).add("metadata", BinaryType);
        } else if (type instanceof YearMonthIntervalType || type instanceof NullType) {
            return IntegerType;
        }
        return type instanceof DayTimeIntervalType ? LongType : type;
    }
}
