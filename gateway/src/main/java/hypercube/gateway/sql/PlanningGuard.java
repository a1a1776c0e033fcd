package hypercube.gateway.sql;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.access.ParsedPlanWalker;
import hypercube.gateway.access.RequestWalker;
import hypercube.spark.query.StatementKind;
import java.util.regex.Pattern;
import org.apache.spark.connect.proto.Catalog;
import org.apache.spark.sql.catalyst.analysis.UnresolvedExecuteImmediate;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.execution.command.ExplainCommand;
import org.sparkproject.connect.protobuf.Message;

/**
 * Keeps commands away from whatever promises only a plan or a schema: {@code EXPLAIN}, the procedures that take a
 * query, and Spark Connect's analysis requests. Spark carries out many commands merely by analysing them.
 */
public final class PlanningGuard {
    private static final Pattern READS_CATALOG = Pattern.compile("(CURRENT|LIST|GET|IS)_\\w+|\\w+_EXISTS");
    private static final ThreadLocal<Boolean> IN_ANALYSIS_REQUEST = ThreadLocal.withInitial(() -> false);

    private PlanningGuard() {}

    /** Refuses an analysis request that would change the catalog. Its SQL is checked {@link #during} its handling. */
    public static void checkAnalysisRequest(Message request) {
        RequestWalker.forEachMessage(request, message -> {
            if (message instanceof Catalog catalog
                    && !READS_CATALOG.matcher(catalog.getCatTypeCase().name()).matches()) {
                throw notAQuery();
            }
        });
    }

    /** Handles an analysis request on this thread, whose parser accepts only queries meanwhile. */
    public static void during(Runnable analysisRequest) {
        IN_ANALYSIS_REQUEST.set(true);
        try {
            analysisRequest.run();
        } finally {
            IN_ANALYSIS_REQUEST.remove();
        }
    }

    /** For each statement that is parsed. An {@code EXPLAIN} may stand anywhere in a script. */
    static void checkStatement(LogicalPlan parsed) {
        if (IN_ANALYSIS_REQUEST.get() && !onlyPassesOnItsText(parsed)) {
            requireQuery(parsed);
        }
        ParsedPlanWalker.forEachOperator(parsed, plan -> {
            if (plan instanceof ExplainCommand explain) {
                requireQuery(explain.logicalPlan());
            }
        });
    }

    static void requireQuery(LogicalPlan parsed) {
        if (!StatementKind.isQuery(parsed)) {
            throw notAQuery();
        }
    }

    /** A client asks for the schema of {@code EXECUTE IMMEDIATE 'SELECT ...'}. That text is parsed and checked in turn. */
    private static boolean onlyPassesOnItsText(LogicalPlan parsed) {
        return parsed instanceof UnresolvedExecuteImmediate immediate
                && immediate.targetVariables().isEmpty();
    }

    private static CodedException notAQuery() {
        return new CodedException(
                ErrorCode.BAD_SQL, "This needs one query, such as a SELECT, but was given a command.");
    }
}
