package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.apache.spark.sql.SparkSession;

/** A few transfers and accounts with NULLs among them, on which the fixes for Spark are compared with DuckDB. */
final class SmallPayments {
    private static final List<String> VIEWS = List.of("""
            CREATE TEMPORARY VIEW transfers AS SELECT * FROM (VALUES
              (1, 1, 2, 10, 'usd'), (2, 2, 3, 20, 'eur'), (3, 3, 1, 30, NULL), (4, 1, 3, 40, 'usd'), (5, 2, 1, 50, 'usd'),
              (6, 3, 2, 60, 'eur'), (7, 4, 1, 70, 'eur'), (8, NULL, 4, 5, 'usd'), (9, 5, NULL, 15, 'gbp')
            ) v(id, src, dst, amount, cur)""", """
            CREATE TEMPORARY VIEW accounts AS SELECT * FROM (VALUES
              (1, 9), (2, 1), (3, 7), (4, 2), (6, NULL), (NULL, 3)) v(id, risk)""");

    private SmallPayments() {}

    static SparkSession addedTo(SparkSession session) {
        VIEWS.forEach(session::sql);
        return session;
    }

    static void assertAgreesWithDuckDb(String query) throws SQLException {
        assertAgreesWithDuckDb(query, query);
    }

    /** With the join and without it. */
    static void assertAgreesWithDuckDb(String query, String inDuckDb) throws SQLException {
        var expected = answerOfDuckDb(inDuckDb);
        for (var isEnabled : List.of(true, false)) {
            var session = addedTo(LocalSpark.session(Map.of("spark.hypercube.enabled", isEnabled)));
            assertEquals(expected, Answer.of(session.sql(query)).sorted(), query);
        }
    }

    private static Answer answerOfDuckDb(String query) throws SQLException {
        try (var duckDb = new DuckDb(1)) {
            for (var view : VIEWS) duckDb.execute(view);
            return duckDb.answer(query).sorted();
        }
    }
}
