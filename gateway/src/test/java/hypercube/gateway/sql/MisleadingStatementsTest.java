package hypercube.gateway.sql;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.error.ErrorCode;
import hypercube.gateway.CodedFailure;
import hypercube.gateway.client.SessionFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Spark would confirm these statements, though what they make does not last or their variables have no value. */
class MisleadingStatementsTest {
    @TempDir
    static Path home;

    private static SparkSession engine;

    private SparkSession session;

    @BeforeAll
    static void start() {
        Map<String, String> settings = Map.of(
                "spark.master", "local[2]",
                "spark.sql.warehouse.dir", home.resolve("warehouse").toString(),
                "spark.vault.password", "sesame");
        settings.forEach(System::setProperty);
        engine = SessionFactory.embedded(home);
        settings.keySet().forEach(System::clearProperty);
    }

    @BeforeEach
    void open() {
        session = engine.newSession();
    }

    @AfterAll
    static void stop() {
        engine.stop();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE TABLE made USING parquet AS SELECT 1 AS id",
                "CREATE TABLE made (id INT)",
                "CREATE TABLE made LIKE model USING parquet",
                "CREATE VIEW made AS SELECT 1 AS id",
                "CREATE DATABASE made",
                "ALTER DATABASE default SET PROPERTIES ('made' = 'yes')",
                "COMMENT ON DATABASE default IS 'made'",
                "CREATE FUNCTION made() RETURN 1",
                "CREATE FUNCTION made AS 'some.Function'",
                "EXECUTE IMMEDIATE 'CREATE TABLE made (id INT)'",
                "BEGIN CREATE TABLE IDENTIFIER('ma' || 'de') (id INT); END"
            })
    void nothingIsMadeInACatalogThatDoesNotLast(String sql) {
        session.sql("USE spark_catalog.default");
        session.sql("CREATE TEMP VIEW model AS SELECT 1 AS id");
        assertRefused(ErrorCode.FORBIDDEN, "only in memory", () -> session.sql(sql));
    }

    @Test
    void aDataFrameIsNotSavedThereEither() {
        session.sql("USE spark_catalog.default");
        String files = home.resolve("files").toString();
        session.range(3).write().parquet(files);
        for (Executable save : List.<Executable>of(
                () -> session.range(3).write().saveAsTable("saved"),
                () -> session.range(3).write().mode("append").saveAsTable("saved"),
                () -> session.range(3).writeTo("saved").create(),
                () -> session.catalog().createTable("saved", files),
                () -> session.readStream().format("rate").load().writeStream().toTable("saved"))) {
            assertRefused(ErrorCode.FORBIDDEN, "only in memory", save);
        }
        assertFalse(Files.exists(home.resolve("warehouse/saved")));
    }

    @Test
    void whatIsCalledTemporaryCanStillBeMade() {
        session.sql("USE spark_catalog.default");
        session.sql("CREATE TEMPORARY FUNCTION seven() RETURN '7'");
        session.sql("CREATE GLOBAL TEMP VIEW shared AS SELECT '1' AS n");
        session.sql("CACHE TABLE kept AS SELECT n FROM global_temp.shared");
        assertEquals("17", session.sql("SELECT n || seven() FROM kept").first().getString(0));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"${country}", "${hivevar:country}", "${env:NO_COUNTRY}", "${system:country}", "${var:country}"})
    void aVariableWithoutAValueIsRefused(String variable) {
        String condition = "'KY' = '" + variable + "'";
        String sql = "SELECT '--' WHERE " + condition;
        for (Executable query : List.<Executable>of(
                () -> show(sql),
                () -> session.sql(sql),
                () -> session.sql(sql + " AND 1 = ?", new Object[] {1}),
                () -> session.sql("EXPLAIN ANALYZE " + sql),
                () -> session.range(1).where(condition))) {
            assertRefused(ErrorCode.BAD_SQL, variable + " has no value", query);
        }
    }

    @Test
    void aValueMayNameAnotherVariable() {
        session.conf().set("place", "in ${country}");
        assertRefused(ErrorCode.BAD_SQL, "${country} has no value", () -> show("SELECT '${place}'"));
        session.sql("SET country = KY");
        assertEquals("in KY", show("SELECT '${place}'"));
        session.conf().set("country", "${place}");
        assertRefused(ErrorCode.BAD_SQL, "refers to itself", () -> show("SELECT '${place}'"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SET channel = wire /* the usual */",
                "SET channel = wire/*usual*/",
                "SET channel = wire -- it's the usual\n",
                "SET channel = wire-- usual",
                "-- Tonight:\nset channel /* a */ = /* b */ wire --c\n;"
            })
    void aCommentIsNoPartOfAValue(String statement) {
        session.sql(statement);
        assertEquals("wire", show("SELECT '${channel}'"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"a--b", "Smith--Jones Ltd", "C--", "/in/*/2026/*/", "/in/*_old*/day", "/in/*.csv", "'a -- b'"})
    void aValueMayLookLikeAComment(String value) {
        for (String end : List.of("", " ", "\n", ";", " -- the usual")) {
            session.sql("SET word = " + value + end);
            assertEquals(value, session.conf().get("word"));
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*) FROM range(10) WHERE id > ${cap} AND id < 5",
                "SELECT '😀😀😀😀😀😀😀😀😀😀😀😀', ${cap} + 1",
                "SELECT ${nested}",
                "SELECT 5-${negative}",
                "SELECT ${open} + 1 /* one more */"
            })
    void aValueHidesNoPartOfItsStatementInAComment(String statement) {
        session.sql("SET cap=2--the limit");
        session.sql("SET negative = -1");
        session.sql("SET open = 2/*3");
        session.conf().set("nested", "${cap} + 1");
        assertRefused(ErrorCode.BAD_SQL, "would begin a comment", () -> session.sql(statement));
    }

    @Test
    void butItMayHaveTheSignsOfOneThatHidesNothing() {
        session.sql("SET name = Smith--Jones");
        session.sql("SET firm = ${name} Ltd");
        assertEquals("Smith--Jones Ltd!", show("SELECT '${firm}' || '!' --${firm} again"));
        for (String value : List.of("'a' /* first */", "'a' -- first\n")) {
            session.conf().set("letter", value);
            assertEquals("ab", show("SELECT ${letter} || 'b'"));
        }
        session.sql("SET cap=2--the limit");
        assertEquals("3", show("SELECT string(${cap} \n + 1)"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"workers=4--four", "fixes=true--on", "enabled=yes", "vector=1", "planMemory=-1"})
    void aBadValueIsRefusedAndNotSet(String assignment) {
        String name = "spark.hypercube." + assignment.split("=")[0];
        assertRefused(ErrorCode.BAD_OPTION, name + " must be", () -> session.sql("SET spark.hypercube." + assignment));
        assertEquals("unset", session.conf().get(name, "unset"));
    }

    @Test
    void explainAnalyzeTakesParameters() {
        session.sql("CREATE OR REPLACE TABLE nine AS FROM range(9)");
        String query = "SELECT * FROM nine WHERE id < 2-%s AND length(%s) = 7";
        Map<String, Object> named = Map.of("n", -3, "text", "'${day}");
        for (var explained : List.of(
                session.sql("EXPLAIN ANALYZE " + query.formatted(":n", ":text"), named),
                session.sql("EXPLAIN ANALYZE SINCE VERSION 0 " + query.formatted(":n", ":text"), named),
                session.sql("EXPLAIN ANALYZE " + query.formatted("?", "?"), new Object[] {-3, "'${day}"}))) {
            String report = explained.first().getAs("report");
            assertTrue(report.matches("(?s).*\"result_rows\"\\s*:\\s*5\\b.*"), report);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"CREATE TABLE %s (a CHAR(3))", "CREATE OR REPLACE TABLE %s (a VARCHAR(3))"})
    void aTableWithAComputedNameHasNoLengthsEither(String create) {
        assertRefused(ErrorCode.BAD_SQL, "Write STRING", () -> session.sql(create.formatted("IDENTIFIER('c' || '1')")));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"CREATE TABLE %s (id INT)", "CREATE TABLE %s AS FROM range(0)", "CREATE VIEW %s AS FROM range(0)"
            })
    void aNameMayHaveTheTimeInIt(String create) {
        var made = session.sql(create.formatted("IDENTIFIER('at_' || unix_micros(current_timestamp()))"));
        assertEquals("id", session.table(made.first().<String>getAs("name")).columns()[0]);
    }

    @ParameterizedTest
    @ValueSource(strings = {"INSERT INTO pay", "WITH w AS (SELECT 1) INSERT INTO IDENTIFIER('pa' || 'y')"})
    void anInsertThatReplacesSomeRowsIsToldWhatToWrite(String insert) {
        session.sql("CREATE TABLE IF NOT EXISTS pay AS SELECT 8 AS id");
        assertRefused(ErrorCode.BAD_SQL, "Write a MERGE", () -> session.sql(insert + " REPLACE WHERE id = 8 SELECT 9"));
        assertEquals(8, session.table("pay").first().getInt(0));
    }

    @Test
    void aChangeMayComputeItsTablesName() {
        session.sql("DECLARE suffix = '2'");
        for (String change : List.of(
                "CREATE TABLE %s (id BIGINT)",
                "CREATE OR REPLACE TABLE %s AS FROM range(3)",
                "INSERT INTO %s VALUES (10)",
                "WITH w AS (SELECT 100) INSERT INTO %s SELECT * FROM w",
                "DELETE FROM %s WHERE id = 1",
                "UPDATE %s t SET id = 3 WHERE t.id = 2",
                "MERGE INTO %s t USING (SELECT 1000 AS id) s ON t.id = s.id WHEN NOT MATCHED THEN INSERT *",
                "CREATE VIEW IDENTIFIER('v' || '2') AS SELECT sum(id) AS total FROM z2")) {
            session.sql(change.formatted("IDENTIFIER('z' || suffix)"));
        }
        assertEquals(1113, session.table("v2").first().getLong(0));
        session.sql("DROP VIEW IDENTIFIER('v' || suffix)");
        session.sql("DROP TABLE IDENTIFIER('z' || suffix)");
        assertEquals(List.of(), session.sql("SHOW TABLES LIKE 'z2|v2'").collectAsList());
    }

    @Test
    void aParameterHoldsNoVariableThoughItsStatementIsParsedAgain() {
        session.sql("SET day = MON");
        Map<String, Object> values = Map.of("a", "x${day}");
        session.sql("CREATE TEMP VIEW saved AS SELECT :a AS r", values);
        session.sql("CREATE TEMPORARY FUNCTION saved() RETURNS STRING RETURN :a", values);
        assertEquals("x${day}", session.sql("FROM saved").first().getString(0));
        assertEquals("x${day}", session.sql("SELECT saved()").first().getString(0));
        assertEquals("x${day}", session.sql("SELECT :a", values).first().getString(0));
        assertEquals(
                "${day}",
                session.sql("SELECT 1 AS IDENTIFIER(:a)", Map.<String, Object>of("a", "`${day}`"))
                        .columns()[0]);
    }

    /** Spark would hide the last two, for the "url" and the "token" in them. */
    @ParameterizedTest
    @ValueSource(strings = {"", "$1", "Burlington", "tokenised"})
    void aValueIsPastedAsItWasSet(String value) {
        session.conf().set("word", value);
        assertEquals(value, show("SELECT '${word}'"));
    }

    @Test
    void aSettingGivesItsDefaultButNoSecret() {
        assertEquals("true false", show("SELECT '${spark.hypercube.reduce} ${spark.sql.caseSensitive}'"));
        assertRefused(ErrorCode.BAD_SQL, "a secret", () -> show("SELECT '${spark.vault.password}'"));
    }

    @Test
    void aValueDoesNotEscapeFromAComment() {
        session.conf().set("n", "1\n+5");
        session.conf().set("closing", "*/ + 1 /*");
        assertEquals("6", show("SELECT string(/* 😀😀 */${n} -- uses ${n}\n)"));
        assertEquals("2", show("SELECT string(2 -- not ${n}\n)"));
        assertEquals("2", show("SELECT string(2 /* nor ${closing} */)"));
    }

    @Test
    void commentsAndParametersHaveNoVariables() {
        assertEquals("😀${x}", show("-- 😀 needs ${day}\nSELECT /* or ${week} */ '😀$' '{x}'"));
        assertEquals(
                "${x}",
                session.sql("SELECT :text", Map.of("text", "${x}")).first().getString(0));
        session.conf().set("spark.sql.variable.substitute", false);
        assertEquals("${x}", show("SELECT '${x}'"));
    }

    private String show(String sql) {
        return SessionFactory.call(session, "CALL show(:sql)", Map.of("sql", sql))
                .get(0)
                .getString(0);
    }

    private static void assertRefused(ErrorCode code, String words, Executable statement) {
        CodedFailure failure = CodedFailure.of(assertThrows(Exception.class, statement));
        assertEquals(code, failure.code(), failure.message());
        assertTrue(failure.message().contains(words), failure.message());
    }
}
