package hypercube.gateway.result;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.MapType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;

/** Parquet's readers and Spark Connect's JVM client refuse two columns of one name, which SQL allows. */
public final class ColumnNames {
    private ColumnNames() {}

    /** The same columns, of which a second {@code src} has become {@code src_1}, unless another has that name. So have the fields of structs. */
    public static StructType distinct(StructType schema) {
        var names = distinct(List.of(schema.fieldNames())).iterator();
        var distinct = new StructType();
        for (StructField column : schema.fields()) {
            distinct =
                    distinct.add(names.next(), distinctWithin(column.dataType()), column.nullable(), column.metadata());
        }
        return distinct;
    }

    public static List<String> distinct(List<String> names) {
        var written = new HashSet<String>();
        var taken = new HashSet<String>();
        names.forEach(name -> taken.add(name.toLowerCase(Locale.ROOT)));
        var distinct = new ArrayList<String>();
        for (String own : names) {
            String name = own;
            if (!written.add(name.toLowerCase(Locale.ROOT))) {
                for (int copy = 1; !taken.add(name.toLowerCase(Locale.ROOT)); copy++) {
                    name = own + "_" + copy;
                }
            }
            distinct.add(name);
        }
        return distinct;
    }

    private static DataType distinctWithin(DataType type) {
        if (type instanceof ArrayType array) {
            return new ArrayType(distinctWithin(array.elementType()), array.containsNull());
        }
        if (type instanceof MapType map) {
            return new MapType(distinctWithin(map.keyType()), distinctWithin(map.valueType()), map.valueContainsNull());
        }
        return type instanceof StructType struct ? distinct(struct) : type;
    }
}
