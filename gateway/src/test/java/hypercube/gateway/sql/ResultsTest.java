package hypercube.gateway.sql;

import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.CodedFailure;
import hypercube.gateway.Json;
import hypercube.gateway.client.SessionFactory;
import hypercube.gateway.night.NamedNights;
import hypercube.spark.logical.SharedSubplan;
import hypercube.store.Backup;
import hypercube.store.Store;
import hypercube.store.catalog.VersionCatalog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.apache.commons.lang3.function.Failable;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Named nights in the embedded store: reading their results, comparing them, chaining them and expiring them. */
@Tag("slow")
class ResultsTest {
    private static final String FAILING = "SELECT raise_error('no')";

    @TempDir
    static Path home;

    private static SparkSession session;

    @BeforeAll
    static void start() throws IOException {
        System.setProperty("spark.master", "local[2]");
        session = SessionFactory.embedded(home);
        session.conf().set("spark.sql.planChangeValidation", true);
        load("1,2\n2,3\n3,1\n");
    }

    @AfterAll
    static void stop() {
        session.stop();
        System.clearProperty("spark.master");
    }

    @BeforeEach
    void forgetNights() throws IOException {
        FileUtils.deleteDirectory(home.resolve("store/named-nights").toFile());
    }

    @Test
    void readsTheLatestNightThatHasTheResult() {
        night("b", Map.of("ada/x", "SELECT 1 n", "ada/y", "SELECT 10 n"));
        night("a", Map.of("ada/x", "SELECT 2 n", "ada/y", FAILING));
        assertEquals("2", rows("FROM results('ada/x')"));
        assertEquals("1", rows("FROM results('ada/x', night => 'b')"));
        assertFails(
                "ada/y failed in the night a. Resume that night, or ask for the older result with night => 'b'",
                "FROM results('ada/y')");
        assertFails("ada/y failed in the night a", "FROM result_changes('ada/y')");
        assertEquals("10", rows("FROM results('ada/y', night => 'b')"));
        assertEquals("2,2", rows("""
                WITH x(m) AS (FROM results('ada/x'))
                SELECT r.k, results.n FROM results('ada/x') r(k), results('ada/x') results WHERE k IN (FROM x)"""));
        assertTrue(failureOf("FROM results('ada/y', night => 'a')").message().contains("RESULT_NOT_FOUND"));
        assertEquals(
                "a,ada/y,failed b,ada/y,complete",
                rows(session.sql("CALL list_results(query => 'ada/y')").select("night", "query", "status")));

        night("b", Map.of("ada/x", "SELECT 1 n"));
        assertEquals("2", rows("FROM results('ada/x')"), "a resumed night keeps its place");
        assertEquals(
                "a,failed,null b,complete,1",
                rows(session.sql("CALL list_results(query => 'ada/y')").select("night", "status", "result_rows")));

        night("c", Map.of("ada/z", "FROM results('ada/y')", "ada/w", "FROM results('ada/x')"));
        assertEquals(
                "failed", rows(session.sql("CALL list_results('c', 'ada/z')").select("status")));
        assertEquals("2", rows("FROM results('ada/x')"), "a query that a night lacks keeps its result");
    }

    @Test
    void aDataFrameReadsTheResultOfTheNightThatNamesItsView() {
        var own = session.newSession();
        night("one", Map.of("mules", "FROM range(1)"));
        own.sql("FROM result_changes('mules')")
                .where("change = 'new'")
                .select("id")
                .createOrReplaceTempView("alerts");
        own.sql("SELECT id + 10 AS n FROM alerts").createOrReplaceTempView("outer_alerts");
        for (int day = 2; day <= 3; day++) {
            night(
                    own,
                    "day" + day,
                    Map.of(
                            "mules", "FROM range(%d)".formatted(day),
                            "a", "SELECT x.id FROM alerts x JOIN alerts y USING (id)",
                            "b", "SELECT (SELECT max(n) FROM outer_alerts)"));
            assertEquals(
                    List.of("" + (day - 1), "" + (day + 9)),
                    List.of(rows("FROM results('a')"), rows("FROM results('b')")));
        }
        assertEquals("2", rows(own.sql("FROM alerts")));

        for (int run = 0; run < 2; run++) {
            own.sql("FROM results('mules')").createOrReplaceTempView("rebuilt");
            assertEquals(
                    Map.of(), errorsIn(night(own, "resumed", Map.of("mules", "FROM range(4)", "c", "FROM rebuilt"))));
        }

        var errors = errorsIn(night(own, "other", Map.of("mules", "SELECT 'x' AS id", "a", "FROM alerts")));
        assertTrue(errors.get("a").contains("Build it again"), errors.toString());
    }

