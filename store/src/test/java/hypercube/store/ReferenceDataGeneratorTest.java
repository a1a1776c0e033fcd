package hypercube.store;

import static hypercube.store.Fixture.assertFails;
import static org.junit.jupiter.api.Assertions.assertEquals;

import hypercube.core.error.ErrorCode;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class ReferenceDataGeneratorTest {
    @Test
    void theReferenceTablesLoadAndComeBackExactly(@TempDir Path folder) {
        Fixture it = Fixture.in(folder);
        String out = folder.resolve("generated").toString();
        Map<String, Long> rows = ReferenceDataGenerator.generate(it.spark(), 200_000, 1, out);
        assertEquals(Map.of("transfers", 200_000L, "accounts", 10_000L, "devices", 30_000L), rows);
        it.spark().conf().set("spark.sql.files.maxPartitionBytes", 100_000);
        for (String table : rows.keySet()) {
            it.replace("%s=%s/%1$s".formatted(table, out));
            String digest = "SELECT count(*), bit_xor(xxhash64(*)) FROM ";
            List<String> generated = it.rows(digest + "parquet.`%s/%s`".formatted(out, table));
            assertEquals(generated, it.rows(digest + table));
        }
        assertFails(ErrorCode.OUTPUT_EXISTS, "exists", () -> ReferenceDataGenerator.generate(it.spark(), 1000, 1, out));
    }
}
