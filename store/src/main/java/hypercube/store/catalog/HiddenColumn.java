package hypercube.store.catalog;

import java.util.List;
import java.util.stream.Stream;
import org.apache.spark.sql.connector.catalog.MetadataColumn;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructType;

/** A column that every table has beside its own, and that {@code SELECT *} leaves out. It has one value in each row group. */
record HiddenColumn(String name, DataType dataType, String comment) implements MetadataColumn {
    static final HiddenColumn VERSION =
            new HiddenColumn("_version", DataTypes.LongType, "The version that added the row");
    static final HiddenColumn FILE = new HiddenColumn(
            "_file", DataTypes.IntegerType, "The number of the row's file in the version that is read");

    @Override
    public boolean isNullable() {
        return false;
    }

    /** Spark puts underscores before the name, until the table has no column that is so called. */
    String nameIn(StructType table) {
        var resolver = SQLConf.get().resolver();
        List<String> taken = List.of(table.fieldNames());
        return Stream.iterate(name, shorter -> "_" + shorter)
                .filter(candidate -> taken.stream().noneMatch(own -> (Boolean) resolver.apply(own, candidate)))
                .findFirst()
                .orElseThrow();
    }
}
