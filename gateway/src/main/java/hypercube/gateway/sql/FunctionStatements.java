package hypercube.gateway.sql;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.access.UserRole;
import hypercube.store.TableDraft;
import hypercube.store.catalog.StoredFunction;
import hypercube.store.table.FunctionDefinition;
import hypercube.store.table.TableTraits;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.spark.sql.RowFactory;
import org.apache.spark.sql.catalyst.FunctionIdentifier;
import org.apache.spark.sql.catalyst.analysis.UnresolvedFunctionName;
import org.apache.spark.sql.catalyst.plans.logical.CreateUserDefinedFunction;
import org.apache.spark.sql.catalyst.plans.logical.DescribeFunction;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.types.StructType;
import scala.Option;

/** {@code CREATE FUNCTION} and {@code DESCRIBE FUNCTION}, which Spark carries out only in its own catalog. */
final class FunctionStatements {
    private FunctionStatements() {}

    /** Makes a draft a function, once its definition has proved sound. */
    static void define(SparkSession session, TableDraft draft, CreateUserDefinedFunction statement) {
        String name = draft.name().table();
        if (isSparks(session, name)) {
            throw new CodedException(
                    ErrorCode.BAD_SQL,
                    "%s is a built-in or temporary function, which calls would find first. Choose another name."
                            .formatted(name));
        }
        String body = statement.exprText().isDefined()
                ? statement.exprText().get()
                : (statement.isTableFunc() ? "%s" : "(%s\n)")
                        .formatted(statement.queryText().get());
        String returns = statement.returnTypeText().equalsIgnoreCase("table") ? "" : statement.returnTypeText();
        var definition = new FunctionDefinition(
                textOf(statement.inputParamText()),
                statement.isTableFunc(),
                returns,
                body,
                textOf(statement.comment()));
        StoredFunctionsExtension.callable(session, new StoredFunction(draft.name(), definition))
                .check();
        draft.create(new StructType(), TableTraits.ofFunction(definition));
    }

    /** Empty for any other statement, or function. */
    static Optional<Procedure> description(SparkSession session, LogicalPlan parsed) {
        if (!(parsed instanceof DescribeFunction describe && describe.child() instanceof UnresolvedFunctionName name)) {
            return Optional.empty();
        }
        return Optional.of(asJava(name.multipartIdentifier()))
                .filter(parts -> parts.size() > 1 || !isSparks(session, parts.get(0)))
                .flatMap(parts -> StoredFunctionsExtension.find(session, parts))
                .map(function -> new Procedure(
                        "describe_function", "", UserRole.ANALYST, List.of(), call -> describe(function)));
    }

    private static ProcedureResult describe(StoredFunction function) {
        FunctionDefinition definition = function.definition();
        return ProcedureResult.rows(
                "function_desc STRING",
                Stream.of(
                                "Function: " + function.name(),
                                "Type: " + (definition.givesTable() ? "TABLE" : "SCALAR"),
                                "Input: " + definition.parameters(),
                                "Returns: " + definition.returns(),
                                "Comment: " + definition.comment(),
                                "Body: " + definition.body())
                        .filter(line -> !line.matches("\\w+: "))
                        .map(RowFactory::create)
                        .toList());
    }

    private static boolean isSparks(SparkSession session, String name) {
        var state = session.sessionState();
        return state.functionRegistry().functionExists(new FunctionIdentifier(name))
                || state.tableFunctionRegistry().functionExists(new FunctionIdentifier(name));
    }

    private static String textOf(Option<String> clause) {
        return clause.getOrElse(() -> "");
    }
}
