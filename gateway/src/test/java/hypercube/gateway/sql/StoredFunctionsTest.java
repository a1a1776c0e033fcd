package hypercube.gateway.sql;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.gateway.CodedFailure;
import hypercube.gateway.client.SessionFactory;
import hypercube.store.catalog.VersionCatalog;
import hypercube.testing.KnownIssue;
import java.nio.file.Path;
import java.util.stream.Collectors;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.parser.ParseException;
import org.apache.spark.sql.classic.Dataset;
import org.apache.spark.sql.execution.SparkSqlParser;
import org.apache.spark.sql.functions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A call of a stored function gives what its body would, and belongs to its query's version. */
@Tag("slow")
class StoredFunctionsTest {
    @TempDir
    static Path home;

    private static SparkSession driver;

    private final SparkSession session = driver.newSession();

    @BeforeAll
    static void start() {
        System.setProperty("spark.master", "local[2]");
        driver = SessionFactory.embedded(home);
        """
        CREATE TABLE pay AS FROM VALUES (1,1,2,100), (2,2,3,95), (3,3,1,80), (4,1,3,10), (5,NULL,7,NULL) v(id, src, dst, amount)
        CREATE FUNCTION twice(n INT) RETURNS BIGINT COMMENT 'Doubles.' RETURN n + n
        CREATE FUNCTION is_near(a INT, b INT, slack INT DEFAULT 2 + 3) RETURN abs(a - b) <= slack
        CREATE FUNCTION sent(payer INT) RETURN SELECT sum(amount) FROM pay WHERE src = payer
        CREATE FUNCTION shifted(n INT) RETURN transform(array(1, 2), x -> x + n)[1] + transform(array(0), n -> n)[0]
        CREATE FUNCTION paid_by(src INT) RETURNS TABLE (payee BIGINT) RETURN WITH own AS (SELECT * FROM pay WHERE pay.src = paid_by.src) SELECT dst FROM own
        CREATE FUNCTION hunt(slack DOUBLE, smallest INT) RETURNS TABLE RETURN SELECT smallest, accounts FROM rings(TABLE(SELECT * FROM pay WHERE amount > smallest), 'src', 'dst', amount => 'amount', tolerance => slack)
        CREATE FUNCTION first_ids(n INT) RETURNS TABLE RETURN SELECT twice(id) AS id FROM pay ORDER BY id LIMIT n
        CREATE FUNCTION day_after(day DATE) RETURN day + 1
        CREATE FUNCTION is_before_nine(text STRING) RETURN text < '9'
        CREATE FUNCTION is_acme(name STRING COLLATE UTF8_LCASE) RETURN name = 'acme'
        CREATE FUNCTION pays(payer INT) RETURN EXISTS (SELECT 1 FROM pay WHERE src = payer)
        CREATE FUNCTION less_itself(x DOUBLE, y BIGINT) RETURN x - x + y
        CREATE FUNCTION is_both(x DOUBLE) RETURN x + 0 BETWEEN 0.6 AND 0.4
        CREATE FUNCTION noisy(x DOUBLE) RETURN transform(array(1, 1, 1), one -> one + x)
        CREATE FUNCTION raised(n INT) RETURNS TABLE RETURN FROM pay |> SET id = id + n |> WHERE src = 1
        CREATE FUNCTION large(amount INT) RETURNS TABLE RETURN WITH large AS (SELECT * FROM pay WHERE pay.amount > large.amount) SELECT id FROM large
        CREATE FUNCTION rolled(a INT, b INT) RETURNS TABLE RETURN SELECT concat_ws('-', 1, a, b) FROM pay GROUP BY ROLLUP (a, b)
        CREATE FUNCTION rolled_by_name(a INT, b INT) RETURNS TABLE RETURN SELECT concat_ws('-', 1, x, y) FROM (SELECT a AS x, b AS y FROM pay GROUP BY ROLLUP (x, 2))
        CREATE FUNCTION parts(n INT) RETURNS TABLE RETURN SELECT sum(amount * 1.00) / n FROM pay WHERE src = 1 GROUP BY ROLLUP (src)
        CREATE FUNCTION thirds(n INT) RETURNS TABLE RETURN SELECT count(*) FROM pay WHERE amount * 1.00 / n = 33.333333 GROUP BY ROLLUP (n)
        CREATE FUNCTION by_span(span STRING DEFAULT '1 day') RETURNS TABLE RETURN SELECT sum(n) FROM (SELECT count(*) AS n FROM pay GROUP BY window(timestamp(id), span)) GROUP BY ROLLUP (n)
        CREATE FUNCTION either(c DOUBLE, n INT, q DOUBLE) RETURN CASE WHEN n = 0 THEN c - c ELSE q END
        CREATE FUNCTION ending(n INT) RETURN right('abcdef', n)
        CREATE FUNCTION spans(d INTERVAL DAY, y INTERVAL YEAR) RETURN int(d) + int(y)
        CREATE FUNCTION any_two(n INT) RETURNS TABLE RETURN SELECT -id AS x FROM pay ORDER BY n, id LIMIT 2
        CREATE VIEW doubled AS SELECT twice(payee) AS n FROM paid_by(1)
        """.lines().forEach(driver::sql);
    }

