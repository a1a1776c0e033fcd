package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import hypercube.spark.fuzz.Snapshots;
import hypercube.testing.KnownIssue;
import java.util.List;
import java.util.Map;
import org.apache.spark.sql.AnalysisException;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.execution.columnar.InMemoryRelation;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Valid queries that stock Spark fails or gets wrong. Each must give the rows that stock Spark gives for another wording. */
@Tag("slow")
class ValidQueriesTest {
    private static final Map<String, String> TABLES = Map.of(
            "transfers",
                    "SELECT id, id % 50 AS src, id * id % 47 AS dst, id * 37 % 1000 AS amount, id % 3 AS channel FROM range(300)",
            "watchlist", "SELECT id * 7 AS id FROM range(1, 9)");

    private static final String NAMES =
            "SELECT id, %s FROM (SELECT id, chr(65 + id) COLLATE UTF8_LCASE AS name FROM range(5))";

    private static SparkSession stock;
    private static List<SparkSession> sessions;

    @BeforeAll
    static void defineTables() {
        var ours = LocalSpark.session();
        stock = LocalSpark.stockSession(ours);
        sessions = List.of(ours, LocalSpark.mendedSession(ours));
        for (var session : List.of(stock, ours, sessions.get(1))) {
            TABLES.forEach((name, rows) -> Snapshots.hold(session.sql(rows), 1).createOrReplaceTempView(name));
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            SELECT 1 FROM transfers b WHERE b.src = t.dst AND (b.dst = t.src OR b.dst IN (SELECT id FROM watchlist)); \
                SELECT 1 FROM transfers b WHERE b.src = t.dst AND (b.dst = t.src OR b.dst % 7 = 0 AND b.dst > 0)
            SELECT 1 FROM transfers b JOIN watchlist w ON w.id = b.src AND b.dst = t.src + 1; \
                SELECT 1 FROM transfers b JOIN watchlist w ON w.id = b.src WHERE b.dst = t.src + 1
            SELECT src FROM (SELECT b.src, b.dst FROM transfers b WHERE b.src = t.src AND b.id < t.id) GROUP BY src; \
                SELECT src FROM transfers b WHERE b.src = t.src AND b.id < t.id
            SELECT 1 FROM transfers b WHERE b.src = t.dst AND t.amount > 100 * (SELECT count(*) FROM transfers c WHERE c.src = b.dst); \
                SELECT 1 FROM transfers b WHERE b.src = t.dst AND t.amount > 600
            """)
    void aCorrelatedExists(String subquery, String reworded) {
        assertSameRows("SELECT t.id FROM transfers t WHERE EXISTS (%s)", subquery, reworded);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            (SELECT sum(amount) / (SELECT sum(amount) FROM transfers) FROM transfers WHERE src = w.id); \
                (SELECT sum(amount) FROM transfers WHERE src = w.id) / (SELECT sum(amount) FROM transfers)
            (SELECT count(*) + (SELECT count(*) FROM transfers) FROM transfers WHERE src = w.id); \
                (SELECT count(*) FROM transfers WHERE src = w.id) + 300
            (SELECT sum(amount) FROM transfers WHERE src = w.id HAVING sum(amount) > (SELECT 10 * count(*) FROM transfers)); \
                (SELECT sum(amount) FROM transfers WHERE src = w.id HAVING sum(amount) > 3000)
            """)
    void aTotalBesideACorrelatedAggregate(String value, String reworded) {
        assertSameRows("SELECT id, %s FROM watchlist w", value, reworded);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            SELECT id, (SELECT max(a.id) FROM transfers a WHERE a.dst = t.src AND %s) FROM transfers t
            SELECT id FROM transfers t WHERE NOT EXISTS (SELECT 1 FROM transfers a WHERE a.dst = t.src AND %s)
            SELECT t.id, a.id FROM transfers t LEFT JOIN transfers a ON a.dst = t.src AND %s
            """)
    void aNullSafeComparisonWithATotal(String query) {
        assertSameRows(query, "t.id <=> (SELECT count(w.id) FROM watchlist w)", "t.id = 8");
        assertSameRows(query, "(SELECT max(w.id) FROM watchlist w WHERE w.id < 0) <=> nullif(t.id, 8)", "t.id = 8");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            listagg(dst, '>') WITHIN GROUP (ORDER BY id); array_join(sort_array(collect_list((id, dst))).dst, '>')
            listagg(dst) WITHIN GROUP (ORDER BY nullif(channel, 2) DESC NULLS FIRST, id DESC); \
                array_join(sort_array(collect_list((channel, id, dst)), false).dst, '')
            listagg(DISTINCT string(dst), '>') WITHIN GROUP (ORDER BY string(dst) DESC); \
                array_join(sort_array(collect_set(string(dst)), false), '>')
            listagg(DISTINCT dst, '>') WITHIN GROUP (ORDER BY dst DESC); array_join(sort_array(collect_set(dst), false), '>')
            sum(100 DIV dst) FILTER (WHERE dst <> 0); sum(100 DIV nullif(dst, 0))
            """)
    void anAggregateBesideTwoDistinctCounts(String value, String reworded) {
        assertSameRows(
                "SELECT src, %s, count(DISTINCT dst), count(DISTINCT channel) FROM transfers GROUP BY src",
                value, reworded);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            sum(DISTINCT 100 DIV dst) FILTER (WHERE dst <> 0); sum(DISTINCT 100 DIV nullif(dst, 0))
            min(100 / dst) FILTER (WHERE dst <> 0), max(100 / dst) FILTER (WHERE dst > 0); min(100 / nullif(dst, 0)), 100D
            """)
    void aDivisionThatAFilterGuards(String values, String reworded) {
        assertSameRows("SELECT %s FROM transfers", values, reworded);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            dst > (SELECT min(src) FROM transfers);                  dst > 0
            dst IN (SELECT nullif(id, 7) FROM watchlist);            dst % 7 = 0 AND dst > 7
            EXISTS (SELECT 1 FROM watchlist w WHERE w.id = dst);     dst % 7 = 0 AND dst > 0
            (SELECT count(*) FROM watchlist w WHERE w.id = dst) = 1; dst % 7 = 0 AND dst > 0
            """)
    void aDivisionThatAFilterWithASubqueryGuards(String filter, String reworded) {
        for (String groups : List.of("", "GROUP BY src % 2", "GROUP BY ROLLUP (channel)")) {
            assertSameRows(
                    "SELECT %s, count(DISTINCT src) FROM transfers " + groups.replace("%", "%%"),
                    "sum(DISTINCT 100 DIV dst) FILTER (WHERE %s)".formatted(filter),
                    "sum(DISTINCT 100 DIV if(%s, dst, NULL))".formatted(reworded));
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "dst <> 0 AND src / %1$s > 0.9 AND src / %1$s < 1.1",
                "id >= 0 AND dst <> 0 AND src / %1$s > 0.5 AND src / %1$s < 2 AND src / %1$s <> 1",
                "dst = 0 OR src DIV %1$s = 1 OR src DIV %1$s = 3",
                "dst <> 0 AND src / %1$s BETWEEN 0.9 AND 1.1"
            })
    void aRepeatedDivisionThatAnOperandGuards(String condition) {
        for (String value : List.of("%s", "CASE WHEN %s THEN 1 ELSE 2 END", "count_if(%s)")) {
            assertSameRows("SELECT " + value.formatted(condition) + " FROM transfers", "dst", "nullif(dst, 0)");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            SELECT src, src + 0 FROM transfers %s ALL SELECT id, id %%s FROM watchlist
            SELECT src, src %%s FROM transfers %s ALL SELECT id, id + 0 FROM watchlist
            SELECT (SELECT count(*) FROM (SELECT src, src %%1$s FROM transfers %s ALL SELECT id, id %%1$s FROM watchlist))
            """)
    void aSetOperationWithOneColumnTwice(String query) {
        assertSameRows(query.formatted("EXCEPT"), "", "AS again");
        assertSameRows(query.formatted("INTERSECT"), "", "AS again");
    }

    @Test
    void aRandomWithThatReadsAnother() {
        assertSameRows("""
                WITH c AS (SELECT *, %1$s AS r FROM transfers),
                d AS (SELECT a.id, b.src, b.dst, a.r = b.r AS x, %1$s AS r FROM c a JOIN c b USING (id))
                SELECT a.id, b.dst, b.x FROM d a JOIN d b ON a.id = b.id WHERE a.id > 1""", "rand()", "0");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            SELECT src FROM %1$s WHERE id = 1 UNION ALL SELECT dst FROM %1$s UNION ALL SELECT amount FROM %1$s
            SELECT a.src, b.dst FROM %1$s a JOIN %1$s b USING (id)
            SELECT a.src, b.dst, c.amount FROM %1$s a LEFT JOIN %1$s b USING (id) LEFT JOIN %1$s c USING (id)
            SELECT sum(src), (SELECT sum(dst) FROM %1$s) FROM %1$s
            """)
    void aDataFrameWithARandomWithIsReadTwice(String query) {
        var rows =
                "WITH t AS (FROM transfers), c AS (SELECT *, %s AS r FROM t) SELECT * FROM c UNION ALL SELECT * FROM c";
        stock.sql(rows.formatted("0")).createOrReplaceTempView("plain");
        sessions.forEach(session -> session.sql(rows.formatted("rand()")).createOrReplaceTempView("drawn"));
        assertSameRows(query, "drawn", "plain");
    }

    @Test
    void aDataFrameWithARandomWithOverAnotherIsReadTwice() {
        var session = sessions.get(0);
        session.sql("""
                WITH w AS (SELECT id, id % 5 AS g, nullif(id % 4, 3) AS n, pmod(hash(id), 20) AS src, rand() AS r FROM range(40))
                SELECT a.id, a.g, b.n, b.src, a.r = b.r AS same FROM w a JOIN w b ON a.id = b.id""").createOrReplaceTempView("below");
        session.sql("""
                WITH w AS (SELECT *, rand() AS r FROM below)
                SELECT a.id, a.g, b.n, b.src, a.same AND a.r = b.r AS same FROM w a JOIN w b ON a.id = b.id""").createOrReplaceTempView("above");
        var query = "SELECT g FROM above WHERE id < 5 UNION ALL SELECT src FROM above WHERE id > 30";
        var rows = assertDoesNotThrow(() -> session.sql(query).collectAsList());
        assertEquals(14, rows.size());
    }

    @Test
    void eachCopyOfACachedRandomWithReadsTheCache() {
        var drawn = sessions.get(0)
                .sql("WITH c AS (SELECT rand() FROM range(9)) SELECT * FROM c UNION ALL SELECT * FROM c");
        for (var cached : List.of(drawn, drawn.union(drawn).distinct())) {
            cached.cache();
            var leaves = cached.union(cached).queryExecution().withCachedData().collectLeaves();
            cached.unpersist();
            assertEquals(2, leaves.count(leaf -> leaf instanceof InMemoryRelation), leaves::toString);
        }
    }

    @Test
    void theCorrelationWithAConstantIsNull() {
        var none = "CAST(NULL AS DOUBLE)";
        assertSameRows("SELECT count(*), %s AS r FROM transfers", "corr(amount, 1)", none);
        assertSameRows("SELECT id, %s AS r FROM transfers", "corr(src, amount) OVER (PARTITION BY src)", none);
        assertSameRows(
                "SELECT a.src, %s AS r FROM transfers a JOIN transfers b ON b.src = a.dst GROUP BY a.src",
                "corr(a.src, b.amount)", none);
    }

    @ParameterizedTest
    @CsvSource({"AND false, false", "OR true, true"})
    void anExistsWhoseCorrelationIsSimplifiedAway(String rest, String constant) {
        var exists = "EXISTS (SELECT 1 FROM transfers t WHERE t.src = w.id %s)".formatted(rest);
        assertSameRows("SELECT count(*) FROM watchlist w WHERE %s", exists, constant);
        assertSameRows("SELECT count(*) FROM watchlist w JOIN transfers USING (id) WHERE NOT %s", exists, constant);
        assertSameRows("SELECT id, %s FROM watchlist w", exists, constant);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            name BETWEEN 'a' AND 'c'; name >= 'a' AND name <= 'c'
            nullif(name, 'b'); if(name = 'b', NULL, name)
            nullif(nullif(name, 'b'), 'c') = 'a'; if(name IN ('b', 'c'), NULL, name = 'a')
            """)
    void aCollatedOperandBesideALiteral(String value, String reworded) {
        assertSameRows(NAMES, value, reworded);
    }

    @Test
    @KnownIssue(name = "errors-mended-in-later-spark", failsWith = "INTERNAL_ERROR")
    void aCollatedWindowBesideALiteral() {
        assertSameRows(NAMES, "max(name) OVER () = 'e'", "true");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            listagg(dst + amount, '>') WITHIN GROUP (ORDER BY id)
            listagg(sign(id + dst + amount + 1), '>')
            """)
    void aListInAPivot(String list) {
        assertSameRows(
                "SELECT %s",
                "* FROM transfers PIVOT (%s FOR channel IN (1, 9))".formatted(list),
                "src, %s FILTER (WHERE channel = 1), string(NULL) FROM transfers GROUP BY src".formatted(list));
    }

    @Test
    void aNullIndexOfAFunctionThatIdentifierNames() {
        assertSameRows(
                "SELECT id, %s(array('low', 'high'), int(nullif(channel, 0))) FROM transfers",
                "IDENTIFIER('element_at')", "try_element_at");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            CAST(amount / 100 AS DECIMAL(12, 2)); RANGE BETWEEN 0.015 PRECEDING AND 0.035 FOLLOWING
            int(dst); RANGE BETWEEN UNBOUNDED PRECEDING AND 0.5 PRECEDING
            dst; DESC RANGE BETWEEN 1.5D FOLLOWING AND 3.5D FOLLOWING
            """)
    void anOffsetThatIsFinerThanItsKey(String key, String frame) {
        var query = "SELECT id, count(*) OVER (ORDER BY %s " + frame + ") FROM transfers";
        assertSameRows(query, key, "CAST(%s AS DECIMAL(13, 3))".formatted(key));
    }

    @Test
    void butDistinctValuesStillHaveNoOrderByAnotherColumn() {
        var sql = "SELECT * FROM transfers PIVOT (listagg(DISTINCT dst) WITHIN GROUP (ORDER BY id) FOR channel IN (1))";
        var refusal =
                assertThrows(AnalysisException.class, () -> sessions.get(0).sql(sql));
        assertEquals("INVALID_WITHIN_GROUP_EXPRESSION.MISMATCH_WITH_DISTINCT_INPUT", refusal.getCondition());
    }

    private static void assertSameRows(String query, String part, String reworded) {
        var expected = Answer.of(stock.sql(query.formatted(reworded))).sorted();
        assertFalse(expected.rows().isEmpty());
        for (var session : sessions) {
            assertEquals(
                    expected,
                    assertDoesNotThrow(
                            () -> Answer.of(session.sql(query.formatted(part))).sorted()));
        }
    }
}
