package hypercube.core.error;

import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A failure that a user can act on. Its message is {@code [CODE] reason}, on one line, because only its class's name and
 * its text survive the way through Spark Connect to a stock client.
 */
public class CodedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** Causes can form a circle. */
    private static final int MOST_CAUSES = 100;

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
        return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
                .limit(MOST_CAUSES)
                .filter(CodedException.class::isInstance)
                .map(CodedException.class::cast)
                .findFirst();
    }

    /** The reverse of {@link #getMessage}, for the places where Spark carries nothing but a message of ours. */
    public static Optional<CodedException> parse(String message) {
        return Stream.of(ErrorCode.values())
                .filter(code -> message.startsWith("[" + code + "] "))
                .findFirst()
                .map(code -> new CodedException(code, message.substring(message.indexOf(' ') + 1)));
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
