package hypercube.gateway.sql;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.access.User;
import hypercube.gateway.night.NamedNights;
import hypercube.gateway.query.EarlierRun;
import hypercube.gateway.query.QueryLifecycle;
import hypercube.gateway.query.QuerySubmission;
import hypercube.gateway.query.ServerContext;
import java.util.Optional;
import java.util.UUID;
import org.apache.commons.lang3.function.Failable;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.unsafe.types.UTF8String;

/** One use of a procedure: who calls it, in which session, and with what. */
record ProcedureCall(
        ServerContext serverContext,
        SparkSession session,
        User user,
        Procedure procedure,
        InternalRow arguments,
        NightGrant grant) {
    interface QueryWork {
        ProcedureResult answer(QueryLifecycle run) throws Exception;
    }

    /** Empty if the argument is NULL or left out, or if the procedure has no such parameter. */
    <T> Optional<T> find(String name, Class<T> type) {
        for (int i = 0; i < procedure.parameters().size(); i++) {
            var parameter = procedure.parameters().get(i);
            if (parameter.name().equals(name) && !arguments.isNullAt(i)) {
                Object value = arguments.get(i, parameter.dataType());
                return Optional.of(type.cast(value instanceof UTF8String ? value.toString() : value));
            }
        }
        return Optional.empty();
    }

    <T> T need(String name, Class<T> type) {
        return find(name, type).orElseThrow(() -> bad(name, "cannot be NULL"));
    }

    String text(String name) {
        return need(name, String.class);
    }

    long number(String name, long fallback, long least, long most) {
        long value = find(name, Number.class).map(Number::longValue).orElse(fallback);
        if (value < least || value > most) {
            throw bad(name, "must be from %d to %d, not %d".formatted(least, most, value));
        }
        return value;
    }

    boolean flag(String name) {
        return find(name, Boolean.class).orElse(false);
    }

    /** A path or URL that the caller may use. */
    Path place(String name) {
        try {
            User writer = isInOwnNamedNight(text(name)) ? User.operator(user.name()) : user;
            return serverContext.pathGuard().resolve(writer, text(name));
        } catch (CodedException e) {
            throw serverContext.audit().refused(user.name(), procedure.name(), e);
        }
    }

    /** A named night writes where its analyst may not. Its session takes no client's calls, and it has checked the names. */
    private boolean isInOwnNamedNight(String url) {
        return GatewayNights.placeOf(session)
                .filter(place -> url.startsWith(place + "/"))
                .flatMap(place ->
                        Failable.get(() -> NamedNights.of(serverContext.conf())).at(place))
                .isPresent();
    }

    CodedException bad(String name, String why) {
        return new CodedException(ErrorCode.BAD_OPTION, "In %s, %s %s.".formatted(procedure.name(), name, why));
    }

    /** Does work for the cluster as a query of the gateway: one that can be followed and cancelled, and is audited. */
    ProcedureResult tracked(String text, QueryWork work) {
        String id = find("id", String.class).orElseGet(() -> UUID.randomUUID().toString());
        Optional<String> analyst = find("analyst", String.class).filter(any -> user.mayDoAnything());
        String group = analyst.orElse(user.name());
        Optional<EarlierRun> earlier = find("after", String.class)
                .flatMap(failed -> EarlierRun.of(serverContext.queries(), user.name(), failed));
        var run = new QueryLifecycle(
                serverContext,
                session,
                new QuerySubmission(id, user, group, procedure.name(), text, flag("announce"), grant.turn()));
        analyst.ifPresent(any -> run.query().markAsOfNight());
        earlier.ifPresent(failed -> failed.reportIn(run.query()));
        ProcedureResult answer;
        try (var limit = run.limitPlanning();
                var version = earlier.flatMap(failed -> failed.readItsVersion(session.sparkContext()))
                        .orElse(null)) {
            answer = work.answer(run);
        } catch (Throwable thrown) {
            throw run.fail(thrown);
        }
        run.succeed();
        return answer;
    }
}
