package hypercube.gateway.sql;

import static org.apache.spark.sql.types.DataTypes.IntegerType;
import static org.apache.spark.sql.types.DataTypes.StringType;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.GenericInternalRow;
import org.apache.spark.sql.connector.catalog.procedures.ProcedureParameter;
import org.apache.spark.sql.types.FractionalType;
import org.apache.spark.sql.types.IntegralType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;

/**
 * Keeps Spark from cutting 0.5 down to 0 for a whole-number parameter. Such an argument is passed as text, and converted exactly.
 *
 * @param asText the whole-number parameters that one call gives a decimal or a floating-point number
 */
record WholeArguments(Procedure procedure, List<ProcedureParameter> asText) {
    static WholeArguments of(Procedure procedure, StructType given) {
        List<ProcedureParameter> asText = new ArrayList<>();
        for (int place = 0; place < procedure.parameters().size(); place++) {
            ProcedureParameter parameter = procedure.parameters().get(place);
            for (int at = 0; at < given.size(); at++) {
                StructField argument = given.apply(at);
                boolean isItsOwn = argument.metadata().contains(ProcedureParameter.BY_NAME_METADATA_KEY)
                        ? argument.name().equalsIgnoreCase(parameter.name())
                        : at == place;
                if (isItsOwn
                        && argument.dataType() instanceof FractionalType
                        && parameter.dataType() instanceof IntegralType) {
                    asText.add(parameter);
                }
            }
        }
        return new WholeArguments(procedure, asText);
    }

    ProcedureParameter[] parameters() {
        return procedure.parameters().stream()
                .map(parameter -> asText.contains(parameter) ? textual(parameter) : parameter)
                .toArray(ProcedureParameter[]::new);
    }

    /** The arguments in the procedure's own types. */
    InternalRow converted(InternalRow arguments) {
        Object[] values = new Object[arguments.numFields()];
        for (int place = 0; place < values.length; place++) {
            ProcedureParameter parameter = procedure.parameters().get(place);
            if (!arguments.isNullAt(place)) {
                values[place] = asText.contains(parameter)
                        ? exactly(arguments.getString(place), parameter)
                        : arguments.get(place, parameter.dataType());
            }
        }
        return new GenericInternalRow(values);
    }

    private static ProcedureParameter textual(ProcedureParameter parameter) {
        return parameter.defaultValue() == null
                ? Procedure.required(parameter.name(), StringType)
                : Procedure.optional(parameter.name(), StringType);
    }

    private Object exactly(String number, ProcedureParameter parameter) {
        try {
            var value = new BigDecimal(number);
            return parameter.dataType() == IntegerType
                    ? (Object) value.intValueExact()
                    : (Object) value.longValueExact();
        } catch (ArithmeticException | NumberFormatException inexact) {
            throw new CodedException(
                    ErrorCode.BAD_OPTION,
                    "The argument %s of %s must be a whole number of type %s, not %s."
                            .formatted(
                                    parameter.name(),
                                    procedure.name(),
                                    parameter.dataType().sql(),
                                    number));
        }
    }
}