    @AfterAll
    static void stop() {
        driver.stop();
        System.clearProperty("spark.master");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            SELECT twice(twice(id)) FROM pay WHERE id < 3                          | 4 8
            SELECT hypercube.public.TWICE('4')                                     | 8
            SELECT twice(sum(id)) FROM pay GROUP BY twice(src) HAVING twice(count(*)) > 2 | 10
            SELECT twice(src) FROM pay GROUP BY twice(src)                         | 2 4 6 null
            SELECT id FROM pay ORDER BY twice(-id) LIMIT 1                         | 5
            SELECT twice(row_number() OVER (ORDER BY id)) FROM pay WHERE id > 3    | 2 4
            SELECT transform(array(3), n -> twice(n))[0]                           | 6
            FROM VALUES (twice(2))                                                 | 4
            SELECT a.id FROM pay a JOIN pay b ON a.dst = b.src AND is_near(a.amount, b.amount) | 1
            SELECT is_near(1, 9, slack => 8)                                       | true
            SELECT sent(dst) FROM pay                                              | 110 80 80 95 null
            SELECT sent(src + 1) + sent(1) FROM pay WHERE id = 1                   | 205
            SELECT id FROM pay WHERE EXISTS (SELECT 1 FROM range(1) WHERE twice(src) = 6)   | 3
            SELECT shifted(id) FROM pay WHERE id = 5                               | 7
            FROM paid_by(1)                                                        | 2 3
            SELECT paid_by.payee FROM public.PAID_BY(1) JOIN hypercube.`public` . paid_by (2) b USING (payee) WHERE 'public.paid_by(' LIKE 'p%' | 3
            SELECT a.x FROM paid_by(1) a(x) JOIN paid_by(2) b ON a.x = b.payee     | 3
            SELECT smallest + accounts[2] FROM hunt(0.2, 50)                       | 53
            SELECT count(*) FROM hunt(0.1, 50)                                     | 0
            FROM first_ids(2)                                                      | 2 4
            FROM doubled                                                           | 4 6
            SINCE VERSION 0 SELECT twice(payee) FROM paid_by(1)                    | 4 6
            SELECT twice(2.0) + twice(amount / 5) FROM pay WHERE id = 4            | 8
            SELECT day_after(TIMESTAMP '2026-03-10 00:00:00')                      | 2026-03-11
            SELECT is_before_nine(amount) FROM pay WHERE id = 1                    | true
            SELECT count_if(is_acme(name)) FROM VALUES 'ACME', 'Acme', 'b' v(name) | 2
            SELECT dst FROM pay GROUP BY dst HAVING pays(dst)                      | 1 2 3
            SELECT dst AS payee FROM pay GROUP BY dst HAVING NOT pays(dst)         | 7
            SELECT count(*) FROM pay GROUP BY dst HAVING sent(dst) = 80            | 2
            SELECT dst FROM pay GROUP BY dst HAVING pays(max(id))                  | 1 2
            SELECT max(id) AS id FROM pay GROUP BY dst HAVING pays(id)             | 1 3
            SELECT DISTINCT less_itself(rand(), 7) FROM range(50)                  | 7.0
            SELECT DISTINCT if(id >= 0, less_itself(rand(), id) - id, 1) FROM range(50) | 0.0
            SELECT less_itself(rand(), sum(id)) FROM pay                           | 15.0
            SELECT less_itself(rand(), (SELECT max(id) FROM pay))                  | 5.0
            SELECT count(*) FROM range(200) WHERE if(id >= 0, is_both(rand()), false) | 0
            SELECT size(array_distinct(noisy(rand())))                             | 1
            SELECT twice((SELECT id FROM pay LIMIT 1)) % 2                         | 0
            SELECT twice((SELECT max(id) FROM pay WHERE src = p.dst)) FROM pay p WHERE id = 1 | 4
            SELECT twice((SELECT id FROM pay WHERE src = p.dst LIMIT 1)) % 2 FROM pay p WHERE id = 3 | 0
            FROM raised(10)                                                        | 11 14
            FROM large(90)                                                         | 1 2
            FROM rolled(1, 1)                                                      | 1 1-1 1-1-1
            FROM rolled_by_name(1, 1)                                              | 1 1-1 1-1-1
            FROM parts(3)                                                          | 36.666667 36.666667
            FROM thirds(3)                                                         | 1 1
            FROM by_span()                                                         | 5 5
            SELECT either(rand(), id - 1, 12 / (id - 1)) FROM pay WHERE id < 3     | 0.0 12.0
            SELECT either(rand(), id - 1, 12 / (max(id) - 1)) FROM pay WHERE id < 3 GROUP BY id | 0.0 12.0
            SELECT either(1 / (SELECT 2 - id FROM pay WHERE id = p.id LIMIT 1), id - 1, 12 / (id - 1)) FROM pay p WHERE id < 3 | 0.0 12.0
            SELECT less_itself(rand(), id % 2) FROM pay GROUP BY ROLLUP (id % 2)   | 0.0 1.0 null
            SELECT less_itself(rand(), id + rank() OVER (ORDER BY id)) FROM pay WHERE id < 3 | 2.0 4.0
            SELECT DISTINCT length(ending(if(rand() < 0.5, 2, -3))) FROM range(500) | 0 2
            SELECT spans(INTERVAL 48 HOUR, INTERVAL 12 MONTH)                      | 3
            SELECT pays(dst) FROM pay GROUP BY ROLLUP (dst)                        | false false true true true
            FROM any_two(1)                                                        | -1 -2
            SHOW USER FUNCTIONS LIKE 'tw*'                                         | hypercube.public.twice
            """)
    void aCallGivesWhatItsBodyWould(String sql, String expected) {
        assertEquals(expected, firstColumn(sql));
    }

    @Test
    void aSitesOwnParserTakesASchemaBeforeATableFunction() throws ParseException {
        var own = (org.apache.spark.sql.classic.SparkSession) session;
        var parsed = new GuestParser(own, new SparkSqlParser()).parsePlan("FROM hypercube.public.paid_by(1)");
        assertEquals(2, Dataset.ofRows(own, parsed).count());
    }

    @Test
    void aTableFunctionTakesTheColumnsOfARowBesideIt() {
        session.sql("CREATE FUNCTION onward(payer INT) RETURNS TABLE RETURN SELECT dst FROM pay WHERE src = payer");
        assertEquals("2 3", firstColumn("SELECT o.dst FROM pay p, LATERAL onward(p.dst) o WHERE p.id = 3"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            CREATE FUNCTION twice() RETURN 1                                        | exists already
            CREATE FUNCTION pay() RETURN 1                                          | pay is a table
            CREATE FUNCTION abs(n INT) RETURN 1                                     | built-in
            CREATE FUNCTION f(n INT) RETURN m                                       | UNRESOLVED_COLUMN
            CREATE FUNCTION f(n INT) RETURN n + array(1)                            | DATATYPE_MISMATCH
            CREATE FUNCTION f(n INT) RETURN sum(n)                                  | aggregate
            CREATE FUNCTION f(n INT, N INT) RETURN 1                                | twice
            CREATE FUNCTION f(n INT DEFAULT 1, m INT) RETURN 1                      | defaults last
            CREATE FUNCTION f(src INT) RETURNS TABLE RETURN SELECT id FROM pay WHERE src = src | write f.src
            CREATE FUNCTION f() RETURNS TABLE (a INT) RETURN FROM pay               | declares 1 columns
            CREATE FUNCTION f() RETURNS TABLE RETURN FROM passing                   | TABLE_OR_VIEW_NOT_FOUND
            CREATE OR REPLACE FUNCTION twice(n INT) RETURN twice(n)                 | reads itself
            CREATE OR REPLACE TABLE twice (a INT)                                   | twice is a function
            DROP VIEW twice                                                         | twice is a function
            DROP FUNCTION f                                                         | no function f
            SELECT twice()                                                          | REQUIRED_PARAMETER_NOT_FOUND
            SELECT twice(1, 2)                                                      | 1 parameters
            SELECT twice(array(1))                                                  | cannot be made from
            SELECT twice(DISTINCT 1)                                                | no aggregate
            SELECT sent(int(rand() * 9))                                            | a column first
            SELECT spans(INTERVAL 23 HOUR, INTERVAL 1 YEAR)                         | would be rounded
            SELECT spans(INTERVAL 1 DAY, make_ym_interval(1, id)) FROM pay          | would be rounded
            SELECT twice(1.5)                                                       | would be rounded
            SELECT twice(id / 2) FROM pay                                           | would be rounded
            FROM first_ids(1.5)                                                     | would be rounded
            FROM paid_by(1.5)                                                       | would be rounded
            SELECT is_near(1, 2, slack => 0.5)                                      | would be rounded
            SELECT day_after(TIMESTAMP '2026-03-10 18:00:00')                       | time of day
            SELECT day_after('2026-03-10 18:00:00')                                 | time of day
            CREATE FUNCTION f(n INT DEFAULT 1.5) RETURN n                           | would be rounded
            CREATE FUNCTION f(id INT) RETURNS TABLE RETURN WITH f AS (FROM pay) SELECT f.id FROM f | rename one
            CREATE FUNCTION f(id INT) RETURN (SELECT count(*) FROM pay f WHERE EXISTS (SELECT 1 FROM range(9) r WHERE r.id = f.id)) | rename one
            CREATE FUNCTION f(n INT) RETURNS TABLE RETURN SELECT f.n FROM (SELECT named_struct('n', 1) AS f) | rename one
            CREATE FUNCTION f(n INT) RETURNS TABLE RETURN SELECT id AS n, n + 1 FROM pay | an alias
            CREATE FUNCTION f(n INT) RETURNS TABLE RETURN SELECT 0 AS n, count(*) FROM pay GROUP BY n | an alias
            "CREATE FUNCTION f(src INT) RETURNS TABLE RETURN FROM pay |> SET id = id + src" | write f.src
            FROM no_such_function(1)                                                | no_such_function
            SELECT sent(max(id)) FROM pay                                           | a column first
            SELECT paid_by(1)                                                       | after FROM
            FROM twice(1)                                                           | gives a value
            FROM twice                                                              | TABLE_OR_VIEW_NOT_FOUND
            """)
    void aMistakeIsExplainedAndChangesNothing(String sql, String words) {
        session.sql("CREATE TEMP VIEW passing AS SELECT 1 AS a");
        long before = latest();
        assertRefused(sql, words);
        assertEquals(before, latest());
    }

