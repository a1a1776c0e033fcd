package hypercube.gateway.sql;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.error.ErrorCode;
import hypercube.gateway.CodedFailure;
import hypercube.gateway.client.SessionFactory;
import hypercube.spark.Hypercube;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What is new since a version, and where that has no clear meaning. {@link SinceFuzzTest} has the joins. */
@Tag("slow")
class SinceTest {
    @TempDir
    static Path home;

    private static SparkSession session;

    /** Version 2 has the ring 1, 2, 3, and version 3 closes the ring 2, 4, 3. */
    @BeforeAll
    static void start() throws IOException {
        System.setProperty("spark.master", "local[2]");
        session = SessionFactory.embedded(home);
        session.conf().set("spark.sql.planChangeValidation", true);
        load("party", false, "id,_version\n1,70\n2,70\n3,70\n4,70\n");
        load("pay", false, "src,dst,day\n1,2,1\n2,3,2\n3,1,3\n2,4,4\n4,3,5\n");
        load("pay", true, "src,dst,day\n3,2,6\n");
        load("timed", false, "src,dst,at\n1,2,2026-03-02 10:00:00\n2,3,2026-03-02 23:59:59\n");
        load("timed", true, "src,dst,at\n3,1,2026-03-03 00:00:00\n");
    }

    @AfterAll
    static void stop() {
        session.stop();
        System.clearProperty("spark.master");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            SINCE VERSION 2 SELECT array_join(accounts, '') FROM rings(TABLE(pay), 'src', 'dst', 2, 3, time => 'day') ORDER BY 1 | 23 243
            SINCE VERSION 2 WITH p AS (FROM pay) SELECT length FROM rings(TABLE(p), 'src', 'dst', through => 4)  | 3
            SINCE VERSION 2 SELECT array_join(accounts, '') FROM paths(TABLE(pay), 'src', 'dst', from => 4)      | 432
            SINCE VERSION 2 SELECT a.day FROM pay a JOIN pay b ON b.src = a.dst ORDER BY -b.day, a.day           | 2 5 6 6
            SINCE VERSION 3 SELECT count(*) FROM pay                                                             | 0
            SINCE VERSION 0 SELECT count(*) FROM pay                                                             | 6
            since version 1 SELECT count(*) FROM pay UNION ALL SELECT 9 ORDER BY 1                               | 6
            SINCE VERSION 2 SELECT count(*) FROM pay UNION ALL SELECT count(*) FROM range(9) ORDER BY 1          | 1
            SINCE VERSION 2 SELECT src FROM pay UNION ALL SELECT max(id) FROM range(9)                           | 3
            SINCE VERSION 2 SELECT src FROM pay UNION SELECT dst FROM pay UNION VALUES (99) ORDER BY 1           | 2 3
            SINCE VERSION 2 SELECT DISTINCT src FROM pay UNION ALL VALUES (99)                                   | 3
            SINCE VERSION 2 SELECT src FROM pay UNION ALL (SELECT DISTINCT id FROM range(9) LIMIT 2)             | 3
            SINCE VERSION 0 SELECT max(_version) FROM party                                                      | 70
            SINCE VERSION 1 SELECT count(*) FROM party                                                           | 0
            SINCE VERSION 2 SELECT _version FROM pay                                                             | 3
            SINCE VERSION 2 SELECT day FROM pay WHERE day > (SELECT avg(day) FROM pay VERSION AS OF 2)           | 6
            SELECT day FROM since(TABLE(pay), 2) WHERE day > (SELECT avg(day) FROM pay)                          | 6
            SINCE VERSION 2 SELECT round(avg(day), 1) - count(*) * 2 FROM pay                                    | 4.0
            SINCE VERSION 2 SELECT coalesce(sum(day * 1.5), 0) / sum(count(*)) OVER () * 0 + 1e0 FROM pay GROUP BY src | 1.0
            SINCE VERSION 2 SELECT day FROM pay a WHERE NOT EXISTS (SELECT 1 FROM pay WHERE day > a.day)         | 6
            SINCE VERSION 2 SELECT id FROM party LEFT SEMI JOIN pay ON id = src AND day > 1                      | ""
            SINCE VERSION 2 SELECT id FROM party LEFT SEMI JOIN pay ON id = src AND day > 5                      | 3
            SINCE VERSION 2 SELECT count(*) FROM pay GROUP BY ROLLUP(src)                                        | 1 1
            SINCE VERSION 2 SELECT end FROM pay LATERAL VIEW explode(array(src, dst)) AS end ORDER BY end        | 2 3
            SINCE VERSION 2 SELECT day FROM pay JOIN (SELECT id AS src FROM party) USING (src)                   | 6
            SINCE VERSION 2 SELECT day FROM pay WHERE src NOT IN (SELECT dst FROM pay WHERE day = 2)             | ""
            SINCE VERSION 2 SELECT b FROM (SELECT src, day FROM pay) PIVOT (sum(day) FOR src IN (2 a, 3 b))      | 6
            SINCE VERSION 2 SELECT src FROM pay UNION SELECT dst FROM pay ORDER BY 1                             | 2 3
            SELECT id FROM since(TABLE(SELECT src FROM pay GROUP BY src), 2) JOIN party ON id = src              | 3
            WITH p AS (FROM pay) SELECT day FROM pay WHERE src IN (SELECT dst FROM since(TABLE(p), 2)) ORDER BY 1 | 2 4
            SINCE VERSION 1 SELECT count(*) FROM pay GROUP BY src HAVING src = 3                                 | 2
            SINCE VERSION 2 SELECT sum(day) / nullif(count(*), 0) FROM pay GROUP BY src ORDER BY count(*)        | 6.0
            SINCE VERSION 2 SELECT count(*) FROM pay GROUP BY src ORDER BY count(*) DESC LIMIT 1                 | 1
            SINCE VERSION 2 SELECT count_if(day > 5) FROM pay                                                    | 1
            SINCE VERSION 2 SELECT day FROM pay JOIN (SELECT id FROM range(9) GROUP BY id HAVING count(*) = 1) ON id = src | 6
            SINCE VERSION 2 SELECT day FROM pay WHERE src NOT IN (SELECT src FROM pay GROUP BY src HAVING count(*) > 2) | 6
            SINCE VERSION 2 SELECT day FROM pay WHERE src NOT IN (SELECT src FROM pay GROUP BY src HAVING count(*) >= 2) | ""
            SINCE VERSION 2 SELECT day FROM pay ANTI JOIN (SELECT dst d, count(*) n FROM pay GROUP BY dst) ON d = src AND n > 2 | 6
            SELECT src FROM since(TABLE(pay), 2) GROUP BY src HAVING count(*) = 1                                | 3
            SINCE VERSION 2 SELECT src FROM since(TABLE(pay), 2) GROUP BY src HAVING count(*) = 1                | 3
            SELECT src FROM pay GROUP BY src HAVING count(*) >= 2 AND count_if(_version <= 2) < 2                | 3
            SELECT src FROM pay GROUP BY src HAVING count(*) >= 2 AND max(_version) > 2                          | 3
            SINCE VERSION 1 SELECT day FROM since(version => 2, query => TABLE(pay))                             | 6
            """)
    void answersOverTheNewTuples(String sql, String expected) {
        assertEquals(expected, firstColumn(session.sql(sql)));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            FROM party JOIN (SELECT src, count(*) n FROM pay GROUP BY src) ON id = src   | a group can have both old and new
            FROM party JOIN (SELECT DISTINCT src FROM pay) ON id = src                   | DISTINCT
            FROM party JOIN (FROM pay ORDER BY day LIMIT 2) ON id = src                  | LIMIT
            SELECT lag(day) OVER (PARTITION BY src ORDER BY day) FROM pay                | window function
            SELECT lag(day) OVER (ORDER BY day) FROM (SELECT DISTINCT day FROM pay)      | window function
            FROM pay VERSION AS OF 2                                                     | as of another version
            FROM party FULL JOIN pay ON id = src                                         | FULL OUTER JOIN
            SELECT src FROM pay EXCEPT SELECT id FROM party                              | Except
            SELECT * FROM party WHERE (SELECT count(*) FROM pay WHERE src = id) > 1               | what a subquery gives
            SELECT * FROM party WHERE id = 1 OR id IN (SELECT src FROM pay)                       | what a subquery gives
            SELECT id FROM party WHERE id = 3 AND (SELECT count(*) FROM pay WHERE src = 3) >= 2   | what a subquery gives
            SELECT id, sign((SELECT count(*) FROM pay) - 5) FROM party                            | what a subquery gives
            SELECT id FROM party WHERE (SELECT count(*) FROM pay) NOT IN (SELECT id FROM range(6)) | what a subquery gives
            SELECT id FROM party GROUP BY id HAVING id = 1 OR id IN (SELECT src FROM pay)         | what a subquery gives
            SELECT id FROM party GROUP BY id HAVING (SELECT count(*) FROM pay) > 5                | what a subquery gives
            SELECT id FROM party WHERE id NOT IN (SELECT src FROM pay WHERE day = (SELECT max(day) FROM pay)) | let an old tuple through
            SELECT id FROM party WHERE id NOT IN (SELECT id FROM party EXCEPT SELECT src FROM pay) | let an old tuple through
            SELECT id FROM party WHERE id NOT IN (SELECT id FROM party WHERE id NOT IN (SELECT src FROM pay)) | let an old tuple through
            FROM party ANTI JOIN (SELECT id i FROM party LEFT JOIN pay ON id = src WHERE src IS NULL) ON id = i | let an old tuple through
            SELECT src FROM pay GROUP BY src HAVING src IN (SELECT dst FROM pay)         | it tests groups
            FROM party JOIN (SELECT * FROM pay WHERE rand() < 0.5) ON id = src                    | depend on chance
            FROM range(3)                                                                | no table that has versions
            WITH RECURSIVE r(n) AS (SELECT 1L UNION ALL SELECT dst FROM r, pay WHERE n = src AND day = 1) FROM r | recursive
            DROP VIEW IF EXISTS v                                                        | needs one query
            """)
    void refusesWithTheReason(String sql, String reason) {
        var failure = failureOf("SINCE VERSION 2 " + sql);
        assertEquals(ErrorCode.BAD_SQL, failure.code());
        assertTrue(failure.message().contains(reason), failure.message());
    }

