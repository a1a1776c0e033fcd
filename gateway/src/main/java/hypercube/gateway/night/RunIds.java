package hypercube.gateway.night;

import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.UUID;

/** A run's id is new for each run, and begins with a hash of the text and its context, so a report tells which question it answers. */
public final class RunIds {
    private static final int HASH_DIGITS = 12;

    private RunIds() {}

    /** @param context describes whatever else decides the answer */
    public static String next(String sql, String context) {
        return prefix(sql, context) + UUID.randomUUID();
    }

    /** The same for a night, whose runs also tell which submission made them. */
    static String next(String sql, String context, String submission) {
        return prefix(sql, context) + prefix(submission, "") + UUID.randomUUID();
    }

    static boolean isRunOf(String sql, String context, String submission, String id) {
        return id.startsWith(prefix(sql, context) + prefix(submission, ""));
    }

    static boolean isRunOf(String sql, String context, String id) {
        return id.startsWith(prefix(sql, context));
    }

    private static String prefix(String sql, String context) {
        return Hashing.sha256()
                        .hashString(context + sql, StandardCharsets.UTF_8)
                        .toString()
                        .substring(0, HASH_DIGITS) + "-";
    }
}
