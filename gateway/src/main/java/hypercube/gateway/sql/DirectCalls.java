package hypercube.gateway.sql;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.catalyst.CatalystTypeConverters;
import org.apache.spark.sql.catalyst.expressions.GenericInternalRow;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.connector.catalog.procedures.ProcedureParameter;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;

/** Calls a procedure of this process with no statement, whose parsing and analysis would be a fifth of a night's planning. */
public final class DirectCalls {
    private static final Map<Class<?>, DataType> TYPES = Map.of(
            String.class,
            DataTypes.StringType,
            Boolean.class,
            DataTypes.BooleanType,
            Integer.class,
            DataTypes.IntegerType,
            Long.class,
            DataTypes.LongType);

    private DirectCalls() {}

    /** Empty, with nothing done, unless the arguments are just what the procedure takes. Spark then converts or refuses them. */
    public static Optional<List<Row>> call(SparkSession session, String name, Map<String, ?> arguments) {
        return call(session, name, arguments, NightGrant.NONE);
    }

    static Optional<List<Row>> call(SparkSession session, String name, Map<String, ?> arguments, NightGrant grant) {
        return Optional.ofNullable(GatewayCatalog.PROCEDURES.get(name))
                .flatMap(procedure -> call(session, procedure, arguments, grant));
    }

    static Optional<List<Row>> call(
            SparkSession session, Procedure called, Map<String, ?> arguments, NightGrant grant) {
        return Optional.of(called)
                .filter(procedure -> fits(procedure.parameters(), arguments))
                .map(procedure -> {
                    Object[] values = procedure.parameters().stream()
                            .map(parameter -> CatalystTypeConverters.convertToCatalyst(arguments.get(parameter.name())))
                            .toArray();
                    ProcedureResult result =
                            session.withActive(() -> procedure.answer(new GenericInternalRow(values), grant));
                    var convert = CatalystTypeConverters.createToScalaConverter(result.readSchema());
                    return Stream.of(result.rows())
                            .map(row -> (Row) convert.apply(row))
                            .toList();
                });
    }

    private static boolean fits(List<ProcedureParameter> parameters, Map<String, ?> arguments) {
        return parameters.stream().map(ProcedureParameter::name).toList().containsAll(arguments.keySet())
                && parameters.stream().allMatch(parameter -> fits(parameter, arguments.get(parameter.name())));
    }

    private static boolean fits(ProcedureParameter parameter, Object value) {
        return value == null
                ? parameter.defaultValue() != null
                : parameter.dataType().equals(TYPES.get(value.getClass()));
    }
}
