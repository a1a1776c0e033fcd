package hypercube.gateway.sql;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.RowFactory;
import org.apache.spark.sql.catalyst.CatalystTypeConverters;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.connector.read.LocalScan;
import org.apache.spark.sql.types.StructType;

/** The rows that a procedure returns. */
record ProcedureResult(StructType readSchema, InternalRow[] rows) implements LocalScan {
    static final ProcedureResult NONE = new ProcedureResult(new StructType(), new InternalRow[0]);

    private static final Map<String, StructType> SCHEMAS = new ConcurrentHashMap<>();

    /** @param columns as in {@code CREATE TABLE}; a constant */
    static ProcedureResult row(String columns, Object... values) {
        return rows(columns, List.of(RowFactory.create(values)));
    }

    static ProcedureResult rows(String columns, List<Row> rows) {
        StructType schema = SCHEMAS.computeIfAbsent(columns, StructType::fromDDL);
        var convert = CatalystTypeConverters.createToCatalystConverter(schema);
        return new ProcedureResult(schema, rows.stream().map(convert::apply).toArray(InternalRow[]::new));
    }
}