    @Test
    void aBackTestIsNotTheNightBefore() throws IOException {
        String mules = "SELECT src FROM pay WHERE src >= :low";
        load("1,1\n");
        long old = night("first", Map.of("other", "SELECT 1")).get("version").asLong();
        load("2,1\n3,1\n");
        night("monday", Map.of("q", mules.replace(":low", "3")));
        night("sweep", Map.of("q", "SWEEP (VALUES (1), (2) AS p(low)) " + mules));
        assertFails("night => 'monday'", "FROM result_changes('q')");
        var past = session.newSession();
        past.conf().set(VersionCatalog.VERSION, old);
        night(past, "past", Map.of("q", mules.replace(":low", "1")));
        assertFails("night => 'monday'", "FROM result_changes('q')");
        night("delta", Map.of("q", "SINCE VERSION %d %s".formatted(old + 1, mules.replace(":low", "3"))));
        session.sql("CALL drop_night('first')");
        assertEquals("", rows("CALL expire_nights(keep => 3)"));

        night("tuesday", Map.of("q", mules.replace(":low", "2")));
        assertEquals("2,new 3,continuing", rows("FROM result_changes('q')"));
        assertEquals("delta,admin past,admin sweep,admin", rows("CALL expire_nights(keep => 1)"));
        assertEquals("2,new 3,continuing", rows("FROM result_changes('q')"));

        night("again", Map.of("q", "SWEEP (VALUES (1), (2) AS p(low)) " + mules));
        night("wednesday", Map.of("reader", "FROM results('q')"));
        assertEquals("2 3", rows("FROM results('reader')"));
    }

    @Test
    void aNightPassesOverABackTestThatHasFailed() {
        night("week", Map.of("watched", "SELECT 1"));
        night("trial", Map.of("watched", "SWEEP (VALUES (0), (1) AS p(days)) SELECT 1 / :days AS n"));
        assertEquals(Map.of(), errorsIn(night("daily", Map.of("alerts", "FROM results('watched')"))));
        assertEquals("1", rows("FROM results('alerts')"));
    }

    @Test
    void soItDoesOverOneOfAnOldVersionButNotOverAFailureBeforeIt() {
        long old =
                session.sql("CREATE TABLE watchlist AS SELECT 0 AS n").first().getAs("version");
        session.sql("UPDATE watchlist SET n = 1");
        var past = session.newSession();
        past.conf().set(VersionCatalog.VERSION, old);
        var watched = Map.of("watched", "SELECT 1 DIV n AS n FROM watchlist");
        var reader = Map.of("alerts", "FROM results('watched')");
        night("week", watched);
        assertEquals(watched.keySet(), errorsIn(night(past, "trial", watched)).keySet());
        assertEquals(Map.of(), errorsIn(night("monday", reader)));

        night("broken", Map.of("watched", "SELECT 1 DIV 0 AS n"));
        night(past, "retrial", watched);
        night("other", Map.of("unrelated", "SELECT 1"));
        session.sql("CALL expire_nights(keep => 1)");
        String error = errorsIn(night("tuesday", reader)).get("alerts");
        assertTrue(error.contains("failed in the night broken"), error);
    }

    @Test
    void twoReadersGetTheSameChoiceAmongAResultsRows() {
        night("monday", Map.of("q", "SELECT id, -id AS minus, id % 2 AS risk FROM range(0, 100, 1, 4)"));
        String top = """
                WITH w AS (FROM results('q') ORDER BY risk LIMIT 9)
                SELECT count(*) FROM w WHERE minus IN (SELECT -id FROM w)""";
        assertEquals(
                1,
                SharedSubplan.allIn(session.sql(top).queryExecution().optimizedPlan())
                        .size(),
                "One stage chooses");
        assertEquals("9", rows(top));
        night("tuesday", Map.of("top", top));
        assertEquals("9", rows("FROM results('top')"));
    }

    @Test
    void aResultTellsOfItsFiles() {
        night("monday", Map.of("q", "SELECT 7 AS n"));
        assertEquals("7", rows("SELECT n FROM results('q') WHERE _metadata.file_size > 0"));
    }

    @Test
    void aWholeNightDoesNotTakeTheNewTuplesForAllRows() {
        session.sql("CREATE TABLE large (id BIGINT)");
        session.sql("INSERT INTO large VALUES (1)");
        long first = night("monday", Map.of("q", "FROM large")).get("version").asLong();
        session.sql("INSERT INTO large VALUES (2)");
        night("noon", Map.of("q", "SINCE VERSION " + first + " FROM large"));
        session.sql("CREATE VIEW large_ones AS FROM results('q')");
        var own = session.newSession();
        own.sql("FROM results('q')").createOrReplaceTempView("built");
        String since = "SINCE VERSION %d FROM results('q') JOIN large USING (id)";
        var queries = Map.of(
                "new", "FROM results('q', night => 'noon')",
                "old", "FROM results('q', night => 'monday')",
                "same", since.formatted(first),
                "x/changes", "FROM result_changes('q')",
                "x/earlier", since.formatted(first - 1),
                "x/frame", "FROM built",
                "x/later", since.formatted(first + 1),
                "x/plain", "FROM results('q')",
                "x/subquery", "SELECT id FROM large WHERE id NOT IN (FROM results('q'))",
                "x/view", "FROM large_ones");
        var errors = errorsIn(night(own, "tuesday", queries));
        assertEquals(
                "[x/changes, x/earlier, x/frame, x/later, x/plain, x/subquery, x/view]",
                errors.keySet().toString(),
                errors.toString());
        errors.values()
                .forEach(message -> assertTrue(
                        message.contains("since version %d. Write night => 'noon'".formatted(first)), message));
        assertEquals("2", rows("FROM results('new')"));
        assertEquals("1", rows("FROM results('old')"));
        assertEquals("2", rows("FROM results('same')"));

        night("wednesday", Map.of("q", "FROM large"));
        night("thursday", Map.of("reader", "FROM results('q')"));
        assertEquals("1 2", rows("FROM results('reader')"));
    }

