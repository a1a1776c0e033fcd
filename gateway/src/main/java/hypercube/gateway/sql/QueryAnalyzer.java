package hypercube.gateway.sql;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.CodedFailure;
import hypercube.gateway.access.AnalysedPlanGuard;
import hypercube.gateway.access.StatementGuard;
import hypercube.gateway.access.User;
import hypercube.gateway.access.UserRole;
import hypercube.gateway.internals.SparkInternals;
import hypercube.gateway.query.ServerContext;
import java.util.Comparator;
import java.util.stream.Collectors;
import org.apache.commons.text.similarity.LevenshteinDistance;
import org.apache.spark.sql.AnalysisException;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.catalyst.parser.ParseException;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.classic.Dataset;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.internal.SQLConf;

/** Turns SQL into an analysed query. Spark runs a command as soon as it has analysed one, so those are kept out. */
final class QueryAnalyzer {
    private static final int NEAR_NAMES = 3;

    /** No user can have this name, so no path is theirs to read. */
    private static final User BATCH_AUTHOR = new User("The author of a night's query", UserRole.ANALYST, 0, 0);

    private QueryAnalyzer() {}

    static Dataset<Row> analyse(SparkSession session, String sql) {
        return analyse(session, parse(session, sql));
    }

    /** Whose tables a night's query sees. It is nobody's if none is named, or if there are no users. */
    static String authorOf(ProcedureCall call) {
        return call.serverContext()
                .users()
                .flatMap(any -> call.find("analyst", String.class))
                .orElse("");
    }

    /** A night's files are written by analysts, so on a secure gateway they get none of an operator's rights. */
    static Dataset<Row> analyseForBatch(ProcedureCall call, String author, String sql) {
        if (call.serverContext().users().isEmpty() || !call.user().mayDoAnything()) {
            return analyse(call.session(), sql);
        }
        LogicalPlan parsed = parse(call.session(), sql);
        audited(call, () -> StatementGuard.check(BATCH_AUTHOR, parsed));
        SQLConf withoutHints = call.session().sessionState().conf().clone();
        withoutHints.setConfString(SQLConf.DISABLE_HINTS().key(), "true");
        Dataset<Row> query = SQLConf.withExistingConf(
                withoutHints, () -> GatewayCatalog.readingFor(author, () -> analyse(call.session(), parsed)));
        var guard =
                new AnalysedPlanGuard(BATCH_AUTHOR, author, call.serverContext().pathGuard());
        audited(call, () -> guard.check(query.queryExecution().analyzed()));
        return query;
    }

    private static void audited(ProcedureCall call, Runnable check) {
        try {
            check.run();
        } catch (CodedException refusal) {
            throw call.serverContext()
                    .audit()
                    .refused(call.user().name(), call.procedure().name(), refusal);
        }
    }

    private static Dataset<Row> analyse(SparkSession session, LogicalPlan parsed) {
        ServerContext server = ServerContext.current();
        if (GatewayParser.changeIn(parsed).isPresent()
                && !server.caller(session).mayDoAnything()) {
            User user = server.caller(session);
            throw server.audit().refused(user.name(), "sql", user.forbidden("change a table where a query is wanted"));
        }
        PlanningGuard.requireQuery(parsed);
        try {
            Dataset<Row> query = ResultBinding.settling(() -> SparkInternals.analyse(session, parsed));
            ResultBinding.requireWantedRows(session, query.queryExecution().analyzed());
            return query;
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
}
