package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.spark.query.QueryStats;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.apache.spark.sql.SparkSession;

/**
 * The first estimate that a query was told, and what it then moved.
 *
 * @param rows 0 if it was told none
 * @param layoutRows what it had been told of a layout's rows by then
 */
record FirstEstimate(long rows, long layoutRows, Outcome outcome) {
    static final String BROKEN = "over 1.5 times the first estimate";

    /** @param fault strikes when the first estimate is told */
    static FirstEstimate of(SparkSession spark, String sql, Runnable fault) {
        return of(spark, () -> Answer.of(spark.sql(sql)), fault);
    }

    /** The program must give what it gives without the engine. */
    static FirstEstimate ofProgram(SparkSession spark, Supplier<Long> program) {
        Supplier<Answer> answer = () -> new Answer(List.of(program.get().toString()));
        var run = of(spark, answer, () -> {});
        run.outcome.assertAnswer(Outcome.withoutEngine(spark, answer));
        return run;
    }

    private static FirstEstimate of(SparkSession spark, Supplier<Answer> query, Runnable fault) {
        var stats = new AtomicReference<QueryStats>();
        var rows = new AtomicLong(-1);
        var layoutRows = new AtomicLong();
        stats.set(Hypercube.watch(spark, estimate -> {
            if (rows.compareAndSet(-1, estimate.rows())) {
                stats.get().reduction().layout().ifPresent(layout -> layoutRows.set(layout.rows()));
                fault.run();
            }
        }));
        try (var watch = stats.get()) {
            var outcome = new Outcome(query.get(), watch.report());
            return new FirstEstimate(Math.max(0, rows.get()), layoutRows.get(), outcome);
        }
    }

    /** A layout's rows are left aside. */
    void assertKept() {
        var report = outcome.report();
        assertTrue(
                report.shuffledRows() + report.otherRows() <= 1.5 * rows,
                "%,d shuffled and %,d other rows are %s, %,d"
                        .formatted(report.shuffledRows(), report.otherRows(), BROKEN, rows));
    }
}