    @Test
    void aSweepIsNotComparedWithOneOverOtherValues() {
        String sweep = "SWEEP (VALUES %s AS p(low)) SELECT id FROM range(4) WHERE id >= :low";
        night("first", Map.of("q", sweep.formatted("(1), (3)")));
        night("second", Map.of("q", sweep.formatted("(2), (3)")));
        assertFails("previous => 'first'", "FROM result_changes('q')");
        night("third", Map.of("q", sweep.formatted("(3),(2)")));
        assertEquals("", rows("SELECT id FROM result_changes('q') WHERE change <> 'continuing'"));

        night("monday", Map.of("q", "FROM range(2, 4)"));
        night("fourth", Map.of("q", sweep.formatted("(0), (3)")));
        night("fifth", Map.of("q", sweep.formatted("(1), (2)")));
        assertEquals("1,1", rows("SELECT low, id FROM result_changes('q', 'id', 'fifth') WHERE change = 'new'"));
        assertFails("night => 'monday'", "FROM result_changes('q')");
    }

    @Test
    void aChainUnderSinceDoesNotTestAnAggregateOfTheNewTuples() {
        session.sql("CREATE TABLE paid AS SELECT 1L AS src FROM range(4)");
        long before = VersionCatalog.of(session).store().latest().orElseThrow().number();
        session.sql("INSERT INTO paid VALUES (1)");
        var queries = new TreeMap<>(Map.of(
                "counts", "SELECT src, count(*) AS n FROM paid GROUP BY src",
                "shown", "SELECT DISTINCT src, n + 1 AS m FROM results('counts') JOIN paid USING (src) WHERE src > 0",
                "keys", "SELECT src FROM results('shown') WHERE src = 1",
                "x/direct", "SELECT src FROM results('counts') WHERE n >= 5",
                "x/joined", "SELECT c.src FROM results('counts') c JOIN paid p ON c.n > p.src",
                "x/later", "SELECT src FROM results('shown') WHERE m >= 5",
                "x/summed", "SELECT src, sum(n) FROM results('counts') GROUP BY src HAVING sum(n) >= 5"));
        queries.replaceAll((name, sql) -> "SINCE VERSION " + before + " " + sql);
        Map<String, String> errors = errorsIn(night("new", queries));
        assertEquals("[x/direct, x/joined, x/later, x/summed]", errors.keySet().toString(), errors.toString());
        errors.values().forEach(message -> assertTrue(message.contains("it tests an aggregate"), message));
        assertEquals("1,2", rows("FROM results('shown')"));
    }

    @Test
    void aResultOfNewTuplesDoesNotShowThatARowIsAbsent() {
        session.sql("CREATE TABLE payer AS SELECT 1L AS id");
        long first =
                night("monday", Map.of("known", "FROM payer")).get("version").asLong();
        session.sql("INSERT INTO payer VALUES (2)");
        String since = "SINCE VERSION " + first + " ";
        night("noon", Map.of("known", since + "FROM payer", "changes", since + "FROM result_changes('known')"));
        assertEquals("2,new", rows("FROM results('changes')"));
        assertEquals("1,gone 2,new", rows("FROM result_changes('known', previous => 'monday')"));

        session.sql("INSERT INTO payer VALUES (1), (2)");
        var queries = new TreeMap<>(Map.of(
                "today", "FROM payer",
                "joined", "FROM payer JOIN results('known', night => 'noon') USING (id)",
                "x/anti", "FROM results('today') ANTI JOIN results('known') USING (id)",
                "x/chained", "SELECT id FROM results('today') WHERE id NOT IN (FROM results('known'))",
                "x/unknown", "SELECT id FROM payer WHERE id NOT IN (FROM results('known'))"));
        queries.replaceAll((name, sql) -> "SINCE VERSION " + (first + 1) + " " + sql);
        Map<String, String> errors = errorsIn(night("evening", queries));
        assertEquals("[x/anti, x/chained, x/unknown]", errors.keySet().toString(), errors.toString());
        errors.values().forEach(message -> assertTrue(message.contains("what a stored result lacks"), message));
    }

