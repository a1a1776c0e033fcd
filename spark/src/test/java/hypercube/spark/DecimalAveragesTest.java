package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stock Spark averages a decimal of up to 11 digits in doubles, and a longer one exactly. */
@Tag("slow")
class DecimalAveragesTest {
    private static final String AMOUNTS = """
            WITH t AS (SELECT id, id DIV 160 AS g, CAST(pmod(hash(id), 100000) * 0.01 AS DECIMAL(%d, 2)) AS x FROM range(0, 160000, 1, 2))
            """;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT g, avg(x), sum(x) FROM t GROUP BY g",
                "SELECT g, try_avg(x) FILTER (WHERE id >= 0), count(DISTINCT x), avg(DISTINCT x) FROM t GROUP BY g",
                "SELECT DISTINCT g, avg(x) OVER (PARTITION BY g) FROM t",
                "SELECT id, (SELECT avg(x) FROM t WHERE g = r.id) FROM range(1001) r",
                "SELECT g, avg(x) FROM t JOIN range(1000) r ON r.id = g GROUP BY ROLLUP (g)"
            })
    void aShortDecimalHasTheAverageOfALongOne(String query) {
        var fixed = LocalSpark.session();
        var stock = LocalSpark.stockSession(fixed);
        var narrow = AMOUNTS.formatted(11) + query;
        var expected = Answer.of(stock.sql(AMOUNTS.formatted(12) + query)).sorted();
        assertNotEquals(expected, Answer.of(stock.sql(narrow)).sorted());
        assertEquals(expected, Answer.of(fixed.sql(narrow)).sorted());
        assertEquals(
                expected, Answer.of(LocalSpark.mendedSession(fixed).sql(narrow)).sorted());
        assertEquals(stock.sql(narrow).schema(), fixed.sql(narrow).schema());
    }
}
