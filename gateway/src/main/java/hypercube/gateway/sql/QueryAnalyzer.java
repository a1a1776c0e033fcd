package hypercube.gateway.sql;

import hypercube.gateway.CodedFailure;
import hypercube.gateway.internals.SparkInternals;
import hypercube.store.error.CodedException;
import hypercube.store.error.ErrorCode;
import java.util.Comparator;
import java.util.stream.Collectors;
import org.apache.commons.text.similarity.LevenshteinDistance;
import org.apache.spark.sql.AnalysisException;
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
final class QueryAnalyzer {
    private static final int NEAR_NAMES = 3;

    private QueryAnalyzer() {}

    static Dataset<Row> analyse(SparkSession session, String sql) {
        LogicalPlan parsed = parse(session, sql);
        if (parsed.exists(QueryAnalyzer::acts)) {
            throw new CodedException(
                    ErrorCode.BAD_SQL, "This needs one query, such as a SELECT, but was given a command.");
        }
        try {
            return SparkInternals.analyse(session, parsed);
        } catch (Exception failed) {
            if (failed instanceof AnalysisException missing
                    && "TABLE_OR_VIEW_NOT_FOUND".equals(missing.getCondition())) {
                throw noSuchTable(session, missing);
            }
            throw failed;
        }
    }

    /** Spark's own message gives the position of the statement, not of the mistake. */
    private static LogicalPlan parse(SparkSession session, String sql) {
        try {
            return session.sessionState().sqlParser().parsePlan(sql);
        } catch (ParseException malformed) {
            String what = CodedFailure.of(malformed).message().replaceFirst(" \\(line \\d+, position \\d+\\)$", "");
            throw new CodedException(ErrorCode.BAD_SQL, what + position(malformed));
        }
    }

    /** Spark suggests near names for a column, but not for a table. */
    private static CodedException noSuchTable(SparkSession session, AnalysisException missing) {
        String name = missing.getMessageParameters().get("relationName");
        String nearest = session.sql("SHOW TABLES").collectAsList().stream()
                .map(table -> "`" + table.getAs("tableName") + "`")
                .sorted(Comparator.comparing(
                        table -> LevenshteinDistance.getDefaultInstance().apply(table, name)))
                .limit(NEAR_NAMES)
                .collect(Collectors.joining(", "));
        return new CodedException(
                ErrorCode.BAD_SQL,
                "[TABLE_OR_VIEW_NOT_FOUND] There is no table or view %s%s. %s"
                        .formatted(
                                name,
                                position(missing),
                                nearest.isEmpty()
                                        ? "Nothing has been loaded yet."
                                        : "Did you mean one of " + nearest + "?"));
    }

    private static String position(AnalysisException mistake) {
        return mistake.line().isDefined() && mistake.startPosition().isDefined()
                ? "; line %s pos %s"
                        .formatted(mistake.line().get(), mistake.startPosition().get())
                : "";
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