    /** Account 3 makes its second payment in version 3, so over the new rows alone none of these would find it. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT src FROM pay GROUP BY src HAVING count(*) >= 2",
                "SELECT sum(day) FROM pay HAVING sum(day) > 20",
                "SELECT src FROM pay GROUP BY ROLLUP(src) HAVING count(*) >= 2",
                "SELECT src FROM counts WHERE n >= 2",
                "SELECT src FROM (SELECT src, named_struct('twice', 2 * n) s FROM counts) WHERE s.twice >= 4",
                "FROM pay |> AGGREGATE count(*) AS n GROUP BY src |> WHERE n >= 2",
                "SELECT * FROM (SELECT 9 AS src, 9 AS m UNION ALL FROM counts) WHERE m >= 2",
                "SELECT * FROM (SELECT DISTINCT n FROM counts) WHERE n >= 2",
                "SELECT n FROM counts GROUP BY CUBE(n) HAVING n >= 2",
                "SELECT * FROM (SELECT src, day FROM pay) PIVOT (count(day) FOR src IN (2 a, 3 b)) WHERE b >= 2",
                "SELECT * FROM counts UNPIVOT (v FOR k IN (src, n)) WHERE v >= 2",
                "SELECT id FROM party JOIN counts ON id = src AND n >= 2",
                "SELECT src FROM counts JOIN VALUES (2) v(least) ON n >= least",
                "SELECT id FROM party WHERE id IN (SELECT src FROM counts WHERE n >= 2)",
                "SELECT id FROM party WHERE EXISTS (SELECT 1 FROM pay WHERE src = id HAVING count(*) >= 2)",
                "SELECT id FROM party WHERE id NOT IN (SELECT src FROM counts WHERE n < 2)",
                "SELECT id FROM party WHERE 1 NOT IN (SELECT n FROM counts WHERE src = id)",
                "SELECT id FROM party ANTI JOIN counts ON id = src AND n < 2",
                "SELECT src FROM counts WHERE n IN (SELECT id FROM range(2, 9))",
                "SELECT src, (SELECT max(id) FROM range(9) WHERE id <= n) FROM counts",
                "SELECT * FROM (SELECT src, rank() OVER (ORDER BY n DESC) r FROM counts) WHERE r = 1",
                "SELECT * FROM (SELECT src, count(*) OVER (PARTITION BY src) c FROM pay) WHERE c >= 2",
                "SELECT src, CASE WHEN count(*) >= 2 THEN 'alert' END FROM pay GROUP BY src",
                "SELECT src, if(bool_and(day > 5), 'alert', '') FROM pay GROUP BY src",
                "SELECT src, CASE WHEN boolean(count(*) div 2) THEN 'alert' END FROM pay GROUP BY src",
                "SELECT count_if(big) FROM (SELECT boolean(n div 2) big FROM counts)",
                "SELECT id FROM party WHERE id NOT IN (SELECT id FROM party EXCEPT SELECT src FROM counts WHERE n >= 2)",
                "SELECT id FROM party WHERE id NOT IN (SELECT id FROM party LEFT JOIN (SELECT * FROM counts WHERE n >= 2) ON id = src WHERE src IS NULL)",
                "SELECT id FROM party WHERE id NOT IN (SELECT src FROM (FROM counts INTERSECT VALUES (3, 1)))",
                "SELECT id FROM party WHERE id NOT IN (SELECT src FROM (FROM counts EXCEPT VALUES (3, 2)))",
                "SELECT id FROM party WHERE id NOT IN (SELECT src % 2 FROM counts GROUP BY 1, n HAVING count(*) >= 2)",
                "SELECT id FROM party WHERE id NOT IN (SELECT k FROM (SELECT DISTINCT src % 2 k, n FROM counts) GROUP BY k HAVING count(*) >= 2)",
                "SELECT round(share) FROM (SELECT n / 4 AS share FROM counts)",
                "SELECT src, sign(count(*) - 1) AS alert FROM pay GROUP BY src",
                "SELECT src, count(*) div 2 AS alert FROM pay GROUP BY src",
                "SELECT src, int(n / 2), least(n, 2) FROM counts",
                "SELECT src, round(count(*) / 4) FROM pay GROUP BY src",
                "SELECT src, nullif(n, 1) FROM counts",
                "SELECT src, try_divide(1, count(*) - 5) FROM pay GROUP BY src",
                "SELECT count(1 / nullif(m, 0)) FROM (SELECT n - 2 AS m FROM counts)",
                "SELECT src, array('', '', 'alert')[n] FROM counts",
                "SELECT src, count(*) BETWEEN 2 AND 9 FROM pay GROUP BY src",
                "SELECT count(*) FILTER (WHERE n >= 2) FROM counts",
                "SELECT src FROM counts LATERAL VIEW explode(array_repeat(1, int(n) - 1)) AS one",
                "SELECT * FROM (SELECT session_window(at, '1 day') w FROM timed GROUP BY 1) WHERE w.end - w.start > INTERVAL 1 DAY",
                "SELECT src FROM since(TABLE(pay), 1) GROUP BY src HAVING count(*) >= 2"
            })
    void refusesATestOfAnAggregateAndNamesTheAlternatives(String sql) {
        String hunt = "WITH counts AS (SELECT src, count(*) n FROM pay GROUP BY src) " + sql;
        for (String asked : List.of("SINCE VERSION 2 " + hunt, "FROM since(TABLE(%s), 2)".formatted(hunt))) {
            var failure = failureOf(asked);
            assertEquals(ErrorCode.BAD_SQL, failure.code());
            assertTrue(failure.message().contains("count_if(_version <= 2)"), failure.message());
            assertTrue(failure.message().contains("since(TABLE(name), 2)"), failure.message());
        }
    }

    /** Every row is new since version 0. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT max(at) - min(at), (max(at) - min(at)) / count(*), 2 * (max(at) - min(at)) FROM timed",
                "SELECT max(at) + INTERVAL 1 HOUR, max(at) - INTERVAL 1 DAY, max(at) - INTERVAL 1 MONTH FROM timed",
                "SELECT max(d) - min(d), max(d) + 1, max(d) - 1, max(d) + INTERVAL 1 MONTH FROM (SELECT date(at) d FROM timed)",
                "SELECT nvl(sum(day), 0), ifnull(sum(day), 0), +count(*), sum(day) / nullif(sum(day * 1.5), 0.0) FROM pay",
                "SELECT src FROM pay GROUP BY src ORDER BY round(avg(day), 1) DESC, src LIMIT 2",
                "SELECT try_divide(sum(day), 2 * count(*)), try_divide(1, max(day) - min(day)) FROM pay",
                "SELECT round(usual, 1) FROM (SELECT avg(day) usual FROM pay)",
                "SELECT day FROM pay WHERE src NOT IN (SELECT src FROM pay GROUP BY src HAVING max(day * 1.5) > 7.125) ORDER BY 1"
            })
    void allowsWhatIsNoThresholdForOldTuples(String sql) {
        assertEquals(
                session.sql(sql).collectAsList(),
                session.sql("SINCE VERSION 0 " + sql).collectAsList());
    }

    @Test
    void refusesATestOfAnAggregateInAViewOfADataFrame() {
        session.table("pay").groupBy("src").count().where("count >= 2").createOrReplaceTempView("busy");
        assertTrue(failureOf("SINCE VERSION 2 FROM busy").message().contains("an aggregate"));
    }

    @Test
    void refusesAVersionThatIsStillToCome() {
        assertEquals(
                ErrorCode.UNKNOWN_VERSION, failureOf("SINCE VERSION 6 FROM pay").code());
        assertTrue(failureOf("FROM since(TABLE(pay), 1.5)").message().contains("a version's number"));
    }

    @Test
    void hasABlockForEachTableThatGrewAndOneRound() {
        var batch = session.newSession();
        batch.conf().set("spark.hypercube.workers", 4);
        batch.sql("SINCE VERSION 2 FROM pay a JOIN pay b ON b.src = a.dst JOIN party ON id = b.dst")
                .collectAsList();
        var report = Hypercube.latestReport(batch).orElseThrow();
        assertEquals(2, report.blocks().size());
        assertEquals(1, ((Number) report.fields().get("shuffle_rounds")).intValue());
    }

    @Test
    void hopsInOrderOfTimeNeedOneBlockIfTheNewRowsAreTheLatest() {
        var batch = session.newSession();
        batch.conf().set("spark.hypercube.workers", 4);
        var rings = batch.sql("SINCE VERSION 4 SELECT length FROM rings(TABLE(timed), 'src', 'dst', time => 'at')");
        assertEquals("3", firstColumn(rings));
        assertEquals(1, Hypercube.latestReport(batch).orElseThrow().blocks().size());
    }

    /** When it is built, pay has nothing new. That must not be settled before it runs. */
    @Test
    void aDataFrameIsNewAsOfTheVersionThatItRunsOn() {
        var pinned = session.newSession();
        pinned.conf().set("spark.hypercube.version", 2);
        Dataset<Row> fresh = pinned.sql("SELECT day FROM since(TABLE(pay), :v)", Map.of("v", 2));
        assertEquals(0, fresh.count());
        pinned.conf().set("spark.hypercube.version", 3);
        assertEquals(1, fresh.count());
    }

    @Test
    void queriesSinceDifferentVersionsAreNotEqual() {
        var digests = Stream.of("", "SINCE VERSION 1 ", "SINCE VERSION 2 ")
                .map(since -> session.sql("CALL check(:sql)", Map.of("sql", since + "FROM pay"))
                        .first()
                        .getString(1));
        assertEquals(3, digests.distinct().count());
    }

    private static CodedFailure failureOf(String sql) {
        return CodedFailure.of(
                assertThrows(Exception.class, () -> session.sql(sql).collectAsList()));
    }

    private static String firstColumn(Dataset<Row> query) {
        return query.collectAsList().stream().map(row -> "" + row.get(0)).collect(Collectors.joining(" "));
    }

    private static void load(String table, boolean appends, String csv) throws IOException {
        Path file = Files.writeString(Files.createTempFile(home, table, ".csv"), csv);
        session.sql(
                "CALL load(map(:table, array(:file)), :appends)",
                Map.of("table", table, "file", file.toString(), "appends", appends));
    }
}
