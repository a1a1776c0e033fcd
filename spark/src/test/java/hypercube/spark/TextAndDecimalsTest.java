package hypercube.spark;

import static org.apache.commons.lang3.exception.ExceptionUtils.getStackTrace;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.testing.KnownIssue;
import java.math.BigDecimal;
import java.util.List;
import org.apache.spark.SparkException;
import org.apache.spark.sql.AnalysisException;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.analysis.UnresolvedAttribute;
import org.apache.spark.sql.catalyst.expressions.Cast;
import org.apache.spark.sql.classic.ExpressionUtils;
import org.apache.spark.sql.hypercube.PlanInternals;
import org.apache.spark.sql.types.DecimalType;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import scala.Option;

/** The first three accounts are one double. */
@Tag("slow")
class TextAndDecimalsTest {
    private static final String NUMERALS = "WITH v AS (FROM VALUES (900, '5'), (1000, '6') AS list(n, s)) ";

    private static SparkSession mended;

    @BeforeAll
    static void fill() {
        mended = LocalSpark.mendedSession(LocalSpark.session());
        mended.sql("""
                SELECT id, CAST(12345678901234567890 + nullif(id, 3) AS DECIMAL(20)) AS acct, string(acct) AS text
                FROM range(4)""").createOrReplaceTempView("t");
        mended.sql("""
                SELECT id, CAST(nullif(id, 3) AS DECIMAL(38)) AS d, array(0.0, 1.4, 1.5, NULL)[id] AS f
                FROM range(4)""").createOrReplaceTempView("wide");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            acct = '12345678901234567891';                                 [[1]]
            '12345678901234567891' <> acct;                                [[0], [2]]
            NOT acct <=> ' 12345678901234567891.0';                        [[0], [2], [3]]
            acct < '12345678901234567891';                                 [[0]]
            NOT acct > '12345678901234567890.5';                           [[0]]
            acct BETWEEN '12345678901234567891' AND '1e30';                [[1], [2]]
            acct < 'Infinity';                                             [[0], [1], [2]]
            acct <=> text;                                                 [[0], [1], [2], [3]]
            acct IN ('12345678901234567891', '7');                         [[1]]
            acct NOT IN ('12345678901234567891', 12345678901234567892);    [[0]]
            acct NOT IN ('12345678901234567891', '1e30');                  [[0], [2]]
            text = 12345678901234567892;                                   [[2]]
            EXISTS (SELECT 1 FROM t u WHERE u.text = t.acct AND u.id = 1); [[1]]
            acct NOT IN (SELECT text FROM t WHERE id = 1);                 [[0], [2]]
            (text, 1) IN (SELECT acct, id FROM t);                         [[1]]
            (acct IN (SELECT text FROM t WHERE id > 1)) IS NULL;           [[0], [1], [3]]
            acct = coalesce(nullif(acct, acct), '12345678901234567891');   [[1]]
            double(acct) = '12345678901234567891';                         [[0], [1], [2]]
            CAST(acct AS DOUBLE) = '12345678901234567891';                 [[0], [1], [2]]
            """)
    void everyDigitCounts(String condition, String ids) {
        assertEquals(ids, rows("SELECT id FROM t WHERE " + condition));
    }

    @Test
    void soItDoesInAJoin() {
        assertEquals("[[0,0], [1,1], [2,2]]", rows("SELECT a.id, b.id FROM t a JOIN t b ON a.acct = b.text"));
    }

    @Test
    void andInASubquerysList() {
        assertEquals("[[1]]", rows("SELECT id FROM t WHERE acct IN (SELECT text FROM t WHERE id = 1)"), "neighbours");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            d >= 1.4;                                                    [[2]]
            d BETWEEN 0.4 AND 1.5;                                       [[1]]
            1.4 BETWEEN d - 1 AND d;                                     [[2]]
            d <> 1.4;                                                    [[0], [1], [2]]
            d IN (1.4, 2.0);                                             [[2]]
            (d IN (1.4, 2, NULL)) IS NULL;                               [[0], [1], [3]]
            (d + 0, 1) IN ((1.4, 1), (2, 1));                            [[2]]
            d <=> f;                                                     [[0], [3]]
            CASE d WHEN 1.4 THEN true WHEN 2.0 THEN true END;            [[2]]
            nullif(d, f) IS NULL;                                        [[0], [3]]
            d < d * 1.1;                                                 [[1], [2]]
            d = f / 1;                                                   [[0]]
            d / 3 >= 0.0000001;                                          [[1], [2]]
            d = nvl(f, d);                                               [[0]]
            coalesce(f, d) BETWEEN 1.3 AND 1.4;                          [[1]]
            coalesce(f, d) IS NOT NULL;                                  [[0], [1], [2]]
            map_contains_key(map(1.4, 1, 2, 1), d);                      [[2]]
            NOT map_contains_key(map(nvl(d, 7), 1), f);                  [[1], [2]]
            d < greatest(d, f);                                          [[1]]
            d = if(rand() < 2, f, 0);                                    [[0]]
            d IN (SELECT f FROM wide);                                   [[0]]
            f NOT IN (SELECT d FROM wide u WHERE u.id = wide.id);        [[1], [2]]
            d = (SELECT max(f) FROM wide u WHERE u.id = wide.id);        [[0]]
            0 = (SELECT count(*) FROM wide u WHERE u.f = wide.d);        [[1], [2], [3]]
            coalesce(f, d) IN (SELECT d + 0 FROM wide);                  [[0]]
            d IN (SELECT CAST(f AS DECIMAL(38)) FROM wide);              [[0], [1], [2]]
            d = CAST(f AS DECIMAL(38));                                  [[0], [1], [2]]
            """)
    void aFractionIsNotRoundedToAWideDecimal(String condition, String ids) {
        assertEquals(ids, rows("SELECT id FROM wide WHERE " + condition), condition);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            DECIMAL(38);     DECIMAL(38, 37); true
            DECIMAL(38, 2);  DECIMAL(9, 4);   true
            BIGINT;          DECIMAL(38, 30); false
            DECIMAL(38);     STRING;          true
            DECIMAL(9);      STRING;          false
            """)
    void comparisonsAndJoinsAgreeWithJava(String left, String right, boolean ansi) {
        var session = LocalSpark.session();
        session.conf().set("spark.sql.ansi.enabled", ansi);
        session.sql("""
                SELECT try_cast(sign || size AS %s) AS a, try_cast(sign || size AS %s) AS b
                FROM explode(array('', '-')) s(sign), explode(array('0', '1e-30', '0.005', '1', '1.4', '1.50', '10',
                  '9.' || repeat('9', 37), repeat('9', 38), repeat('9', 37) || '8.6')) n(size)""".formatted(left, right))
                .where("a IS NOT NULL OR b IS NOT NULL")
                .createOrReplaceTempView("n");
        String pairs = " FROM n x, n y WHERE x.a IS NOT NULL AND y.b IS NOT NULL";
        long equal = 0;
        for (Row row : session.sql(
                        "SELECT x.a, y.b, array(x.a < y.b, x.a <= y.b, x.a = y.b, y.b < x.a, y.b <= x.a)" + pairs)
                .collectAsList()) {
            int order = new BigDecimal("" + row.get(0)).compareTo(new BigDecimal("" + row.get(1)));
            assertEquals(List.of(order < 0, order <= 0, order == 0, order > 0, order >= 0), row.getList(2), "" + row);
            equal += order == 0 ? 1 : 0;
        }
        assertEquals(equal, session.sql("SELECT 1" + pairs + " AND x.a = y.b").count());
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            SELECT * FROM (SELECT d, id FROM wide) PIVOT (max(id) FOR d IN ('1.4'))
            SELECT * FROM (SELECT array(d) AS a, id FROM wide) PIVOT (max(id) FOR a IN (array(1.4)))
            SELECT * FROM (SELECT d, id FROM wide) PIVOT (max(id) FOR d IN (1.4))
            SELECT * FROM wide PIVOT (max(f) FOR (d, id) IN ((1, 1.4) AS x))
            SELECT acct FROM t UNION SELECT text FROM t
            SELECT coalesce(text, acct) FROM t
            SELECT lag(d, 1, 1.4) OVER (ORDER BY id) FROM wide
            VALUES 9007199254740993, 1e3
            VALUES 1234567890123.4567, 1e3
            VALUES array(9007199254740993), array(1e3)
            SELECT timestampadd(HOUR, f, TIMESTAMP '2026-03-10') FROM wide
            SELECT add_months(DATE '2026-03-10', id / 2) FROM wide
            SELECT make_dt_interval(1.5)
            SELECT acct - text FROM t
            SELECT id FROM t WHERE acct = abs(text)
            SELECT sum(text) FROM t
            SELECT '1' UNION ALL SELECT 1::DECIMAL(20) UNION ALL SELECT acct FROM t
            SELECT a = acct FROM (SELECT acct, coalesce(string(id), id::DECIMAL(20)) AS a FROM t)
            """)
    void aValueThatTheCommonTypeWouldChangeIsRefused(String sql) {
        var refusal = assertThrows(Exception.class, () -> rows(sql), sql);
        assertTrue(refusal.getMessage().contains("would be rounded to"), refusal.getMessage());
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            SELECT d FROM wide UNION SELECT f * 10 FROM wide;              [[null], [0.0], [1.0], [2.0], [14.0], [15.0]]
            SELECT coalesce(d, 1.4) FROM wide WHERE id < 3;                [[0.0], [1.0], [2.0]]
            SELECT greatest(d, f - 1) FROM wide;                           [[null], [0.0], [1.0], [2.0]]
            SELECT least(d, (SELECT max(f) + 1 FROM wide u WHERE u.id = wide.id)) FROM wide; [[null], [0.0], [1.0], [2.0]]
            SELECT coalesce(d, f) > 0.6 FROM wide GROUP BY coalesce(d, f); [[null], [false], [true], [true]]
            SELECT if(id = 1, f * 0.99, d::DECIMAL(38, 2)) FROM wide;      [[null], [0.000], [1.386], [2.000]]
            SELECT max(d::DECIMAL(38, 2)) FROM wide UNION SELECT avg(f) FROM wide; [[0.96667], [2.00000]]
            SELECT map(d, 7)[1.4], map(d, 7)[f], map(d, 7)[1.0] FROM wide WHERE id = 1; [[null,null,7]]
            SELECT * FROM (SELECT d, id FROM wide) PIVOT (max(id) FOR d IN (1.0, 2 AS x)); [[1,2]]
            SELECT * FROM (SELECT d, id FROM wide) PIVOT (max(id) FOR d IN ('1.0', NULL)); [[1,3]]
            SELECT lag(d, 2, 7.0) OVER (ORDER BY id) FROM wide;            [[0], [1], [7], [7]]
            VALUES 9007199254740992, 0.1, 1e3;                             [[0.1], [1000.0], [9.007199254740992E15]]
            SELECT string(add_months(TIMESTAMP '2026-03-10 12:00:00', 4 / 2)); [[2026-05-10]]
            SELECT make_dt_interval(1.0, 0, 0, 1 / 3);                     [[PT24H0.333333S]]
            SELECT map(1, 7)[int(f)] FROM wide WHERE id = 1;               [[7]]
            SELECT nvl(struct(f * 0.99 AS x, f + 0.001).x + 1, d::DECIMAL(38, 2)) FROM wide WHERE id = 1; [[2.386]]
            SELECT map(d, 7)['1.0'], map(array(d), 7)[array(1.0)] FROM wide WHERE id = 1; [[7,7]]
            SELECT coalesce(max_by(f * 0.99, f + 0.001), 1::DECIMAL(38, 2)) FROM wide; [[1.485]]
            SELECT coalesce(percentile_approx(f * 0.99, 0.999), 1::DECIMAL(38, 2)) FROM wide; [[1.485]]
            SELECT coalesce(nvl(f * 0.99, 0.5000)::DECIMAL(9, 4) + 1, d::DECIMAL(38, 2)) FROM wide WHERE id = 1; [[2.3860]]
            VALUES (map_contains_key(map(1.4, 1), 1::DECIMAL(38))), (map_contains_key(map(1.0, 1), 1::DECIMAL(38))); [[false], [true]]
            SELECT 1.4 * 0.99 UNION SELECT 1.5 UNION SELECT 2::DECIMAL(38, 2); [[1.386], [1.500], [2.000]]
            SELECT round(nvl(f, d)), coalesce(f, d)::DECIMAL(9) FROM wide WHERE id = 2; [[2,2]]
            SELECT map_contains_key(map(1.4, 1), d) FROM wide GROUP BY 1;  [[null], [false]]
            SELECT coalesce(d, '0.1') FROM wide;                           [[0.0], [0.1], [1.0], [2.0]]
            SELECT if(id = 1, f / 3.0000001, d / 3) FROM wide WHERE id = 1; [[0.4666666511]]
            """)
    void otherValuesPass(String sql, String expected) {
        assertEquals(expected, rows(sql), sql);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            if(id = 0, d::DECIMAL(38, 2), f * 0.99)
            greatest(d::DECIMAL(38, 2), f / 0.3)
            nvl(f * 0.99, d::DECIMAL(38, 2))
            if(id = 1, 0.12345678, d / 3)
            """)
    void aRoundedChoiceEqualsItself(String choice) {
        assertEquals(
                "[[0], [1], [2]]", rows("SELECT id FROM wide WHERE %1$s IN (SELECT %1$s FROM wide)".formatted(choice)));
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            SELECT count_if(acct = '12345678901234567891') FROM t GROUP BY acct::DOUBLE; [[0], [1]]
            SELECT d = f FROM wide WHERE id = 1 GROUP BY d = f, f::DECIMAL(38); [[false]]
            SELECT id, count_if(d = f::DECIMAL(38)) FROM wide GROUP BY id HAVING count_if(d = f) > 0; [[0,1]]
            SELECT DISTINCT count_if(d = f) OVER (), count_if(d = f::DECIMAL(38)) OVER () FROM wide; [[1,3]]
            SELECT DISTINCT count(map(d, 1)[f]) OVER (), count(map(d, 1)[f::DECIMAL(38)]) OVER () FROM wide WHERE id < 3; [[1,3]]
            """)
    void aWrittenCastElsewhereChangesNothing(String sql, String expected) {
        assertEquals(expected, rows(sql), sql);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            SELECT id, CAST(sum(f) AS DECIMAL(38)) FROM wide GROUP BY id HAVING sum(d) = sum(f); [[0,0]]
            SELECT map(d, 7)['1.4'] FROM wide WHERE id = 1;                                      [[null]]
            SELECT DISTINCT count(*) OVER (ORDER BY d RANGE 0.6 PRECEDING) FROM wide;            [[1]]
            SELECT map(array(d), 7)[array(f)] FROM wide WHERE id = 1;                            [[null]]
            SELECT map_from_arrays(array(d), array(7))[if(rand() < 2, f, 0)] FROM wide WHERE id = 1; [[null]]
            SELECT d = f, map(d, 7)[f] FROM wide WHERE id = 1 GROUP BY d, f, f::DECIMAL(38);     [[false,null]]
            SELECT d FROM wide GROUP BY d, f, f::DECIMAL(38) HAVING d = f;                       [[0]]
            SELECT d = f FROM wide WHERE id = 1 GROUP BY d, f, ROLLUP (f::DECIMAL(38));          [[false], [false]]
            SELECT id, sum(f)::DECIMAL(38) FROM wide GROUP BY id HAVING sum(f) IN (SELECT d FROM wide); [[0,0]]
            SELECT id, sum(f)::DECIMAL(38) FROM wide GROUP BY id HAVING sum(d) BETWEEN sum(f) AND sum(f); [[0,0]]
            SELECT coalesce(f, d) = 1 FROM wide WHERE id = 1 GROUP BY d, f, coalesce(f::DECIMAL(38), d); [[false]]
            """)
    void neitherDoesAnEqualCastOrAQuoteRoundAFraction(String sql, String expected) {
        assertEquals(expected, rows(sql), "rounded");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            SELECT d::DECIMAL(38, 2) FROM wide UNION ALL SELECT if(id = 1, f * 0.999, 0.0000) FROM wide
            VALUES (map_contains_key(map(1.4, 1, 2, 2), 2::DECIMAL(38)))
            SELECT map(1, 5, 2, 6)[bigint(id)] FROM wide GROUP BY CAST(bigint(id) AS INT)
            """)
    void keepingDigitsFailsNoGoodQuery(String sql) {
        assertDoesNotThrow(() -> rows(sql), "It failed");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            SELECT d FROM wide UNION ALL SELECT f FROM wide; [[null], [null], [0.0], [0.0], [1.0], [1.4], [1.5], [2.0]]
            SELECT f + 0.001 FROM wide UNION ALL SELECT f * 2 FROM wide UNION ALL SELECT d::DECIMAL(38, 2) FROM wide; [[null], [null], [null], [0.000], [0.000], [0.001], [1.000], [1.401], [1.501], [2.000], [2.800], [3.000]]
            SELECT coalesce(if(id = 1, 0.001, f * 2), d::DECIMAL(38, 2)) FROM wide; [[null], [0.000], [0.001], [3.000]]
            SELECT x::DECIMAL(9, 4) FROM (SELECT f + 0.001 AS x FROM wide UNION SELECT f * 2 FROM wide) UNION SELECT 1::DECIMAL(38, 2); [[null], [0.0000], [0.0010], [1.0000], [1.4010], [1.5010], [2.8000], [3.0000]]
            SELECT coalesce(round(if(id = 1, 0.0011, f * 2), 3), d::DECIMAL(38, 2)) FROM wide; [[null], [0.000], [0.001], [3.000]]
            SELECT coalesce(if(id = 1, 0.001, f * 2) + 1, d::DECIMAL(38, 2)) FROM wide; [[null], [1.000], [1.001], [4.000]]
            SELECT coalesce(if(id = 1, to_number('1.001', '9.999'), f * 2), d::DECIMAL(38, 2)) FROM wide; [[null], [0.000], [1.001], [3.000]]
            SELECT map_contains_key(map(array(d), 7), array(f)) FROM wide; [[false], [false], [true], [true]]
            SELECT d FROM wide INTERSECT SELECT f FROM wide; [[null], [0.0]]
            SELECT d FROM wide EXCEPT SELECT f FROM wide; [[1.0], [2.0]]
            SELECT coalesce(d, 1.4) FROM wide; [[0.0], [1.0], [1.4], [2.0]]
            SELECT CASE WHEN id = 1 THEN f ELSE d END FROM wide; [[null], [0.0], [1.4], [2.0]]
            SELECT greatest(d, f, f) FROM wide; [[null], [0.0], [1.4], [2.0]]
            SELECT string(array(d, f)) FROM wide WHERE id = 1; [[[1.0, 1.4]]]
            SELECT array_contains(array(d), f) FROM wide; [[null], [false], [false], [true]]
            SELECT if(id = 1, array(struct(f AS x)), array(struct(d AS x)))[0].x FROM wide; [[null], [0.0], [1.4], [2.0]]
            SELECT array(d) IN (array(f)) FROM wide; [[false], [false], [true], [true]]
            SELECT id FROM wide WHERE array(d) IN (SELECT array(f) FROM wide); [[0], [3]]
            SELECT v FROM wide UNPIVOT (v FOR k IN (d, f)); [[0.0], [0.0], [1.0], [1.4], [1.5], [2.0]]
            SELECT nvl(array(0.001, f * 2)[0] + 1, d::DECIMAL(38, 2)) FROM wide WHERE id = 1; [[1.001]]
            SELECT nvl(struct(f * 0.99 AS x, f + 0.001).x, d::DECIMAL(38, 2)) FROM wide WHERE id = 1; [[1.386]]
            SELECT nvl(transform(array(f + 0.001), x -> x * 0.99)[0], d::DECIMAL(38, 2)) FROM wide WHERE id = 1; [[1.38699]]
            SELECT if(id > 1, d::DECIMAL(38, 2), greatest(f * 0.913, 0.005) + f) FROM wide; [[null], [0.0050], [2.0000], [2.6782]]
            SELECT 1::DECIMAL(38, 2) UNION ALL SELECT sum(if(id > 0, f * 0.913, f + 0.001)) - sum(f) FROM wide; [[-0.2513], [1.0000]]
            SELECT coalesce(f, d) FROM wide GROUP BY d, f::DECIMAL(38), 1; [[null], [0.0], [1.4], [1.5]]
            SELECT CASE WHEN id = 0 THEN '0' ELSE f::DECIMAL(18, 2) / 3::DECIMAL(18) END > 0.46666666666666666 FROM wide WHERE id < 2; [[false], [true]]
            SELECT coalesce(acct, '12345678901234567899') FROM t WHERE id > 1; [[12345678901234567892], [12345678901234567899]]
            """)
    void aCommonTypeKeepsEveryPlace(String sql, String expected) {
        assertEquals(expected, rows(sql), sql);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            VALUES 1.4, %s
            SELECT %s UNION ALL SELECT 1.4
            SELECT coalesce(%s, id + 0.4) FROM range(1)
            SELECT array(%s, id + 0.4) FROM range(1)
            SELECT %s + id > id + 0.4 FROM range(1)
            SELECT id + 0.4 IN (SELECT %s) FROM range(1)
            SELECT (%s + id) * 1.0000001 FROM range(1)
            """)
    void aValueThatIsTooLargeForThosePlacesFails(String template) {
        String sql = template.formatted("12345678901234567890123456789012345678");
        for (Executable query : List.<Executable>of(() -> rows(sql), () -> rowsWithoutAnsi(sql))) {
            String causes = getStackTrace(assertThrows(Exception.class, query, sql));
            assertTrue(causes.contains("NUMERIC_VALUE_OUT_OF_RANGE"), causes);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"avg(x)", "sum(x)", "sum(x) OVER ()", "x / 0.1", "(SELECT avg(x) FROM shares)"})
    void soDoesATotalOrAQuotient(String result) {
        String sql = """
                WITH shares AS (SELECT (6e15BD + id)::DECIMAL(38, 2) * 1::DECIMAL(21, 20) AS x FROM range(2))
                SELECT %s FROM shares""".formatted(result);
        for (Executable query : List.<Executable>of(() -> rows(sql), () -> rowsWithoutAnsi(sql))) {
            String causes = getStackTrace(assertThrows(Exception.class, query, sql));
            assertTrue(causes.matches("(?s).*(NUMERIC_VALUE_OUT_OF_RANGE|ARITHMETIC_OVERFLOW).*"), causes);
        }
    }

    @Test
    void withoutAnsiADivisionByZeroAndATotalOfNothingAreStillNull() {
        assertEquals("[[null,null,null,0.500000000000000000]]", rowsWithoutAnsi("""
                SELECT max(y / 0.0), sum(y) FILTER (WHERE y > 1), avg(y) FILTER (WHERE y > 1), sum(y / 2.0)
                FROM (SELECT id::DECIMAL(38, 18) AS y FROM range(2))"""));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT 1 / sum(x) FROM large UNION ALL SELECT sum(x) FROM large",
                "SELECT avg(x * (x / x)) FROM large"
            })
    @KnownIssue(name = "quotient-leaves-few-whole-digits", failsWith = "NUMERIC_VALUE_OUT_OF_RANGE")
    void aQuotientLeavesRoomForALargeAmount(String sql) {
        assertDoesNotThrow(
                () -> rows("WITH large AS (SELECT (2e12BD + id)::DECIMAL(18, 2) AS x FROM range(1)) " + sql));
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            day - noon = INTERVAL 0 DAYS;                                         time of day
            '2026-03-10 12:00:00' - day = INTERVAL 0 DAYS;                        time of day
            day::TIMESTAMP_NTZ - '2026-03-10 00:00:00+02:00' = INTERVAL 0 DAYS;   offset
            """)
    void aDifferenceOfTimesLosesNoPartOfAText(String condition, String part) {
        var refusal = assertThrows(Exception.class, () -> onTheTenth(condition, true), condition);
        assertTrue(refusal.getMessage().contains("would lose its " + part), refusal.getMessage());
        assertTrue(onTheTenth("day - '2026-03-09' = INTERVAL 1 DAY", true));
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            SET VAR fee = 1.005;                                1.005 would be rounded
            SET VAR (fee) = (SELECT id + 0.005 FROM range(9) WHERE id = 1); 1.005 would be rounded
            SET VAR cutoff = '2026-03-10 12:00:00';             time of day
            SET VAR rate = -1e300;                              A FLOAT cannot hold -1.0E300
            SELECT doubled(id + 0.005) FROM range(1, 2);        1.005 would be rounded
            SELECT * FROM as_row('2026-03-10 12:00:00');        time of day
            """)
    void aVariableOrAnArgumentIsNotRounded(String sql, String reason) {
        var session = LocalSpark.mendedSession(mended);
        session.sql("DECLARE fee DECIMAL(9, 2)");
        session.sql("DECLARE cutoff DATE");
        session.sql("DECLARE rate FLOAT");
        session.sql("SET VAR rate = 0.1D");
        session.sql("SET VAR rate = double('Infinity')");
        session.sql("CREATE TEMPORARY FUNCTION doubled(x DECIMAL(9, 2)) RETURN x * 2");
        session.sql("CREATE TEMPORARY FUNCTION as_row(day DATE) RETURNS TABLE(shown STRING) RETURN SELECT string(day)");
        var refusal = assertThrows(Exception.class, () -> session.sql(sql).collectAsList(), sql);
        assertTrue(refusal.getMessage().contains(reason), refusal.getMessage());
        session.sql("SET VAR fee = CAST(1.005 AS DECIMAL(9, 2)), cutoff = date('2026-03-10 12:00:00')");
        assertEquals(
                "[[2.02,3.00,2026-03-10]]",
                ""
                        + session.sql("SELECT doubled(fee), doubled(id + 1.500), shown FROM range(1), as_row(cutoff)")
                                .collectAsList());
    }

    @Test
    void norIsTheListInASessionsFirstStatement() {
        var first = LocalSpark.mendedSession(mended).sql("SELECT min(x) FROM VALUES 1.4, 2::DECIMAL(38) AS v(x)");
        assertEquals("[[1.4]]", "" + first.collectAsList(), "It was rounded");
    }

    @Test
    void aRecursionsStepIsNotRoundedToItsStart() {
        String sql =
                "WITH RECURSIVE r(n, x) AS (SELECT 1, 1::%s UNION ALL SELECT 2, 1.4 FROM r WHERE n < 2) SELECT x FROM r";
        var refusal = assertThrows(SparkException.class, () -> rows(sql.formatted("DECIMAL(38)")));
        assertEquals("CANNOT_MERGE_INCOMPATIBLE_DATA_TYPE", refusal.getCondition());
        assertEquals("[[1.0], [1.4]]", rows(sql.formatted("DECIMAL(38, 1)")));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "y + 0",
                "y - z + z",
                "y * 1",
                "y * z",
                "y * 1.00000",
                "y / z",
                "try_multiply(y, z)",
                "try_divide(y, z)"
            })
    void arithmeticKeepsItsOperandsPlaces(String same) {
        assertEquals("[[3]]", rows("""
                WITH tiny AS (SELECT CAST(id * 1e-18 AS DECIMAL(38, 18)) AS y, 1::DECIMAL(38, 18) AS z FROM range(3))
                SELECT count(*) FROM tiny WHERE y = %s""".formatted(same)));
    }

    @Test
    void soDoesADataFrames() {
        var tiny = mended.sql("SELECT CAST(1e-18 AS DECIMAL(38, 18)) AS y");
        assertEquals(
                1,
                tiny.where(tiny.col("y").multiply(2).minus(tiny.col("y")).equalTo(tiny.col("y")))
                        .count());
    }

    @Test
    void aProductOfATinyValueIsNotRounded() {
        assertEquals("[[3]]", rows("""
                WITH tiny AS (SELECT CAST(id * 1e-18 AS DECIMAL(38, 18)) AS y, y * 2 AS twice FROM range(3))
                SELECT count(*) FROM tiny a JOIN tiny b USING (y)
                WHERE y * 2 >= y AND b.twice >= y AND a.twice BETWEEN y AND 1"""));
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            d >= 1.4;              (d >= 2)
            '-1.4' < d;            (-2 < d)
            d IN (1.4, 2.0, '3');  d IN (2,3)
            """)
    void aConstantTakesTheTypeOfAWideColumn(String condition, String expected) {
        mended.table("wide").localCheckpoint().createOrReplaceTempView("stored");
        String plan = ""
                + mended.sql("SELECT * FROM stored WHERE " + condition)
                        .queryExecution()
                        .optimizedPlan();
        assertTrue(plan.replaceAll("#\\d+", "").contains(expected), plan);
    }

