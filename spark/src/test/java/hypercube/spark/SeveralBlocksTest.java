package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.report.QueryEstimate;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A query has one figure from the start. It is its blocks' sum if they are all known by then, and otherwise says that it is a bound. */
@Tag("slow")
class SeveralBlocksTest {
    private static final String PATHS = """
            WITH t AS (SELECT id AS src, id * 7 % 300 AS dst FROM range(300)),
            two AS (SELECT a.src, count(*) AS n FROM t a JOIN t b ON b.src = a.dst GROUP BY a.src),
            back AS (SELECT a.dst, count(*) AS n FROM t a JOIN t b ON b.dst = a.dst GROUP BY a.dst)
            """;

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            alone           | 1 | 1 | SELECT * FROM two
            side by side    | 2 | 1 | SELECT * FROM two UNION ALL SELECT * FROM back
            one feeds one   | 2 | 3 | SELECT * FROM two JOIN t ON t.dst = two.n
            two feed one    | 3 | 4 | SELECT * FROM two JOIN back ON back.dst = two.src
            in a subquery   | 2 | 1 | SELECT *, (SELECT max(n) FROM back) FROM two
            """)
    void theFirstEstimateIsTheWholeQuerys(String name, int blocks, int tellings, String query) {
        var spark = LocalSpark.session();
        var told = new CopyOnWriteArrayList<QueryEstimate>();
        try (var watch = Hypercube.watch(spark, told::add)) {
            spark.sql(PATHS + query).collectAsList();
            var report = watch.report();
            assertEquals(blocks, report.estimate().blocks().size());
            assertTrue(report.estimate().blockRows() <= report.estimate().rows());
            assertEquals(tellings, told.size());
            for (QueryEstimate soFar : told) {
                assertEquals(report.estimate().rows(), soFar.rows(), soFar::text);
                assertEquals(tellings > 1, soFar.isBound(), soFar::text);
            }
        }
    }
}
