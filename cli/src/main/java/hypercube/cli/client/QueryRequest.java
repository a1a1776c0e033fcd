package hypercube.cli.client;

import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;

/**
 * One run of a query, as the arguments of the gateway's {@code run} and {@code show}. Its id is new for each run, and
 * begins with a hash of the text and its context, so a report tells which question it answers.
 */
public record QueryRequest(Map<String, Object> arguments) {
    public static QueryRequest of(String sql) {
        return of(sql, "");
    }

    /** @param context describes whatever else decides the answer */
    public static QueryRequest of(String sql, String context) {
        return new QueryRequest(Map.of("sql", sql, "id", fingerprint(sql, context) + "-" + UUID.randomUUID()));
    }

    public static boolean isRunOf(String sql, String context, String id) {
        return id.startsWith(fingerprint(sql, context) + "-");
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

    private static String fingerprint(String sql, String context) {
        return Hashing.sha256()
                .hashString(context + sql, StandardCharsets.UTF_8)
                .toString()
                .substring(0, 12);
    }
}
