package hypercube.gateway.sql;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.error.ErrorCode;
import hypercube.gateway.CodedFailure;
import hypercube.gateway.access.SessionSettingsGuard;
import hypercube.gateway.client.SessionFactory;
import hypercube.testing.KnownIssue;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A {@code --param} keeps its digits where it meets a number, and stays text elsewhere. */
class TextParametersTest {
    private static final Map<String, String> PARAMETERS = Map.of(
            "acct", "12345678901234567890",
            "big", "9007199254740993",
            "f", "0.1",
            "half", "1.5",
            "rate", "0.0000001",
            "one", "01",
            "empty", "",
            "huge", "1e50",
            "typo", "12345678901234567890d",
            "fine", "1." + "0".repeat(40) + "1");

    @TempDir
    static Path home;

    private static SparkSession engine;

    private final SparkSession session = engine.newSession();

    @BeforeAll
    static void start() {
        engine = SessionFactory.embedded(home);
    }

    @BeforeEach
    void fill() {
        PARAMETERS.forEach((name, value) -> session.conf().set(SessionSettingsGuard.PARAMETER + name, value));
        session.sql("""
                CREATE TEMP VIEW t AS FROM VALUES
                  (1, 12345678901234567890, 9007199254740993, 0.1F, '01'),
                  (2, 12345678901234567891, 9007199254740992, 0.2F, '1') AS v(id, acct, big, f, code)""");
    }

