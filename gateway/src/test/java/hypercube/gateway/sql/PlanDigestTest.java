package hypercube.gateway.sql;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;

import hypercube.gateway.client.SessionFactory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which queries {@code check} calls equal. */
class PlanDigestTest {
    @TempDir
    static Path home;

    private static SparkSession session;

    @BeforeAll
    static void start() throws IOException {
        System.setProperty("spark.master", "local[2]");
        session = SessionFactory.embedded(home);
        load("t", "a,b\n1,2\n");
        load("u", "a,b\n3,4\n");
    }

    @AfterAll
    static void stop() {
        session.stop();
        System.clearProperty("spark.master");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            SELECT x.a FROM t x JOIN t y ON x.b = y.a | select p.a /* mine */ from T p join t q on (p.b = q.a)
            WITH w AS (FROM t) SELECT x.a FROM w x, w y | WITH v AS (FROM t) SELECT x.a FROM v x, v y
            SELECT (SELECT max(a) FROM u WHERE a = t.b) m FROM t | SELECT (SELECT max(a) FROM u WHERE a = x.b) m FROM t x
            SELECT a, sum(b * 0.5) FROM t GROUP BY a | SELECT a, sum(b * 0.5) FROM t GROUP BY 1
            SELECT rank() OVER (ORDER BY a) r FROM t | SELECT rank() OVER (ORDER BY a ASC) AS r FROM t
            SELECT nullif(a, 1) n FROM t WHERE b BETWEEN 1 AND 2 | SELECT nullif(a, 1) n FROM t WHERE b BETWEEN 1 AND 2
            SELECT * FROM VALUES (1), (2) | SELECT * FROM VALUES 1, 2
            SELECT DATE '2026-01-01' > '2025-01-01' AS c | SELECT DATE'2026-1-1' > '2025-01-01' c
            """)
    void spellingMakesNoDifference(String one, String other) {
        assertNotNull(digest(one));
        assertEquals(digest(one), digest(other));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            SELECT a FROM t | SELECT a FROM u
            SELECT a FROM t | SELECT A FROM t
            SELECT a AS x FROM t | SELECT a AS y FROM t
            SELECT struct(a AS x) s FROM t | SELECT struct(a AS y) s FROM t
            SELECT x.a FROM t x JOIN t y ON x.b = y.a | SELECT y.a FROM t x JOIN t y ON x.b = y.a
            SELECT x.a FROM t x JOIN t y ON x.b = y.a | SELECT x.a FROM t x LEFT JOIN t y ON x.b = y.a
            SELECT EXISTS (SELECT 1 FROM t WHERE a = x.b) e FROM t x | SELECT EXISTS (SELECT 1 FROM t WHERE a = b) e FROM t x
            SELECT a + b + 1 AS s FROM t | SELECT a + 1 + b AS s FROM t
            SELECT * FROM t WHERE b <> 0 AND a / b > 1 | SELECT * FROM t WHERE a / b > 1 AND b <> 0
            SELECT 0.0D AS zero | SELECT -0.0D AS zero
            VALUES (0.0D) | VALUES (-0.0D)
            SELECT * FROM t WHERE a BETWEEN 1 AND 2 | SELECT * FROM t WHERE b BETWEEN 1 AND 2
            SELECT 1.0 AS one | SELECT 1.00 AS one
            SELECT 'a b' AS text | SELECT 'a  b' AS text
            SELECT 'null' AS text | SELECT NULL::STRING AS text
            SELECT count(a) n FROM t | SELECT count(DISTINCT a) n FROM t
            SELECT cast(a AS BYTE) n FROM t | SELECT try_cast(a AS BYTE) n FROM t
            SELECT a FROM t WHERE a::DECIMAL(38) = 1.4 | SELECT a FROM t WHERE a::DECIMAL(38) = 1.4::DECIMAL(38)
            SELECT coalesce(a::DECIMAL(38), 1.4) v FROM t | SELECT coalesce(a::DECIMAL(38), 1.4::DECIMAL(38)) v FROM t
            FROM t ORDER BY a LIMIT 1 | FROM t ORDER BY a DESC LIMIT 1
            WITH v AS (FROM t), w AS (FROM u) FROM v | WITH v AS (FROM t), w AS (FROM u) FROM w
            """)
    void whateverCanChangeAResultOrAnErrorMakesADifference(String one, String other) {
        assertNotNull(digest(one));
        assertNotNull(digest(other));
        assertNotEquals(digest(one), digest(other));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT rand(7)",
                "SELECT uuid()",
                "SELECT now()",
                "SELECT current_date",
                "SELECT unix_timestamp()",
                "SELECT current_user()",
                "VALUES (now())",
                "SELECT 'now'::TIMESTAMP",
                "SELECT concat('to', 'day')::DATE",
                "SELECT to_date('yesterday')",
                "SELECT CAST('12:00:00' AS TIMESTAMP)",
                "SELECT to_timestamp(' T9:30')",
                "SELECT aes_encrypt('text', '0000111122223333')",
                "SELECT to_date(nvl('today', ''))",
                "SELECT to_timestamp('now')",
                "SELECT try_to_timestamp('now')",
                "FROM t TABLESAMPLE (50 PERCENT)",
                "SELECT * FROM t WHERE EXISTS (SELECT * FROM u WHERE a > rand())",
                "WITH w AS (SELECT now()) FROM w"
            })
    void aQueryThatDependsOnChanceTheClockOrTheUserEqualsNoOther(String sql) {
        assertNull(digest(sql));
    }

    @Test
    void filesMayChangeAndSoHaveNoDigest() throws IOException {
        assertNull(digest("FROM csv.`%s`".formatted(Files.writeString(home.resolve("loose.csv"), "1\n"))));
    }

    @Test
    void otherDataAndOtherSettingsMakeADifference() throws IOException {
        load("changing", "a\n1\n");
        String first = digest("FROM changing");
        load("changing", "a\n2\n");
        String second = digest("FROM changing");
        assertNotEquals(first, second);

        session.conf().set("spark.sql.mapKeyDedupPolicy", "LAST_WIN");
        assertNotEquals(second, digest("FROM changing"));
    }

    private static void load(String table, String csv) throws IOException {
        var file = Files.writeString(home.resolve(table + ".csv"), csv);
        SessionFactory.call(
                session, "CALL load(map(:name, array(:path)))", Map.of("name", table, "path", file.toString()));
    }

    private static String digest(String sql) {
        return SessionFactory.call(session, "CALL check(:sql)", Map.of("sql", sql))
                .get(0)
                .getAs("plan_digest");
    }
}