    @Test
    void eachRowOfASweepReadsItsOwnRowsOfAChain() {
        String sweep = "SWEEP (VALUES (1, 'a'), (3, NULL), (9, 'a') AS p(low, word)) ";
        String mules = "SELECT id FROM range(4) WHERE id >= :low";
        night("monday", Map.of("mules", mules.replace(":low", "2")));
        session.sql("CREATE OR REPLACE VIEW swept_mules AS FROM results('mules')");
        var queries = Map.of(
                "mules", sweep + mules,
                "count", sweep + "SELECT count(*) AS n FROM swept_mules JOIN range(9) USING (id)",
                "third", sweep + "SELECT n + :low AS m FROM results('count')",
                "changes", sweep + "SELECT * FROM result_changes('mules') WHERE change <> 'continuing'",
                "twice", "SWEEP (VALUES (1), (1) AS p(low)) FROM results('mules')");
        assertEquals("[twice]", errorsIn(night("sweep", queries)).keySet().toString());
        assertEquals("1,a,3 3,null,1 9,a,0", rows("FROM results('count')"));
        assertEquals("1,a,4 3,null,4 9,a,9", rows("FROM results('third')"));
        assertEquals("1,a,1,new 3,null,2,gone 9,a,2,gone 9,a,3,gone", rows("FROM results('changes')"));
        assertFails("another sweep's parameters", sweep + "SELECT id FROM results('mules')");

        night("next", Map.of("mules", sweep + "SELECT id FROM range(4) WHERE id >= :low - 1"));
        assertEquals(
                "1,a,0,new 3,null,2,new",
                rows("SELECT * FROM result_changes('mules', 'id') WHERE change <> 'continuing'"));
    }

