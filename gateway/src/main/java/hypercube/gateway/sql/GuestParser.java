package hypercube.gateway.sql;

import hypercube.spark.runtime.HypercubeSettings;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.spark.sql.catalyst.FunctionIdentifier;
import org.apache.spark.sql.catalyst.TableIdentifier;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.parser.ParameterContext;
import org.apache.spark.sql.catalyst.parser.ParseException;
import org.apache.spark.sql.catalyst.parser.ParserInterface;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.StructType;
import scala.collection.immutable.Seq;

/**
 * On a site's own Spark, only our own statements go to the {@link GatewayParser}. All others stay the site's parser's,
 * and get only the fixes of parameters, variables and comments, and a schema before a table function's name.
 */
record GuestParser(SparkSession session, ParserInterface host) implements ParserInterface {
    private static final Pattern CALL = Pattern.compile("(?i)\\s*+CALL\\s++(?:hypercube\\.)?(\\w++)\\s*+\\(");

    @Override
    public LogicalPlan parsePlan(String sql) throws ParseException {
        return isOurs(sql) ? ours().parsePlan(sql) : QualifiedTableFunctions.parse(mended(sql), host::parsePlan);
    }

    @Override
    public LogicalPlan parsePlanWithParameters(String sql, ParameterContext context) throws ParseException {
        if (isOurs(sql)) {
            return ours().parsePlanWithParameters(sql, context);
        }
        ParameterContext values = mends() ? GatewayParser.pasted(context) : context;
        return QualifiedTableFunctions.parse(mended(sql), text -> host.parsePlanWithParameters(text, values));
    }

    @Override
    public LogicalPlan parseQuery(String sql) throws ParseException {
        return QualifiedTableFunctions.parse(sql, host::parseQuery);
    }

    @Override
    public Expression parseExpression(String sql) throws ParseException {
        return QualifiedTableFunctions.parse(
                mends() ? new TextVariables(session).pasteInto(sql) : sql, host::parseExpression);
    }

    @Override
    public TableIdentifier parseTableIdentifier(String sql) throws ParseException {
        return host.parseTableIdentifier(sql);
    }

    @Override
    public FunctionIdentifier parseFunctionIdentifier(String sql) throws ParseException {
        return host.parseFunctionIdentifier(sql);
    }

    @Override
    public Seq<String> parseMultipartIdentifier(String sql) throws ParseException {
        return host.parseMultipartIdentifier(sql);
    }

    @Override
    public StructType parseRoutineParam(String sql) throws ParseException {
        return host.parseRoutineParam(sql);
    }

    @Override
    public StructType parseTableSchema(String sql) throws ParseException {
        return host.parseTableSchema(sql);
    }

    @Override
    public DataType parseDataType(String sql) throws ParseException {
        return host.parseDataType(sql);
    }

    private String mended(String sql) {
        return mends() ? new TextVariables(session).pasteInto(SetComments.removeFrom(sql)) : sql;
    }

    private boolean mends() {
        return HypercubeSettings.areFixesEnabled(session.sessionState().conf());
    }

    private boolean isOurs(String sql) {
        Matcher call = SqlLexer.afterComments(CALL, sql);
        return call.lookingAt()
                ? GatewayCatalog.PROCEDURES.containsKey(call.group(1).toLowerCase(Locale.ROOT))
                : SqlLexer.afterComments(GatewayParser.EXPLAIN_ANALYZE, sql).lookingAt()
                        || SweepClause.in(sql).isPresent()
                        || SessionParameters.of(session, sql).nonEmpty();
    }

    private ParserInterface ours() {
        GuestDriver.serve(session);
        return new GatewayParser(session, host);
    }
}
