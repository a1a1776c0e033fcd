package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.spark.fuzz.Snapshots;
import java.nio.file.Path;
import java.util.List;
import org.apache.spark.sql.AnalysisException;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A query over sessions gives what it gives over a table of those sessions. */
@Tag("slow")
class SessionWindowsTest {
    /** Each account has two bursts of up to five transfers, of which the last two are exactly a gap apart. */
    private static final String ROWS = """
            SELECT a.id AS src, b.id AS burst, s.id % 2 AS kind, s.id % 4 AS channel,
              timestamp_seconds(a.id * 20 + b.id * 20000 + element_at(array(0, 0, 240, 700, 1300), int(s.id) + 1)) AS ts
            FROM range(20) a, range(2) b, range(5) s WHERE s.id <= a.id % 5""";

    private static final String SESSIONS = """
            SELECT src, session_window AS span, count(*) AS n FROM t GROUP BY src, session_window(ts, '10 minutes')""";

    private static final String BURSTS = """
            SELECT src, named_struct('start', min(ts), 'end', max(ts) + INTERVAL 10 MINUTE) AS span, count(*) AS n
            FROM t GROUP BY src, burst""";

    private static final String SPANS = "WITH spans AS (SELECT src, session_window(ts, '10 minutes') AS span FROM t) ";

    private static SparkSession reduced;
    private static SparkSession mended;

