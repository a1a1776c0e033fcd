package hypercube.gateway.sql;

import hypercube.core.error.CodedException;
import hypercube.gateway.access.StatementGuard;
import hypercube.gateway.access.User;
import hypercube.gateway.query.RequestPlanningLimit;
import hypercube.gateway.query.ServerContext;
import hypercube.spark.fixes.PastedParameter;
import hypercube.spark.sweep.Sweep;
import hypercube.store.catalog.VersionCatalog;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.commons.lang3.function.FailableFunction;
import org.apache.spark.sql.catalyst.FunctionIdentifier;
import org.apache.spark.sql.catalyst.TableIdentifier;
import org.apache.spark.sql.catalyst.analysis.NameParameterizedQuery$;
import org.apache.spark.sql.catalyst.analysis.ResolvedProcedure;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.parser.NamedParameterContext;
import org.apache.spark.sql.catalyst.parser.ParameterContext;
import org.apache.spark.sql.catalyst.parser.ParameterHandler;
import org.apache.spark.sql.catalyst.parser.ParseException;
import org.apache.spark.sql.catalyst.parser.ParserInterface;
import org.apache.spark.sql.catalyst.parser.PositionalParameterContext;
import org.apache.spark.sql.catalyst.plans.logical.Call;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.connector.catalog.Identifier;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructType;
import scala.collection.immutable.List$;
import scala.collection.immutable.Map;
import scala.collection.immutable.Seq;

/**
 * Spark's own parser, with what it makes checked on its way out, {@code EXPLAIN ANALYZE} and changes to the store
 * as calls, a {@link SinceClause} and a {@link SweepClause}.
 */
record GatewayParser(SparkSession session, ParserInterface spark) implements ParserInterface {
    static final Pattern EXPLAIN_ANALYZE = Pattern.compile("(?i)\\s*+EXPLAIN\\s++ANALYZE\\s");
    private static final Pattern CALL = Pattern.compile("(?i)\\s*+CALL\\s");

    /** Empty unless the statement changes a table or a view of the store. */
    static Optional<ChangeStatement> changeIn(LogicalPlan parsed) {
        if (parsed instanceof Call call
                && call.procedure() instanceof ResolvedProcedure resolved
                && resolved.procedure() instanceof Procedure procedure
                && procedure.body() instanceof ChangeProcedures.CarryOut body) {
            return Optional.of(body.statement());
        }
        return Optional.empty();
    }

    @Override
    public LogicalPlan parsePlan(String sql) throws ParseException {
        Matcher explain = SqlLexer.afterComments(EXPLAIN_ANALYZE, sql);
        if (explain.lookingAt()) {
            return explainAnalyze(sql.substring(explain.end()));
        }
        Map<String, Expression> parameters = SessionParameters.of(session, sql);
        Optional<SweepClause> sweep = SweepClause.in(sql);
        if (sweep.isPresent()) {
            return swept(sweep.get(), parameters);
        }
        if (parameters.isEmpty()) {
            return plain(sql);
        }
        return SqlLexer.afterComments(CALL, sql).lookingAt()
                ? callWith(sql, parameters)
                : statement(sql, text -> limited().parsePlan(substituted(text, new NamedParameterContext(parameters))));
    }

    /** Spark would print a call's arguments into its text, queries and files' bytes among them, and parse it again. */
    @Override
    public LogicalPlan parsePlanWithParameters(String sql, ParameterContext context) throws ParseException {
        // PySpark without Connect sends an empty list where there are no parameters.
        if (context instanceof PositionalParameterContext list && list.params().isEmpty()) {
            return parsePlan(sql);
        }
        if (context instanceof NamedParameterContext named) {
            Optional<SweepClause> sweep = SweepClause.in(sql);
            if (sweep.isPresent()) {
                return named.params().isEmpty()
                        ? parsePlan(sql)
                        : swept(sweep.get(), ((NamedParameterContext) pasted(named)).params());
            }
            if (named.params().isEmpty()
                    && (SqlLexer.afterComments(EXPLAIN_ANALYZE, sql).lookingAt()
                            || SessionParameters.of(session, sql).nonEmpty())) {
                return parsePlan(sql);
            }
            if (named.params().nonEmpty() && SqlLexer.afterComments(CALL, sql).lookingAt()) {
                return callWith(sql, named.params());
            }
        }
        ParameterContext pasted = pasted(context);
        Matcher explain = SqlLexer.afterComments(EXPLAIN_ANALYZE, sql);
        if (explain.lookingAt()) {
            return explainAnalyze(withParameters(sql.substring(explain.end()), pasted));
        }
        return statement(sql, text -> limited().parsePlanWithParameters(text, pasted));
    }

    /** The values in a form that keeps their meaning when Spark pastes them into the text. */
    static ParameterContext pasted(ParameterContext context) {
        ParameterGuard.check(context);
        return PastedParameter.allIn(PositionalParameters.inOrder(context));
    }