    @Test
    void anArgumentThatIsTooLargeFailsWithoutAnsiModeToo() {
        session.conf().set("spark.sql.ansi.enabled", false);
        assertRefused("SELECT twice(id + 4294967296) FROM pay", "CAST_OVERFLOW");
        session.sql("CREATE TEMPORARY FUNCTION same(n INT) RETURNS INT RETURN n");
        assertRefused("SELECT same(4294967297)", "CAST_OVERFLOW");
    }

    @Test
    void aBodyThatSparkCannotDecorrelateIsRefusedWithACode() {
        session.sql("""
                CREATE FUNCTION is_known(who INT) RETURN EXISTS (
                  SELECT 1 FROM (SELECT * FROM VALUES (1) v(id) WHERE id = 2) JOIN (SELECT * FROM pay WHERE src = who) USING (id)
                  UNION ALL SELECT 1 FROM pay WHERE dst = who)""");
        assertRefused("SELECT id FROM pay WHERE is_known(id)", "cannot be turned into a join");
    }

    @Test
    void aCallIsPlannedAsItsBodyIs() {
        String join = "SELECT %s AS n FROM pay a JOIN pay b ON a.dst = b.src AND %s";
        assertEquals(
                planOf(join.formatted("CAST(a.id + a.id AS BIGINT)", "abs(a.amount - b.amount) <= 5")),
                planOf(join.formatted("twice(a.id)", "is_near(a.amount, b.amount)")));
    }

