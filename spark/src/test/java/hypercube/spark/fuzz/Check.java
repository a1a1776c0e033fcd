package hypercube.spark.fuzz;

import hypercube.spark.Answer;
import hypercube.spark.Outcome;
import java.sql.SQLException;
import java.util.List;
import org.apache.spark.sql.SparkSession;

/** How one query is run and judged, which depends on its grammar. The tables and the settings are in place. */
sealed interface Check permits BlockCheck, NestedCheck {
    static Check of(Engines engines, Statement statement) {
        return statement instanceof Query query
                ? new BlockCheck(engines, query)
                : new NestedCheck(engines, (NestedQuery) statement);
    }

    /** Whether the query is valid and small enough to be run. */
    boolean isAffordable();

    /** Queries that differ in some constants, and may share a round with this one. */
    List<String> relatives(Dice dice);

    Answer run(SparkSession session);

    /** Whether a bad row reaches a cast or a remainder when DuckDB follows the query's text. */
    boolean raisesInDuckDb() throws SQLException;

    /** Whether Spark may have stopped reading a block's rows, which then shuffles less than its estimate. */
    boolean mayStopEarly(Outcome outcome);

    /** Judges all but the rows shuffled. */
    Verdict judge(Outcome outcome) throws SQLException;
}
