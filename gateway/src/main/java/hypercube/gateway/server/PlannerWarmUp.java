package hypercube.gateway.server;

import hypercube.gateway.query.QueryLifecycle;
import java.util.function.BooleanSupplier;
import org.apache.spark.sql.classic.SparkSession;
import org.slf4j.LoggerFactory;

/**
 * Plans made-up joins on a standby, so that Spark's parser, analyser and optimiser are loaded when it takes
 * over. It reads no table and runs no job.
 */
record PlannerWarmUp(SparkSession session, BooleanSupplier isWanted) implements Runnable {
    /** These load the classes. Further rounds cost much more time than they later save. */
    private static final int ROUNDS = 3;

    private static final String VIEW = """
            CREATE TEMP VIEW e AS SELECT id AS a, id * 7 AS b, CAST(id AS DECIMAL(12, 2)) AS d,
                timestamp_seconds(id) AS t, CAST(id AS STRING) AS s FROM range(1000)""";

    private static final String JOIN = """
            WITH f AS (SELECT * FROM e WHERE a <> b AND s <> '%1$d')
            SELECT x.a, count(*), sum(x.d), max(z.t) FROM f x
            JOIN f y ON y.a = x.b AND y.t > x.t AND y.t <= x.t + INTERVAL %1$d DAY AND y.d BETWEEN x.d * 0.9 AND x.d
            JOIN e z ON z.a = y.b AND z.b = x.a AND z.t > y.t AND abs(z.d - y.d) <= %1$d
            LEFT JOIN e w ON w.a = z.a
            WHERE NOT EXISTS (SELECT 1 FROM e WHERE e.a = x.b AND e.s IN ('p', 'q')) AND w.b IS NULL
            GROUP BY x.a""";

    private static final String SCAN = "SELECT a, d * %d, t FROM e WHERE b > 1 AND s <> 'p'";

    void start() {
        var thread = new Thread(() -> QueryLifecycle.onlyPlanning(session.sparkContext(), this), "planner-warm-up");
        thread.setDaemon(true);
        thread.start();
    }

    @Override
    public void run() {
        try {
            session.sql(VIEW);
            for (int round = 1; round <= ROUNDS && isWanted.getAsBoolean(); round++) {
                session.sql(JOIN.formatted(round)).queryExecution().executedPlan();
                session.sql(SCAN.formatted(round)).queryExecution().debug().codegenToSeq();
            }
        } catch (Exception failure) {
            LoggerFactory.getLogger(PlannerWarmUp.class).warn("The planner stays cold", failure);
        }
    }
}
