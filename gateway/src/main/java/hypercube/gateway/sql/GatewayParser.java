package hypercube.gateway.sql;

import hypercube.gateway.access.StatementGuard;
import hypercube.gateway.access.User;
import hypercube.gateway.query.RequestPlanningLimit;
import hypercube.gateway.query.ServerContext;
import hypercube.spark.fixes.PastedParameter;
import hypercube.store.error.CodedException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.spark.sql.catalyst.FunctionIdentifier;
import org.apache.spark.sql.catalyst.TableIdentifier;
import org.apache.spark.sql.catalyst.analysis.NameParameterizedQuery$;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.parser.NamedParameterContext;
import org.apache.spark.sql.catalyst.parser.ParameterContext;
import org.apache.spark.sql.catalyst.parser.ParseException;
import org.apache.spark.sql.catalyst.parser.ParserInterface;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructType;
import scala.collection.immutable.List$;
import scala.collection.immutable.Map;
import scala.collection.immutable.Seq;

/** Spark's own parser, with what it makes checked on its way out, and {@code EXPLAIN ANALYZE} as a call. */
record GatewayParser(SparkSession session, ParserInterface spark) implements ParserInterface {
    private static final Pattern EXPLAIN_ANALYZE = Pattern.compile("(?i)\\s*+EXPLAIN\\s++ANALYZE\\s");
    private static final Pattern CALL = Pattern.compile("(?i)\\s*+CALL\\s");

    @Override
    public LogicalPlan parsePlan(String sql) throws ParseException {
        Matcher explain = EXPLAIN_ANALYZE.matcher(sql);
        return explain.lookingAt()
                ? explainAnalyze(sql.substring(explain.end()))
                : statement(limited().parsePlan(withVariables(sql)));
    }

    /** Spark would print a call's arguments into its text, queries and files' bytes among them, and parse it again. */
    @Override
    public LogicalPlan parsePlanWithParameters(String sql, ParameterContext context) throws ParseException {
        if (context instanceof NamedParameterContext named) {
            if (named.params().isEmpty() && EXPLAIN_ANALYZE.matcher(sql).lookingAt()) {
                return parsePlan(sql);
            }
            if (named.params().nonEmpty() && CALL.matcher(sql).lookingAt()) {
                return NameParameterizedQuery$.MODULE$.apply(parsePlan(sql), named.params());
            }
        }
        ParameterGuard.check(context);
        return statement(limited()
                .parsePlanWithParameters(
                        withVariables(sql), PastedParameter.allIn(PositionalParameters.inOrder(context))));
    }

    @Override
    public LogicalPlan parseQuery(String sql) throws ParseException {
        return checked(limited().parseQuery(withVariables(sql)));
    }

    @Override
    public Expression parseExpression(String sql) throws ParseException {
        return checked(limited().parseExpression(withVariables(sql)));
    }

    @Override
    public TableIdentifier parseTableIdentifier(String sql) throws ParseException {
        return limited().parseTableIdentifier(withVariables(sql));
    }

    @Override
    public FunctionIdentifier parseFunctionIdentifier(String sql) throws ParseException {
        return limited().parseFunctionIdentifier(withVariables(sql));
    }

    /** Our tables are in no database, and {@code catalog.listTables()} has that empty name parsed. */
    @Override
    public Seq<String> parseMultipartIdentifier(String sql) throws ParseException {
        return sql.isEmpty() ? List$.MODULE$.empty() : limited().parseMultipartIdentifier(withVariables(sql));
    }

    @Override
    public StructType parseRoutineParam(String sql) throws ParseException {
        return limited().parseRoutineParam(sql);
    }

    @Override
    public StructType parseTableSchema(String sql) throws ParseException {
        return limited().parseTableSchema(sql);
    }

    @Override
    public DataType parseDataType(String sql) throws ParseException {
        return limited().parseDataType(sql);
    }

    private String withVariables(String sql) {
        return new TextVariables(session).pasteInto(sql);
    }

    private ParserInterface limited() {
        RequestPlanningLimit.watchExecution(session.sparkContext());
        return spark;
    }

    private LogicalPlan explainAnalyze(String query) throws ParseException {
        return NameParameterizedQuery$.MODULE$.apply(
                parsePlan("CALL explain_analyze(:sql)"),
                new Map.Map1<String, Expression>("sql", Literal.create(query, DataTypes.StringType)));
    }

    private LogicalPlan statement(LogicalPlan parsed) {
        PlanningGuard.checkStatement(checked(parsed));
        return parsed;
    }

    private <T> T checked(T parsed) {
        ServerContext serverContext = ServerContext.current();
        User user = serverContext.caller(session);
        try {
            if (!user.mayDoAnything()) {
                StatementGuard.check(user, parsed);
            }
            return parsed;
        } catch (CodedException refusal) {
            throw serverContext.audit().refused(user.name(), "sql", refusal);
        }
    }
}
