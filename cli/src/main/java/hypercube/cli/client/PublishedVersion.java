package hypercube.cli.client;

import static java.util.stream.Collectors.joining;

import hypercube.cli.terminal.ResultTable;
import java.sql.Timestamp;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.RowFactory;

/**
 * A load version, as a client sees it.
 *
 * @param key null if the load had none
 * @param tables the rows of each table; null for the older versions of a store with too many to list
 */
public record PublishedVersion(long version, String published, String key, SortedMap<String, Long> tables) {
    /** Oldest first. */
    public static List<PublishedVersion> all(FailoverSession gateways) {
        return gateways.withFailover(gateway -> gateway.call("versions", Map.of())).stream()
                .map(PublishedVersion::of)
                .toList();
    }

    public static ResultTable table(List<PublishedVersion> versions) {
        var lines = versions.stream()
                .map(each -> RowFactory.create(
                        each.version, each.published, each.tables == null ? null : counts(each.tables), each.key));
        return ResultTable.of(List.of("version", "published", "rows", "key"), lines.toList());
    }

    public static String counts(Map<String, Long> tables) {
        return tables.entrySet().stream()
                .map(table -> "%s %,d".formatted(table.getKey(), table.getValue()))
                .collect(joining("; "));
    }

    private static PublishedVersion of(Row row) {
        int tables = row.fieldIndex("tables");
        return new PublishedVersion(
                row.<Long>getAs("version"),
                row.<Timestamp>getAs("published")
                        .toInstant()
                        .truncatedTo(ChronoUnit.SECONDS)
                        .toString(),
                row.getAs("key"),
                row.isNullAt(tables) ? null : new TreeMap<>(row.<String, Long>getJavaMap(tables)));
    }
}
