package hypercube.gateway.sql;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import java.util.Collection;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.parser.HybridParameterContext;
import org.apache.spark.sql.catalyst.parser.NamedParameterContext;
import org.apache.spark.sql.catalyst.parser.ParameterContext;
import org.apache.spark.sql.catalyst.parser.PositionalParameterContext;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.MapType;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.types.VariantType;

/**
 * Keeps a parameter from being read as SQL. Spark pastes parameters into the statement's text, and escapes neither a
 * struct's field names nor a variant's JSON, which may come from someone else's data.
 */
final class ParameterGuard {
    private ParameterGuard() {}

    static void check(ParameterContext context) {
        if (valuesOf(context).stream().anyMatch(value -> leavesItsQuotes(value, value.dataType()))) {
            throw new CodedException(
                    ErrorCode.BAD_SQL,
                    "A parameter has a quote or a backslash in a field's name or in a variant, which Spark would read"
                            + " as SQL. Pass it as text, and use from_json or parse_json.");
        }
    }

    private static Collection<Expression> valuesOf(ParameterContext context) {
        if (context instanceof NamedParameterContext named) {
            return asJava(named.params()).values();
        } else if (context instanceof PositionalParameterContext positional) {
            return asJava(positional.params());
        }
        return asJava(((HybridParameterContext) context).args());
    }

    /** @param type that of the value, or of a part of it */
    private static boolean leavesItsQuotes(Expression value, DataType type) {
        if (type instanceof ArrayType array) {
            return leavesItsQuotes(value, array.elementType());
        } else if (type instanceof MapType map) {
            return leavesItsQuotes(value, map.keyType()) || leavesItsQuotes(value, map.valueType());
        } else if (type instanceof StructType struct) {
            return Stream.of(struct.fields())
                    .anyMatch(field -> needsEscaping(field.name()) || leavesItsQuotes(value, field.dataType()));
        }
        return type instanceof VariantType && needsEscaping(value.toString());
    }

    private static boolean needsEscaping(String text) {
        return StringUtils.containsAny(text, '\'', '\\');
    }
}