    @Override
    public LogicalPlan parseQuery(String sql) throws ParseException {
        return checked(QualifiedTableFunctions.parse(withVariables(sql), limited()::parseQuery));
    }

    @Override
    public Expression parseExpression(String sql) throws ParseException {
        return checked(QualifiedTableFunctions.parse(withVariables(sql), limited()::parseExpression));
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
        return limited().parseRoutineParam(NestingGuard.checked(sql));
    }

    @Override
    public StructType parseTableSchema(String sql) throws ParseException {
        return limited().parseTableSchema(NestingGuard.checked(sql));
    }

    @Override
    public DataType parseDataType(String sql) throws ParseException {
        return limited().parseDataType(NestingGuard.checked(sql));
    }

    /** @param others the parameters that are not swept, ready to be pasted */
    private LogicalPlan swept(SweepClause sweep, Map<String, Expression> others) throws ParseException {
        LogicalPlan values = parseQuery(sweep.values());
        return session.withActive(() -> Sweep.of(sweep.values(), values, row -> {
            var all = new NamedParameterContext(Map.from(others.toList().appendedAll(row.toList())));
            try {
                LogicalPlan query = statement(sweep.query(), text -> limited().parsePlan(substituted(text, all)));
                PlanningGuard.requireQuery(query);
                return query;
            } catch (ParseException malformed) {
                throw ExceptionUtils.asRuntimeException(malformed);
            }
        }));
    }

    private String withVariables(String sql) {
        return NestingGuard.checked(new TextVariables(session).pasteInto(sql));
    }

    /** Spark finds the markers with its own grammar, which has no {@link SinceClause}. */
    private String withParameters(String query, ParameterContext values) {
        return SinceClause.in(query)
                .map(since -> new SinceClause(since.version(), substituted(since.query(), values)).text())
                .orElseGet(() -> substituted(query, values));
    }

    private String substituted(String query, ParameterContext values) {
        RequestPlanningLimit.watchExecution(session.sparkContext());
        return ParameterHandler.substituteParameters(withVariables(query), values)
                ._1();
    }

    private ParserInterface limited() {
        RequestPlanningLimit.watchExecution(session.sparkContext());
        return spark;
    }

    private LogicalPlan explainAnalyze(String query) throws ParseException {
        return callWith(
                "CALL explain_analyze(:sql)",
                new Map.Map1<String, Expression>("sql", Literal.create(query, DataTypes.StringType)));
    }

    private LogicalPlan callWith(String call, Map<String, Expression> parameters) throws ParseException {
        return NameParameterizedQuery$.MODULE$.apply(plain(call), parameters);
    }

    private LogicalPlan plain(String sql) throws ParseException {
        return statement(sql, limited()::parsePlan);
    }

    private LogicalPlan statement(String sql, FailableFunction<String, LogicalPlan, ParseException> parser)
            throws ParseException {
        Optional<SinceClause> since = SinceClause.in(sql);
        LogicalPlan parsed = QualifiedTableFunctions.parse(
                withVariables(since.map(SinceClause::query).orElseGet(() -> SetComments.removeFrom(sql))), parser);
        Optional<Procedure> listing = ExtendedTableListing.of(session, parsed);
        if (listing.isPresent() && since.isEmpty()) {
            return callOf(listing.get());
        }
        Optional<ChangeStatement> change = ChangeStatement.of(session, sql, parsed);
        RequestKeys.refuseRepeatThatIgnoresKey(session, parsed, change.isPresent());
        PlanningGuard.checkStatement(
                checked(parsed, change.isPresent() ? StatementGuard::checkChange : StatementGuard::check));
        return since.map(clause -> clause.around(parsed, session))
                .or(() -> change.map(ChangeProcedures::carryingOut)
                        .or(() -> ViewListing.of(session, parsed))
                        .or(() -> FunctionStatements.description(session, parsed))
                        .map(this::callOf))
                .or(() -> TemporaryViewDrop.of(session, parsed))
                .orElse(parsed);
    }

    private LogicalPlan callOf(Procedure procedure) {
        var name = Identifier.of(new String[0], procedure.name());
        return new Call(
                new ResolvedProcedure((GatewayCatalog) VersionCatalog.of(session), name, procedure),
                List$.MODULE$.empty(),
                true);
    }

    private <T> T checked(T parsed) {
        return checked(parsed, StatementGuard::check);
    }

    private <T> T checked(T parsed, BiConsumer<User, Object> guard) {
        ServerContext serverContext = ServerContext.current();
        User user = serverContext.caller(session);
        try {
            if (!user.mayDoAnything()) {
                guard.accept(user, parsed);
            }
            return parsed;
        } catch (CodedException refusal) {
            throw serverContext.audit().refused(user.name(), "sql", refusal);
        }
    }
}
