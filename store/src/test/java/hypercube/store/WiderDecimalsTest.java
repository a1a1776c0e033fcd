package hypercube.store;

import static hypercube.store.Fixture.assertFails;
import static org.junit.jupiter.api.Assertions.assertEquals;

import hypercube.core.error.ErrorCode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A decimal column that an append has widened has the same values to our reader and to Iceberg's. */
@Tag("slow")
class WiderDecimalsTest {
    @TempDir
    Path folder;

    private Fixture it;

    @BeforeEach
    void open() {
        it = Fixture.in(folder);
    }

    @ParameterizedTest
    @CsvSource({"5, 9, 4", "5, 30, 4", "12, 18, 4", "20, 38, 10", "5, 30, 2"})
    void oldRowsKeepTheirValuesAndVersions(int oldPrecision, int precision, int scale) throws IOException {
        it.append(amounts(oldPrecision, 2, "125.50, -0.01, NULL"));
        it.append(amounts(oldPrecision, 2, "7"));
        evolve(it.store(), amounts(precision, scale, "1.25"));
        it.throughIceberg("t").createOrReplaceTempView("through_iceberg");
        for (String table : List.of("t", "through_iceberg")) {
            assertEquals(
                    List.of("[-0.01]", "[1.25]", "[125.5]", "[7.0]", "[null]"),
                    it.rows("SELECT double(d) FROM " + table),
                    table);
            assertEquals(List.of("[2]"), it.rows("SELECT count(*) FROM " + table + " WHERE d > 100 OR d = 7"), table);
        }
        assertEquals(List.of("[1,3]", "[2,1]", "[3,1]"), it.rows("SELECT _version, count(*) FROM t GROUP BY 1"));
        assertEquals(List.of("[125.50]"), it.rows("SELECT max(d) FROM t VERSION AS OF 2"));
        it.assertTidy();
    }

    @Test
    void soDoTheRowsOfARivalThatPublishesFirst() {
        it.append(amounts(5, 2, "1"));
        var hasLost = new AtomicBoolean();
        Interrupted rival = (call, proceed) -> {
            if (call.startsWith("renameIfAbsent") && call.contains("versions/") && !hasLost.getAndSet(true)) {
                it.append(amounts(5, 2, "2"));
            }
            return proceed.call();
        };
        evolve(new Store(Interrupted.disk(it.disk(), rival), Duration.ofMinutes(5)), amounts(9, 3, "3"));
        assertEquals(List.of("[1.000,1]", "[2.000,2]", "[3.000,3]"), it.rows("SELECT d, _version FROM t"));
        it.throughIceberg("t").createOrReplaceTempView("through_iceberg");
        assertEquals(it.rows("FROM t"), it.rows("FROM through_iceberg"));
        assertEquals(
                5,
                it.dataFiles().stream()
                        .filter(file -> file.endsWith(".parquet"))
                        .count());
    }

    @Test
    void aLostFileFailsTheLoad() throws IOException {
        it.append(amounts(5, 2, "1"));
        it.disk()
                .delete(it.dataFiles().stream()
                        .filter(file -> file.endsWith(".parquet"))
                        .findFirst()
                        .orElseThrow());
        assertFails(ErrorCode.CORRUPT_STORE, ".parquet", () -> evolve(it.store(), amounts(9, 3, "3")));
        assertEquals(List.of(1L), it.numbers());
    }

    private String amounts(int precision, int scale, String values) {
        return "t="
                + it.parquet("SELECT CAST(col AS DECIMAL(%d, %d)) AS d FROM explode(array(%s))"
                        .formatted(precision, scale, values));
    }

    private void evolve(Store store, String source) {
        store.load(it.spark(), Fixture.request(LoadSpec.Mode.EVOLVE, null, source));
    }
}
