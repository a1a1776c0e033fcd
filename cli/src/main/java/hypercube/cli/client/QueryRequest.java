package hypercube.cli.client;

import hypercube.cli.terminal.ProgressLine;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;

/**
 * One run of a query, as the arguments of the gateway's {@code run} and {@code show}. Its id is new for each run.
 */
public record QueryRequest(Map<String, Object> arguments) {
    public static QueryRequest of(String sql) {
        return new QueryRequest(Map.of("sql", sql, "id", UUID.randomUUID().toString()));
    }

    public String id() {
        return (String) arguments.get("id");
    }

    /** Holds each block's rows until a {@link ProgressWatcher} has taken the block's estimate. */
    public QueryRequest announced() {
        return with("announce", true);
    }

    /**
     * Runs this with an optimistic plan. If that fails on an error which may not be the query's own, makes a second run
     * without one, which has an id and an estimate of its own.
     */
    public <T> T optimistically(ProgressLine progress, Function<QueryRequest, T> run) {
        try {
            return run.apply(with("optimistic", true));
        } catch (CodedException failed) {
            if (failed.code() != ErrorCode.OPTIMISTIC_PLAN_FAILED) {
                throw failed;
            }
            progress.note(
                    "The first run failed, perhaps on a row that the query does not need. The second has a new estimate.");
            return run.apply(with("id", of((String) arguments.get("sql")).id()).with("optimistic", false));
        }
    }

    public QueryRequest with(String argument, Object value) {
        var more = new HashMap<>(arguments);
        more.put(argument, value);
        return new QueryRequest(Map.copyOf(more));
    }
}
