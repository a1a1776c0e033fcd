package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.spark.fuzz.Snapshots;
import java.util.Map;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A frame has the rows that a join on its bounds finds, also where a later row has an earlier bound. */
@Tag("slow")
class IntervalFramesTest {
    /** The times crowd around the ends of months, a leap day, and the nights on which New York's clocks change. */
    private static final String ROWS = """
            SELECT id, id % 2 AS src, nullif(pmod(hash(id), 50), 7) AS amount, timestampadd(SECOND, unix_seconds(ts), TIMESTAMP_NTZ '1970-01-01') AS wall, ts FROM (
              SELECT id, timestamp_seconds(unix_seconds(timestamp(element_at(array(
                '2023-02-27', '2024-01-28', '2024-02-27', '2024-03-08', '2024-03-28', '2024-04-28', '2024-11-01', '2025-02-27'),
                1 + int(id / 2 % 8)))) + int(id / 16) * 2900 + id % 7) AS ts
              FROM range(1600))""";

    private static final String FRAMED = """
            SELECT id, count(*) OVER w, count(amount) OVER w, sum(amount) OVER w, sum(double(amount)) OVER w,
              min(hash(id)) OVER w, max(hash(id)) OVER w, first(amount) IGNORE NULLS OVER w, last(amount) IGNORE NULLS OVER w
            FROM t WINDOW w AS (PARTITION BY src ORDER BY %s RANGE BETWEEN %s)""";

    private static final String JOINED = """
            SELECT a.id, count(b.id), count(b.amount), sum(b.amount), sum(double(b.amount)),
              min(hash(b.id)) FILTER (WHERE b.id >= 0), max(hash(b.id)) FILTER (WHERE b.id >= 0),
              %1$s_by(b.amount, b.ts) FILTER (WHERE b.amount >= 0), %2$s_by(b.amount, b.ts) FILTER (WHERE b.amount >= 0)
            FROM t a LEFT JOIN t b ON a.src = b.src AND %3$s GROUP BY a.id""";

    private static SparkSession vectors;
    private static SparkSession mended;
    private static SparkSession stock;

    @BeforeAll
    static void layOut() {
        vectors = LocalSpark.session(GroupsInPlaceTest.SETTINGS);
        mended = LocalSpark.mendedSession(vectors);
        stock = LocalSpark.stockSession(vectors);
        for (var session : new SparkSession[] {vectors, mended, stock}) {
            Map.of("spark.sql.session.timeZone", "America/New_York", "spark.sql.shuffle.partitions", "2")
                    .forEach(session.conf()::set);
            session.sql(ROWS).createOrReplaceTempView("t");
        }
        Snapshots.hold(vectors.sql(ROWS), 2).createOrReplaceTempView("t");
        Hypercube.expect(vectors.sql("SELECT * FROM t a JOIN t b ON a.src = b.src"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            ts;      INTERVAL 1 MONTH PRECEDING AND CURRENT ROW;                b.ts BETWEEN a.ts - INTERVAL 1 MONTH AND a.ts
            ts;      CURRENT ROW AND INTERVAL 1 MONTH FOLLOWING;                b.ts BETWEEN a.ts AND a.ts + INTERVAL 1 MONTH
            ts;      INTERVAL 2 MONTH PRECEDING AND INTERVAL 1 MONTH PRECEDING; b.ts BETWEEN a.ts - INTERVAL 2 MONTH AND a.ts - INTERVAL 1 MONTH
            ts;      UNBOUNDED PRECEDING AND INTERVAL 1 MONTH PRECEDING;        b.ts <= a.ts - INTERVAL 1 MONTH
            ts;      INTERVAL 1 YEAR FOLLOWING AND UNBOUNDED FOLLOWING;         b.ts >= a.ts + INTERVAL 1 YEAR
            ts DESC; INTERVAL 1 MONTH PRECEDING AND INTERVAL 1 MONTH FOLLOWING; b.ts BETWEEN a.ts - INTERVAL 1 MONTH AND a.ts + INTERVAL 1 MONTH
            wall;    UNBOUNDED PRECEDING AND INTERVAL 1 YEAR PRECEDING;         b.wall <= a.wall - INTERVAL 1 YEAR
            ts;      INTERVAL 1 DAY PRECEDING AND CURRENT ROW;                  b.ts BETWEEN a.ts - INTERVAL 1 DAY AND a.ts
            ts;      INTERVAL 24 HOUR PRECEDING AND UNBOUNDED FOLLOWING;        b.ts >= a.ts - INTERVAL 24 HOUR
            """)
    void hasTheRowsOfTheJoin(String order, String frame, String condition) {
        boolean isDescending = order.endsWith("DESC");
        var joined = JOINED.formatted(isDescending ? "max" : "min", isDescending ? "min" : "max", condition);
        var expected = Answer.of(stock.sql(joined)).sorted();
        var query = FRAMED.formatted(order, frame);

        assertNotEquals(expected, Answer.of(stock.sql(query)).sorted());
        assertEquals("", differences(Answer.of(mended.sql(query)), expected));
        var inVectors = vectors.sql(query);
        assertEquals("", differences(Answer.of(inVectors), expected));
        var plan = inVectors.queryExecution().executedPlan().toString().split("== Initial Plan ==")[0];
        assertTrue(plan.contains("VectorPipeline") && !plan.contains("VectorInput"), plan);
    }

    private static String differences(Answer given, Answer expected) {
        return given.sorted().equals(expected) ? "" : given.against(expected);
    }
}
