package hypercube.gateway.sql;

import static hypercube.gateway.access.UserRole.ANALYST;
import static hypercube.gateway.access.UserRole.OPERATOR;
import static hypercube.gateway.sql.Procedure.optional;
import static hypercube.gateway.sql.Procedure.required;
import static org.apache.spark.sql.types.DataTypes.IntegerType;
import static org.apache.spark.sql.types.DataTypes.LongType;
import static org.apache.spark.sql.types.DataTypes.StringType;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.GatewaySetting;
import hypercube.gateway.access.User;
import hypercube.gateway.access.UserRegistry;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.apache.spark.sql.RowFactory;
import org.apache.spark.sql.connector.catalog.procedures.ProcedureParameter;

/** The procedures that let people in, limit them, and shut them out. */
final class UserProcedures {
    private static final ProcedureParameter NAME = required("name", StringType);
    private static final ProcedureParameter QUERIES = optional("queries", IntegerType);
    private static final ProcedureParameter ROWS = optional("estimated_rows", LongType);

    static final List<Procedure> ALL = List.of(
            new Procedure(
                    "whoami",
                    "Gives the caller's role, limits, and folder for results.",
                    ANALYST,
                    List.of(),
                    call -> describe(call, List.of(call.user()))),
            new Procedure(
                    "users",
                    "Lists the users.",
                    OPERATOR,
                    List.of(),
                    call -> describe(call, users(call).all())),
            new Procedure(
                    "add_user",
                    "Gives a user a new token, which replaces any earlier one and is shown only this once.",
                    OPERATOR,
                    List.of(NAME, optional("role", StringType), QUERIES, ROWS),
                    UserProcedures::add),
            new Procedure(
                    "limit_user",
                    "Changes a user's limits, and keeps their token.",
                    OPERATOR,
                    List.of(NAME, QUERIES, ROWS),
                    UserProcedures::limit),
            new Procedure(
                    "revoke_user",
                    "Revokes a user's token and stops their queries, on every gateway.",
                    OPERATOR,
                    List.of(NAME),
                    UserProcedures::revoke));

    private UserProcedures() {}

    private static ProcedureResult add(ProcedureCall call) throws IOException {
        var conf = call.serverContext().conf();
        String name = call.text("name");
        User usual = switch (call.find("role", String.class).orElse("analyst")) {
            case "operator" -> User.operator(name);
            case "analyst" ->
                new User(
                        name,
                        ANALYST,
                        GatewaySetting.ANALYST_QUERIES.count(conf),
                        Long.parseLong(GatewaySetting.ANALYST_ROWS.text(conf)));
            default -> throw call.bad("role", "must be 'analyst' or 'operator'");
        };
        User user = limited(call, usual);
        call.serverContext().audit().starting(call.user().name(), "add_user");
        String token = users(call).add(user);
        audit(call, user);
        return ProcedureResult.row("token STRING", token);
    }

    private static ProcedureResult limit(ProcedureCall call) throws IOException {
        call.serverContext()
                .audit()
                .starting(call.user().name(), call.procedure().name());
        User user = users(call).change(call.text("name"), old -> limited(call, old));
        audit(call, user);
        return describe(call, List.of(user));
    }

    /** A token can be revoked even while the audit log cannot be written. */
    private static ProcedureResult revoke(ProcedureCall call) throws IOException {
        User user = users(call).revoke(call.text("name"));
        audit(call, user);
        return describe(call, List.of(user));
    }

    private static User limited(ProcedureCall call, User user) {
        return new User(
                user.name(),
                user.role(),
                (int) call.number("queries", user.queries(), 1, Integer.MAX_VALUE),
                call.number("estimated_rows", user.estimatedRows(), 0, Long.MAX_VALUE));
    }

    private static void audit(ProcedureCall call, User subject) {
        call.serverContext().audit().did(call.user().name(), call.procedure().name(), Map.of("subject", subject));
    }

    private static ProcedureResult describe(ProcedureCall call, List<User> users) {
        return ProcedureResult.rows(
                "name STRING, role STRING, queries INT, estimated_rows BIGINT, results STRING",
                users.stream()
                        .map(user -> RowFactory.create(
                                user.name(),
                                user.role().name().toLowerCase(Locale.ROOT),
                                user.queries(),
                                user.estimatedRows(),
                                call.serverContext().pathGuard().home(user).toString()))
                        .toList());
    }

    private static UserRegistry users(ProcedureCall call) {
        return call.serverContext()
                .users()
                .orElseThrow(() -> new CodedException(
                        ErrorCode.BAD_OPTION,
                        "This gateway has no users, since " + GatewaySetting.SECURE.key() + " is off."));
    }
}
