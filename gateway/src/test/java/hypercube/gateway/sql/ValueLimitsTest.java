package hypercube.gateway.sql;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.error.ErrorCode;
import hypercube.gateway.CodedFailure;
import hypercube.gateway.client.SessionFactory;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.stream.LongStream;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Encoders;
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

/** A value that no heap holds is refused before it is made, wherever Spark would compute it. */
@Tag("slow")
class ValueLimitsTest {
    private static SparkSession session;

    @BeforeAll
    static void start(@TempDir Path home) {
        System.setProperty("spark.master", "local[2]");
        session = SessionFactory.embedded(home);
    }

    @AfterAll
    static void stop() {
        session.stop();
        System.clearProperty("spark.master");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT size(sequence(1L, 2000000000L))",
                "SELECT size(sequence(TIMESTAMP'2000-01-01', TIMESTAMP'2060-01-01', INTERVAL 1 SECOND))",
                "SELECT length(repeat('0123456789', nvl('2000000000', '1')))",
                "SELECT size(array_repeat(space(100000), 2000000))",
                "SELECT size(array_insert(array(1L), 2000000000, 1L))",
                "SELECT size(sequence(1L, n)) FROM (SELECT 2000000000L AS n)",
                "SELECT size(sequence(1L, n)) FROM VALUES (2000000000L) AS t(n)",
                "SELECT 1 FROM VALUES (2000000000L) AS t(n) WHERE size(sequence(1L, n)) > 0",
                "SELECT size(sequence(1L, 2000000000L * size(array(id)))) FROM range(1)",
                "SELECT lpad('a', 2000000000, 0)",
                "SELECT hash(array_repeat(id, 2000000000)) FROM range(1)",
                "SELECT replace(s, 'a', s) FROM VALUES (repeat('a', 500000)) AS t(s)",
                "SELECT regexp_replace(s, '.+', repeat('$0', 200000)) FROM VALUES (repeat('a', 500000)) AS t(s)",
                "SELECT array_join(sequence(1, 100000), s) FROM VALUES (repeat('a', 500000)) AS t(s)",
                "SELECT transform(sequence(1, 100000), i -> repeat('x', n)) FROM VALUES (10000000) AS t(n)",
                "SELECT aggregate(sequence(1, 40), s, (sum, i) -> sum || sum) FROM VALUES ('x') AS t(s)",
                "DECLARE VARIABLE large = sequence(1L, 2000000000L)",
                "DECLARE VARIABLE nested = transform(sequence(1, 40), i -> transform(sequence(1, 40), j -> space(j * 30000)))",
                "SELECT * FROM VALUES (sequence(1L, 2000000000L))",
                "SELECT * FROM range(3) LIMIT size(sequence(1L, 2000000000L))",
                "SELECT * FROM IDENTIFIER(lpad('t', 2000000000))",
                "SELECT from_json('{}', format_string('%2000000000s', 'a INT'))",
                "EXECUTE IMMEDIATE repeat('SELECT 1  ', 2000000000)"
            })
    void aValueThatFitsNowhereIsRefused(String sql) {
        assertRefused(sql);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT try_to_binary(repeat('0123456789', n), 'utf-8') FROM VALUES (2000000000) AS t(n)",
                "SELECT try_add(DATE'2020-01-01', size(sequence(id, 2000000000L))) FROM range(1)",
                "SELECT try_aes_decrypt(repeat('0123456789', 2000000000 + int(id)), 'k') FROM range(1)"
            })
    void aRefusalIsNotTakenForANull(String sql) {
        assertRefused(sql);
    }

    @ParameterizedTest
    @ValueSource(strings = {"replace", "regexp_replace"})
    void aReplacementIsChargedByItsMatches(String function) {
        String call = "SELECT length(" + function + "(s || 'b', '%s', s)) FROM VALUES (repeat('a', 500000)) AS t(s)";
        assertEquals(1000000, session.sql(call.formatted("b")).first().getInt(0));
        assertRefused(call.formatted("a"));

        var rows = session.createDataset(Collections.nCopies(20000, "a".repeat(1000)), Encoders.STRING());
        var lengths = rows.selectExpr("length(" + function + "(value, 'b', value))");
        assertEquals(20000, lengths.collectAsList().size());
    }

    @Test
    void aValueThatIsDoubledAgainAndAgainIsRefused() {
        assertRefused("SELECT s || s AS s FROM (".repeat(35) + "SELECT * FROM VALUES ('x') AS t(s)" + ")".repeat(35));
        assertRefused("SELECT * FROM VALUES (1) AS t(n) WHERE " + "hex(".repeat(35) + "'x'" + ")".repeat(35)
                + " > string(n)");
    }

    /** Each would be folded into a literal of 13 MB, and two steps more into one that no heap holds. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT repeat(repeat(repeat(repeat(s, 60), 60), 60), 60) FROM (SELECT 'x' AS s FROM range(1))",
                "SELECT repeat(repeat(s, 60), 60) FROM (SELECT repeat(repeat(s, 60), 60) AS s FROM p)",
                "SELECT max(repeat(repeat(repeat(repeat(b.s, 60), 60), 60), 60)) FROM p a, p b",
                "SELECT space(13000000) || 'x' FROM range(1)"
            })
    void noLargeConstantBecomesPartOfAPlan(String sql) {
        var query = session.sql("WITH p AS (SELECT 'x' AS s FROM range(1)) " + sql);
        int length = query.queryExecution().optimizedPlan().toString().length();
        assertTrue(length < 1_000_000, "The plan has %,d characters".formatted(length));
        assertTrue(query.first().getString(0).length() > 12_000_000);
    }

    /** The optimiser would put the 'x' in the column's place, and fold the calls into a literal of over 8 MB. */
    @ParameterizedTest
    @CsvSource({"'repeat(%s, 60)', 4", "hex(%s), 23"})
    void norDoesOneThatComesThroughAnEquality(String call, int times) {
        String nested = "s";
        String aliased = "SELECT s, z, s AS t FROM p";
        for (int step = 0; step < times; step++) {
            nested = call.formatted(nested);
            aliased = "SELECT s, z, %s AS t FROM (%s)".formatted(call.formatted("t"), aliased);
        }
        for (String from : List.of("(SELECT *, %s AS t FROM p)".formatted(nested), "(" + aliased + ")")) {
            var query = session.sql("WITH p AS (SELECT max(chr(id)) AS s, max(chr(id + 2)) AS z FROM range(120, 121)) "
                    + "SELECT s FROM " + from + " WHERE s = 'x' AND t < z");
            int length = query.queryExecution().optimizedPlan().toString().length();
            assertTrue(length < 1_000_000, "The plan has %,d characters".formatted(length));
            assertEquals("x", query.first().getString(0));
        }
    }

    /** These few calls would be folded into a literal of 6 MB. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoesAShortChainFromALargeConstant(boolean isWrittenOut) {
        String constant = isWrittenOut ? "'%s'".formatted("x".repeat(200_000)) : "repeat('x', 200000)";
        var query = session.sql("SELECT s FROM (SELECT max(chr(id)) AS s, max(chr(id + 2)) AS z FROM range(120, 121)) "
                + "WHERE s = %s AND %ss%s < z".formatted(constant, "hex(".repeat(5), ")".repeat(5)));
        assertHasNoLargeLiteral(query);
        assertEquals(0, query.count());
    }

    @Test
    void norDoesAChainThroughTheLaterBranchesOfUnions() {
        String rows = "SELECT s, z, s AS t FROM p";
        for (int level = 0; level < 4; level++) {
            rows = "SELECT s, z, z AS t FROM p UNION ALL SELECT s, z, hex(hex(hex(hex(hex(hex(t)))))) FROM (%s)"
                    .formatted(rows);
        }
        assertHasNoLargeLiteral(
                session.sql("WITH p AS (SELECT max(chr(id)) AS s, max(chr(id + 2)) AS z FROM range(120, 121)) "
                        + "SELECT s FROM (%s) WHERE s = 'x' AND t < z".formatted(rows)));
    }

    private static void assertHasNoLargeLiteral(Dataset<Row> query) {
        int length = query.queryExecution().optimizedPlan().toString().length();
        assertTrue(length < 3_000_000, "The plan has %,d characters".formatted(length));
    }

    @Test
    void aSmallConstantIsStillFolded() {
        var query = session.sql("SELECT upper(s) || size(sequence(1, 5000)) AS t FROM (SELECT 'x' AS s FROM range(1))");
        assertTrue(query.queryExecution().optimizedPlan().toString().contains("[X5000 AS t"));
    }

    /** Spark's own operator would make an array of two billion places in each task. */
    @ParameterizedTest
    @CsvSource({"1000000000, 0, 3", "1000000000, 5, 1", "150000, 7, 3"})
    void anOrderWithALargeLimitTakesNoMoreHeapThanASort(int limit, int offset, int tasks) {
        String top =
                "SELECT 2 * id AS twice FROM range(0, 200000, 1, %d) LATERAL VIEW explode(array(id %% 10)) AS digit WHERE digit > 0 ORDER BY -id LIMIT %d OFFSET %d"
                        .formatted(tasks, limit, offset);
        var expected = LongStream.range(0, 200_000)
                .map(id -> 199_999 - id)
                .filter(id -> id % 10 > 0)
                .skip(offset)
                .limit(limit)
                .mapToObj(id -> 2 * id)
                .toList();
        var query = session.sql(top);

        assertEquals(expected, query.as(Encoders.LONG()).collectAsList());
        assertEquals(expected, query.as(Encoders.LONG()).javaRDD().collect());
    }

    @ParameterizedTest
    @CsvSource({"%s, (, 1, )", "%s, 'CASE WHEN true THEN ', 1, ' END'", "CAST(NULL AS %s), ARRAY<, INT, >"})
    void textThatIsNestedTooDeeplyIsRefusedBeforeItIsParsed(
            String around, String opening, String core, String closing) {
        IntFunction<String> nested = levels -> around.formatted(opening.repeat(levels) + core + closing.repeat(levels));

        var failure = failureOf("SELECT " + nested.apply(1001));
        assertEquals(ErrorCode.BAD_SQL, failure.code());
        assertTrue(failure.message().contains("1,000 levels"), failure.message());
        String sideBySide = (nested.apply(2) + ", ").repeat(600) + "'%s'".formatted(opening.repeat(1001));
        assertEquals(601, session.sql("SELECT " + sideBySide).columns().length);
    }

    @Test
    void aVariableMayBeAnArgument() {
        session.sql("DECLARE VARIABLE word = 'ab'");
        String sql = "SELECT repeat(word, int(id)), length(repeat(word, 2000000)) FROM range(2, 3)";
        assertEquals("[abab,4000000]", session.sql(sql).first().toString());
    }

    /** Pushed below each projection, the filter would have 2^14 terms. Twice as many steps would fill any heap. */
    @ParameterizedTest
    @ValueSource(ints = {14, 40})
    void aPlanDoesNotDoubleWithEachAlias(int steps) {
        String doubled = "SELECT x + x AS x FROM (".repeat(steps) + "SELECT id AS x FROM range(2)" + ")".repeat(steps);
        var query = session.sql("SELECT * FROM (" + doubled + ") WHERE x > 0");
        int length = query.queryExecution().optimizedPlan().toString().length();
        assertTrue(length < 100_000, "The plan has %,d characters".formatted(length));
        assertEquals("[[" + (1L << steps) + "]]", query.collectAsList().toString());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*) FROM range(1) JOIN (%s) ON x = id",
                "SELECT count(x) FROM range(1) LEFT JOIN (%s) ON x > 0",
                "SELECT count(*) FROM range(1) WHERE id IN (%s)",
                "SELECT count(*) FROM range(1) WHERE EXISTS (SELECT 1 FROM (%s) WHERE x = id)",
                "SELECT (SELECT count(*) FROM (%s) WHERE x = id) + 1 FROM range(5, 6)",
                "SELECT count(*) FROM (SELECT 0L AS y UNION ALL %s) WHERE y > 0",
                "SELECT count(*) FROM (SELECT x + 1 AS y FROM (%s) GROUP BY x) WHERE y > 1",
                "SELECT count(*) FROM (SELECT 0L INTERSECT %s)",
                "WITH d AS (%s) SELECT count(*) - 1 FROM d a, d b WHERE b.x > 0"
            })
    void norDoesAConditionThatSparkDerives(String template) {
        String doubled = "SELECT x + x AS x FROM (".repeat(16) + "SELECT id AS x FROM range(2)" + ")".repeat(16);
        var query = session.sql(template.formatted(doubled));
        int length = query.queryExecution().optimizedPlan().toString().length();
        assertTrue(length < 100_000, "The plan has %,d characters".formatted(length));
        assertEquals("[[1]]", query.collectAsList().toString());
    }

    @Test
    void aPlanThatDoublesWithEachCteIsRefused() {
        var sql = new StringBuilder("WITH d0 AS (SELECT id FROM range(1))");
        for (int step = 1; step <= 40; step++) {
            sql.append(", d%d AS (TABLE d%2$d UNION ALL TABLE d%2$d)".formatted(step, step - 1));
            if (step == 5) assertEquals(32, session.sql(sql + " TABLE d5").count());
        }
        assertRefused(sql + " TABLE d40");
        assertRefused(sql + " SELECT (SELECT max(id) FROM d40)");
        assertRefused(sql + " SELECT 1");
    }

    @Test
    void soIsOneWithTooManyScansOfFiles() {
        session.sql("CREATE TABLE scanned AS SELECT 1 AS n");
        String sql = "SELECT sum(n) FROM (%s)".formatted(String.join(" UNION ALL ", Collections.nCopies(20, "%1$s")));
        session.conf().set("spark.hypercube.planMemory", 4_000_000);
        try {
            assertEquals(20, session.sql(sql.formatted("SELECT 1 AS n")).first().getLong(0));
            assertRefused(sql.formatted("TABLE scanned"));
        } finally {
            session.conf().unset("spark.hypercube.planMemory");
        }
    }

    /** Each is small when it is made. Replacing the lowest one then multiplies them, to 900 uses. */
    @ParameterizedTest
    @CsvSource(delimiter = '#', textBlock = """
            VIEW %s AS %s                      # TABLE %s # UNION ALL # SELECT 1 AS n # %s
            FUNCTION %s() RETURNS INT RETURN %s # %s()     # +         # 1             # SELECT %s
            """)
    void soIsOneThatMultipliesWithEachViewOrFunction(
            String definition, String use, String operator, String one, String query) {
        BiConsumer<String, String> define =
                (name, body) -> session.sql("CREATE OR REPLACE TEMP " + definition.formatted(name, body));
        session.conf().set("spark.hypercube.planMemory", 4_000_000);
        try {
            for (String name : List.of("inner", "outer")) {
                define.accept(name + "_one", one);
                define.accept(
                        name + "_many",
                        String.join(" " + operator + " ", Collections.nCopies(30, use.formatted(name + "_one"))));
            }
            define.accept("outer_one", use.formatted("inner_many"));
            assertRefused(query.formatted(use.formatted("outer_many")));
        } finally {
            session.conf().unset("spark.hypercube.planMemory");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT size(collect_list(s)) FROM %s",
                "SELECT size(collect_set(struct(s))) FROM %s GROUP BY id %% 100",
                "SELECT length(mode(s)) FROM %s"
            })
    void aGroupThatWouldFillTheHeapIsRefused(String template) {
        assertRefused(template.formatted("(SELECT id, id || space(5000) AS s FROM range(0, 1000000000, 1, 1))"));
    }

    @Test
    void soIsOneOfAJoinsTuples() {
        assertRefused("SELECT size(collect_list(a.id || space(5000) || b.id)) FROM range(20000) a JOIN range(20000) b "
                + "ON a.id % 9 = b.id % 9");
    }

    @Test
    void aLargeGroupThatFitsIsMergedFromItsParts() {
        String sql = "SELECT size(collect_list(string(id))), median(id % 3) FROM range(0, 600000, 1, 20)";
        assertEquals("[600000,1.0]", session.sql(sql).first().toString());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '#', quoteCharacter = '"', textBlock = """
            SELECT size(sequence(1L, 2000000L))                                                   # 2000000
            SELECT count(*) FROM range(9000) WHERE array_contains(sequence(1L, 5000L), id)        # 5000
            SELECT * FROM VALUES (length(upper(repeat('ab', 20000))))                             # 40000
            SELECT if(id = 0, 0, size(sequence(1L, 2000000000L))) FROM range(1)                   # 0
            SELECT if(id = 0, 0, size(sequence(1L, 9000L DIV 0))) FROM range(1)                   # 0
            SELECT repeat(string(id), id) FROM range(3, 4) GROUP BY repeat(string(id), id)        # 333
            SELECT repeat(nullif(string(id), '0'), 1 DIV id) IS NULL FROM range(1)                # true
            SELECT string(array_repeat(nullif(id, 2), int(id))) FROM range(2, 3)                  # [null, null]
            SELECT string(array_insert(array(id), int(id), NULL)) FROM range(3, 4)                # [3, null, null]
            SELECT hex(lpad(x'01', int(id), x'ff')) FROM range(3, 4)                              # FFFF01
            SELECT hex(lpad(x'01', n, x'ff')) FROM VALUES (3) AS t(n)                             # FFFF01
            SELECT size(sequence(DATE'2020-01-01', DATE'2020-01-01' + int(id))) FROM range(3, 4)  # 4
            SELECT try_to_binary(repeat('z', int(id)), 'hex') FROM range(3, 4)                    # null
            SELECT try_add(DATE'2020-01-01', int(id DIV 0)) FROM VALUES (3) AS t(id)              # null
            SELECT try_add(DATE'2020-01-01', int(id)) FROM range(3, 4)                            # 2020-01-04
            SELECT lpad('a', 2000000000, '')                                                      # a
            SELECT rpad(string(id), 2000000000, substr('a', 2 + int(id))) FROM range(1)           # 0
            SELECT hex(lpad(b, 2000000000, x'')) FROM VALUES (x'01') AS t(b)                      # 01
            SELECT get(sequence(1L, 5000L), 9000)                                                 # null
            SELECT size(sequence(id, 1)) FROM range(3, 4)                                         # 3
            SELECT concat_ws(s, NULL, 'a', array('b')) || upper(s) FROM VALUES ('x') AS t(s)      # axbX
            SELECT string(transform(array(1, 2), i -> repeat(string(i), i)))                      # [1, 22]
            SELECT length(s) FROM VALUES (repeat(' ', 2000000) || 'x') AS t(s)                    # 2000001
            SELECT count(*) FROM (SELECT * FROM range(9000) LIMIT size(sequence(1, 5000)))        # 5000
            SELECT count(*) FROM range(size(sequence(1, 200000)))                                 # 200000
            SELECT size(percentile_approx(id, array_repeat(0.5D, 200000))) FROM range(9)          # 200000
            SELECT from_json('[1]', concat('ARRAY<INT>', space(2000000)))[0]                     # 1
            SELECT exists(sequence(1, 900), i -> space(n) = '') FROM VALUES (1000000) AS t(n)     # false
            SELECT concat(s) FROM range(1) LEFT JOIN (SELECT 'a' s, id FROM range(1)) USING (id)  # a
            """)
    void anOrdinaryQueryKeepsItsAnswer(String sql, String answer) {
        assertEquals(answer, String.valueOf(session.sql(sql).first().get(0)));
    }

    @Test
    void aColumnKeepsItsName() {
        var rows = session.sql("SELECT sequence(1, id), transform(array(id), i -> i + 1) FROM range(1)");
        assertEquals(
                List.of(
                        "sequence(1, id)",
                        "transform(array(id), lambdafunction((namedlambdavariable() + 1), namedlambdavariable()))"),
                List.of(rows.columns()));
    }

    private static void assertRefused(String sql) {
        var failure = failureOf(sql);
        assertEquals(ErrorCode.OUT_OF_MEMORY, failure.code(), failure.message());
    }

    private static CodedFailure failureOf(String sql) {
        return CodedFailure.of(
                assertThrows(Exception.class, () -> session.sql(sql).collect()));
    }
}
