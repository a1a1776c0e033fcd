package hypercube.core.report;

/** So much was lost that going on would shuffle over 1.5 times the estimate. Running the query afresh may succeed. */
public final class RetryBudgetExhaustedException extends JoinException {
    private static final long serialVersionUID = 1;

    public RetryBudgetExhaustedException(String reason) {
        super(Code.SLACK_EXHAUSTED, reason);
    }
}