    @Test
    void aChainUnderSinceTakesTheFirstQuerysRowsAsNew() {
        session.sql("CREATE TABLE holder AS SELECT id FROM range(9)");
        session.sql("CREATE TABLE edge AS FROM VALUES (1L, 2L), (2, 3), (4, 5), (5, 6), (6, 4) t(src, dst)");
        String rings = "SELECT accounts[0] AS id FROM rings(TABLE(edge), 'src', 'dst')";
        long before = night("monday", Map.of("rings", rings, "watched", "SELECT 3L AS id"))
                .get("version")
                .asLong();
        session.sql("INSERT INTO edge VALUES (3, 1)");
        var queries = new TreeMap<>(Map.of(
                "rings", rings,
                "joined", "SELECT id FROM results('rings') JOIN holder USING (id)",
                "changes", "SELECT id FROM result_changes('rings') JOIN holder USING (id) WHERE change = 'new'",
                "tested", "SELECT id FROM holder WHERE id IN (FROM results('rings'))",
                "grouped",
                        "SELECT id FROM results('rings') JOIN (SELECT src FROM edge GROUP BY src HAVING count(*) > 0) ON src = id",
                "traced",
                        "SELECT accounts[0] FROM paths(TABLE(edge), 'src', 'dst', 2, 2, from => TABLE(FROM results('rings')))",
                "through",
                        "SELECT accounts[0] FROM rings(TABLE(edge), 'src', 'dst', through => TABLE(FROM results('rings')))",
                "old", "SELECT dst FROM edge JOIN results('watched') ON id = src"));
        var working = List.copyOf(queries.keySet());
        queries.put("x/missing", "SELECT * FROM holder WHERE id NOT IN (FROM results('rings'))");
        queries.put("x/outer", "FROM holder LEFT JOIN results('rings') USING (id)");
        queries.put("x/pairs", "FROM results('rings') JOIN results('joined') USING (id)");
        queries.replaceAll((name, sql) -> "SINCE VERSION " + before + " " + sql);
        Map<String, String> errors = errorsIn(night("tuesday", queries));
        assertEquals("[x/missing, x/outer, x/pairs]", errors.keySet().toString(), errors.toString());
        errors.values().forEach(message -> assertTrue(message.contains("UNCLEAR_SINCE"), message));
        working.forEach(name -> assertEquals("1", rows("FROM results('%s')".formatted(name)), name));

        night("whole", Map.of("rings", rings));
        assertFails("both old and new rows", queries.get("joined"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            SELECT DATE '1582-10-10' v                             | v = DATE '1582-10-10'
            SELECT TIMESTAMP '1582-10-10 01:00:00' v               | v <= TIMESTAMP '1582-10-10 01:00:00' AND v > TIMESTAMP '1582-10-06'
            SELECT CAST(X'FF' AS STRING) v                         | v = CAST(X'FF' AS STRING)
            SELECT -0d v                                           | v = 0d
            SELECT named_struct('a', 1, 'A', 2) v                  | to_json(v) LIKE '%2%'
            SELECT id, parse_json(j) v FROM VALUES (1, '7'), (2, '[]') t(id, j) | CASE WHEN id = 1 THEN v::INT = 7 END
            SELECT id FROM range(100000)                           | id = 99999
            """)
    void aResultIsScannedAsATableIs(String query, String condition) {
        assertEquals(Map.of(), errorsIn(night("n", Map.of("q", query))));
        assertEquals("1", rows("SELECT count(*) FROM results('q') WHERE " + condition));
    }

    @Test
    void aFailedNightOrAReloadMakesNoOldRowNew() throws IOException {
        String busy = "SELECT src, count(*) n FROM pay GROUP BY src HAVING count(*) >= 2";
        load("1,2\n1,3\n2,1\n2,3\n3,1\n");
        night("monday", Map.of("ada/busy", busy));
        assertEquals("1,2,new 2,2,new", rows("FROM result_changes('ada/busy', key => array('src'))"));
        night("tuesday", Map.of("ada/busy", FAILING));
        load("1,2\n1,3\n1,4\n2,1\n3,1\n3,2\n");
        night("wednesday", Map.of("ada/busy", busy));
        assertEquals("1,3,continuing 2,2,gone 3,2,new", rows("FROM result_changes('ada/busy', key => array('SRC'))"));
        assertEquals(
                "1,2,continuing 2,2,new 3,2,gone",
                rows("FROM result_changes('ada/busy', 'src', night => 'monday', previous => 'wednesday')"));
        assertEquals(
                "3,1 3,2",
                rows(
                        "SELECT src, dst FROM result_changes('ada/busy', 'src') JOIN pay USING (src) WHERE change = 'new'"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            VALUES (1), (1), (2), (2) t(k)          | VALUES (1), (1), (1), (3), (3) t(k)    | 'k'  | 1,continuing 1,continuing 1,continuing 2,gone 2,gone 3,new 3,new
            VALUES (1, NULL), (NULL, 1) t(a, b)     | VALUES (1, NULL), (NULL, NULL) t(a, b) | NULL | 1,null,continuing null,1,gone null,null,new
            VALUES (double('NaN')), (-0d), (1d) t(k) | VALUES (double('NaN')), (0d) t(k)     | NULL | 0.0,continuing 1.0,gone NaN,continuing
            SELECT array(-0f, float('NaN')) k, 1 v  | SELECT array(0f, float('NaN')) k, 2 v  | 'k'  | ArraySeq(0.0, NaN),2,continuing
            SELECT map(1, 2, 3, 4) k                | VALUES (map(3, 4, 1, 2)), (map(1, 4)) t(k) | NULL | Map(1 -> 4),new Map(3 -> 4, 1 -> 2),continuing
            SELECT array(struct(map(1, map(2, 3, 4, 5)) m)) k | SELECT array(struct(map(1, map(4, 5, 2, 3)) m)) k | NULL | ArraySeq([Map(1 -> Map(4 -> 5, 2 -> 3))]),continuing
            SELECT parse_json('[1, 2]') k           | SELECT parse_json(j) k FROM VALUES ('[1,2]'), ('3') t(j) | NULL | 3,new [1,2],continuing
            SELECT 'ada' COLLATE UTF8_LCASE k       | SELECT 'ADA' COLLATE UTF8_LCASE k      | NULL | ADA,continuing
            SELECT 1 k WHERE false                  | SELECT 1 k                             | NULL | 1,new
            SELECT 1 k                              | SELECT 1 k WHERE false                 | NULL | 1,gone
            VALUES (1, 'x'), (2, 'y') t(k, old)     | SELECT 7 extra, 1L K                   | NULL | 7,1,continuing null,2,gone
            VALUES (1.50), (2.25), (2.20) t(k)      | VALUES (1.5), (2.3) t(k)               | NULL | 1.50,continuing 2.20,gone 2.25,gone 2.30,new
            VALUES (1d), (2d), (2.5d) t(k)          | VALUES (1) t(k)                        | NULL | 1,continuing 2,gone null,gone
            VALUES (1), (2) t(k)                    | VALUES ('1'), ('x') t(k)               | NULL | 1,continuing 2,gone x,new
            VALUES ('1'), ('x') t(k)                | VALUES (1) t(k)                        | NULL | 1,continuing null,gone
            SELECT array(7, 8) k                    | VALUES (array('007', '8')), (array('A', '8')), (array('7', '8')) t(k) | NULL | ArraySeq(007, 8),new ArraySeq(7, 8),continuing ArraySeq(A, 8),new
            VALUES (array(struct('007' a))), (array(struct('x' a))) t(k) | SELECT array(struct(7 a)) k | NULL | ArraySeq([7]),new null,gone null,gone
            SELECT map(7, 7) k                      | VALUES (map('7', '07')), (map('7', '7')) t(k) | NULL | Map(7 -> 07),new Map(7 -> 7),continuing
            VALUES (map('x', 1)), (map('7', 1)) t(k) | SELECT map(7, 1) k                    | NULL | Map(7 -> 1),continuing null,gone
            SELECT k::DECIMAL(38, 0) k FROM VALUES (1), (1e30BD) t(k) | SELECT k::DECIMAL(38, 18) k FROM VALUES (1), (1.25) t(k) | NULL | 1.000000000000000000,continuing 1.250000000000000000,new null,gone
            VALUES (9007199254740993L), (2L) t(k)   | VALUES (9007199254740992d), (2d) t(k)  | NULL | 2.0,continuing 9.007199254740992E15,new null,gone
            SELECT 1 k, array(1) v                  | SELECT 2 k, DATE'2026-03-02' v         | 'k'  | 1,null,gone 2,2026-03-02,new
            SELECT 1 `a.b`, 2 c0, 3 change, NULL n  | SELECT 1 `a.b`, 4 c0, 5 change, NULL n | array('a.b', 'n') | 1,4,5,null,continuing
            """)
    void comparesAnyResults(String before, String now, String key, String expected) {
        night("before", Map.of("q", before));
        night("now", Map.of("q", now));
        var changes = session.sql("FROM result_changes('q', key => %s)".formatted(key));
        assertEquals(expected, rows(changes));
        assertEquals("change", changes.columns()[changes.columns().length - 1]);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            FROM result_changes('ada/q', 'other')             | ada/q of the night now has no column `other`
            FROM result_changes('ada/q', 'added')             | ada/q of the night before has no column `added`
            FROM result_changes('ada/q', 'k')                 | is ARRAY<INT> in
            FROM result_changes('ada/q', array())             | the names of columns
            FROM result_changes('ada/q', array('k', NULL))    | the names of columns
            FROM result_changes('ada/q', previous => 'never') | RESULT_NOT_FOUND
            FROM results(NULL)                                | a query's name
            FROM results('ada/q', night => 7)                 | a name in quotes
            FROM results('ada/q', string(current_date()))     | a constant
            FROM results('ada/../ada/q')                      | RESULT_NOT_FOUND
            FROM results('ada')                               | RESULT_NOT_FOUND
            CALL night('{}', name => 'n')                     | must hold a query
            CALL night('{}', name => '../n')                  | cannot name a night
            CALL night('{}', 'out', name => 'n')              | not both
            CALL expire_nights(keep => 0)                     | must be from 1
            CALL drop_night('never')                          | no night
            """)
    void refusesBadInputAndChangesNothing(String sql, String reason) throws IOException {
        night("before", Map.of("ada/q", "SELECT 1 k"));
        night("now", Map.of("ada/q", "SELECT array(1) k, 2 added"));
        var failure = failureOf(sql);
        assertEquals(2, failure.exitCode());
        assertTrue(failure.message().contains(reason), failure.message());
        assertEquals(2, foldersOfNights().size());
    }

    @Test
    void aResultOfManyFilesIsReadWholeOrNotAtAll() throws IOException {
        night("n", Map.of("big", "SELECT id, sha2(string(id), 256) FROM range(0, 400000, 1, 4)"));
        Dataset<Row> built = session.sql("SELECT count(*), sum(id) FROM results('big')");
        assertEquals("400000,79999800000", rows("SELECT count(*), sum(id) FROM results('big')"));

        Files.delete(foldersOfNights().get(0).resolve("big/part-00002.parquet"));
        assertEquals(ErrorCode.CORRUPT_STORE, failureOf("FROM results('big')").code());
        assertThrows(Exception.class, built::collectAsList);
    }

    @Test
    void aQueryThatHasBegunKeepsItsResultAndADataFrameFollows() {
        night("one", Map.of("q", "SELECT 1 n"));
        Dataset<Row> built = session.sql("FROM results('q')");
        built.queryExecution().executedPlan();
        Dataset<Row> unrun = session.sql("FROM results('q')");
        session.sql("CALL drop_night('one')");
        assertTrue(failureOf("FROM results('q')").message().contains("RESULT_NOT_FOUND"));
        night("one", Map.of("q", "SELECT 2 n"));
        assertEquals("1", rows(built));
        assertEquals("2", rows(unrun));
        var mixed = assertThrows(CodedException.class, () -> built.union(session.sql("FROM results('q')")));
        assertEquals(ErrorCode.TABLE_CHANGED, mixed.code());

        session.sql("CALL expire_nights(keep => 1, grace_hours => 0)");
        assertThrows(Exception.class, built::collectAsList);
        assertEquals("2", rows(built.where("n > 0")));
        assertEquals("2", rows("FROM results('q')"));
    }

    @Test
    void expiryKeepsWhatTheNextComparisonNeeds() throws IOException {
        night("n1", Map.of("a", "SELECT 1", "b", "SELECT 1", "retired", "SELECT 1"));
        night("n2", Map.of("a", "SELECT 2", "b", "SELECT 2"));
        night("n3", Map.of("a", "SELECT 3", "b", FAILING));
        night("n4", Map.of("a", "SELECT 4", "b", FAILING));
        night("n5", Map.of("a", "SELECT 5", "b", "SELECT 5"));
        assertEquals("", rows("CALL expire_nights(keep => 1, older_than_hours => 1)"));
        assertEquals("n3,admin", rows("CALL expire_nights(keep => 1)"));
        assertEquals("1", rows("FROM results('retired')"));
        assertFails("in the night n3, which has expired", "FROM result_changes('a', night => 'n4')");
        assertEquals(5, foldersOfNights().size());
        assertEquals("", rows("CALL expire_nights(keep => 1, grace_hours => 0)"));
        assertEquals(4, foldersOfNights().size());
    }

    @Test
    void expiryKeepsTheFailureThatMakesAResultStale() {
        night("week1", Map.of("watched", "SELECT 1"));
        night("week2", Map.of("watched", FAILING));
        night("week3", Map.of("watched", FAILING));
        night("monday", Map.of("daily", "SELECT 1"));
        assertEquals("week2,admin", rows("CALL expire_nights(keep => 1)"));
        assertFails("watched failed in the night week3", "FROM results('watched')");
    }

    @Test
    void expiryMakesNoAlertNew() {
        for (int day = 1; day <= 5; day++) {
            night("n" + day, Map.of("daily", day == 3 ? FAILING : "SELECT 1 k"));
        }
        assertEquals("n1,admin", rows("CALL expire_nights(keep => 3, grace_hours => 0)"));
        night("n3", Map.of("daily", "SELECT 1 k"));
        assertEquals("1,continuing", rows("FROM result_changes('daily', night => 'n3')"));
        assertFails("n1, which has expired", "FROM result_changes('daily', night => 'n2')");
        session.sql("CALL drop_night('n2')");
        assertFails("n1, which has expired", "FROM result_changes('daily', night => 'n3')");
    }

    @Test
    void expiryCountsTheResultsThatAResumedNightHasLeftOutOrRefused() {
        for (int day = 1; day <= 4; day++) {
            night("n" + day, Map.of("left", "SELECT %d k".formatted(day / 3), "changed", "SELECT 1 k"));
        }
        night("n3", Map.of("changed", "SELECT 2 k"));
        night("n4", Map.of("changed", "SELECT 1 k"));
        assertEquals("n1,admin n2,admin", rows("CALL expire_nights(keep => 1)"));
        assertEquals("1,continuing", rows("FROM result_changes('left')"));
    }

    @Test
    void nightsThatBeginTogetherShareOneFolder() throws IOException {
        var nights = new NamedNights(
                new org.apache.hadoop.fs.Path(home.resolve("race").toUri()));
        for (int round = 0; round < 20; round++) {
            String name = "n" + round;
            var opened = IntStream.range(0, 8)
                    .parallel()
                    .mapToObj(any -> Failable.get(() -> nights.open("ada", name)))
                    .distinct()
                    .toList();
            assertEquals(List.of(nights.open("ada", name)), opened);
        }
        assertEquals(20, nights.of("ada").size());
    }

    @Test
    void queriesOfANightReadEachOthersResults() throws IOException {
        night("monday", Map.of("a/mules", "SELECT 1L id", "a/broken", "SELECT 1"));
        session.sql("CREATE OR REPLACE VIEW mules AS FROM results('a/mules')");
        var queries = new TreeMap<>(Map.of(
                "a/0-score", "SELECT sum(id) FROM results('a/1-trace') JOIN mules USING (id)",
                "a/1-trace", "SELECT id FROM result_changes('a/mules', 'id') WHERE change = 'new'",
                "a/mules", "FROM range(1, 4)",
                "a/yesterday", "FROM results('a/mules', night => 'monday')",
                "a/broken", FAILING,
                "b/after", "FROM results('a/broken')",
                "b/later", "FROM results('b/after')",
                "c/x", "FROM results('c/y')",
                "c/y", "FROM results('c/x')",
                "c/self", "FROM results('c/self', night => 'tuesday')"));
        String failed = "a/broken b/after b/later c/self c/x c/y";
        Map<String, String> errors = errorsIn(night("tuesday", queries));
        assertEquals(failed, String.join(" ", errors.keySet()));
        assertEquals("It reads the result of b/after, which has failed.", errors.get("b/later"));
        assertTrue(Stream.of("c/self", "c/x", "c/y")
                .allMatch(name -> errors.get(name).contains("circle")));
        assertEquals("5", rows("FROM results('a/0-score')"));
        assertEquals("1", rows("FROM results('a/yesterday')"));

        queries.put("a/broken", "SELECT 7");
        assertEquals(
                "[c/self, c/x, c/y]",
                errorsIn(night("tuesday", queries)).keySet().toString());
        assertEquals("7", rows("FROM results('b/later')"));

        queries.put("a/broken", "SELECT 8");
        assertEquals(
                failed, String.join(" ", errorsIn(night("tuesday", queries)).keySet()));
        FileUtils.deleteDirectory(foldersOfNights().get(1).resolve("a/broken").toFile());
        assertTrue(errorsIn(night("tuesday", queries)).get("b/after").contains("may be outdated"));
    }

    @Test
    void aNightWithoutANameDoesNotTakeAnEarlierResultForItsOwn() {
        night("monday", Map.of("x", "SELECT 1", "z", "SELECT 1"));
        String queries = Json.write(Map.of("x", "SELECT 2", "y", "FROM results('x')", "w", "FROM results('z')"));
        String log = session.sql("CALL night(:queries, 'unnamed')", Map.of("queries", queries))
                .first()
                .getString(0);
        Map<String, String> errors = errorsIn(Json.read(log, JsonNode.class));
        assertEquals("[y]", errors.keySet().toString());
        assertTrue(errors.get("y").contains("--name"));
    }

    @Test
    void aBackupHasTheNightsThatHaveNotExpired(@TempDir Path folder) throws IOException {
        night("dropped", Map.of("q", "SELECT 0"));
        session.sql("CALL drop_night('dropped')");
        night(
                "kept",
                Map.of(
                        "_a b/.q",
                        "SELECT 1",
                        "a/.owner",
                        "SELECT 2",
                        ".owner-a/q",
                        "SELECT 3",
                        "night.html",
                        "SELECT 4"));
        Path night = foldersOfNights().get(1);
        session.sql("CALL backup(:out)", Map.of("out", folder + "/backup"));
        var backup = Backup.at(folder + "/backup", new Configuration());
        Store.at(folder + "/restored", new Configuration()).restore(backup, Optional.empty());

        Path restored = folder.resolve("restored/named-nights/admin");
        assertEquals(
                List.of(night.getFileName().toString()),
                List.of(restored.toFile().list()));
        for (String file : List.of(
                "night.json",
                "_a b/.q/_report.json",
                "_a b/.q/part-00000.parquet",
                "a/.owner/_report.json",
                "night.html/_report.json",
                ".owner-a/q/_report.json")) {
            assertEquals(
                    -1,
                    Files.mismatch(
                            night.resolve(file),
                            restored.resolve(night.getFileName()).resolve(file)));
        }

        Store.at(folder + "/cluster", new Configuration()).takeOver(folder + "/restored");
        assertTrue(Files.exists(folder.resolve("cluster/named-nights/admin/" + night.getFileName() + "/_a b/.q")));

        Path archive = folder.resolve("backup/night-archives/admin@" + night.getFileName() + ".zip");
        Files.write(archive, new byte[] {1}, StandardOpenOption.APPEND);
        Store other = Store.at(folder + "/other", new Configuration());
        var damage = assertThrows(CodedException.class, () -> other.restore(backup, Optional.empty()));
        assertEquals(ErrorCode.CORRUPT_FILE, damage.code());
        assertFalse(Files.exists(folder.resolve("other/named-nights")));
    }

    @Test
    void tableFunctionsAndCallsTakeParametersAndVariables() throws IOException {
        load("1,2\n2,3\n3,1\n");
        var own = session.newSession();
        Map.of("t", "0.5", "most", "2", "q", "{\"p\": \"SELECT 4\"}", "n", "bound")
                .forEach((name, value) -> own.conf().set("spark.hypercube.param." + name, value));
        own.sql("CALL night(:q, name => :n)");
        assertEquals("4", rows(own.sql("FROM results('p', night => :n)")));
        assertEquals("1 2", rows(own.sql("""
                SELECT length FROM paths(TABLE(SELECT *, 10 - src AS amount FROM pay), 'src', 'dst',
                  from => 1, max_length => :most, amount => 'amount', tolerance => :t)""")));

        own.sql("DECLARE account = 1");
        own.sql(
                "CREATE TEMP VIEW trace AS SELECT accounts[1] FROM paths(TABLE(pay), 'src', 'dst', 1, 1, from => account)");
        assertEquals("2", rows(own.sql("FROM trace")));
        own.sql("SET VAR account = 2");
        assertEquals("3", rows(own.sql("FROM trace")));
    }

    private static void assertFails(String words, String sql) {
        String message = failureOf(sql).message();
        assertTrue(message.contains(words), message);
    }

    private static JsonNode night(String name, Map<String, String> queries) {
        return night(session, name, queries);
    }

    private static JsonNode night(SparkSession session, String name, Map<String, String> queries) {
        var arguments = Map.<String, Object>of("queries", Json.write(queries), "name", name);
        return Json.read(
                session.sql("CALL night(:queries, name => :name)", arguments)
                        .first()
                        .getString(0),
                JsonNode.class);
    }

    private static Map<String, String> errorsIn(JsonNode night) {
        var errors = new TreeMap<String, String>();
        for (JsonNode query : night.get("queries")) {
            if (!query.get("status").asText().equals("complete")) {
                errors.put(
                        query.get("name").asText(), query.at("/error/message").asText());
            }
        }
        return errors;
    }

    /** In the order of their names. */
    private static List<Path> foldersOfNights() throws IOException {
        try (Stream<Path> entries = Files.list(home.resolve("store/named-nights/admin"))) {
            return entries.filter(Files::isDirectory).sorted().toList();
        }
    }

    private static CodedFailure failureOf(String sql) {
        return CodedFailure.of(assertThrows(Exception.class, () -> rows(sql)));
    }

    private static String rows(String sql) {
        return rows(session.sql(sql));
    }

    private static String rows(Dataset<Row> query) {
        return query.collectAsList().stream()
                .map(row -> row.mkString(","))
                .sorted()
                .collect(joining(" "));
    }

    private static void load(String rows) throws IOException {
        Path file = Files.writeString(Files.createTempFile(home, "pay", ".csv"), "src,dst\n" + rows);
        session.sql("CALL load(map('pay', array(:file)))", Map.of("file", file.toString()));
    }
}