    @Test
    void aColumnIsNamedAsItIsWritten() {
        assertEquals(
                List.of("(acct = text)", "(acct > 1.5)", "(acct * 1.0000001)"),
                List.of(mended.sql("SELECT acct = text, acct > '1.5', acct * 1.0000001 FROM t")
                        .columns()));
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            day >= '2026-03-10 12:00:00';                          time of day
            '2026-03-10T00:00:01' = day;                           time of day
            day IN ('2026-03-09', noon);                           time of day
            day IN (SELECT trim('2026-03-10 12:00'));                 time of day
            day BETWEEN noon AND '2026-03-11';                     time of day
            day = '2026-03-10 noon';                               ending
            day = '2026-03-10 00:00:00+02:00';                     offset
            day <= '2026-03-09 23:00:00-05:00';                    offset
            day::TIMESTAMP_NTZ = '2026-03-10 00:00:00+02:00';      offset
            day < convert_timezone('UTC', 'Europe/Paris', noon || '+02:00'); offset
            day::TIMESTAMP >= '2026-03-10 00:00:00.000000001';     nanoseconds
            """)
    void aTextThatWouldLoseAPartOfItsTimeIsRefused(String condition, String part) {
        for (boolean ansi : List.of(true, false)) {
            var refusal = assertThrows(Exception.class, () -> onTheTenth(condition, ansi), condition);
            assertTrue(refusal.getMessage().contains("would lose its " + part), refusal.getMessage());
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "day = '2026-03-10 00:00:00'",
                "day = '2026-03-10T00:00:00Z'",
                "day IN ('2026-3-10', '2026-03-11')",
                "day BETWEEN '2026-03-10' AND '2026-03-10 23:59:59'",
                "noon >= day AND NOT day > noon",
                "day = date(noon) AND day = to_date(noon) AND day = noon::DATE AND datediff(noon, day) = 0",
                "day < timestamp(noon)",
                "hour(convert_timezone('UTC', 'Europe/Paris', noon || 'Z')) = 13 AND hour(convert_timezone('Europe/Paris', 'UTC', noon)) = 11",
                "day IN ('2026-3-10', timestamp(noon)) AND day NOT IN (noon, timestamp(noon))",
                "timestamp(noon) IN ('2026-03-10T12:00:00', day)",
                "day::TIMESTAMP <= '2026-03-10 00:00:00.000000001'"
            })
    void aTimeWithOneReadingIsCompared(String condition) {
        assertTrue(onTheTenth(condition, true) && onTheTenth(condition, false), condition);
    }

    @Test
    void anOptimisedPlanKeepsItsMeaningWhenItIsPlannedAgain() {
        mended.sql("CREATE TEMPORARY FUNCTION whole(x DECIMAL(2, 1)) RETURNS DECIMAL(38) RETURN x");
        var query = mended.sql("SELECT id FROM wide WHERE d = whole(f)").queryExecution();
        var again = PlanInternals.resume(query.sparkSession(), query.optimizedPlan());
        assertEquals(3, again.executedPlan().executeCollect().length);
    }

    @Test
    void aCastAsConnectMakesItStillRounds() {
        var cast = new Cast(UnresolvedAttribute.quoted("f"), new DecimalType(38, 0), Option.empty());
        var wide = mended.table("wide");
        assertEquals(
                3,
                wide.where(ExpressionUtils.column(cast).equalTo(wide.col("d"))).count());
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            SELECT max(id) FROM wide WHERE id = '1.4'
            SELECT max(id) FROM wide WHERE id BETWEEN '1.4' AND '1.6'
            SELECT max(a.id) FROM wide a JOIN wide b ON a.id = string(b.f) AND b.id > 0
            SELECT max(id) FROM wide WHERE id = trim(' 1.4')
            SELECT max(map(id, 7)['1.4']) FROM wide
            SELECT max(id) FROM wide WHERE id = 1 AND NOT (id <> '1.4' AND id = '1.0' AND id = bigint('1.4'))
            """)
    void aFractionMatchesNoWholeKey(String sql) {
        mended.conf().set("spark.sql.ansi.enabled", false);
        try {
            assertEquals("[[null]]", rows(sql), "matched");
        } finally {
            mended.conf().unset("spark.sql.ansi.enabled");
        }
    }

