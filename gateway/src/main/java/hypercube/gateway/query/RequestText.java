package hypercube.gateway.query;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.apache.commons.lang3.StringUtils;
import org.apache.spark.connect.proto.AnalyzePlanRequest;
import org.apache.spark.connect.proto.ExecutePlanRequest;
import org.apache.spark.connect.proto.Expression;
import org.apache.spark.connect.proto.Plan;
import org.apache.spark.connect.proto.SQL;
import org.sparkproject.connect.protobuf.ByteString;
import org.sparkproject.connect.protobuf.Message;

/** A Spark Connect request as the audit log gives it. Protobuf's own printer has no bound, and prints data in full. */
final class RequestText {
    /** A text that is cut is thus one that the log knows to be too long. */
    private static final int MAX_LENGTH = AuditLog.MOST_CHARS + 1;

    /** The calls with which a client follows a query or moves a file, many times a second. */
    private static final Pattern ROUTINE_CALL = Pattern.compile(
            "CALL (gateway|status|session_state|fetch|upload|save|recall|nights|night_requests|night_replies)\\((\\w+ => :\\w+(, )?){0,4}\\)");

    private static final Set<String> INCIDENTAL_FIELDS = Set.of(
            "common", "user_context", "client_observed_server_side_session_id", "client_type", "request_options");

    private final StringBuilder text = new StringBuilder();
    private final UnaryOperator<String> withoutTokens;

    private RequestText(UnaryOperator<String> withoutTokens) {
        this.withoutTokens = withoutTokens;
    }

    /** Empty for a request that has no plan, or that is a routine call. */
    static Optional<String> of(Message request, UnaryOperator<String> withoutTokens) {
        boolean hasPlan = request instanceof AnalyzePlanRequest
                || request instanceof ExecutePlanRequest execution && !isRoutine(execution.getPlan());
        if (!hasPlan) {
            return Optional.empty();
        }
        var printer = new RequestText(withoutTokens);
        printer.addFields(request);
        return Optional.of(printer.text.toString().strip());
    }

    /** Only if its arguments are constants, since Spark would evaluate anything else. */
    private static boolean isRoutine(Plan plan) {
        SQL sql = (plan.hasRoot()
                        ? plan.getRoot()
                        : plan.getCommand().getSqlCommand().getInput())
                .getSql();
        return ROUTINE_CALL.matcher(sql.getQuery()).matches()
                && sql.getPosArgumentsCount() == 0
                && sql.getNamedArgumentsMap().values().stream().allMatch(Expression::hasLiteral);
    }

    private void addFields(Message message) {
        message.getAllFields().forEach((field, content) -> {
            if (!INCIDENTAL_FIELDS.contains(field.getName())) {
                for (Object value : content instanceof List<?> values ? values : List.of(content)) {
                    add(field.getName(), value);
                }
            }
        });
    }

    private void add(String name, Object value) {
        if (text.length() > MAX_LENGTH) {
            return;
        }
        text.append(name);
        if (value instanceof Message inner) {
            text.append(" { ");
            addFields(inner);
            text.append("} ");
        } else if (value instanceof ByteString data) {
            text.append(": ").append(data.size()).append(" bytes ");
        } else {
            text.append(": \"")
                    .append(StringUtils.left(withoutTokens.apply(value.toString()), MAX_LENGTH))
                    .append("\" ");
        }
    }
}
