package hypercube.gateway.access;

import hypercube.core.error.CodedException;
import hypercube.gateway.internals.SparkInternals;
import hypercube.spark.limits.BoundedCall;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.spark.sql.catalyst.FunctionIdentifier;
import org.apache.spark.sql.catalyst.analysis.FunctionRegistry;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.ExpressionInfo;
import org.apache.spark.sql.catalyst.expressions.TimestampAdd;
import org.apache.spark.sql.catalyst.expressions.TimestampDiff;
import scala.jdk.javaapi.CollectionConverters;

/**
 * Takes away the built-in functions that can call code or open files, such as {@code reflect} and {@code from_xml}, and
 * checks the arguments of the rest. It changes the registry itself, for everyone, because there are many ways to spell a
 * call but one way to resolve it.
 *
 * @param refusal makes the error, from what "a secure gateway does not allow"
 */
public record FunctionGuard(Function<String, CodedException> refusal) {
    private static final Set<String> ALLOWED_GROUPS = Set.of("""
            agg_funcs array_funcs binary_funcs bitwise_funcs collection_funcs conditional_funcs conversion_funcs
            csv_funcs datetime_funcs generator_funcs hash_funcs json_funcs lambda_funcs map_funcs math_funcs
            predicate_funcs st_funcs string_funcs struct_funcs url_funcs variant_funcs window_funcs
            """.split("\\s+"));

    private static final Set<String> ALLOWED_OTHERS = Set.of("""
            assert_true bitmap_bit_position bitmap_bucket_number bitmap_count current_catalog current_database
            current_schema current_user hll_sketch_estimate hll_union monotonically_increasing_id raise_error
            session_user spark_partition_id typeof user uuid version
            """.split("\\s+"));

    /** Spark keeps a second registry, which only DataFrames reach. */
    private static final Set<String> ALLOWED_INTERNAL = Set.of("""
            array_binary_search bloom_filter_agg collect_top_k distributed_id distributed_sequence_id ewm null_index
            pandas_covar pandas_kurt pandas_mode pandas_product pandas_skew pandas_stddev pandas_var product
            timestamp_ntz_to_long timestampadd timestampdiff
            """.split("\\s+"));

    /** Options of the JSON and CSV functions. Each names a class, which Spark loads. */
    private static final Set<String> CLASS_OPTIONS = Set.of("compression", "codec");

    /** Must come before the first session, since each starts from a copy of the built-in registry. */
    public void install() {
        guard(
                FunctionRegistry.builtin(),
                info -> ALLOWED_GROUPS.contains(info.getGroup()) || ALLOWED_OTHERS.contains(info.getName()));
        guard(SparkInternals.internalFunctions(), info -> ALLOWED_INTERNAL.contains(info.getName()));
    }

    private void guard(FunctionRegistry registry, Predicate<ExpressionInfo> allowed) {
        for (FunctionIdentifier name : CollectionConverters.asJava(registry.listFunction())) {
            ExpressionInfo info = registry.lookupFunction(name).get();
            var builder = registry.lookupFunctionBuilder(name).get();
            registry.registerFunction(name, info, arguments -> {
                if (!allowed.test(info)) {
                    throw refusal.apply("the function " + name.funcName());
                }
                return checked(builder.apply(arguments));
            });
        }
    }

    private Expression checked(Expression call) {
        if (call instanceof BoundedCall bounded) {
            checked(bounded.child());
        } else if (call instanceof TimestampAdd add) {
            checkUnit(add.unit());
        } else if (call instanceof TimestampDiff difference) {
            checkUnit(difference.unit());
        }
        CollectionConverters.asJava(call.productIterator()).forEachRemaining(part -> {
            if (part instanceof scala.collection.Map<?, ?> options) {
                CollectionConverters.asJava(options).keySet().forEach(this::checkOption);
            }
        });
        return call;
    }

    /** Spark pastes the unit into the Java that it generates, unescaped. */
    private void checkUnit(String unit) {
        if (!unit.matches("[A-Za-z]+")) {
            throw refusal.apply("a unit of time that is not a word");
        }
    }

    private void checkOption(Object name) {
        if (CLASS_OPTIONS.contains(String.valueOf(name).toLowerCase(Locale.ROOT))) {
            throw refusal.apply("the option " + name);
        }
    }
}