    @ParameterizedTest
    @CsvSource(
            quoteCharacter = '"',
            value = {"'1'", "trim(' 1')"})
    void aWholeTextCanStillSkipFiles(String text) {
        var session = LocalSpark.mendedSession(mended);
        session.conf().set("spark.sql.ansi.enabled", false);
        String plan = ""
                + session.sql("SELECT * FROM range(4) WHERE id = " + text)
                        .queryExecution()
                        .optimizedPlan();
        assertTrue(plan.matches("(?s)Filter \\(id#\\d+L = 1\\).*"), plan);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            SELECT f::DECIMAL(38), d, d = f, count(*) FROM wide WHERE id = 1 GROUP BY ALL;   [[1,1,false,1]]
            SELECT min(id) FROM wide GROUP BY d, f::DECIMAL(38), d = f HAVING d = f;         [[0]]
            SELECT text = 12345678901234567890 FROM t WHERE id < 2 GROUP BY text::DOUBLE, 1; [[false], [true]]
            SELECT map(1BD, 7)[f] FROM wide WHERE id = 1 GROUP BY f::DECIMAL(1), 1;          [[null]]
            SELECT coalesce(f, d) = d FROM wide WHERE id = 1 GROUP BY d, coalesce(f::DECIMAL(38), d), 1; [[false]]
            """)
    void aGroupingKeyIsNotRoundedByAnothersCast(String sql, String expected) {
        assertEquals(expected, rows(sql), sql);
    }

    @Test
    void norIsAKeyThatItselfComparesWideDecimals() {
        String sql = "SELECT d = %1$s FROM wide WHERE id = 1 GROUP BY d, %1$s, CAST(%1$s AS DECIMAL(38))";
        assertEquals("[[false]]", rows(sql.formatted("if(d <= f, f, 0)")), "It was rounded");
    }

    @Test
    void aGroupingKeysTextIsNotCutByAnothersCast() {
        assertEquals(
                "[[1,false], [1,true]]",
                rowsWithoutAnsi("SELECT s::INT, s = 1 FROM VALUES ('1'), ('1.4') v(s) GROUP BY 1, 2 ORDER BY 2"));
    }

    @Test
    void aRandomTextIsComputedOnce() {
        String sql = "SELECT count(*) FROM range(0, 1000, 1, 1) WHERE if(rand(7) < 0.5, '1', 'x') = %s";
        assertEquals(rowsWithoutAnsi(sql.formatted("'1'")), rowsWithoutAnsi(sql.formatted("1")));
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            '2.0' IN (1, 2)
            2 IN (SELECT s FROM VALUES ('2.0') v(s))
            '3000000000' > 1
            'a' IN ('a', 1) AND 'b' NOT IN ('a', 1)
            ('2.0', 1) IN ((2, 1))
            2.5D IN ('2.50', 1) AND 2 IN ('2.0', 1e3)
            9007199254740993 NOT IN ('9007199254740992', 1.5)
            """)
    void aTextAndAnIntegerAreComparedAsNumbers(String condition) {
        assertEquals("[[true]]", rowsWithoutAnsi("SELECT " + condition), "as numbers");
    }

