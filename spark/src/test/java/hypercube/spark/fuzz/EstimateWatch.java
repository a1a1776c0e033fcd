package hypercube.spark.fuzz;

import hypercube.core.report.QueryEstimate;
import hypercube.core.report.QueryReport;
import hypercube.spark.Hypercube;
import hypercube.spark.fuzz.Verdict.Failed;
import hypercube.spark.query.QueryStats;
import java.util.Objects;
import java.util.Optional;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.execution.SQLExecution;

/**
 * Holds what this thread runs against the first estimate that it is told, whether or not it succeeds. Some {@link Action}s are
 * several SQL executions. Each adds its own first estimate to the figure, and nothing else may raise it.
 */
final class EstimateWatch implements AutoCloseable {
    private final SparkSession session;
    private final QueryStats stats;
    private String execution;
    private QueryEstimate first;
    private Optional<Failed> breach = Optional.empty();

    EstimateWatch(SparkSession session) {
        this.session = session;
        this.stats = Hypercube.watch(session, this::hear);
    }

    QueryReport report() {
        return stats.report();
    }

    /** The first way in which the promise has been broken so far. */
    synchronized Optional<Failed> breach() {
        var report = report();
        var estimate = report.estimate();
        if (first != null) {
            holdFigure(estimate);
            holdRows(report);
        } else if (!estimate.blocks().isEmpty() || !estimate.fallbacks().isEmpty()) {
            require(moved(report) == 0, "no estimate", moved(report) + " rows for\n" + estimate.text());
        }
        return breach;
    }

    @Override
    public void close() {
        stats.close();
    }

    private synchronized void hear(QueryEstimate estimate) {
        var current = session.sparkContext().getLocalProperty(SQLExecution.EXECUTION_ROOT_ID_KEY());
        if (first != null && Objects.equals(current, execution)) {
            holdFigure(estimate);
            return;
        }
        var report = report();
        if (first == null) {
            require(moved(report) == 0, "rows before the estimate", moved(report) + " before\n" + estimate.text());
        } else {
            holdRows(report);
        }
        execution = current;
        first = estimate;
    }

    private void holdFigure(QueryEstimate later) {
        require(
                later.rows() <= first.rows() && later.blockRows() <= first.rows(),
                "unsound first estimate",
                first.text() + "\nand later\n" + later.text());
    }

    private void holdRows(QueryReport report) {
        require(
                report.shuffledRows() <= 1.5 * first.rows()
                        && moved(report) <= 1.5 * (first.rows() + first.rowsAfterJoins()),
                "rows outside the first estimate",
                "%d shuffled and %d other rows after%n%s"
                        .formatted(report.shuffledRows(), report.otherRows(), first.text()));
    }

    private void require(boolean holds, String kind, String detail) {
        if (!holds && breach.isEmpty()) breach = Optional.of(new Failed(kind, detail));
    }

    private static long moved(QueryReport report) {
        return report.shuffledRows() + report.otherRows();
    }
}
