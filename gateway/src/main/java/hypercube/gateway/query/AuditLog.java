package hypercube.gateway.query;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.Json;
import hypercube.gateway.access.User;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.apache.commons.lang3.StringUtils;
import org.slf4j.LoggerFactory;
import org.sparkproject.connect.protobuf.Message;

/**
 * Who ran what on which version, as a line of JSON when the request arrives, one when a query starts, and one when it
 * ends. A query whose start cannot be synced to disk does not run here, and a standby is asked to take over.
 *
 * <p>A long text goes on in further lines, since padding could otherwise hide its end. An analyst's request that is too
 * long for that is refused.
 */
public final class AuditLog {
    static final int LINE_CHARS = 1 << 16;

    /** Twice the longest file of a night. */
    static final int MOST_CHARS = 32 << 20;

    private static final long LONG_CHARS_PER_HOUR = 1L << 30;
    private static final String MORE = "...";

    private final String gateway;
    private final UnaryOperator<String> withoutTokens;
    private final Optional<AuditFile> out;
    private final long longCharsPerHour;
    private final Map<String, Long> longCharsByAnalyst = new HashMap<>();
    private long hourStartNanos = System.nanoTime();
    private volatile Runnable onRefusal = () -> {};

    /** @param withoutTokens takes out any token that a user has put into a request */
    AuditLog(String gateway, Optional<Path> file, UnaryOperator<String> withoutTokens) throws IOException {
        this(gateway, file, withoutTokens, LONG_CHARS_PER_HOUR);
    }

    /** @param longCharsPerHour how much an analyst may send in texts that need more than one line */
    AuditLog(String gateway, Optional<Path> file, UnaryOperator<String> withoutTokens, long longCharsPerHour)
            throws IOException {
        this.gateway = gateway;
        this.withoutTokens = withoutTokens;
        this.longCharsPerHour = longCharsPerHour;
        out = file.isPresent() ? Optional.of(new AuditFile(file.get())) : Optional.empty();
    }

    /**
     * Logs a request before Spark sees it, since analysis alone can crash a gateway, or define a later query's view.
     *
     * @throws CodedException if it is an analyst's, and too long to be logged whole
     */
    public void received(User user, Message request) {
        RequestText.of(request, withoutTokens).ifPresent(text -> {
            try {
                writeWhole(user, "request", "received", Map.of(), text);
            } catch (UncheckedIOException e) {
                notAudited(user.name(), "request", "received", e);
            }
        });
    }

    /** Logs the start of an act that is no query, or refuses the act. */
    public void starting(String user, String action) {
        try {
            write(user, action, "started", Map.of());
            sync();
        } catch (UncheckedIOException e) {
            throw unwritable(e);
        }
    }

    /** Logs an act that is no query. It has happened, so this does not fail. */
    public void did(String user, String action, Map<String, ?> details) {
        writeIfPossible(user, action, "complete", details);
    }

    /** Logs the refusal and returns it, to be thrown. */
    public CodedException refused(String user, String action, CodedException why) {
        writeIfPossible(user, action, "refused", Map.of("code", why.code(), "message", why.reason()));
        return why;
    }

    void started(TrackedQuery query) {
        QuerySubmission request = query.request();
        try {
            writeWhole(request.user(), request.action(), "started", details(query), request.text());
            sync();
        } catch (UncheckedIOException e) {
            throw unwritable(e);
        }
    }

    /** Sets what is done each time that a request is refused because the log cannot be written. */
    void whenUnwritable(Runnable action) {
        onRefusal = action;
    }

    private CodedException unwritable(UncheckedIOException why) {
        onRefusal.run();
        return new CodedException(ErrorCode.GATEWAY_UNAVAILABLE, why.getMessage() + ". Try another gateway.", why);
    }