    @Test
    void aLonePointComparesAsItsCastDoes() {
        assertEquals("[[true,true]]", rowsWithoutAnsi("SELECT int('.') = 0, '.' = 0"), "as its cast");
    }

    /** The texts '1' and '1.4' share a group, and only one of them is greater than 1. */
    @Test
    void aTextIsNoGroupingKeyBecauseItsCastIs() {
        String sql = "SELECT %s > 1 FROM VALUES ('1'), ('1.4') v(w) GROUP BY w::INT";
        var refusal = assertThrows(AnalysisException.class, () -> rowsWithoutAnsi(sql.formatted("w")));
        assertEquals("MISSING_AGGREGATION", refusal.getCondition());
        assertEquals("[[false]]", rowsWithoutAnsi(sql.formatted("w::INT")));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT max(coalesce(n, '0')) FROM v",
                "SELECT n FROM v UNION ALL SELECT s FROM v ORDER BY 1 LIMIT 1",
                "SELECT x FROM (SELECT if(n > 0, n, s) AS x FROM v) WHERE x > '950'",
                "SELECT array_min(array(n, s)) FROM v"
            })
    void withoutAnsiANumberThatMeetsATextIsNotOrderedAsOne(String sql) {
        var refusal = assertThrows(Exception.class, () -> rowsWithoutAnsi(NUMERALS + sql), sql);
        assertTrue(refusal.getMessage().contains("is ordered as a text"), refusal.getMessage());
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            SELECT max(coalesce(string(n), s)) FROM v;               [[900]]
            SELECT max(int(coalesce(n, s))) FROM v;                  [[1000]]
            SELECT max('a' || n) FROM v;                             [[a900]]
            SELECT max(if(n < 0, 'none', n)) FROM v;                 [[900]]
            SELECT count(*) FROM v WHERE coalesce(n, s) > 950;       [[1]]
            """)
    void butItIsWhereTheQuerySaysWhatItMeans(String sql, String expected) {
        assertEquals(expected, rowsWithoutAnsi(NUMERALS + sql));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT coalesce(%s, 0D) FROM t WHERE id = 1",
                "SELECT %s FROM t WHERE id = 1 UNION ALL SELECT 0D WHERE false",
                "SELECT CASE WHEN id = 1 THEN %s ELSE sqrt(id) END FROM t WHERE id = 1",
                "SELECT array(%s, 0D)[0] FROM t WHERE id = 1"
            })
    void anAccountBesideADoubleDoesNotBecomeItsNeighbour(String sql) {
        for (String account : List.of("acct", "9007199254740992 + id")) {
            var refusal = assertThrows(Exception.class, () -> rows(sql.formatted(account)), sql);
            assertTrue(refusal.getMessage().contains("would be rounded to DOUBLE"), refusal.getMessage());
        }
        assertEquals("[[9.007199254740991E15]]", rows(sql.formatted("9007199254740990 + id")));
        assertEquals("[[0.3333333333333333]]", rows(sql.formatted("id * 0.33333333333333333333")));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT acct > id::DECIMAL(18, 2) / 7::DECIMAL(18, 2) FROM t",
                "SELECT if(d = 0, 9999, 1 / d::DECIMAL(38, 2)) FROM wide",
                "SELECT CASE WHEN id < 0 THEN DATE '2026-03-10' + int(id) = '2026-03-10 12:00:00' END FROM t"
            })
    @KnownIssue(name = "exact-casts-refuse", failsWith = "is refused")
    void aQueryThatLosesNoDigitIsAnswered(String sql) {
        assertDoesNotThrow(() -> rows(sql), "It is refused");
    }

    private static boolean onTheTenth(String condition, boolean ansi) {
        var session = LocalSpark.mendedSession(mended);
        session.conf().set("spark.sql.ansi.enabled", ansi);
        String row = "SELECT date_add(DATE '2026-03-10', int(id)) AS day, day || ' 12:00:00' AS noon FROM range(1)";
        return session.sql("SELECT * FROM (%s) WHERE %s".formatted(row, condition))
                        .count()
                == 1;
    }

    private static String rowsWithoutAnsi(String sql) {
        mended.conf().set("spark.sql.ansi.enabled", false);
        try {
            return mended.sql(sql).collectAsList().toString();
        } finally {
            mended.conf().unset("spark.sql.ansi.enabled");
        }
    }

    private static String rows(String sql) {
        return mended.sql(sql + " ORDER BY 1").collectAsList().toString();
    }
}
