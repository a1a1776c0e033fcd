package hypercube.gateway.sql;

import hypercube.store.error.CodedException;
import hypercube.store.error.ErrorCode;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.catalyst.analysis.PlanWithUnresolvedIdentifier;
import org.apache.spark.sql.catalyst.analysis.UnresolvedExecuteImmediate;
import org.apache.spark.sql.catalyst.parser.ParseException;
import org.apache.spark.sql.catalyst.plans.logical.Command;
import org.apache.spark.sql.catalyst.plans.logical.CompoundBody;
import org.apache.spark.sql.catalyst.plans.logical.ExecutableDuringAnalysis;
import org.apache.spark.sql.catalyst.plans.logical.InsertIntoDir;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.ParsedStatement;
import org.apache.spark.sql.classic.Dataset;
import org.apache.spark.sql.classic.SparkSession;

/** Turns SQL into an analysed query. Spark runs a command as soon as it has analysed one, so those are kept out. */
final class QueryText {
    private QueryText() {}

    static Dataset<Row> analyse(SparkSession session, String sql) throws ParseException {
        LogicalPlan parsed = session.sessionState().sqlParser().parsePlan(sql);
        if (parsed.exists(QueryText::acts)) {
            throw new CodedException(
                    ErrorCode.BAD_SQL, "This needs one query, such as a SELECT, but was given a command.");
        }
        return Dataset.ofRows(session, parsed);
    }

    private static boolean acts(LogicalPlan plan) {
        return plan instanceof Command
                || plan instanceof ParsedStatement
                || plan instanceof InsertIntoDir
                || plan instanceof CompoundBody
                || plan instanceof ExecutableDuringAnalysis
                || plan instanceof UnresolvedExecuteImmediate
                || plan instanceof PlanWithUnresolvedIdentifier late
                        && late.children().nonEmpty();
    }
}