    void ended(TrackedQuery query) {
        QuerySubmission request = query.request();
        var details = details(query);
        details.put("seconds", query.elapsed().toMillis() / 1e3);
        details.put("first_estimated_rows", query.firstEstimatedRows());
        details.put("estimated_rows", query.report().estimate().rows());
        details.put("shuffled_rows", query.report().shuffledRows());
        query.failure()
                .ifPresent(why ->
                        details.putAll(Map.of("code", why.code(), "message", why.message(), "text", request.text())));
        writeIfPossible(request.user().name(), request.action(), query.state().word(), details);
    }

    private static Map<String, Object> details(TrackedQuery query) {
        var details = new LinkedHashMap<String, Object>();
        details.put("id", query.request().id());
        details.put("analyst", query.request().group());
        for (String field : List.of("version", "out", "result_rows")) {
            query.fact(field).ifPresent(value -> details.put(field, value));
        }
        return details;
    }

    private void writeIfPossible(String user, String action, String status, Map<String, ?> details) {
        try {
            write(user, action, status, details);
        } catch (UncheckedIOException e) {
            notAudited(user, action, status, e);
        }
    }

    private static void notAudited(String user, String action, String status, UncheckedIOException why) {
        LoggerFactory.getLogger(AuditLog.class).error("Not audited: {} {} {}", user, action, status, why);
    }

    /** The lines of one text stand together, and all but the last end in {@link #MORE}. */
    private synchronized void writeWhole(User user, String action, String status, Map<String, ?> details, String text) {
        if (!user.mayDoAnything() && text.length() > LINE_CHARS) {
            charge(user.name(), text.length());
        }
        String whole = StringUtils.abbreviate(withoutTokens.apply(text), MOST_CHARS);
        int start = 0;
        do {
            int end = whole.length() - start <= LINE_CHARS ? whole.length() : start + LINE_CHARS - MORE.length();
            boolean more = end < whole.length();
            if (more && Character.isLowSurrogate(whole.charAt(end))) {
                end--;
            }
            var line = new LinkedHashMap<String, Object>(start == 0 ? details : Map.of());
            line.put("text", whole.substring(start, end) + (more ? MORE : ""));
            write(user.name(), action, start == 0 ? status : "continued", line);
            start = end;
        } while (start < whole.length());
    }

    private void charge(String analyst, int chars) {
        if (chars > MOST_CHARS) {
            throw new CodedException(
                    ErrorCode.BAD_SQL,
                    "The request has more than %d characters, which is the most that the audit log takes. Shorten it."
                            .formatted(MOST_CHARS));
        }
        if (System.nanoTime() - hourStartNanos >= TimeUnit.HOURS.toNanos(1)) {
            longCharsByAnalyst.clear();
            hourStartNanos = System.nanoTime();
        }
        if (longCharsByAnalyst.getOrDefault(analyst, 0L) + chars > longCharsPerHour) {
            throw new CodedException(
                    ErrorCode.LIMIT_REACHED,
                    "The audit log takes %d characters an hour of %s's long requests. Stay within %d characters, or try later."
                            .formatted(longCharsPerHour, analyst, LINE_CHARS));
        }
        longCharsByAnalyst.merge(analyst, (long) chars, Long::sum);
    }

    private synchronized void write(String user, String action, String status, Map<String, ?> details) {
        var line = new LinkedHashMap<String, Object>();
        line.put("time", Instant.now().toString());
        line.put("gateway", gateway);
        line.put("user", user);
        line.put("action", action);
        line.put("status", status);
        details.forEach((key, value) -> line.put(
                key,
                value instanceof String text ? StringUtils.abbreviate(withoutTokens.apply(text), LINE_CHARS) : value));
        // A text may hold half a character. A Writer would refuse it, keep it, and so refuse every later line too.
        byte[] bytes = (Json.write(line) + "\n").getBytes(StandardCharsets.UTF_8);
        out.ifPresent(file -> file.append(bytes));
    }

    /** Holds no lock, so that queries which start together share the wait. */
    private void sync() {
        out.ifPresent(AuditFile::sync);
    }
}
