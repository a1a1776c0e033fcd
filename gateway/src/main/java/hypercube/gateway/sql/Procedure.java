package hypercube.gateway.sql;

import hypercube.core.error.CodedException;
import hypercube.gateway.CodedFailure;
import hypercube.gateway.access.UserRole;
import hypercube.gateway.query.ServerContext;
import java.util.Iterator;
import java.util.List;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.connector.catalog.procedures.BoundProcedure;
import org.apache.spark.sql.connector.catalog.procedures.ProcedureParameter;
import org.apache.spark.sql.connector.catalog.procedures.UnboundProcedure;
import org.apache.spark.sql.connector.expressions.LiteralValue;
import org.apache.spark.sql.connector.read.Scan;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.StructType;

/**
 * One thing that {@code CALL} can do. Whatever its body throws reaches the client as a coded error.
 *
 * @param role the least role that may call it
 */
record Procedure(String name, String description, UserRole role, List<ProcedureParameter> parameters, Body body)
        implements UnboundProcedure {

    interface Body {
        ProcedureResult answer(ProcedureCall call) throws Exception;
    }

    static ProcedureParameter required(String name, DataType type) {
        return ProcedureParameter.in(name, type).build();
    }

    static ProcedureParameter optional(String name, DataType type) {
        return ProcedureParameter.in(name, type)
                .defaultValue(new LiteralValue<>(null, type))
                .build();
    }

    @Override
    public BoundProcedure bind(StructType inputType) {
        return new Bound(this, WholeArguments.of(this, inputType));
    }

    ProcedureResult answer(InternalRow arguments, NightGrant grant) {
        ServerContext serverContext = ServerContext.current();
        var session = SparkSession.active();
        var call = new ProcedureCall(serverContext, session, serverContext.caller(session), this, arguments, grant);
        serverContext.requireToken(call.user(), name);
        if (role == UserRole.OPERATOR && !call.user().mayDoAnything()) {
            throw serverContext
                    .audit()
                    .refused(call.user().name(), name, call.user().forbidden("call " + name));
        }
        try {
            serverContext.contact().failIfCutOff();
            return body.answer(call);
        } catch (Throwable e) {
            // Spark answers an Error, such as a stack overflow, with the status of a broken connection.
            throw e instanceof CodedException coded
                    ? coded
                    : CodedFailure.of(e, session.sparkContext()).exception(e);
        }
    }

    private record Bound(Procedure procedure, WholeArguments whole) implements BoundProcedure {
        @Override
        public String name() {
            return procedure.name;
        }

        @Override
        public String description() {
            return procedure.description;
        }

        @Override
        public ProcedureParameter[] parameters() {
            return whole.parameters();
        }

        @Override
        public boolean isDeterministic() {
            return false;
        }

        @Override
        public Iterator<Scan> call(InternalRow arguments) {
            return List.<Scan>of(procedure.answer(whole.converted(arguments), NightGrant.NONE))
                    .iterator();
        }
    }
}
