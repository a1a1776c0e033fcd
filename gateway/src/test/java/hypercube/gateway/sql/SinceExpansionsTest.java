package hypercube.gateway.sql;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import hypercube.core.error.ErrorCode;
import hypercube.gateway.CodedFailure;
import hypercube.gateway.client.SessionFactory;
import hypercube.store.catalog.VersionCatalog;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What is new in a query whose plan a function has written: a search through a list of accounts, or a stored function. */
@Tag("slow")
class SinceExpansionsTest {
    private static final long BEFORE = 3;

    @TempDir
    static Path home;

    private static SparkSession session;

    /**
     * Each ring has three accounts of its own. Between them the rings have every way for a hop to be the new one or not, and
     * for each account to be unlisted, listed before, listed since, or both.
     */
    @BeforeAll
    static void start() {
        System.setProperty("spark.master", "local[2]");
        session = SessionFactory.embedded(home);
        session.conf().set("spark.sql.planChangeValidation", true);
        session.sql("""
                CREATE TEMP VIEW hop AS SELECT 3 * id + at AS src, 3 * id + (at + 1) % 3 AS dst, at,
                    id % 4 = at AS is_new, shiftright(id, 2 + 2 * at) & 3 AS listing
                FROM range(256), VALUES (0), (1), (2) t(at)""");
        session.sql("CREATE TABLE pay AS SELECT src, dst, at FROM hop WHERE NOT is_new");
        session.sql("CREATE TABLE watched AS SELECT int(src) AS account FROM hop WHERE listing IN (1, 3)");
        session.sql("CREATE FUNCTION is_watched(who BIGINT) RETURN who IN (SELECT account FROM watched)");
        session.sql("INSERT INTO pay SELECT src, dst, at FROM hop WHERE is_new");
        session.sql("INSERT INTO watched SELECT src FROM hop WHERE listing IN (2, 3)");
        session.sql("CREATE FUNCTION ratio(a BIGINT, b BIGINT) RETURN a / b");
    }

    @AfterAll
    static void stop() {
        session.stop();
        System.clearProperty("spark.master");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT accounts FROM rings(TABLE(pay), 'src', 'dst', 3, 3, time => 'at', through => TABLE(watched))",
                "SELECT accounts FROM rings(TABLE(pay), 'src', 'dst', 2, 3, through => TABLE(SELECT id FROM range(0, 768, 2)))",
                "SELECT accounts, account FROM rings(TABLE(pay), 'src', 'dst', 3, 3, through => TABLE(watched)) JOIN watched ON account = accounts[1]",
                "SELECT accounts, account FROM watched JOIN rings(TABLE(pay), 'src', 'dst', 3, 3, through => TABLE(watched)) ON account = accounts[1]",
                "SELECT src FROM pay WHERE is_watched(dst)"
            })
    void givesThePresentAnswerWithoutTheEarlier(String query) {
        var earlier = session.newSession();
        earlier.conf().set(VersionCatalog.VERSION, BEFORE);
        var expected = new ArrayList<>(rows(session.sql(query)));
        rows(earlier.sql(query)).forEach(expected::remove);
        assertFalse(expected.isEmpty());
        assertEquals(expected, rows(since(query)));
    }

    @Test
    void aStoredFunctionIsJudgedByItsBody() {
        assertEquals(
                rows(since("SELECT src FROM pay WHERE dst NOT IN (FROM watched)")),
                rows(since("SELECT src FROM pay WHERE NOT is_watched(dst)")));
        assertEquals(
                rows(since("SELECT sum(src) / count(*) FROM pay GROUP BY at")),
                rows(since("SELECT ratio(sum(src), count(*)) FROM pay GROUP BY at")));
    }

    @Test
    void aDataFrameStillKnowsWhichFunctionItWasBuiltOn() {
        session.sql("CREATE FUNCTION is_late(at INT) RETURN at > 1");
        Dataset<Row> built = since("SELECT * FROM pay WHERE is_late(at)");
        session.sql("CREATE OR REPLACE FUNCTION is_late(at INT) RETURN at > 0");
        assertEquals(
                ErrorCode.TABLE_CHANGED,
                CodedFailure.of(assertThrows(Exception.class, built::count)).code());
    }

    private static Dataset<Row> since(String query) {
        return session.sql(new SinceClause(BEFORE, query).text());
    }

    private static List<String> rows(Dataset<Row> query) {
        return query.collectAsList().stream().map(Row::toString).sorted().toList();
    }
}
