package hypercube.cli;

/** Why a command did not complete. The message says what happened, with which values, and what to do next. */
final class Failure extends RuntimeException {
    private static final long serialVersionUID = 1;

    enum Kind {
        FAILED(1),
        BAD_INPUT(2),
        REFUSED(3),
        OUTCOME_UNKNOWN(4);

        private final int exitCode;

        Kind(int exitCode) {
            this.exitCode = exitCode;
        }

        int exitCode() {
            return exitCode;
        }
    }

    private final Kind kind;
    private final String code;

    Failure(Kind kind, String code, String message) {
        super(message);
        this.kind = kind;
        this.code = code;
    }

    static Failure failed(String code, String message) {
        return new Failure(Kind.FAILED, code, message);
    }

    static Failure badInput(String code, String message) {
        return new Failure(Kind.BAD_INPUT, code, message);
    }

    static Failure refused(String code, String message) {
        return new Failure(Kind.REFUSED, code, message);
    }

    static Failure of(Throwable thrown) {
        return thrown instanceof Failure failure ? failure : failed("FAILED", thrown.toString());
    }

    Kind kind() {
        return kind;
    }

    String code() {
        return code;
    }
}
