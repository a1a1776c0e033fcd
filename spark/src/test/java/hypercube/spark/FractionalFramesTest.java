package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.spark.fuzz.Snapshots;
import org.apache.spark.sql.AnalysisException;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A frame has the rows that a join on its bounds finds, also where an offset is finer than the key. */
@Tag("slow")
class FractionalFramesTest {
    private static final String ROWS = """
            SELECT id, id % 2 AS src, int(id / 3) - 5 AS n, CAST(int(id / 3) / 100 AS DECIMAL(12, 2)) AS amount FROM range(40)""";

    private static final String FRAMED = """
            SELECT id, count(*) OVER w AS framed, sum(id) OVER w, max(id) OVER w
            FROM t WINDOW w AS (PARTITION BY src ORDER BY %s RANGE BETWEEN %s)""";

    private static final String JOINED = """
            SELECT a.id, count(b.id) AS framed, sum(b.id), max(b.id) FROM t a LEFT JOIN t b ON a.src = b.src AND %s GROUP BY a.id""";

    private static SparkSession vectors;
    private static SparkSession mended;

    @BeforeAll
    static void layOut() {
        vectors = LocalSpark.session(GroupsInPlaceTest.SETTINGS);
        Snapshots.hold(vectors.sql(ROWS), 2).createOrReplaceTempView("t");
        Hypercube.expect(vectors.sql("SELECT * FROM t a JOIN t b ON a.src = b.src"));
        mended = LocalSpark.mendedSession(vectors);
        mended.sql(ROWS).createOrReplaceTempView("t");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            amount; 0.005 PRECEDING AND 0.005 FOLLOWING;        b.amount = a.amount
            amount; 0.03D PRECEDING AND '0.015' FOLLOWING;      b.amount - a.amount BETWEEN -0.03 AND 0.015
            amount; 0.001 FOLLOWING AND UNBOUNDED FOLLOWING;    b.amount > a.amount
            n;      UNBOUNDED PRECEDING AND 0.5 PRECEDING;      b.n < a.n
            n DESC; 0.5 FOLLOWING AND 2.5 FOLLOWING;            a.n - b.n BETWEEN 0.5 AND 2.5
            n;      CAST(0.5 AS INT) FOLLOWING AND 2 FOLLOWING; b.n - a.n BETWEEN 0 AND 2
            """)
    void hasTheRowsOfTheJoin(String order, String frame, String condition) {
        var plan = assertSameRows(FRAMED.formatted(order, frame), JOINED.formatted(condition));
        assertTrue(plan.contains("VectorPipeline") && !plan.contains("VectorInput"), plan);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            CAST(n AS INTERVAL DAY);  UNBOUNDED PRECEDING AND INTERVAL 36 HOUR PRECEDING;  b.n <= a.n - 1.5
            CAST(n AS INTERVAL YEAR); INTERVAL 18 MONTH FOLLOWING AND UNBOUNDED FOLLOWING; b.n >= a.n + 1.5
            CAST(n AS INTERVAL DAY);  UNBOUNDED PRECEDING AND 2 PRECEDING;                 b.n <= a.n - 2
            make_dt_interval(n);      UNBOUNDED PRECEDING AND 0 PRECEDING;                 b.n <= a.n
            """)
    void theKeyMayBeAnInterval(String order, String frame, String condition) {
        assertSameRows(FRAMED.formatted(order, frame), JOINED.formatted(condition));
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            float(2e7 + 2 * @n); UNBOUNDED PRECEDING AND 1 PRECEDING;   %2$s <= %1$s - 1
            float(1e6 + @amount * 25); 0.24 PRECEDING AND CURRENT ROW;  %2$s BETWEEN %1$s - 0.24 AND %1$s
            float(@n); 1e-9 FOLLOWING AND 2F FOLLOWING;                 %2$s BETWEEN %1$s + 1e-9 AND %1$s + 2
            float(@amount); 0.01F PRECEDING AND CURRENT ROW;            %2$s BETWEEN %1$s - 0.01F AND %1$s
            """)
    void theKeyMayBeAFloat(String key, String frame, String condition) {
        assertSameRows(
                FRAMED.formatted(key.replace("@", ""), frame),
                JOINED.formatted(condition.formatted(key.replace("@", "a."), key.replace("@", "b."))));
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            n;                   INTERVAL 2 HOUR PRECEDING AND CURRENT ROW
            amount;              1 PRECEDING AND INTERVAL 1 YEAR FOLLOWING
            make_dt_interval(n); 2 PRECEDING AND CURRENT ROW
            make_ym_interval(n); CURRENT ROW AND 2 FOLLOWING
            """)
    void aUnitOfTimeIsNotGuessed(String order, String frame) {
        var refusal = assertThrows(AnalysisException.class, () -> mended.sql(FRAMED.formatted(order, frame)));
        assertTrue(refusal.getMessage().contains("a number has no unit of time"), refusal.getMessage());
    }

    @Test
    void aFrameBetweenTwoNeighbouringKeysIsEmpty() {
        assertSameRows(FRAMED.formatted("n", "0.2 FOLLOWING AND 0.7 FOLLOWING"), JOINED.formatted("false"));
    }

    @Test
    void aNullKeyHasItsPeersInThatFrame() {
        assertSameRows(
                FRAMED.formatted("nullif(n, 0)", "0.2 FOLLOWING AND 0.7 FOLLOWING"),
                JOINED.formatted("a.n = 0 AND b.n = 0"));
    }

    @Test
    void aThresholdOnTheCountKeepsTheRightRows() {
        var filtered = "SELECT * FROM (%s) WHERE framed >= 3";
        assertSameRows(
                filtered.formatted(FRAMED.formatted("n", "2.5 PRECEDING AND 0.5 PRECEDING")),
                filtered.formatted(JOINED.formatted("a.n - b.n BETWEEN 0.5 AND 2.5")));
    }

    /** Returns the plan that ran with the vector operators allowed. */
    private static String assertSameRows(String framed, String joined) {
        var expected = Answer.of(mended.sql(joined)).sorted().rows();
        assertEquals(expected, Answer.of(mended.sql(framed)).sorted().rows());
        var inVectors = vectors.sql(framed);
        assertEquals(expected, Answer.of(inVectors).sorted().rows());
        return inVectors.queryExecution().executedPlan().toString().split("== Initial Plan ==")[0];
    }
}
