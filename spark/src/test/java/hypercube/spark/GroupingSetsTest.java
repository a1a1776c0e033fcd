package hypercube.spark;

import static hypercube.spark.SmallPayments.assertAgreesWithDuckDb;
import static org.apache.spark.sql.functions.grouping;
import static org.apache.spark.sql.functions.sum;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class GroupingSetsTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT src, count(*), sum(amount), min(id), count(coalesce(cur, '')) FROM %s GROUP BY ROLLUP (src)",
                "SELECT src, dst, grouping(src), count(DISTINCT cur) FROM %s GROUP BY CUBE (src, dst)",
                "SELECT count(DISTINCT coalesce(dst, -id, 0)), count(DISTINCT cur), sum(1) FROM %s GROUP BY ROLLUP (src)",
                "SELECT count(*) FILTER (WHERE cur IS NULL) FROM %s GROUP BY GROUPING SETS ((), (src), ())",
                "SELECT count(DISTINCT dst), count(DISTINCT cur), max(60 %% coalesce(amount, 0)) FROM %s GROUP BY CUBE (src)",
                "SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY amount + 1), bool_or(id IS NULL),"
                        + " length(string_agg(DISTINCT coalesce(cur, 'none'), '-')) FROM %s GROUP BY ROLLUP (src)",
                "SELECT src + 1 FROM %s GROUP BY ROLLUP (src + 1)",
                "SELECT src, dst, count(*) FROM %s GROUP BY src, ROLLUP (dst)",
                "SELECT src, count(*) FROM %s GROUP BY ROLLUP (src) HAVING grouping(src) = 0",
                "SELECT (SELECT max(n) FROM (SELECT count(*) AS n FROM %s GROUP BY ROLLUP (src)))",
                "SELECT a.src, count(*) FROM %s a JOIN transfers b ON b.src = a.dst GROUP BY ROLLUP (a.src)"
            })
    void theGrandTotalIsRightWithRowsAndWithout(String query) throws SQLException {
        assertAgreesWithDuckDb(query.formatted("transfers"));
        assertAgreesWithDuckDb(query.formatted("(SELECT * FROM transfers WHERE id < (SELECT min(id) FROM accounts))"));
    }

    @Test
    void aListInTheGrandTotalHasOnlyTheRowsOwnValues() throws SQLException {
        var query =
                "SELECT %s, count(DISTINCT dst + 1), %s(array_agg(coalesce(dst, 0))) FROM transfers GROUP BY ROLLUP (src)";
        assertAgreesWithDuckDb(
                query.formatted("listagg(upper(cur), '-') WITHIN GROUP (ORDER BY upper(cur))", "size"),
                query.formatted("listagg(upper(cur), '-' ORDER BY upper(cur))", "len"));
    }

    @Test
    void theGrandTotalStaysWhereTheOptimiserKnowsThatThereAreNoRows() throws SQLException {
        assertAgreesWithDuckDb("SELECT src, count(*) FROM transfers WHERE false GROUP BY ROLLUP (src)");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ROLLUP (dst) ORDER BY count(DISTINCT dst) DESC, dst LIMIT 1",
                "CUBE (dst, src) ORDER BY sum(dst * amount) DESC NULLS LAST LIMIT 1",
                "ROLLUP (dst) HAVING sum(amount) > 0 ORDER BY count(*) FILTER (WHERE dst > 1) DESC LIMIT 1",
                "ROLLUP (dst) HAVING count(DISTINCT dst) > 1",
                "ROLLUP (dst) HAVING sum(dst + 0.5) > 9"
            })
    void anAggregateOfAKeyReadsTheRowsOwnValues(String groups) throws SQLException {
        assertAgreesWithDuckDb("SELECT dst, sum(amount) FROM transfers GROUP BY " + groups);
    }

    @Test
    void soDoesOneThatADataFrameAddsLater() {
        var totals = SmallPayments.addedTo(LocalSpark.session())
                .table("transfers")
                .rollup("dst")
                .agg(sum("amount"));
        var first = totals.orderBy(sum("dst").desc(), grouping("dst")).limit(1);
        assertEquals(List.of("NULL | 300"), Answer.of(first).rows());
    }
}
