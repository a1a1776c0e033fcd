package hypercube.store.error;

import java.util.Optional;
import org.apache.commons.lang3.exception.ExceptionUtils;

/**
 * A failure that a user can act on. Its message is {@code [CODE] reason}, on one line, because only its class's name and
 * its text survive the way through Spark Connect to a client.
 */
public final class CodedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final ErrorCode code;
    private final String reason;

    public CodedException(ErrorCode code, String reason) {
        this(code, reason, null);
    }

    public CodedException(ErrorCode code, String reason, Throwable cause) {
        super(cause);
        this.code = code;
        this.reason = reason.replaceAll("\\R", " ");
    }

    /** Finds a coded failure among the causes of {@code failure}. Their messages do not count, since they may quote data. */
    public static Optional<CodedException> in(Throwable failure) {
        return ExceptionUtils.getThrowableList(failure).stream()
                .filter(CodedException.class::isInstance)
                .map(CodedException.class::cast)
                .findFirst();
    }

    public ErrorCode code() {
        return code;
    }

    public String reason() {
        return reason;
    }

    @Override
    public String getMessage() {
        return "[" + code + "] " + reason;
    }
}
