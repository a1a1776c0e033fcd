package hypercube.gateway.access;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import hypercube.core.error.CodedException;
import java.util.function.Function;
import org.apache.spark.sql.catalyst.expressions.CsvToStructs;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.JsonToStructs;
import org.apache.spark.sql.catalyst.expressions.SubqueryExpression;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.MapType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.types.UserDefinedType;

/**
 * Refuses a schema that carries code. A user-defined type names a class, which whoever reads it loads, a Python client
 * included; and a column's default is SQL that executors evaluate, beyond the reach of {@link FunctionGuard}.
 *
 * <p>Schemas come from requests, from strings and from files' footers, so this looks at the analysed plan. It does so
 * for everyone, since an operator may read a file that an analyst wrote.
 *
 * @param refusal makes the error, from what "a secure gateway does not allow"
 */
public record TypeGuard(Function<String, CodedException> refusal) {
    public void check(LogicalPlan analysed) {
        check(analysed.schema());
        asJava(analysed.expressions()).forEach(this::check);
        asJava(analysed.children()).forEach(this::check);
    }

    private void check(Expression expression) {
        if (expression instanceof SubqueryExpression subquery) {
            check(subquery.plan());
        } else if (expression instanceof JsonToStructs || expression instanceof CsvToStructs) {
            check(expression.dataType());
        }
        asJava(expression.children()).forEach(this::check);
    }

    private void check(DataType type) {
        if (type instanceof UserDefinedType) {
            throw refusal.apply("user-defined types");
        } else if (type instanceof ArrayType array) {
            check(array.elementType());
        } else if (type instanceof MapType map) {
            check(map.keyType());
            check(map.valueType());
        } else if (type instanceof StructType struct) {
            for (StructField field : struct.fields()) {
                if (field.hasExistenceDefaultValue()) {
                    throw refusal.apply("a default value in a schema");
                }
                check(field.dataType());
            }
        }
    }
}
