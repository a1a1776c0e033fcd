package hypercube.gateway.sql;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.result.KeptResult;
import hypercube.gateway.result.ResultComparison;
import hypercube.spark.logical.BuildDeferredPlans;
import hypercube.spark.logical.DeferredPlan;
import hypercube.spark.logical.TableFunction;
import hypercube.store.catalog.VersionCatalog;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSessionExtensions;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.trees.TreePattern;
import org.apache.spark.sql.catalyst.util.ArrayData;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.unsafe.types.UTF8String;
import scala.jdk.javaapi.CollectionConverters;
import scala.runtime.BoxedUnit;

/** One call of the table function {@code results} or {@code result_changes}, which docs/guide/results.md describes. */
final class ResultFunctions {
    private interface Body {
        Dataset<Row> rows(ResultFunctions call) throws IOException;
    }

    private final SparkSession session;
    private final String function;
    private final Map<String, Expression> arguments;

    private ResultFunctions(SparkSession session, String function, Map<String, Expression> arguments) {
        this.session = session;
        this.function = function;
        this.arguments = arguments;
    }

    /** @param prepare makes the store ready for a session */
    static void install(SparkSessionExtensions extensions, Consumer<SparkSession> prepare) {
        inject(
                extensions,
                prepare,
                "results",
                List.of("night"),
                "Returns the rows that a query gave in a named night.",
                ResultFunctions::results);
        inject(
                extensions,
                prepare,
                "result_changes",
                List.of("key", "night", "previous"),
                "Returns those rows beside the night before, with `change`: new, continuing or gone.",
                ResultFunctions::changes);
        extensions.injectResolutionRule(session -> new BuildDeferredPlans());
        extensions.injectCheckRule(session -> plan -> {
            requireOneChoiceEach(plan);
            return BoxedUnit.UNIT;
        });
    }

    private static void inject(
            SparkSessionExtensions extensions,
            Consumer<SparkSession> prepare,
            String name,
            List<String> optional,
            String description,
            Body body) {
        extensions.injectTableFunction(TableFunction.describe(
                name,
                CollectionConverters.asScala(List.of("query")).toSeq(),
                CollectionConverters.asScala(optional).toSeq(),
                description,
                arguments -> new DeferredPlan(() -> {
                    var session = SparkSession.active();
                    prepare.accept(session);
                    var call = new ResultFunctions(session, name, CollectionConverters.asJava(arguments));
                    return VersionCatalog.of(session)
                            .store()
                            .onDisk(() -> body.rows(call))
                            .queryExecution()
                            .analyzed();
                })));
    }

    /** Each call looks for itself, and a night may publish between two looks, or between the making of two DataFrames. */
    private static void requireOneChoiceEach(LogicalPlan plan) {
        var runs = new HashMap<List<String>, String>();
        for (KeptResult result : KeptResult.allIn(plan)) {
            String first = runs.putIfAbsent(List.of(result.query(), result.asked()), result.run());
            if (first != null && !first.equals(result.run())) {
                throw new CodedException(
                        ErrorCode.TABLE_CHANGED,
                        "Another result of %s has appeared while this query was being built. Build it again, or name the nights."
                                .formatted(result.query()));
            }
        }
    }

    private Dataset<Row> results() throws IOException {
        return lookup().in(text("night")).result().rows(session);
    }

    private Dataset<Row> changes() throws IOException {
        Optional<List<String>> key = key();
        Optional<String> previous = text("previous");
        ResultLookup lookup = lookup();
        ResultLookup.Found present = lookup.in(text("night"));
        var earlier = previous.isPresent() ? Optional.of(lookup.in(previous)) : lookup.before(present);
        return new ResultComparison(session, present.result(), key).with(earlier.map(ResultLookup.Found::result));
    }

    private ResultLookup lookup() throws IOException {
        return new ResultLookup(session, text("query").orElseThrow(() -> bad("query", "a query's name in quotes")));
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
        if (!argument.foldable() || argument.containsPattern(TreePattern.CURRENT_LIKE())) {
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
