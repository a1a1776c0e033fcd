package hypercube.gateway.sql;

import static hypercube.gateway.access.UserRole.OPERATOR;
import static hypercube.gateway.sql.Procedure.optional;
import static org.apache.spark.sql.types.DataTypes.StringType;

import hypercube.gateway.Restarts;
import hypercube.gateway.query.LayoutFollower.Status;
import java.util.List;
import java.util.Optional;
import org.apache.commons.lang3.function.Failable;

/** The procedures of the standing layout. */
final class LayoutProcedures {
    static final List<Procedure> ALL = List.of(new Procedure(
            "lay_out",
            "Answers once the standing layout has the latest version, with that and its size. Both are NULL if no night has designed one.",
            OPERATOR,
            List.of(optional("id", StringType)),
            LayoutProcedures::layOut));

    private LayoutProcedures() {}

    private static ProcedureResult layOut(ProcedureCall call) {
        return call.tracked("lay_out()", run -> {
            run.admit();
            // The follower has logged each failure.
            Optional<Status> status = Restarts.afterLosses(
                    logged -> {},
                    () -> Failable.get(
                            () -> call.serverContext().layoutFollower().layOut(call.session(), run.query())));
            return ProcedureResult.row(
                    "version BIGINT, bytes BIGINT",
                    status.map(Status::version).orElse(null),
                    status.map(Status::bytes).orElse(null));
        });
    }
}
