package hypercube.gateway.sql;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import hypercube.gateway.GatewaySetting;
import hypercube.gateway.Json;
import hypercube.gateway.client.SessionFactory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares what a statement shuffles with its first estimate, as the audit log has them. */
@Tag("slow")
class ChangeEstimateTest {
    private static final String TRIANGLES =
            "SELECT x.a FROM t x JOIN t y ON y.a = x.b JOIN t z ON z.a = y.b AND z.b = x.a";
    private static final String IN_A_TRIANGLE = " WHERE a IN (" + TRIANGLES + ")";

    /** The pairs of rows of the larger table. */
    private static final long FAR_TOO_MANY = 50_000L * 50_000;

    @TempDir
    static Path home;

    private static SparkSession engine;

    @BeforeAll
    static void start() {
        System.setProperty(
                GatewaySetting.AUDIT_FILE.key(), home.resolve("audit").toString());
        engine = SessionFactory.embedded(home);
        System.clearProperty(GatewaySetting.AUDIT_FILE.key());
        engine.sql("CREATE TABLE t AS SELECT pmod(hash(id), 3000) a, pmod(hash(id, 1), 3000) b FROM range(50000)");
    }

    @BeforeEach
    void fillTarget() {
        engine.sql("CREATE OR REPLACE TABLE w AS SELECT id a, 0 flag FROM range(0, 100, 1, 1)");
    }

    @AfterAll
    static void stop() {
        engine.stop();
    }

    @Test
    void aQueryKeepsItsFirstEstimate() throws IOException {
        SessionFactory.call(engine, "CALL run(:sql)", Map.of("sql", "SELECT count(*) AS n FROM w" + IN_A_TRIANGLE));
        assertFirstEstimateKept();
    }

    @ParameterizedTest
    @ValueSource(strings = {"UPDATE w SET flag = 1", "DELETE FROM w"})
    void soDoesAChange(String change) throws IOException {
        engine.sql(change + IN_A_TRIANGLE);
        assertFirstEstimateKept();
    }

    @Test
    void andAMergeWhoseSourceJoins() throws IOException {
        engine.sql("MERGE INTO w USING (SELECT DISTINCT a FROM (" + TRIANGLES + ")) s ON w.a = s.a"
                + " WHEN MATCHED THEN UPDATE SET flag = 2 WHEN NOT MATCHED THEN INSERT (a, flag) VALUES (s.a, 3)");
        JsonNode end = lastEnd();
        assertTrue(end.get("first_estimated_rows").asLong() > 0, "It has no estimate: " + end);
        assertTrue(end.get("estimated_rows").asLong() < FAR_TOO_MANY, "The bound says nothing: " + end);
    }

    @Test
    void andAChangeWhoseSubqueriesAreComputedFirst() throws IOException {
        engine.sql(
                "UPDATE w SET flag = 1 WHERE a IN (%s GROUP BY x.a) OR a IN (%s GROUP BY x.b) OR a IN (%s GROUP BY y.b)"
                        .formatted(
                                TRIANGLES,
                                TRIANGLES.replace("SELECT x.a", "SELECT x.b"),
                                TRIANGLES.replace("SELECT x.a", "SELECT y.b")));
        assertFirstEstimateKept();
    }

    private static void assertFirstEstimateKept() throws IOException {
        JsonNode end = lastEnd();
        long shuffled = end.path("shuffled_rows").asLong();
        long first = end.get("first_estimated_rows").asLong();
        assertTrue(shuffled > 0, "No join has ended: " + end);
        assertTrue(shuffled <= 1.5 * first, "The rows are over 1.5 times the first estimate: " + end);
        assertEquals(first, end.get("estimated_rows").asLong(), "The estimate has changed: " + end);
        assertTrue(first < FAR_TOO_MANY, "The bound says nothing: " + end);
    }

    private static JsonNode lastEnd() throws IOException {
        List<String> lines = Files.readAllLines(home.resolve("audit"));
        return Json.read(lines.get(lines.size() - 1), JsonNode.class);
    }
}
