package hypercube.cli.client;

import hypercube.gateway.night.RunIds;
import java.util.HashMap;
import java.util.Map;

/** One run of a query, as the arguments of the gateway's {@code run} and {@code show}. Its id is new for each run. */
public record QueryRequest(Map<String, Object> arguments) {
    public static QueryRequest of(String sql) {
        return new QueryRequest(Map.of("sql", sql, "id", RunIds.next(sql, "")));
    }

    public String id() {
        return (String) arguments.get("id");
    }

    /** Holds each block's rows until a {@link ProgressWatcher} has taken the block's estimate. */
    public QueryRequest announced() {
        return with("announce", true);
    }

    public QueryRequest with(String argument, Object value) {
        var more = new HashMap<>(arguments);
        more.put(argument, value);
        return new QueryRequest(Map.copyOf(more));
    }
}