    @BeforeAll
    static void layOut() {
        reduced = LocalSpark.session(GroupsInPlaceTest.SETTINGS);
        Snapshots.hold(reduced.sql(ROWS), 2).createOrReplaceTempView("t");
        Hypercube.expect(reduced.sql("SELECT * FROM t a JOIN t b ON a.src = b.src"));
        mended = LocalSpark.mendedSession(reduced);
        mended.sql(ROWS).createOrReplaceTempView("t");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM s",
                "SELECT * FROM s WHERE span.end - span.start > INTERVAL 15 MINUTE",
                "SELECT * FROM s WHERE span.start >= timestamp_seconds(200)",
                "SELECT * FROM s WHERE n >= 3",
                "SELECT src, max(span.start) FROM s GROUP BY src",
                "SELECT span, n, count(*) FROM s GROUP BY span, n",
                "SELECT DISTINCT span FROM s",
                "SELECT src, sum(n) OVER (PARTITION BY span) FROM s",
                "SELECT span FROM s UNION SELECT span FROM s WHERE n = 1",
                "SELECT s.* FROM s LEFT SEMI JOIN t ON t.ts = s.span.start AND t.src = 7",
                "SELECT a.src, b.src, c.n FROM s a JOIN s b ON a.n = b.n AND a.span.end > b.span.end JOIN s c ON c.span = b.span",
                "SELECT id, (SELECT max(n) FROM s WHERE src = id AND span.start > timestamp_seconds(20100)) FROM range(9)"
            })
    void aSessionIsWholeBeforeAnythingReadsIt(String query) {
        var expected = rows(mended, "WITH s AS (%s) %s".formatted(BURSTS, query));
        assertFalse(expected.isEmpty());
        assertEverywhere(expected, "WITH s AS (%s) %s".formatted(SESSIONS, query));
    }

    @Test
    void distinctValuesAreCountedOverTheWholeSession() {
        String query = "SELECT src, count(DISTINCT kind), count(DISTINCT channel) FROM t GROUP BY src, ";
        assertEverywhere(rows(mended, query + "burst"), query + "session_window(ts, '10 minutes')");
    }

    @Test
    void aFieldOfTheSessionOrADistinctCountGroupsByItToo() {
        var spans = "WITH s AS (SELECT src, session_window(ts, '10 minutes') AS span FROM t) ";
        for (var query : List.of(
                "SELECT src, span.start FROM s GROUP BY src, span.start",
                "SELECT src, span.start, span.end, max(src) FROM s GROUP BY ALL",
                "SELECT src, count(DISTINCT span) FROM s GROUP BY src",
                "SELECT count(DISTINCT src, span) FROM s")) {
            assertEverywhere(rows(mended, "WITH s AS (%s) %s".formatted(BURSTS, query)), spans + query);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"count(*) FOR kind", "max('x') FOR kind", "count(*) AS n, sum(2) AS s FOR kind"})
    void theCellsOfAPivotShareTheirSession(String cells) {
        String pivot = "SELECT * FROM (%s) PIVOT (" + cells + " IN (0, 1))";
        String whole = "SELECT src, kind, span FROM t JOIN (%s) USING (src) WHERE ts BETWEEN span.start AND span.end";
        assertEverywhere(
                rows(mended, pivot.formatted(whole.formatted(BURSTS))),
                pivot.formatted("SELECT src, kind, session_window(ts, '10 minutes') AS span FROM t"));
    }

    @Test
    void groupsSpansThatWereSelectedEarlier() {
        assertEverywhere(rows(mended, BURSTS), SPANS + "SELECT src, span, count(*) FROM spans GROUP BY src, span");
        assertEverywhere(
                rows(mended, "SELECT src, span FROM (%s)".formatted(BURSTS)), SPANS + "SELECT DISTINCT * FROM spans");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            SELECT src, session_window(ts, '10 minutes').start, count(*) FROM t GROUP BY ALL; SELECT src, span.start, n FROM s
            SELECT src, span.end, count(*) FROM spans GROUP BY src, span.start, span.end;     SELECT src, span.end, n FROM s
            SELECT DISTINCT src, span.start, span.end FROM spans;                             SELECT src, span.* FROM s
            SELECT DISTINCT src, span, span.end FROM spans;                                   SELECT src, span, span.end FROM s
            SELECT count(DISTINCT e) FROM (SELECT DISTINCT src, span.end AS e FROM spans);    SELECT count(DISTINCT span.end) FROM s
            SELECT src, count(DISTINCT span) FROM spans GROUP BY src;                         SELECT src, count(*) FROM s GROUP BY src
            SELECT src, max(span.end - span.start) FROM spans GROUP BY src;                   SELECT src, max(span.end - span.start) FROM s GROUP BY src
            SELECT count(DISTINCT span) FROM spans GROUP BY ROLLUP (src);                     SELECT 2 FROM range(21)
            SELECT count(DISTINCT src, span), count(DISTINCT span) FROM spans;                SELECT 40, 2
            SELECT count(DISTINCT span), count(DISTINCT src, span) FROM spans;                SELECT 2, 40
            SELECT count(DISTINCT session_window(ts, '10 minutes')) FROM t;                   SELECT 2
            FROM spans INTERSECT FROM spans;                                                  SELECT src, span FROM s
            FROM spans EXCEPT SELECT * FROM spans WHERE src = 4;                              SELECT src, span FROM s WHERE src <> 4
            """)
    void aGroupingSeesWholeSessionsHoweverItReadsThem(String query, String overSessions) {
        assertEverywhere(rows(mended, "WITH s AS (%s) %s".formatted(BURSTS, overSessions)), SPANS + query);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*) FROM (SELECT span.start AS began FROM spans) GROUP BY began",
                "SELECT count(DISTINCT began) FROM (SELECT span.start AS began FROM spans)",
                "SELECT count(*) FROM spans GROUP BY ROLLUP (span.start)",
                "SELECT count(*) OVER (PARTITION BY src, span) FROM spans",
                "SELECT count(*) OVER (PARTITION BY span.start) FROM spans",
                "SELECT count(*) OVER (PARTITION BY session_window(ts, '10 minutes')) FROM t",
                "SELECT count(*) FROM spans GROUP BY struct(src, span)"
            })
    void refusesAGroupingThatDefinesNoSessions(String query) {
        var refusal = assertThrows(AnalysisException.class, () -> rows(mended, SPANS + query));
        assertTrue(refusal.getMessage().contains("Group by the session_window itself"), refusal.getMessage());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "session_window(ts, '1 minute')",
                "src, session_window(CAST(ts AS TIMESTAMP_NTZ), '5 minutes')",
                "kind, session_window(ts, CASE channel WHEN 0 THEN '1 minute' WHEN 1 THEN '0 seconds' WHEN 2 THEN '1 hour' END)"
            })
    void unfilteredSessionsAreSparks(String keys) {
        var stock = LocalSpark.stockSession(reduced);
        stock.conf().set("spark.sql.session.timeZone", "UTC");
        stock.sql(ROWS).createOrReplaceTempView("t");
        String query = "SELECT *, window_time(session_window) FROM (SELECT session_window, count(*) FROM t GROUP BY %s)"
                .formatted(keys);
        assertEverywhere(rows(stock, query), query);
    }

    @Test
    void savedSessionsAreNotMergedAgain(@TempDir Path folder) {
        String saved = folder.resolve("sessions").toString();
        mended.sql(SESSIONS).write().parquet(saved);
        assertEquals(40, mended.read().parquet(saved).select("span").distinct().count());
        assertEquals(40, mended.read().parquet(saved).groupBy("span").count().count());
    }

    private static void assertEverywhere(List<String> expected, String query) {
        assertEquals(expected, rows(mended, query));
        assertEquals(expected, rows(reduced, query));
    }

    private static List<String> rows(SparkSession session, String query) {
        return Answer.of(session.sql(query)).sorted().rows();
    }
}