    @Test
    void aFunctionIsListedAndDescribedButIsNoTable() {
        assertEquals("twice(id)", session.sql("SELECT twice(id) FROM pay").columns()[0]);
        assertEquals(
                "Body: n + n Comment: Doubles. Function: twice Input: n INT Returns: BIGINT Type: SCALAR",
                firstColumn("DESCRIBE FUNCTION twice"));
        assertEquals(0, session.sql("SHOW TABLES LIKE 'twice'").count());
    }

    @Test
    void aQueryHasTheFunctionsOfItsVersion() {
        session.sql("CREATE FUNCTION fee() RETURN 1");
        session.sql("CREATE VIEW fees AS SELECT fee() AS n");
        long first = latest();
        session.sql("SELECT fee() AS n").createOrReplaceTempView("remembered");
        session.table("fees").createOrReplaceTempView("viewed");
        session.sql("CREATE FUNCTION IF NOT EXISTS fee() RETURN 3");
        assertEquals("1", firstColumn("FROM remembered"));

        session.sql("CREATE OR REPLACE FUNCTION fee() RETURN 2");
        assertEquals("2 2", firstColumn("SELECT fee() UNION ALL FROM viewed"));
        assertRefused("FROM remembered", "build it again");

        session.sql("DROP FUNCTION fee");
        assertRefused("FROM fees", "UNRESOLVED_ROUTINE");
        session.conf().set(VersionCatalog.VERSION, first);
        assertEquals("1", firstColumn("SELECT fee()"));
        session.conf().unset(VersionCatalog.VERSION);
        session.sql("CALL rollback(%d, name => 'fee')".formatted(first));
        assertEquals("1", firstColumn("FROM fees"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "FROM rings(TABLE(pay), 'src', 'dst', amount => 'amount', tolerance => leeway() / 10)",
                "FROM reach(TABLE(pay), 'src', 'dst', from => leeway())",
                "FROM hunt(leeway() / 10, 50)",
                "FROM range(leeway()) r(n)",
                "FROM VALUES (leeway())",
                "SELECT n FROM (SELECT src, amount FROM pay) PIVOT (sum(amount) FOR src IN (leeway() AS n))",
                "SELECT to_json(named_struct(concat('f', leeway()), id)) FROM pay",
                "SELECT from_json('{\"f2\": 7}', concat('f', leeway(), ' INT')) FROM pay",
                "SELECT IDENTIFIER(IF(leeway() = 2, 'src', 'dst')) FROM pay",
                "SELECT (SELECT count(*) + max(p.id) FROM range(leeway()) r JOIN pay p WHERE p.id = q.id) FROM pay q",
                "WITH few AS (FROM range(leeway())) SELECT id FROM few ORDER BY id DESC LIMIT 1",
                "SELECT e FROM pay, LATERAL explode(array(id, leeway())) t(e)"
            })
    void aDataFrameKnowsAFunctionThatOnlyGaveAnArgument(String sql) {
        session.sql("CREATE OR REPLACE FUNCTION leeway() RETURN 2");
        session.sql(sql).createOrReplaceTempView("remembered");
        assertEquals(firstColumn(sql.replace("leeway()", "2")), firstColumn("FROM remembered"));
        session.sql("CREATE OR REPLACE FUNCTION leeway() RETURN 1");
        assertRefused("FROM remembered", "build it again");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            SELECT count(*) FROM range(outer_one())                    | 1
            SELECT parsed().f1                                         | 7
            """)
    void aDataFrameKnowsAFunctionThatAnotherHasCalled(String sql, String expected) {
        session.sql("CREATE OR REPLACE FUNCTION inner_one() RETURN 1");
        session.sql("CREATE OR REPLACE FUNCTION outer_one() RETURN inner_one()");
        session.sql("CREATE OR REPLACE FUNCTION parsed() RETURN from_csv('7', concat('f', inner_one(), ' INT'))");
        session.sql(sql).createOrReplaceTempView("remembered");
        assertEquals(expected, firstColumn("FROM remembered"));
        session.sql("CREATE OR REPLACE FUNCTION inner_one() RETURN 2");
        assertRefused("FROM remembered", "inner_one is not as it was");
    }

    @Test
    @KnownIssue(name = "marked-plan-hides-aggregate", failsWith = "UNRESOLVED_COLUMN")
    void suchADataFrameIsSortedByAnAggregateThatItDoesNotSelect() {
        session.sql("CREATE OR REPLACE FUNCTION inner_three() RETURN 3");
        session.sql("CREATE OR REPLACE FUNCTION outer_three() RETURN inner_three()");
        var groups = session.sql("SELECT id % 2 AS k FROM range(outer_three()) GROUP BY 1");
        var rarest =
                assertDoesNotThrow(() -> groups.orderBy(functions.count("id")).first());
        assertEquals(1, rarest.getLong(0));
    }

    @Test
    void anArgumentIsNotCheckedInARowThatSkipsTheCall() {
        String sql = "SELECT if(id % 2 = 0, sent(id / 2), 0) FROM pay";
        assertEquals("0 0 0 110 95", assertDoesNotThrow(() -> firstColumn(sql)));
        assertEquals("110 95", firstColumn("SELECT sent(id / 2) FROM pay JOIN VALUES (2), (4) even(id) USING (id)"));
        assertRefused("SELECT sent(id / 2) FROM pay", "would be rounded");
        session.sql("CREATE OR REPLACE FUNCTION pays(payer INT) RETURN EXISTS (SELECT 1 FROM pay WHERE src = payer)");
        assertEquals("2 4", firstColumn("SELECT id FROM pay WHERE if(id % 2 = 0, pays(id / 2), false)"));
        assertRefused("SELECT id FROM pay WHERE pays(id / 2)", "would be rounded");
        assertRefused("SELECT id FROM pay WHERE NOT pays(id / 2)", "would be rounded");
    }

    @Test
    void eachCallInAViewDrawsByItsOwnSeed() {
        session.sql("CREATE OR REPLACE TABLE many AS FROM range(3000)");
        session.sql(
                "CREATE OR REPLACE FUNCTION ten(seed INT) RETURNS TABLE RETURN SELECT id FROM many ORDER BY rand(seed) LIMIT 10");
        String both = "SELECT count(DISTINCT id) AS n FROM (FROM ten(1) UNION ALL FROM ten(2))";
        session.sql("CREATE OR REPLACE TEMP VIEW drawn AS " + both);
        assertEquals(firstColumn(both), firstColumn("FROM drawn"));
    }

    /** Two independent draws of some 300 rows among 3,000 do not agree. */
    @ParameterizedTest
    @ValueSource(strings = {"many TABLESAMPLE (10 PERCENT)", "many WHERE rand() < 0.1", "some_of_many()"})
    @KnownIssue(name = "temporary-view-draws-anew", failsWith = "draws for each use")
    void aTemporaryViewThatIsReadTwiceDrawsOnce(String rows) {
        session.sql("CREATE OR REPLACE TABLE many AS FROM range(3000)");
        session.sql(
                "CREATE OR REPLACE FUNCTION some_of_many() RETURNS TABLE RETURN SELECT id FROM many ORDER BY rand() LIMIT 300");
        session.sql("CREATE OR REPLACE TEMP VIEW drawn AS SELECT id FROM " + rows);
        assertEquals(
                "0",
                firstColumn("SELECT count(*) FROM drawn WHERE id NOT IN (SELECT id FROM drawn)"),
                "It draws for each use");
    }

    @Test
    void aTableFunctionTakesASubquery() {
        assertEquals(firstColumn("FROM paid_by(1)"), firstColumn("FROM paid_by((SELECT min(src) FROM pay))"));
        assertEquals(
                firstColumn("FROM paid_by(2)"),
                firstColumn("WITH first AS (SELECT min(src) AS id FROM pay) FROM paid_by(src => (FROM first) + 1)"));
    }

    private void assertRefused(String sql, String words) {
        String message = CodedFailure.of(assertThrows(Exception.class, () -> firstColumn(sql)))
                .message();
        assertTrue(message.contains(words), message);
    }

    private long latest() {
        return VersionCatalog.of(session).store().latest().orElseThrow().number();
    }

    private String planOf(String sql) {
        return session.sql(sql).queryExecution().optimizedPlan().toString().replaceAll("#\\d+", "");
    }

    private String firstColumn(String sql) {
        return session.sql(sql).collectAsList().stream()
                .map(row -> String.valueOf(row.get(0)))
                .sorted()
                .collect(Collectors.joining(" "));
    }
}
