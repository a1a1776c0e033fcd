package hypercube.gateway.access;

import hypercube.store.error.CodedException;
import hypercube.store.error.ErrorCode;
import java.util.Set;
import org.apache.spark.sql.catalyst.FunctionIdentifier;
import org.apache.spark.sql.catalyst.analysis.FunctionRegistry;
import org.apache.spark.sql.catalyst.expressions.ExpressionInfo;
import scala.jdk.javaapi.CollectionConverters;

/**
 * Takes away the built-in functions that can call code or open files, such as {@code reflect} and {@code from_xml}.
 * They go from the registry itself, for everyone, because there are many ways to spell a call but one way to resolve it.
 */
public final class FunctionGuard {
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

    private FunctionGuard() {}

    /** Must come before the first session, since each starts from a copy of the built-in registry. */
    public static void install() {
        FunctionRegistry registry = FunctionRegistry.builtin();
        for (FunctionIdentifier name : CollectionConverters.asJava(registry.listFunction())) {
            ExpressionInfo info = registry.lookupFunction(name).get();
            if (!ALLOWED_GROUPS.contains(info.getGroup()) && !ALLOWED_OTHERS.contains(name.funcName())) {
                registry.registerFunction(name, info, arguments -> {
                    throw new CodedException(
                            ErrorCode.FORBIDDEN,
                            "A secure gateway does not have the function " + name.funcName() + ".");
                });
            }
        }
    }
}
