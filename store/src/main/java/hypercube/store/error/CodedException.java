package hypercube.store.error;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.commons.lang3.exception.ExceptionUtils;

/**
 * A failure that a user can act on. Its message is {@code [CODE] reason}, on one line, because only text survives the
 * way from an executor through Spark Connect to a client.
 */
public final class CodedException extends RuntimeException {
    private static final long serialVersionUID = 1;
    private static final Pattern IN_TEXT = Pattern.compile(
            Arrays.stream(ErrorCode.values()).map(Enum::name).collect(Collectors.joining("|", "\\[(", ")] (.*)")));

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

    /** Finds a coded failure among the causes of {@code failure}, or else in their text. */
    public static Optional<CodedException> in(Throwable failure) {
        List<Throwable> causes = ExceptionUtils.getThrowableList(failure);
        return causes.stream()
                .filter(CodedException.class::isInstance)
                .map(CodedException.class::cast)
                .findFirst()
                .or(() -> causes.stream()
                        .map(Throwable::getMessage)
                        .filter(Objects::nonNull)
                        .flatMap(message -> IN_TEXT.matcher(message).results())
                        .findFirst()
                        .map(match -> new CodedException(ErrorCode.valueOf(match.group(1)), match.group(2), failure)));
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
