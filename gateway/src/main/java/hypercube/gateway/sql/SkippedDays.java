package hypercube.gateway.sql;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.access.RequestWalker;
import org.apache.spark.connect.proto.Expression;
import org.apache.spark.sql.catalyst.util.DateTimeUtils;
import org.sparkproject.connect.protobuf.Message;

/**
 * Refuses a client's date or timestamp that Spark Connect would change. It reads them through Java's old calendar, which
 * lacks 5 to 14 October 1582.
 */
public final class SkippedDays {
    private SkippedDays() {}

    public static void checkRequest(Message request) {
        RequestWalker.forEachMessage(request, message -> {
            if (!(message instanceof Expression.Literal literal)) {
                return;
            }
            int day = literal.getDate();
            long micros = literal.getTimestamp();
            if (literal.hasDate() && DateTimeUtils.fromJavaDate(DateTimeUtils.toJavaDate(day)) != day) {
                throw refusal("DATE", DateTimeUtils.daysToLocalDate(day));
            }
            if (literal.hasTimestamp()
                    && DateTimeUtils.fromJavaTimestamp(DateTimeUtils.toJavaTimestamp(micros)) != micros) {
                throw refusal("TIMESTAMP", DateTimeUtils.microsToInstant(micros));
            }
        });
    }

    private static CodedException refusal(String type, Object value) {
        return new CodedException(
                ErrorCode.BAD_SQL,
                "Spark Connect cannot pass %1$s as a value, since Java's calendar lacks it. Write %2$s '%1$s' in the SQL."
                        .formatted(value, type));
    }
}
