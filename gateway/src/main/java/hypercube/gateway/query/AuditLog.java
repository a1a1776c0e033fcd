package hypercube.gateway.query;

import hypercube.gateway.Json;
import hypercube.store.error.CodedException;
import hypercube.store.error.ErrorCode;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.slf4j.LoggerFactory;
import org.sparkproject.connect.protobuf.Message;

/**
 * Who ran what on which version, as a line of JSON when the request arrives, one when a query starts, and one when it
 * ends. A query whose start cannot be logged does not run here, and its client is sent to another gateway.
 */
public final class AuditLog {
    private final String gateway;
    private final UnaryOperator<String> withoutTokens;
    private final OutputStream out;

    /** @param withoutTokens takes out any token that a user has put into a request */
    AuditLog(String gateway, Optional<Path> file, UnaryOperator<String> withoutTokens) throws IOException {
        this.gateway = gateway;
        this.withoutTokens = withoutTokens;
        if (file.isPresent()) {
            Files.createDirectories(file.get().toAbsolutePath().getParent());
            out = Files.newOutputStream(file.get(), StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        } else {
            out = OutputStream.nullOutputStream();
        }
    }

    /** Logs a request before Spark sees it, since analysis alone can crash a gateway, or define a later query's view. */
    public void received(String user, Message request) {
        RequestText.of(request, withoutTokens)
                .ifPresent(text -> writeIfPossible(user, "request", "received", Map.of("text", text)));
    }

    /** Logs an act that is no query, such as revoking a token. */
    public void did(String user, String action, Map<String, ?> details) {
        write(user, action, "complete", details);
    }

    /** Logs the refusal and returns it, to be thrown. */
    public CodedException refused(String user, String action, CodedException why) {
        writeIfPossible(user, action, "refused", Map.of("code", why.code(), "message", why.reason()));
        return why;
    }

    void started(TrackedQuery query) {
        QuerySubmission request = query.request();
        var details = details(query);
        details.put("text", request.text());
        try {
            write(request.user().name(), request.action(), "started", details);
        } catch (UncheckedIOException e) {
            throw new CodedException(ErrorCode.GATEWAY_UNAVAILABLE, e.getMessage() + ". Try another gateway.", e);
        }
    }

    void ended(TrackedQuery query) {
        QuerySubmission request = query.request();
        var details = details(query);
        details.put("seconds", query.elapsed().toMillis() / 1e3);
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
            LoggerFactory.getLogger(AuditLog.class).error("Not audited: {} {} {}", user, action, status, e);
        }
    }

    private synchronized void write(String user, String action, String status, Map<String, ?> details) {
        var line = new LinkedHashMap<String, Object>();
        line.put("time", Instant.now().toString());
        line.put("gateway", gateway);
        line.put("user", user);
        line.put("action", action);
        line.put("status", status);
        details.forEach(
                (key, value) -> line.put(key, value instanceof String text ? withoutTokens.apply(text) : value));
        try {
            // A text may hold half a character. A Writer would refuse it, keep it, and so refuse every later line too.
            out.write((Json.write(line) + "\n").getBytes(StandardCharsets.UTF_8));
        } catch (IOException e) {
            throw new UncheckedIOException("The audit log cannot be written: " + e.getMessage(), e);
        }
    }
}
