package hypercube.core.report;

/** A failure that the engine can name. Its message begins with {@code [CODE]}, since a remote client sees only text. */
public class JoinException extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** Each is also one of the product's error codes. */
    public enum Code {
        CANCELLED,
        DISK_FULL,
        OUT_OF_MEMORY,
        SLACK_EXHAUSTED,
        WORKERS_LOST
    }

    private final Code code;

    public JoinException(Code code, String reason) {
        this(code, reason, null);
    }

    public JoinException(Code code, String reason, Throwable cause) {
        super("[" + code + "] " + reason, cause);
        this.code = code;
    }

    public Code code() {
        return code;
    }
}