    @AfterAll
    static void stop() {
        engine.stop();
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            acct = :acct
            '😀😀' <> code AND :acct <=> acct
            acct IN (:acct, :one, 5, '7', NULL)
            acct BETWEEN :one AND :acct
            CASE acct WHEN :acct THEN true END
            acct = CASE WHEN id > 0 THEN :acct ELSE acct END
            acct = CASE WHEN id > 0 THEN :acct ELSE :one END
            acct = if(id > 0, :acct, :one)
            acct = coalesce(nullif(:acct, ''), acct)
            id = 1 AND acct = coalesce(nullif(:empty, ''), acct)
            acct = trim(:acct)
            acct = least(acct, :acct)
            nullif(acct, :acct) IS NULL
            acct - :acct = 0
            acct + 1 = :acct + 1
            acct + 1 = :acct + :one
            -acct = -:acct
            mod(acct, :acct) = 0
            (acct + 0, 1) IN ((:acct, 1), (:one, 2))
            array_contains(array(:acct, :one), acct)
            array_contains(array(acct), :acct)
            exists(array(acct), a -> a = :acct)
            :acct IN (SELECT acct FROM t u WHERE u.id = t.id)
            id IN (SELECT id FROM t GROUP BY id HAVING max(acct) = :acct)
            id IN (SELECT max(id) FROM t GROUP BY acct - :acct HAVING acct - :acct = 0)
            id IN (SELECT id FROM t ORDER BY acct = :acct DESC, id DESC LIMIT CAST(:one + 0 AS INT))
            id IN (SELECT id FROM (SELECT id, max(acct) OVER (ORDER BY id) - :acct AS d FROM t) WHERE d = 0)
            EXISTS (SELECT 1 WHERE acct = :acct)
            big = :big
            big - :big = 0
            f = :f
            f IN (:f, :half)
            -f BETWEEN -:f AND :f
            f = coalesce(:f, 0)
            big BETWEEN :big AND 1e30
            id + 16777216 BETWEEN f AND concat(:empty, '16777217')
            NOT :big BETWEEN big + 1 AND 1e30
            CAST(id AS DECIMAL(38)) * :rate BETWEEN 0.9e-7 AND 1.1e-7
            CAST(id AS DECIMAL(38)) IN (:half, 1)
            CAST(id AS DECIMAL(38)) IN (:half, :one)
            CAST(id AS DECIMAL(38)) <= coalesce(:half, CAST(id AS DECIMAL(38)))
            id < :half
            id * :half = 1.5
            id IN (:one)
            id = 1 AND acct < :huge AND f < :huge
            code = :one
            code = coalesce(:one, :half)
            id = 1 AND :one <> '1' AND :one || 'x' = '01x'
            """)
    void onlyTheFirstRowMatches(String condition) {
        for (boolean ansi : List.of(true, false)) {
            session.conf().set("spark.sql.ansi.enabled", ansi);
            assertEquals("1", column("SELECT id FROM t WHERE " + condition), condition + ", ANSI " + ansi);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '#', quoteCharacter = '"', textBlock = """
            SELECT id + :one FROM t GROUP BY ALL ORDER BY id + :one                                # 2 3
            SELECT DISTINCT id + :one FROM t ORDER BY 1                                            # 2 3
            SELECT count(*) FROM t GROUP BY ROLLUP (id) HAVING sum(id) > :half + 1                 # 2
            SELECT count(*) FROM t GROUP BY ROLLUP (id) HAVING sum(id * :one) > 2                  # 2
            SELECT count(*) FROM t GROUP BY ROLLUP (id) HAVING max(acct - :acct) = 0               # 1
            SELECT sum(id) FROM t GROUP BY id ORDER BY sum(id * -:one)                             # 2 1
            SELECT count(*) FILTER (WHERE acct = :acct) + :one FROM t                              # 2
            SELECT rank() OVER (ORDER BY id * :one) + :one FROM t                                  # 2 3
            SELECT count(*) OVER (ORDER BY id RANGE :half PRECEDING) FROM t                        # 1 2
            SELECT count(*) OVER w FROM t WINDOW w AS (PARTITION BY acct = :acct)                  # 1 1
            SELECT b FROM (SELECT acct AS a, a = :acct AS b FROM t)                                # true false
            SELECT explode(array(:one, :half))                                                     # 01 1.5
            SELECT e FROM t LATERAL VIEW explode(array(acct, :acct)) AS e WHERE e <> acct          # 12345678901234567890
            VALUES (:one + 1), (coalesce(:one, 0))                                                 # 2 1
            FROM range(:one + 1)                                                                   # 0 1
            SELECT id FROM IDENTIFIER(if(:one = 1, 't', :empty))                                   # 1 2
            WITH c AS (SELECT id FROM t WHERE acct = :acct) FROM c                                 # 1
            WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < :half) FROM r # 1 2
            SELECT a FROM (SELECT id, acct FROM t) PIVOT (max(acct - :acct) FOR id IN (2 a))       # 1
            FROM t |> WHERE acct = :acct |> SELECT id + :one                                       # 2
            SELECT DATE '2026-01-01' + INTERVAL :one DAY + CAST(:one + 1 AS INT)                   # 2026-01-04
            BEGIN IF :one + 1 = 2 THEN SELECT id FROM t WHERE acct = :acct; END IF; END            # 1
            """)
    void itMayStandInAnyClause(String sql, String expected) {
        assertEquals(expected, column(sql));
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            id * 950 BETWEEN least(:low, :high) AND greatest(:low, :high)
            id * 950.5 BETWEEN least(:high, :low, NULL) AND greatest(:half, greatest(:low, :high))
            id * 1000F = greatest(:low, :high)
            id * 1001 = greatest(:low, :high) + 1
            id * 900 = greatest(:low, :empty)
            acct = greatest(:acct, :low)
            code = least(:one, :half)
            id = 1 AND least(:low, :high) = '900'
            id = 1 AND :low < :high AND :low BETWEEN :half AND :high AND array_max(array(:low, :high)) = :high
            id * 950 BETWEEN (SELECT least(:low, :high)) AND round(greatest(trim(:low), :high))
            id = 1 AND least(string(:low), :high) = '1000'
            """)
    void numeralsAreOrderedByValue(String condition) {
        session.conf().set(SessionSettingsGuard.PARAMETER + "low", "900");
        session.conf().set(SessionSettingsGuard.PARAMETER + "high", "1000");
        onlyTheFirstRowMatches(condition);
    }

    @Test
    void aChangeSparesTheNeighbouringAccount() {
        session.sql("CREATE TABLE accounts AS FROM t");
        session.sql("UPDATE accounts SET id = id + 10 WHERE acct = :acct");
        session.sql("MERGE INTO accounts USING (SELECT 1) ON acct = :acct WHEN MATCHED THEN UPDATE SET id = id + :one");
        assertEquals("2 12", column("SELECT id FROM accounts ORDER BY id"));
        session.sql("DELETE FROM accounts WHERE acct = :acct");
        assertEquals("2", column("SELECT id FROM accounts"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            d >= :f;                 0
            d = :f OR d <=> :f;      0 10
            d < :f;                  10
            d BETWEEN :f AND :half;  0 10
            """)
    void aFractionIsNotRoundedToAWideColumn(String condition, String left) {
        session.sql("CREATE OR REPLACE TABLE wide AS SELECT CAST(id * 10 AS DECIMAL(38)) AS d FROM range(0, 2, 1, 1)");
        session.sql("DELETE FROM wide WHERE " + condition);
        assertEquals(left, column("FROM wide ORDER BY d"), condition);
    }

    @Test
    void aViewKeepsTheMeaningOfItsParameter() {
        session.sql("CREATE TEMP VIEW chosen AS SELECT id FROM t WHERE acct = :acct");
        session.sql("CREATE TABLE viewed AS FROM t");
        session.sql("CREATE VIEW stored AS SELECT id FROM viewed WHERE acct = :acct");
        session.sql("CREATE TEMPORARY FUNCTION is_chosen(a DECIMAL(20)) RETURN a = :acct");
        PARAMETERS.keySet().forEach(name -> session.conf().unset(SessionSettingsGuard.PARAMETER + name));
        assertEquals("1", column("FROM chosen"));
        assertEquals("1", column("FROM stored"));
        assertEquals("1", column("SELECT id FROM t WHERE is_chosen(acct)"));
    }

    @ParameterizedTest
    @CsvSource({"typo, CAST_INVALID_INPUT", "fine, more than 38 digits"})
    void whatIsNoExactNumberIsRefused(String name, String reason) {
        var refusal = assertThrows(Exception.class, () -> column("SELECT id FROM t WHERE acct = :" + name));
        assertTrue(refusal.getMessage().contains(reason), refusal.getMessage());
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            decode(acct, :acct, true, false)
            acct = nvl2(id, :acct, :one)
            acct = nvl(if(id > 0, :acct, NULL), :one)
            acct IN (:acct, string(id))
            exists(array(:acct, :one), a -> a = acct)
            """)
    void whatStaysTextIsComparedExactlyToo(String condition) {
        assertEquals("1", column("SELECT id FROM t WHERE " + condition), condition);
    }

    @Test
    void norIsALiteralFraction() {
        aFractionIsNotRoundedToAWideColumn("d >= 0.1", "0");
    }

    @Test
    void aSubquerysFractionIsNotRounded() {
        assertEquals("", column("SELECT id FROM t WHERE CAST(id AS DECIMAL(38)) IN (SELECT 1.4)"), "rounded");
    }

    @Test
    void norIsAParameterThatAChoiceHasMadeADecimal() {
        assertEquals("1", column("SELECT id FROM t WHERE CAST(id AS DECIMAL(38)) <= coalesce(:half, 0)"), "rounded");
    }

    @Test
    void aWideDecimalsBoundKeepsItsFraction() {
        assertEquals("1", column("SELECT id FROM t WHERE CAST(id AS DECIMAL(38)) <= :half"), "rounded");
        assertEquals("1", column("SELECT id FROM t WHERE CAST(id AS DECIMAL(38)) BETWEEN :f AND :half"), "rounded");
    }

    @Test
    void soItDoesWithoutAnsiMode() {
        session.conf().set("spark.sql.ansi.enabled", false);
        aWideDecimalsBoundKeepsItsFraction();
    }

    @Test
    void anUpdateAndAMergeSpareWhatAFractionRoundsTo() {
        session.sql("CREATE TABLE whole AS SELECT id, CAST(id AS DECIMAL(38)) AS d FROM t");
        session.sql("CREATE TABLE parts AS FROM VALUES 1.4, 2.0 AS v(part)");
        session.sql("UPDATE whole SET id = id + 10 WHERE d >= 1.4");
        session.sql("MERGE INTO whole USING parts ON d = part WHEN MATCHED THEN UPDATE SET id = id + 100");
        session.sql("UPDATE whole SET id = id + 1000 WHERE d IN (FROM parts)");
        assertEquals("1 1112", column("SELECT id FROM whole ORDER BY id"));
        assertEquals("1112", column("SELECT a.id FROM whole a, parts, whole b WHERE a.d = part AND part = b.d"));
        session.sql("DELETE FROM whole WHERE d IN (FROM parts)");
        session.sql("UPDATE whole SET d = round(6.6) WHERE id = 1");
        assertEquals("7", column("SELECT d FROM whole"));
    }

    @Test
    void soDoesAChangeWhoseSubqueryIsStored() {
        session.sql("CREATE TABLE spared AS SELECT id, CAST(id AS DECIMAL(38)) AS d FROM t");
        session.sql("UPDATE spared SET id = -id WHERE d IN (FROM VALUES 1.4, 2.0 LIMIT 5)");
        session.sql("DELETE FROM spared WHERE d IN (SELECT min(id + 0.4) FROM t)");
        assertEquals("-2 1", column("SELECT id FROM spared ORDER BY id"));
    }

    @Test
    void subqueriesThatDifferInTheOrderOfASumAreStoredApart() {
        session.sql("CREATE TABLE terms AS SELECT 1e17D AS x, 1D AS y, -1e17D AS z");
        session.sql("CREATE TABLE sums AS SELECT 5D AS a, 5D AS b");
        session.sql("UPDATE sums SET a = (SELECT sum(x + y + z) FROM terms), b = (SELECT sum(x + z + y) FROM terms)");
        assertEquals("0.0 1.0", column("SELECT concat_ws(' ', a, b) FROM sums"));
    }

    @Test
    void subqueriesThatDifferInAWrittenCastAreStoredApart() {
        session.sql("CREATE TABLE framed AS SELECT id FROM t");
        String most = "(SELECT max(n) FROM (SELECT count(*) OVER (ORDER BY id::DECIMAL(9) RANGE"
                + " BETWEEN CURRENT ROW AND %s FOLLOWING) AS n FROM t))";
        String both = " FROM framed WHERE id = " + most.formatted("0.6") + " OR id = "
                + most.formatted("CAST(0.6 AS DECIMAL(9))");
        assertEquals("2", column("SELECT count(*)" + both));
        session.sql("DELETE" + both);
        assertEquals("", column("FROM framed"));
    }

    @Test
    void soAreUnionsThatDo() {
        session.sql("CREATE TABLE united AS SELECT id::DECIMAL(38) AS d, id + 0.4 AS f FROM t");
        String most = "(SELECT max(x) FROM (SELECT d AS x FROM united UNION ALL %s))";
        String delete = "DELETE FROM united WHERE d = "
                + most.formatted("SELECT f::DECIMAL(38) FROM (SELECT f FROM united)") + " AND d = "
                + most.formatted("SELECT f FROM united");
        session.sql(delete);
        assertEquals("1 2", column("SELECT d FROM united ORDER BY d"));
    }

    @Test
    void aChangeKeepsEveryPlaceOfAChoice() {
        session.sql(
                "CREATE TABLE fees AS SELECT id, (id * 333.37)::DECIMAL(38, 2) AS amount, NULL::DECIMAL(18, 5) AS fee FROM t");
        String fee = "least(6::DECIMAL(38, 2), amount * 0.015)";
        session.sql("UPDATE fees SET fee = " + fee);
        session.sql("INSERT INTO fees SELECT id + 2, amount, %s FROM fees".formatted(fee));
        session.sql("MERGE INTO fees USING t ON fees.id = t.id WHEN MATCHED THEN UPDATE SET fee = fee + " + fee);
        assertEquals("10.00110 12.00000 5.00055 6.00000", column("SELECT fee FROM fees ORDER BY id"));
        session.sql("DELETE FROM fees WHERE %s < amount * 0.015".formatted(fee));
        assertEquals("1 3", column("SELECT id FROM fees ORDER BY id"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            UPDATE filled SET m = coalesce(m, r);                                          1.126 would be rounded
            UPDATE filled SET id = id * :half;                                             1.5 would be rounded
            UPDATE filled SET day = TIMESTAMP '2026-03-10 12:00:00';                       time of day
            UPDATE filled SET m = sqrt(-r);                                                cannot hold NaN
            INSERT INTO filled (m) FROM VALUES (1234567890123456.78), (1e3) SELECT *;               would be rounded to DOUBLE
            INSERT INTO filled VALUES (2, 0.125, 0, NULL);                                 0.125 would be rounded
            INSERT INTO filled SELECT id, 0.125D, r, day FROM filled;                      0.125 would be rounded
            MERGE INTO filled f USING t ON f.id = t.id WHEN MATCHED THEN UPDATE SET m = r; 1.126 would be rounded
            MERGE INTO filled f USING t ON f.id = t.id WHEN NOT MATCHED THEN INSERT (m) VALUES (t.id / 16); 0.125 would be rounded
            """)
    void anAssignmentDropsNoDigit(String change, String reason) {
        session.sql(
                "CREATE OR REPLACE TABLE filled AS SELECT 1 AS id, NULL::DECIMAL(38, 2) AS m, 1.126 AS r, NULL::DATE AS day");
        var refusal = assertThrows(Exception.class, () -> session.sql(change), change);
        assertTrue(refusal.getMessage().contains(reason), refusal.getMessage());
        assertEquals("{1, null, 1.126, null}", column("SELECT string(struct(*)) FROM filled"));
        session.sql("UPDATE filled SET m = round(r, 2), id = 2.000, day = TIMESTAMP '2026-03-10 00:00:00'");
        assertEquals("{2, 1.13, 1.126, 2026-03-10}", column("SELECT string(struct(*)) FROM filled"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            SELECT coalesce(acct, 1 / acct::DECIMAL(38, 2)) FROM t; round its operand with the most places
            WITH RECURSIVE r(x) AS (SELECT 1::DECIMAL(38, 2) UNION ALL SELECT x * 1.5 FROM r WHERE x < 2) FROM r; cast the step
            """)
    void aRefusalThatKeepsPlacesSaysWhatToDo(String sql, String advice) {
        var failure = CodedFailure.of(assertThrows(Exception.class, () -> column(sql)));
        assertEquals(ErrorCode.BAD_SQL, failure.code());
        assertTrue(failure.message().contains(advice) && !failure.message().contains("ansi"), failure.message());
    }

    @Test
    void aDeleteAgreesWithAQueryBesideAStoredProduct() {
        session.sql("CREATE TABLE tiny AS SELECT id, CAST(id + 1e-18BD AS DECIMAL(38, 18)) AS y FROM t");
        String least = " FROM tiny WHERE y <= (SELECT min(y * 1) FROM tiny)";
        assertEquals("1", column("SELECT id" + least));
        session.sql("DELETE" + least);
        assertEquals("2", column("SELECT id FROM tiny"));
    }

    @Test
    void aLongDecimalThatIsStackedWithAResultIsNotRounded() {
        assertEquals(
                "3.00 12345678901234567891.00",
                column("SELECT stack(2, 2.0 * :half, 12345678901234567891::DECIMAL(38))"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            2.0 * :half;  x * :half;   3.0 4.5
            2.0 * :half;  x + 1;       3.0 4.0
            :acct + 1;    x;           12345678901234567891 12345678901234567891
            """)
    void aRecursionMayStartFromItsResult(String first, String next, String expected) {
        String query = """
                WITH RECURSIVE s AS (SELECT %s AS x),
                  r(n, x) AS (SELECT 1, x FROM s UNION ALL SELECT n + 1, %s FROM r WHERE n < 2)
                SELECT x FROM r ORDER BY n""";
        assertEquals(expected, column(query.formatted(first, next)));
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            12345678901234567891 * :one;  x + 1
            2.0 * :one;                   12345678901234567891
            """)
    void aRecursionMakesNoDoubleOfAnAccount(String first, String next) {
        var refusal = assertThrows(Exception.class, () -> aRecursionMayStartFromItsResult(first, next, "no rows"));
        assertTrue(refusal.getMessage().contains("would be rounded to"), refusal.getMessage());
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            SELECT stack(2, 2.0 * :half, 2.0 * :one);                             3.00 2.00
            FROM stack(2, 2.0 * :half, 1, 1D, 2);                                 3.0 1.0
            SELECT stack(3, x, NULL, x * :f) FROM (SELECT 2.0 * :half AS x);      3.000 null 0.300
            """)
    void itsResultsMayBeStacked(String sql, String expected) {
        assertEquals(expected, column(sql));
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            aggregate(array(1, 2), 2.0 * :half, (total, x) -> total + x)
            array_append(array(2.0 * :half), 2.0 / :half)
            """)
    @KnownIssue(name = "parameter-result-is-not-widened", failsWith = "DATATYPE_MISMATCH")
    void itsResultMayMeetAnotherTypeInAFunction(String call) {
        assertDoesNotThrow(() -> column("SELECT " + call));
    }

    @Test
    void aParameterDoesNotLoseItsTimeOfDayBesideADate() {
        session.conf().set(SessionSettingsGuard.PARAMETER + "at", "2026-03-10 12:00:00");
        session.sql("CREATE TABLE days AS SELECT DATE '2026-03-09' + id AS day FROM t");
        var refusal = assertThrows(Exception.class, () -> session.sql("DELETE FROM days WHERE day >= :at"));
        assertTrue(refusal.getMessage().contains("would lose its time of day"), refusal.getMessage());
        assertEquals("2", column("SELECT count(*) FROM days"));
        assertEquals("2026-03-11", column("SELECT day FROM days WHERE day >= CAST(:at AS TIMESTAMP)"));
        assertEquals("2026-03-10", column("SELECT day FROM days WHERE day <= :at"));
    }

    @Test
    void aParameterIsAFloatOnlyIfThatHoldsIt() {
        session.conf().set(SessionSettingsGuard.PARAMETER + "limit", "123456789.12");
        assertEquals("1.2345678912E8", column("SELECT coalesce(NULL::FLOAT, :limit)"));
        assertEquals("1.2345678912E8", column("SELECT greatest(f, :limit) FROM t WHERE id = 1"));
        assertEquals("true", column("SELECT 123456792F > :limit"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT sort_array(array(:low, :high))",
                "SELECT array_sort(array(:low, :high))",
                "SELECT max(v) FROM VALUES (:low), (:high) AS list(v)",
                "SELECT max_by(1, v) FROM explode(array(:low, :high)) AS list(v)",
                "SELECT :low AS v UNION SELECT :high ORDER BY v",
                "WITH p AS (SELECT :low AS a, :high AS b) SELECT least(a, b) FROM p",
                "SELECT if(id = 1, :low, :half) < :high FROM t"
            })
    void numeralsAreNeverOrderedAsText(String sql) {
        session.conf().set(SessionSettingsGuard.PARAMETER + "low", "900");
        session.conf().set(SessionSettingsGuard.PARAMETER + "high", "1000");
        var refusal = assertThrows(Exception.class, () -> column(sql), sql);
        assertTrue(refusal.getMessage().contains("is ordered as a text"), refusal.getMessage());
        session.conf().set(SessionSettingsGuard.PARAMETER + "high", "950");
        assertDoesNotThrow(() -> column(sql), "Both orders agree");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT :low < :high",
                "SELECT id FROM t WHERE id * 950 BETWEEN least(:low, :high) AND greatest(:low, :high)",
                "SELECT max(v) FROM VALUES (:low), (:high) AS list(v)",
                "SELECT array_max(:both)"
            })
    void norAreAClientsStrings(String sql) {
        Function<String, Executable> query =
                high -> () -> session.sql(sql, Map.of("low", "900", "high", high, "both", new String[] {"900", high}))
                        .collectAsList();
        var refusal = assertThrows(Exception.class, query.apply("1000"), sql);
        assertTrue(refusal.getMessage().contains("is ordered as a text"), refusal.getMessage());
        assertDoesNotThrow(query.apply("950"), "Both orders agree");
    }

    @Test
    void aClientsStringStaysAString() {
        var row = session.sql(
                        "SELECT typeof(:a), :a = :b, :a < :word, count_if(code < :a) FROM t",
                        Map.of("a", "1", "b", "01", "word", "one"))
                .first();
        assertEquals("[string,false,true,1]", row.toString());
    }

    @Test
    void aTextColumnKeepsItsOrderBesideThem() {
        session.sql("CREATE TABLE codes AS SELECT code FROM t");
        assertEquals("01 1", column("SELECT least(code, :big, :acct) AS v FROM codes ORDER BY v"));
    }

    @Test
    void leastOrdersNumbersByValueInsideAnotherCall() {
        session.conf().set(SessionSettingsGuard.PARAMETER + "low", "900");
        session.conf().set(SessionSettingsGuard.PARAMETER + "high", "1000");
        assertEquals("true", column("SELECT CAST(least(:low, :high) AS INT) = :low"), "They are ordered as text");
    }

    private String column(String sql) {
        return session.sql(sql).collectAsList().stream()
                .map(row -> "" + row.get(0))
                .collect(Collectors.joining(" "));
    }
}
