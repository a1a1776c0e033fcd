package hypercube.gateway.sql;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import hypercube.store.version.LoadVersion;
import hypercube.store.version.Snapshot;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.RowFactory;

/** What {@code versions} answers. All tables of all versions may not fit the heap, so only the newest list theirs. */
final class VersionRows {
    static final String COLUMNS = "version BIGINT, published TIMESTAMP, key STRING, tables MAP<STRING, BIGINT>";

    private static final int MOST_TABLES = 1_000_000;

    private VersionRows() {}

    /** @param versions oldest first, as the rows are */
    static List<Row> of(
            List<LoadVersion> versions,
            Predicate<String> isVisibleKey,
            Function<LoadVersion, Map<String, Snapshot>> visibleTables) {
        List<Row> rows = new ArrayList<>();
        int listed = 0;
        for (LoadVersion version : Lists.reverse(versions)) {
            Map<String, Long> tables = null;
            if (listed < MOST_TABLES) {
                tables = new LinkedHashMap<>(Maps.transformValues(visibleTables.apply(version), Snapshot::rows));
                listed += tables.size();
            }
            String key = version.key().filter(isVisibleKey).orElse(null);
            rows.add(RowFactory.create(version.number(), version.publishedAt(), key, tables));
        }
        return Lists.reverse(rows);
    }
}
