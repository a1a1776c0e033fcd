package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.spark.fuzz.Snapshots;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Ordinary joins of a batch run where their rows lie, and move no more than a copy of a small side. */
@Tag("slow")
class PlacedJoinsTest {
    private static final int LOANS = 40_000;
    private static final int READERS = 12_000;
    private static final int BRANCHES = 20;

    private static final String SPONSORED = """
                WITH RECURSIVE below(reader, depth) AS (
                  SELECT reader, 0 FROM readers WHERE reader = 200
                  UNION ALL SELECT r.reader, depth + 1 FROM below b JOIN readers r ON r.sponsor = b.reader)
                SELECT * FROM below""";

    private static SparkSession spark;

    /** No task may gather any rows. One reader and NULL are heavy keys, and some readers have borrowed nothing. */
    @BeforeAll
    static void layOut() {
        spark = LocalSpark.session(
                Map.of("spark.hypercube.eager", true, "spark.hypercube.shards", 5, "spark.hypercube.stayRows", 1));
        Snapshots.define(spark, "loans", """
                SELECT id, CASE id %% 7 WHEN 0 THEN 5 WHEN 1 THEN NULL ELSE pmod(hash(id), %d) END AS reader,
                  'b' || pmod(hash(id, 1), 20000) AS book, id %% 23 AS branch, date_add('2026-01-01', pmod(hash(id, 2), 300)) AS day
                FROM range(%d)""".formatted(READERS + 500, LOANS));
        Snapshots.define(
                spark,
                "readers",
                "SELECT id AS reader, id %% 9 AS age, nullif(id DIV 3, id) AS sponsor FROM range(%d)"
                        .formatted(READERS));
        Snapshots.define(spark, "books", "SELECT 'b' || id AS book, id % 11 AS shelf FROM range(19000)");
        Snapshots.define(spark, "branches", "SELECT id AS branch, id %% 3 AS town FROM range(%d)".formatted(BRANCHES));
        Snapshots.define(
                spark,
                "fees",
                "SELECT date_add('2026-01-01', CAST(id * 14 AS INT)) AS since, since + 14 AS until, id AS fee FROM range(20)");
        Hypercube.expect(spark.sql("SELECT * FROM loans JOIN readers USING (reader) JOIN branches USING (branch)"));
        Hypercube.expect(
                spark.sql("SELECT * FROM loans JOIN books USING (book) JOIN fees ON day >= since AND day < until"));
        Hypercube.expect(spark.sql("SELECT * FROM readers a JOIN readers b ON a.sponsor = b.reader"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id, age FROM loans JOIN readers USING (reader)",
                "SELECT id, shelf FROM loans LEFT JOIN books USING (book)",
                "SELECT id, age FROM loans FULL JOIN readers USING (reader)",
                "SELECT reader, count(id) FROM readers LEFT JOIN loans USING (reader) GROUP BY reader",
                "SELECT * FROM readers r WHERE NOT EXISTS (SELECT 1 FROM loans l WHERE l.reader = r.reader AND branch > age)",
                "SELECT reader, branch FROM loans WHERE id < 9000 EXCEPT SELECT reader, branch FROM loans WHERE id > 39900",
                "SELECT book FROM loans INTERSECT SELECT book FROM books",
                "SELECT id, shelf FROM loans l LEFT JOIN books b ON l.book <=> b.book",
                "SELECT id FROM loans WHERE book IN (SELECT book FROM books WHERE shelf < 9)",
                "SELECT id, n FROM loans JOIN (SELECT book, count(*) AS n FROM loans GROUP BY book) USING (book)",
                "SELECT a.id, b.id FROM loans a JOIN loans b ON a.book = b.book AND b.day > a.day AND b.day < a.day + 30"
            })
    void sidesThatLieTogetherDoNotMove(String sql) {
        assertEquals(0, movedRows(sql));
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            a star      | SELECT id, age, town FROM loans JOIN readers USING (reader) JOIN branches USING (branch)
            ranges      | SELECT id, fee FROM loans JOIN fees ON day >= since AND day < until
            as of a day | SELECT id, fee FROM loans LEFT JOIN fees ON day >= since AND day < until
            NOT IN      | SELECT reader FROM readers WHERE nullif(age, 4) NOT IN (SELECT town FROM branches)
            """)
    void onlyASmallSideIsCopied(String name, String sql) {
        long moved = movedRows(sql);
        assertTrue(moved > 0 && moved <= BRANCHES, moved + " rows moved");
    }

    @Test
    void aSideThatLiesByAnotherKeyMovesOnce() {
        var sql =
                "SELECT id, n FROM loans JOIN (SELECT 'b' || reader AS book, max(age) AS n FROM readers GROUP BY reader) USING (book)";
        var report = run(sql).report();
        assertEquals(READERS, report.shuffledRows() + report.otherRows(), report.estimate()::text);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "l.reader <=> nullif(r.reader + 1, 7)",
                "coalesce(l.reader, 9) = r.reader + 1 AND (l.reader IS NULL) = (age > 4)"
            })
    void nullsAreSentToTheShardOfTheNulls(String on) {
        run("SELECT * FROM (SELECT reader, count(*) FROM loans GROUP BY reader) l FULL JOIN readers r ON " + on);
    }

    @Test
    void aBlockOfProbesIsInTheReport() {
        var outcome = run("SELECT id, age FROM loans JOIN readers USING (reader)");
        assertEquals(1, outcome.rounds());
        assertTrue(outcome.report().estimate().text().contains("There is no grid"));
    }

    /** `explain` reduces a query only in a session that has no batch of its own. */
    @Test
    void andInWhatExplainGives() {
        var sql = "SELECT id, age FROM loans JOIN readers USING (reader)";
        run(sql);
        var analyst = ((org.apache.spark.sql.classic.SparkSession) spark).cloneSession();
        var told = Outcome.of(analyst, sql).report().estimate();
        assertTrue(told.text().contains("There is no grid"), told::text);

        var explained = Hypercube.explain(analyst.sql(sql));
        assertEquals(1, explained.blocks().size(), explained::text);
        assertTrue(explained.text().contains("There is no grid"), explained::text);
        assertEquals(told.rows(), explained.rows());
    }

    /** Survivors that are fetched from other executors arrive in any order. */
    @Test
    void anRddsRandomSplitReadsSortedPartitions() {
        var sql = "SELECT hash(id, age) FROM loans JOIN readers USING (reader)";
        assertEquals(0, movedRows(sql));
        var hashes = spark.sql(sql).javaRDD().map(row -> row.getInt(0));
        for (var partition : hashes.randomSplit(new double[] {1}, 7)[0].glom().collect()) {
            assertTrue(partition.stream().sorted().toList().equals(partition));
        }
    }

    @Test
    void aRingStaysOneMultiwayJoin() {
        var outcome = run("""
                SELECT count(*) FROM loans a JOIN loans b ON b.book = a.book
                JOIN loans c ON c.reader = b.reader AND c.day = a.day AND c.reader <> 5""");
        assertTrue(outcome.report().shuffledRows() > 0);
    }

    @Test
    void aRecursionCopiesItsLevelsAndLeavesItsTable() {
        var outcome = run(SPONSORED);
        assertTrue(outcome.answer().rows().size() > 30);
        assertTrue(outcome.report().otherRows() < READERS / 10, outcome.report().fields()::toString);
    }

    /** Joined by the days alone, the subquery would group 40,000 loans for each of 300 days. */
    @Test
    void aSubqueryAsOfADayKeepsItsKey() {
        var sql = "SELECT id, (SELECT max(b.day) FROM loans b WHERE b.book = a.book AND b.day < a.day) FROM loans a";
        assertTrue(movedRows(sql) <= 4 * LOANS);
    }

    /** Some months have no loans, and some readers are null. */
    @ParameterizedTest
    @ValueSource(strings = {"count(*)", "max(b.id) + 1"})
    void aSubqueryByAComputedKeyIsGroupedAndPairsNoRows(String total) {
        var outcome = run("SELECT id, (SELECT " + total
                + " FROM loans b WHERE month(b.day) = CAST(a.reader % 14 AS INT) AND b.branch = a.branch)"
                + " FROM loans a WHERE id < 300");
        assertEquals(0, outcome.rounds());
    }

    @ParameterizedTest
    @CsvSource({
        "cteRecursionLevelLimit, RECURSION_LEVEL_LIMIT_EXCEEDED",
        "cteRecursionRowLimit, RECURSION_ROW_LIMIT_EXCEEDED"
    })
    void aRecursionKeepsSparksLimits(String setting, String error) {
        spark.conf().set("spark.sql." + setting, 3);
        try {
            var failure = assertThrows(Exception.class, () -> Outcome.of(spark, SPONSORED));
            assertTrue(failure.toString().contains(error), failure::toString);
        } finally {
            spark.conf().unset("spark.sql." + setting);
        }
    }

    /** Testing every pair would take 12,000 times 40,000 tests. Some pairs meet both alternatives, and some keys are null. */
    @Test
    void aChoiceOfKeysIsAKey() {
        var either =
                "SELECT id, r.reader FROM loans l JOIN readers r ON l.id = r.reader OR (l.id DIV 1 > 9 AND l.reader = r.sponsor)";
        var outcome = Outcome.of(spark, either).assertAnswer(Outcome.pairwise(spark, """
                SELECT id, r.reader FROM loans l JOIN readers r ON l.id = r.reader
                UNION SELECT id, r.reader FROM loans l JOIN readers r ON l.id > 9 AND l.reader = r.sponsor"""));
        assertTrue(spark.sql(either).queryExecution().optimizedPlan().toString().contains("Expand"));
        assertTrue(outcome.report().shuffledRows() <= 4 * (LOANS + READERS));
    }

    /** Spark tests every pair, so the sides are cut short. Both have nulls in their keys. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "WHERE l.reader NOT IN (SELECT reader FROM r) OR branch = 3",
                "WHERE l.reader NOT IN (SELECT sponsor FROM r) OR branch = 3",
                "WHERE (l.reader, branch) NOT IN (SELECT sponsor, nullif(age, 4) FROM r)",
                "WHERE l.reader NOT IN (SELECT sponsor FROM r WHERE age = branch)",
                "WHERE EXISTS (SELECT 1 FROM r WHERE sponsor IN (l.reader, id) AND age < branch)",
                "LEFT JOIN r ON l.reader = r.reader OR id = sponsor OR (l.reader IS NULL AND r.reader < 3)",
                "FULL JOIN r ON age = branch AND (l.reader = r.reader OR id = sponsor AND id > 9)"
            })
    void anyKindOfJoinMayHaveAChoiceOfKeys(String join) {
        run(
                "WITH l AS (SELECT * FROM loans WHERE id < 1500), r AS (SELECT * FROM readers WHERE reader < 3000) SELECT * FROM l "
                        + join);
    }

    /** No side may be copied, and both have equal rows and null keys. {@code -Dtrials=700} for a long run. */
    @Test
    void largeSidesWithAChoiceOfKeysMeetByEachAlternative() {
        var forms = List.of(
                "* FROM l LEFT JOIN r ON %s",
                "* FROM l RIGHT JOIN r ON %s",
                "* FROM l FULL JOIN r ON %s",
                "* FROM l WHERE EXISTS (SELECT 1 FROM r WHERE %s)",
                "* FROM l WHERE NOT EXISTS (SELECT 1 FROM r WHERE %s)",
                "*, EXISTS (SELECT 1 FROM r WHERE %s) FROM l",
                "* FROM l WHERE (a, b) NOT IN (SELECT x, y FROM r WHERE y < 90)");
        var keys = new ArrayList<>(List.of(
                "a = x", "b = y AND c < z", "x IN (b, c)", "lower(s) = t", "a = y AND c = z", "a IS NULL AND x = b"));
        spark.conf().set("spark.sql.autoBroadcastJoinThreshold", -1);
        try {
            for (int seed = 0; seed < Integer.getInteger("trials", 2 * forms.size()); seed++) {
                var random = new Random(31L * seed << 20);
                Collections.shuffle(keys, random);
                var either = "(" + String.join(" OR ", keys.subList(0, random.nextInt(2, 5))) + ")";
                var sql = """
                        WITH l AS (SELECT reader %% 700 AS a, id %% 150 AS b, branch %% 3 AS c, upper(substr(book, 1, 3)) AS s FROM loans WHERE id < %d),
                        r AS (SELECT %s sponsor AS x, reader DIV 2 AS y, age DIV 3 AS z, 'b' || (reader DIV 9) AS t FROM readers WHERE reader < %d)
                        SELECT\s""".formatted(
                                random.nextInt(200, 900), seed % 2 == 0 ? "ALL" : "DISTINCT", random.nextInt(100, 500))
                        + forms.get(seed % forms.size())
                                .formatted(either + (random.nextBoolean() ? " AND c <> z" : ""));
                assertTrue(run(sql).fallbacks().stream().noneMatch(note -> note.contains("every pair")), sql);
            }
        } finally {
            spark.conf().unset("spark.sql.autoBroadcastJoinThreshold");
        }
    }

    /** The list has no NULL, has one, is only one, or is empty. */
    @ParameterizedTest
    @ValueSource(strings = {"reader > 0", "age < 5", "reader = 0", "age > 9"})
    void aLongListOfNotInIsLookedUpAndNotCopied(String listed) {
        var notIn = "SELECT id FROM loans WHERE reader NOT IN (SELECT sponsor FROM readers WHERE " + listed + ")";
        assertTrue(movedRows(notIn) < 100);
        assertTrue(movedRows(notIn + " OR branch = 3") < 100);
    }

    @ParameterizedTest
    @ValueSource(strings = {"JOIN", "LEFT JOIN", "ANTI JOIN"})
    void aLargeStageIsJoinedWhereItWasComputed(String kind) {
        var sql = """
                WITH s AS (SELECT id, book, 'b' || reader AS other, row_number() OVER (PARTITION BY book ORDER BY id) AS n FROM loans)
                SELECT * FROM s a %s s b ON b.n = a.n + 1 AND b.book =\s""".formatted(kind);
        assertEquals(0, movedRows(sql + "a.book"));
        assertTrue(movedRows(sql + "a.other") <= LOANS);
    }

    /** The stage's reduction has atoms, and the query's has none. */
    @Test
    void aQueryThatReadsOnlyAStageInPlaceNeedsNoCover() {
        spark.conf().set("spark.hypercube.share", true);
        try {
            run("""
                    WITH s AS (SELECT book, row_number() OVER (PARTITION BY book ORDER BY id) AS n FROM loans)
                    SELECT b.book, max(a.n + b.n) FROM s a LEFT JOIN s b ON a.book <=> b.book GROUP BY 1""");
        } finally {
            spark.conf().unset("spark.hypercube.share");
        }
    }

    /** Both tables have a null in the first field. */
    @Test
    void tuplesAreJoinedByTheirFields() {
        assertEquals(
                0,
                movedRows("SELECT id, age FROM loans l JOIN readers ON (BIGINT(l.reader), branch) = (sponsor, age)"));
    }

    /** Each side has a later join of its own, which gives the two no key. */
    @Test
    void aListOfKeysIsAChoiceBesideOtherJoins() {
        var joins = "SELECT id, r.reader, shelf, town FROM loans l JOIN readers r ON %s"
                + " JOIN books USING (book) JOIN branches b ON b.branch = r.age";
        var either = joins.formatted("r.reader IN (l.id, l.reader)");
        var each = joins.formatted("r.reader = l.id") + " UNION " + joins.formatted("r.reader = l.reader");
        Outcome.of(spark, either).assertAnswer(Outcome.pairwise(spark, each));
        assertTrue(spark.sql(either).queryExecution().optimizedPlan().toString().contains("Expand"));
    }

    /** The last row of the range divides by zero. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "LEFT JOIN branches ON branch = id % 20 AND town < 9000 DIV (900 + branch - id)",
                "SEMI JOIN branches ON branch = id % 20 AND town < 9000 DIV (900 + branch - id)",
                "LEFT JOIN branches ON branch = 900 DIV (900 - id)"
            })
    void aJoinRaisesNoErrorBeyondALimit(String join) {
        var sql = "SELECT * FROM range(0, 901, 1, 1) " + join;
        assertEquals(5, Outcome.of(spark, sql + " LIMIT 5").answer().rows().size());
        var failure = assertThrows(Exception.class, () -> Outcome.of(spark, sql));
        assertTrue(failure.toString().contains("DIVIDE_BY_ZERO"), failure::toString);
    }

    /** The hops meet by keys that they look up, or by a measure that they compute from a lookup. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id, sponsor AS src, id % 4000 AS dst, id AS due FROM loans JOIN readers USING (reader) WHERE reader <> 5",
                "SELECT id, reader DIV 3 AS src, id % 4000 AS dst, id * town AS due FROM loans JOIN branches USING (branch) WHERE reader <> 5"
            })
    void aHopAndItsLookupsAreOneAtom(String hop) {
        var outcome = run("WITH h AS (" + hop + """
                ) SELECT a.id, b.id, c.id FROM h a JOIN h b ON b.src = a.dst AND b.due > a.due
                JOIN h c ON c.src = b.dst AND c.dst = a.src AND c.due > b.due""");
        assertTrue(outcome.answer().rows().size() > 0);
        assertEquals(1, outcome.rounds());
        assertEquals(3, outcome.report().estimate().blocks().get(0).atoms().size());
    }

    /** A condition that needs a lookup comes first, and may be the guard of the band, which is thus tested last. */
    @Test
    void aBusyJoinKnowsTheBandThatIsTestedAfterIt() {
        var sql = """
                WITH hop AS (SELECT id, reader FROM loans JOIN branches USING (branch) WHERE (id + 1) * (town + 1) > 5)
                SELECT a.id, b.id FROM hop a JOIN hop b ON a.reader = b.reader AND b.id > a.id AND b.id <= a.id + 30""";
        run(sql);
        var frame = spark.sql(sql);
        frame.collectAsList();
        String plan = frame.queryExecution().executedPlan().toString();
        assertTrue(plan.lines().anyMatch(line -> line.matches(".*Join \\[reader.*id#\\d+L \\+ 30.*")), plan);
    }

    /** The side is a join and a grouping of many rows, so only its keys tell that it is small. */
    @Test
    void aSideWithFewGroupsIsCopied() {
        long moved = movedRows("""
                SELECT id, n FROM loans LEFT JOIN (
                  SELECT town, count(*) AS n FROM loans JOIN branches USING (branch) GROUP BY town) ON town = branch""");
        assertTrue(moved < 10 * BRANCHES, moved + " rows moved");
    }

    @Test
    void aColumnsExtremesTellThatItsGroupsAreFew() {
        long moved = movedRows(
                "SELECT id, n FROM loans LEFT JOIN (SELECT day, count(*) AS n FROM loans GROUP BY day) USING (day)");
        assertTrue(moved < LOANS / 10, moved + " rows moved");
    }

    @Test
    void aSmallTableThinsByAKeyThatHasNoCopy() {
        var scans = run("SELECT id, town FROM loans JOIN branches USING (branch) WHERE town = 1")
                .report()
                .estimate()
                .scans();
        assertEquals(7.0 / 23 * LOANS, scans.get(0).rows(), 10);
    }

    @Test
    void aTableThatIsNotLaidOutCanBeProbed() {
        Snapshots.define(spark, "shelves", "SELECT id AS shelf, id % 4 AS floor FROM range(11)");
        run("SELECT id, floor FROM loans JOIN books USING (book) JOIN shelves USING (shelf) WHERE floor > 0");
    }

    @Test
    void aJoinWithoutAKeySaysSo() {
        var notes = run("SELECT branch, fee FROM branches LEFT JOIN fees ON fee * branch = 12")
                .fallbacks();
        assertTrue(notes.get(0).endsWith("it may test every pair of rows"), notes::toString);
    }

    @Test
    void aQueryWithoutAJoinReadsTheLayout() {
        var outcome = run("SELECT branch, count(*) FROM loans WHERE day > '2026-03-01' GROUP BY branch");
        assertEquals(1, outcome.report().estimate().scans().size());
    }

    private static long movedRows(String sql) {
        var report = run(sql).report();
        return report.shuffledRows() + report.otherRows();
    }

    private static Outcome run(String sql) {
        return Outcome.of(spark, sql).assertAnswer(Outcome.pairwise(spark, sql));
    }
}
