package hypercube.spark;

import static hypercube.spark.SmallPayments.assertAgreesWithDuckDb;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import java.sql.SQLException;
import java.util.List;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Groupings in which HAVING, ORDER BY and ROLLUP meet windows, generators and lambdas. */
@Tag("slow")
class GroupedClausesTest {
    private static final String NEVER_NULL =
            "(SELECT coalesce(src, -1) AS a, coalesce(dst, -1) AS b, coalesce(cur, '') AS c, src FROM transfers)";

    private final SparkSession fixed = SmallPayments.addedTo(LocalSpark.session());
    private final SparkSession stock = SmallPayments.addedTo(LocalSpark.stockSession(fixed));

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            count(*) OVER ();                     src HAVING count(*) >= 2
            rank() OVER (ORDER BY sum(amount));   src HAVING src <> 3
            sum(sum(amount)) OVER ();             1 HAVING n > 50
            count(*) OVER ();                     ROLLUP (src) HAVING src IS NOT NULL AND max(id) > 5
            count(*);                             ALL HAVING count(*) >= 2
            grouping(src);                        CUBE (src)
            """)
    void aGeneratorComesAfterHavingAndWindows(String value, String groups) {
        var query = "SELECT src, %s, sum(amount) AS n, " + value + " AS v FROM transfers GROUP BY " + groups;
        var inner = query.formatted("collect_list(dst) AS list");
        for (var call : List.of("explode(%s)", "posexplode_outer(%s) AS (p, d)", "stack(2, size(%s), 7) AS s")) {
            assertSameRows(
                    query.formatted(call.formatted("sort_array(collect_list(dst))")),
                    "SELECT src, %s, n, v FROM (%s)".formatted(call.formatted("sort_array(list)"), inner));
        }
    }

    @ParameterizedTest
    @CsvSource({"AS d, d", "'', col"})
    void havingStillTestsAGeneratedColumn(String alias, String name) {
        var query = "SELECT src, explode(collect_list(dst)) %s FROM transfers GROUP BY src HAVING %s > 1 AND %s";
        assertSameRows(query.formatted(alias, name, "count(*) > 1"), query.formatted(alias, name, "src <= 3"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            ROLLUP (k) ORDER BY grouping(k), k
            1 HAVING COUNT(*) > 0 ORDER BY count(*), abs(src)
            k HAVING count(*) > 0 ORDER BY count(*), ABS(transfers.src)
            """)
    void anOrderThatSparkResolvesStays(String groups) {
        var query = "SELECT abs(src) AS k, count(*) AS n FROM transfers GROUP BY " + groups;
        assertEquals(stock.sql(query).collectAsList(), fixed.sql(query).collectAsList());
    }

    @Test
    void aTestOfTheDateComesBeforeTheWindow() {
        var query =
                "SELECT src, count(*) OVER (), %s FROM transfers GROUP BY src HAVING src > 1 OR current_date IS NULL";
        assertSameRows(query.formatted("explode(array(7))"), query.formatted("7"));
    }

    @ParameterizedTest
    @CsvSource({"1", "1 HAVING count(*) > 1", "ROLLUP (1)", "ALL ORDER BY count(*)"})
    void aGeneratorIsNoKey(String groups) {
        var query = "SELECT explode(array(src, dst)), count(*) FROM transfers GROUP BY " + groups;
        var refusal = assertThrows(CodedException.class, () -> fixed.sql(query));
        assertEquals(ErrorCode.BAD_SQL, refusal.code());
    }

    @Test
    void aKeyMayBeSelectedInTheOtherOrder() {
        var query =
                "SELECT id + 1 BETWEEN 5 AND 30 AND dst > 0 FROM transfers GROUP BY dst > 0 AND id + 1 BETWEEN 5 AND 30";
        assertSameRows(query, query);
    }

    @Test
    void aGeneratorOfConstantsKeepsItsPlace() {
        assertSameRows(
                "SELECT src, explode(array(1, 2)), max(id) FROM transfers GROUP BY src HAVING count(*) > 1",
                "SELECT src, col, max(id) FROM transfers, explode(array(1, 2)) GROUP BY src, col HAVING count(*) > 1");
    }

    @Test
    void generatedRowsAreOrderedByAnAggregate() throws SQLException {
        var query = "SELECT src, %s AS d FROM transfers GROUP BY src ORDER BY count(*) DESC, max(id) DESC, d LIMIT 3";
        assertAgreesWithDuckDb(query.formatted("explode(collect_list(dst))"), query.formatted("unnest(list(dst))"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "src, sum(amount) AS %s FROM transfers GROUP BY src ORDER BY sum(amount) DESC LIMIT 1",
                "src, -min(amount) AS %s FROM transfers GROUP BY 1 HAVING count(*) > 1 ORDER BY max(AMOUNT) + 1 LIMIT 1",
                "src, max(cur) AS %s FROM transfers GROUP BY ROLLUP (src) ORDER BY sum(amount) DESC LIMIT 2",
                "count(*) AS %s FROM transfers GROUP BY src + 1 ORDER BY min(amount) > 10, src + 1 NULLS LAST LIMIT 2",
                "src AS %s FROM transfers GROUP BY src HAVING count(*) > 1 ORDER BY sum(id) LIMIT 1",
                "sum(amount) AS %s FROM transfers ORDER BY sum(amount)",
                "src, rank() OVER (ORDER BY src NULLS LAST) AS %s FROM transfers GROUP BY src ORDER BY sum(id) LIMIT 1"
            })
    void anAggregateInOrderByReadsTheRowsAndNotAResultOfThatName(String query) throws SQLException {
        assertAgreesWithDuckDb("SELECT " + query.formatted("amount"), "SELECT " + query.formatted("other"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"grouping(src) = 0", "grouping(src) + grouping(dst) = 1 AND count(*) > 1 AND src > 1"})
    void havingTestsTheLevelBesideAWindow(String condition) throws SQLException {
        assertAgreesWithDuckDb("SELECT src, rank() OVER (ORDER BY sum(amount)) FROM transfers"
                + " GROUP BY ROLLUP (src, dst) HAVING " + condition);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "transform(array(a), x -> x + 100)",
                "filter(array(a, b), x -> x IS NOT NULL)",
                "transform(array(c), x -> coalesce(x, 'all'))",
                "transform(array(struct(a, b)), x -> x.b + 1)",
                "transform(array(1), x -> exists(array(b + x), y -> y IS NULL))",
                "transform(transform(array(1), x -> b), y -> y + 1)",
                "map_values(transform_values(map(1, b), (k, v) -> v + 1))",
                "aggregate(array_repeat(b, 2), 0, (total, x) -> total + x)",
                "array_sort(array(b, a, 2))",
                "concat(array(a), array(5L))",
                "array_join(array(a, b), '-', 'all')",
                "transform(array(b), x -> x + 1)[0] + count(*) OVER ()"
            })
    void aCollectionHoldsTheNullOfATotal(String value) {
        assertSameRows(
                "WITH g AS (SELECT %s AS v FROM %s GROUP BY CUBE (a, b, c)) FROM g".formatted(value, NEVER_NULL),
                "SELECT %s FROM (SELECT a, b, c FROM %s GROUP BY CUBE (a, b, c))".formatted(value, NEVER_NULL));
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            SELECT a FROM %s GROUP BY ROLLUP (a) HAVING forall(array(a), x -> x IS NOT NULL); SELECT a FROM %s GROUP BY a
            SELECT transform(array(coalesce(src, -1)), x -> x + 1) FROM %s GROUP BY ROLLUP (coalesce(src, -1)); \
                SELECT array(a + 1) FROM %s GROUP BY ROLLUP (a)
            SELECT array(a)[0] FROM %s GROUP BY ROLLUP (array(a)) HAVING count(*) > 1 ORDER BY count(*); \
                SELECT a FROM %s GROUP BY ROLLUP (a) HAVING count(*) > 1
            """)
    void soDoesOneInHavingOrOfAComputedKey(String query, String reworded) {
        assertSameRows(query.formatted(NEVER_NULL), reworded.formatted(NEVER_NULL));
    }

    @Test
    void columnsKeepTheirNames() {
        var query =
                "SELECT a, array(a), filter(array(a), x -> x > 0) AS f, explode(collect_list(b)) FROM " + NEVER_NULL;
        assertEquals(
                List.of(stock.sql(query + " GROUP BY a").columns()),
                List.of(fixed.sql(query + " GROUP BY ROLLUP (a) ORDER BY count(*)")
                        .columns()));
    }

    private void assertSameRows(String query, String inStockSpark) {
        var expected = Answer.of(stock.sql(inStockSpark)).sorted();
        assertFalse(expected.rows().isEmpty());
        assertEquals(expected, Answer.of(fixed.sql(query)).sorted(), query);
    }
}
