package hypercube.gateway.sql;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.spark.logical.BuildDeferredPlans;
import hypercube.spark.logical.DeferredPlan;
import hypercube.spark.logical.TableFunction;
import hypercube.store.catalog.VersionCatalog;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.spark.sql.SparkSessionExtensions;
import org.apache.spark.sql.catalyst.AliasIdentifier;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.plans.logical.SubqueryAlias;
import org.apache.spark.sql.catalyst.trees.TreePattern;
import org.apache.spark.sql.catalyst.util.ArrayData;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.unsafe.types.UTF8String;
import scala.jdk.javaapi.CollectionConverters;

/** The table functions {@code results} and {@code result_changes}, which docs/guide/results.md describes. */
final class ResultFunctions {
    private final String function;
    private final Map<String, Expression> arguments;

    private ResultFunctions(String function, Map<String, Expression> arguments) {
        this.function = function;
        this.arguments = arguments;
    }

    /** @param prepare makes the store ready for a session */
    static void install(SparkSessionExtensions extensions, Consumer<SparkSession> prepare) {
        inject(
                extensions,
                prepare,
                ResultCall.RESULTS,
                List.of("night"),
                "Returns the rows that a query gave in a named night.");
        inject(
                extensions,
                prepare,
                ResultCall.CHANGES,
                List.of("key", "night", "previous"),
                "Returns those rows beside the night before, with `change`: new, continuing or gone.");
        extensions.injectResolutionRule(session -> new BuildDeferredPlans());
        new ResultBinding(prepare).install(extensions);
    }

    private static void inject(
            SparkSessionExtensions extensions,
            Consumer<SparkSession> prepare,
            String name,
            List<String> optional,
            String description) {
        extensions.injectTableFunction(TableFunction.describe(
                name,
                CollectionConverters.asScala(List.of("query")).toSeq(),
                CollectionConverters.asScala(optional).toSeq(),
                description,
                arguments -> new DeferredPlan(() -> {
                    var session = SparkSession.active();
                    prepare.accept(session);
                    ResultCall call = new ResultFunctions(name, CollectionConverters.asJava(arguments)).call();
                    // Messages about columns would show the mark's alias.
                    return new SubqueryAlias(new AliasIdentifier(name), ResultBinding.planOf(call.answer(session)));
                })));
    }

    private ResultCall call() {
        return new ResultCall(
                function,
                text("query").orElseThrow(() -> bad("query", "a query's name in quotes")),
                key().orElse(null),
                text("night").orElse(null),
                text("previous").orElse(null),
                VersionCatalog.enclosingDefinition().map(Object::toString).orElse(null));
    }

    private Optional<String> text(String parameter) {
        return constant(parameter).map(value -> {
            if (!(value instanceof UTF8String)) {
                throw bad(parameter, "a name in quotes");
            }
            return value.toString();
        });
    }

    private Optional<List<String>> key() {
        return constant("key").map(value -> {
            List<Object> names = arguments.get("key").dataType() instanceof ArrayType array
                    ? Stream.of(((ArrayData) value).toObjectArray(array.elementType()))
                            .toList()
                    : List.of(value);
            if (names.isEmpty() || !names.stream().allMatch(UTF8String.class::isInstance)) {
                throw bad("key", "the names of columns, as in array('a', 'b')");
            }
            return names.stream().map(Object::toString).toList();
        });
    }

    /** Empty if the argument is left out or NULL. */
    private Optional<Object> constant(String parameter) {
        Expression argument = arguments.get(parameter);
        if (argument == null) {
            return Optional.empty();
        } else if (!argument.foldable() || argument.containsPattern(TreePattern.CURRENT_LIKE())) {
            throw bad(parameter, "a constant or a parameter");
        }
        return Optional.ofNullable(argument.eval(null));
    }

    private CodedException bad(String parameter, String wanted) {
        return new CodedException(
                ErrorCode.BAD_SQL,
                "[BAD_ARGUMENT] %s cannot use its argument `%s`: give %s, not %s."
                        .formatted(
                                function,
                                parameter,
                                wanted,
                                arguments.get(parameter).sql()));
    }
}
