package hypercube.gateway.sql;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.gateway.client.SessionFactory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.classic.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class CheckedQueriesTest {
    private static final String PATHS = "SELECT count(*) FROM t x JOIN t y ON y.a = x.b";

    @TempDir
    static Path home;

    private static SparkSession first;
    private SparkSession session;

    @BeforeAll
    static void start() throws IOException {
        System.setProperty("spark.master", "local[2]");
        first = (SparkSession) SessionFactory.embedded(home);
        for (String rows : List.of("a,b\n1,2\n2,3\n", "a,b\n5,5\n")) {
            String path = Files.writeString(home.resolve("t.csv"), rows).toString();
            SessionFactory.call(first, "CALL load(map('t', array(:path)))", Map.of("path", path));
        }
    }

    @AfterAll
    static void stop() {
        first.stop();
        System.clearProperty("spark.master");
    }

    @BeforeEach
    void pin() {
        session = first.newSession();
        execute("SET spark.hypercube.version=1");
    }

    @Test
    void aRunGetsThePlanThatItsCheckOptimisedAndNoOtherRunDoes() {
        check(PATHS);
        assertFalse(CheckedQueries.take(first.newSession(), "", PATHS).isPresent());
        var query = CheckedQueries.take(session, "", PATHS).orElseThrow();
        assertTrue(query.queryExecution().tracker().phases().contains("optimization"));
        assertEquals(1, query.first().getLong(0));
        assertFalse(CheckedQueries.take(session, "", PATHS).isPresent());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SET spark.hypercube.version=2",
                "SET spark.sql.ansi.enabled=false",
                "CREATE TEMPORARY VIEW t AS SELECT 1 AS a, 1 AS b",
                "DECLARE b = 1"
            })
    void aPlanIsNotUsedOnceItsSessionHasChanged(String change) {
        check(PATHS);
        execute(change);
        assertFalse(CheckedQueries.take(session, "", PATHS).isPresent());
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT now()", "SELECT a, rand() FROM t", "SELECT twice(a) FROM t", "FROM pairs()"})
    void aPlanThatMayComeOutDifferentlyIsNotKept(String sql) {
        execute("CREATE TEMPORARY FUNCTION twice(n BIGINT) RETURNS BIGINT RETURN 2 * n");
        execute("CREATE TEMPORARY FUNCTION pairs() RETURNS TABLE RETURN SELECT 1 AS a");
        check(sql);
        assertFalse(CheckedQueries.take(session, "", sql).isPresent());
    }

    @Test
    void aPlanOverTheLatestVersionIsNotKept() {
        execute("RESET spark.hypercube.version");
        check(PATHS);
        assertFalse(CheckedQueries.take(session, "", PATHS).isPresent());
    }

    private void check(String sql) {
        SessionFactory.call(session, "CALL check(:sql, true)", Map.of("sql", sql));
    }

    private List<Row> execute(String statement) {
        return SessionFactory.call(session, statement, Map.of());
    }
}
