package hypercube.store;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.apache.spark.sql.catalyst.util.QuotingUtils;
import org.apache.spark.sql.types.StructType;

/**
 * What a load gave one table.
 *
 * @param rows those that the load wrote; an append's table has more
 * @param notes what was left out of its CSV files, renamed, or read as NULL
 */
public record LoadedTable(String name, long rows, StructType schema, List<String> notes) {
    /** The names and types, as in {@code CREATE TABLE}. */
    public String columns() {
        return Arrays.stream(schema.fields())
                .map(column -> QuotingUtils.quoteIfNeeded(column.name()) + " "
                        + column.dataType().sql())
                .collect(Collectors.joining(", "));
    }
}
