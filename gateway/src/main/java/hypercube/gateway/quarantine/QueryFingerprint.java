package hypercube.gateway.quarantine;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.apache.spark.connect.proto.AnalyzePlanRequest;
import org.apache.spark.connect.proto.ExecutePlanRequest;
import org.apache.spark.connect.proto.Expression;
import org.apache.spark.connect.proto.Plan;
import org.apache.spark.connect.proto.Relation;
import org.apache.spark.connect.proto.SQL;
import org.apache.spark.connect.proto.UserContext;
import org.sparkproject.connect.protobuf.ByteString;
import org.sparkproject.connect.protobuf.Message;

/**
 * How a query is known again when it is sent anew, by another session or to another gateway: by its user, and by its
 * text or else its plan. With the user in it, nobody can get another's query quarantined.
 *
 * @param executes whether the request runs the query, and does not only plan it
 * @param isStatement whether it is a load, or a statement such as {@code SET}. Those must not wait for suspects.
 * @param takesKey whether it is a call whose key may show that its work is saved already
 */
public record QueryFingerprint(String hash, boolean executes, boolean isStatement, boolean takesKey) {
    private static final int HASH_DIGITS = 32;

    private static final Pattern QUERY_CALL = Pattern.compile(
            "(?i)\\s*+CALL\\s++(?:\\w++\\.)?(?:(?<plans>check|explain|explain_batch)|explain_analyze|show|run)\\s*+\\(");

    private static final Pattern STATEMENT = Pattern.compile("(?i)\\s*+(SET|RESET|USE|CREATE|ALTER|DROP|DECLARE"
            + "|CALL\\s++(\\w++\\.)*+((?<keyed>load|change|compact|rollback|backup)|generate|restore|copy_result))\\b");

    /** The other calls follow, cancel or manage work, and must never be refused. A night enters its queries one by one. */
    private static final Pattern EXEMPT = Pattern.compile("(?i)\\s*+CALL\\b");

    /** These differ between two sendings of one plan. */
    private static final Set<String> INCIDENTAL_FIELDS =
            Set.of("plan_id", "origin", "session_id", "client_observed_server_side_session_id", "client_type");

    /** Empty if the request is neither a query nor a statement. */
    public static Optional<QueryFingerprint> of(Object request) {
        if (request instanceof AnalyzePlanRequest analysis) {
            return Optional.of(of(analysis.getUserContext(), false, analysis));
        }
        return request instanceof ExecutePlanRequest execution
                ? ofPlan(execution.getUserContext(), execution.getPlan())
                : Optional.empty();
    }

    /** The same as for a request that has only this text. */
    public static QueryFingerprint ofText(String user, String sql, boolean executes) {
        return of(UserContext.newBuilder().setUserId(user).build(), executes, sql);
    }

    private static Optional<QueryFingerprint> ofPlan(UserContext user, Plan plan) {
        // A client's sql() sends a command, which only analyses a query. An action then sends the query as a root.
        boolean analyses = plan.getCommand().hasSqlCommand();
        Relation relation = analyses ? plan.getCommand().getSqlCommand().getInput() : plan.getRoot();
        return relation.hasSql() ? ofSql(user, relation.getSql(), !analyses) : Optional.of(of(user, !analyses, plan));
    }

    private static Optional<QueryFingerprint> ofSql(UserContext user, SQL sql, boolean executes) {
        var call = QUERY_CALL.matcher(sql.getQuery());
        var statement = STATEMENT.matcher(sql.getQuery());
        if (call.lookingAt()) {
            var batch = sql.getNamedArgumentsOrDefault("queries", Expression.getDefaultInstance());
            var text = sql.getNamedArgumentsOrDefault("sql", batch).getLiteral();
            return Optional.of(of(user, call.group("plans") == null, text.hasString() ? text.getString() : sql));
        } else if (statement.lookingAt()) {
            var arguments = new TreeMap<>(sql.getNamedArgumentsMap());
            arguments.keySet().removeAll(Set.of("id", "key"));
            var content = List.of(sql.toBuilder().clearNamedArguments().build(), List.copyOf(arguments.values()));
            return Optional.of(
                    new QueryFingerprint(of(user, true, content).hash(), true, true, statement.group("keyed") != null));
        } else if (EXEMPT.matcher(sql.getQuery()).lookingAt()) {
            return Optional.empty();
        }
        boolean onlyText = sql.getAllFields().size() == 1;
        return Optional.of(of(user, executes, onlyText ? sql.getQuery() : sql));
    }

    private static QueryFingerprint of(UserContext user, boolean executes, Object content) {
        Hasher hasher = Hashing.sha256().newHasher();
        put(user.getUserId(), hasher);
        put(content, hasher);
        return new QueryFingerprint(hasher.hash().toString().substring(0, HASH_DIGITS), executes, false, false);
    }

    private static void put(Object value, Hasher hasher) {
        if (value instanceof Message message) {
            message.getAllFields().forEach((field, content) -> {
                if (!INCIDENTAL_FIELDS.contains(field.getName())) {
                    put(content, hasher.putInt(field.getNumber()));
                }
            });
        } else if (value instanceof List<?> elements) {
            elements.forEach(element -> put(element, hasher));
        } else if (value instanceof ByteString bytes) {
            hasher.putBytes(bytes.asReadOnlyByteBuffer());
        } else {
            hasher.putString(value.toString(), UTF_8);
        }
        hasher.putByte((byte) 0);
    }
}
