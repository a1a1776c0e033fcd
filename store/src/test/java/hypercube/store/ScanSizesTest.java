package hypercube.store;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Spark chooses by a scan's size whether its own joins broadcast it. */
@Tag("slow")
class ScanSizesTest {
    @Test
    void wideColumnsAreNotBroadcastHoweverWellTheyAreCompressed(@TempDir Path folder) {
        var it = Fixture.in(folder);
        it.replace("t=" + it.parquet("""
            SELECT id, 'x' AS name, repeat('x', 20000) AS Notes, array_repeat(7L, 2000) AS numbers FROM range(1000)"""));

        assertTrue(isBroadcast(it, "name"));
        assertFalse(isBroadcast(it, "notes"));
        assertFalse(isBroadcast(it, "numbers"));
    }

    private static boolean isBroadcast(Fixture it, String column) {
        var query = it.spark().sql("SELECT %s FROM range(10000000) r LEFT JOIN t ON t.id = r.id".formatted(column));
        return query.queryExecution().sparkPlan().toString().contains("BroadcastHashJoin");
    }
}
