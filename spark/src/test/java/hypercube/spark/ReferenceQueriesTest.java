package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertAll;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The 13 reference queries give DuckDB's answer in one round, and ship what EXPLAIN said that they would. */
@Tag("slow")
class ReferenceQueriesTest {
    @ParameterizedTest(name = "{0}")
    @MethodSource("hypercube.spark.Tidemark#queryNames")
    void matchesDuckDbOnAnyNumberOfWorkers(String name) throws Exception {
        var sql = Tidemark.query(name);
        var expected = Tidemark.duckDbAnswer(sql);
        assertFalse(expected.rows().isEmpty());
        assertAll(Stream.of(1, 7, 64, 2000).map(workers -> () -> check(sql, workers, expected)));
    }

    private static void check(String sql, int workers, Answer expected) throws IOException {
        var spark = Tidemark.session(Map.of("spark.hypercube.workers", workers));
        var outcome = Outcome.of(spark, sql).assertAnswer(expected).assertOneRound();
        var estimate = outcome.report().estimate();
        assertTrue(outcome.figure("cells") <= workers, estimate::text);
        assertEquals(Hypercube.explain(spark.sql(sql)).rows(), estimate.rows(), "explain and query agree");
    }
}
