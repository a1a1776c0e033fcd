package hypercube.core.report;

/** So much was lost that going on would shuffle over 1.5 times the estimate. Running the query afresh may succeed. */
public final class SlackExhaustedException extends RuntimeException {
    /** Begins every message, since a remote client sees only text. */
    public static final String CODE = "SLACK_EXHAUSTED";

    private static final long serialVersionUID = 1;

    public SlackExhaustedException(String reason) {
        super("[" + CODE + "] " + reason);
    }
}
