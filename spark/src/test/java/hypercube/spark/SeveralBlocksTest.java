package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;

import hypercube.core.report.QueryEstimate;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A query's estimate comes block by block, and must not pass for the whole before it is. */
@Tag("slow")
class SeveralBlocksTest {
    private static final String PATHS = """
            WITH t AS (SELECT id AS src, id * 7 % 300 AS dst FROM range(300)),
            two AS (SELECT a.src, count(*) AS n FROM t a JOIN t b ON b.src = a.dst GROUP BY a.src),
            back AS (SELECT a.dst, count(*) AS n FROM t a JOIN t b ON b.dst = a.dst GROUP BY a.dst)
            """;

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            alone           | 1 | SELECT * FROM two
            side by side    | 2 | SELECT * FROM two UNION ALL SELECT * FROM back
            one feeds one   | 2 | SELECT * FROM two JOIN t ON t.dst = two.n
            two feed one    | 3 | SELECT * FROM two JOIN back ON back.dst = two.src
            in a subquery   | 2 | SELECT *, (SELECT max(n) FROM back) FROM two
            """)
    void anEstimateSaysWhetherMoreBlocksFollow(String name, int blocks, String query) {
        var spark = LocalSpark.session();
        var told = new CopyOnWriteArrayList<QueryEstimate>();
        try (var watch = Hypercube.watch(spark, told::add)) {
            spark.sql(PATHS + query).collectAsList();
            assertEquals(List.of(), watch.report().estimate().leftOut());
        }

        assertEquals(blocks, told.size());
        for (QueryEstimate soFar : told) {
            assertEquals(soFar.blocks().size() == blocks, soFar.leftOut().isEmpty(), soFar::text);
        }
    }
}
