package hypercube.gateway.sql;

import static org.junit.jupiter.api.Assertions.assertEquals;

import hypercube.store.version.LoadVersion;
import hypercube.store.version.Snapshot;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import org.apache.spark.sql.Row;
import org.junit.jupiter.api.Test;

class VersionRowsTest {
    @Test
    void everyVersionIsListedAndTheNewestWithTheirTables() {
        Map<String, Snapshot> tables = new HashMap<>();
        for (int i = 0; i < 4000; i++) {
            tables.put("t" + i, new Snapshot("data/load/%d.metadata.json".formatted(i), i));
        }
        Map<String, Snapshot> shared = new LoadVersion(1, "load", Instant.EPOCH, Optional.empty(), tables).tables();
        List<LoadVersion> versions = LongStream.rangeClosed(1, 1000)
                .mapToObj(number -> new LoadVersion(number, "load", Instant.EPOCH, Optional.of("key"), shared))
                .toList();

        List<Row> rows = VersionRows.of(versions, key -> true, LoadVersion::tables);

        assertEquals(numbers(1, 1000), rows.stream().map(row -> row.getLong(0)).toList());
        assertEquals(
                numbers(751, 1000),
                rows.stream()
                        .filter(row -> !row.isNullAt(3))
                        .map(row -> row.getLong(0))
                        .toList());
    }

    private static List<Long> numbers(long first, long last) {
        return LongStream.rangeClosed(first, last).boxed().toList();
    }
}
