package hypercube.core.report;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;

/** So much was lost that going on would shuffle over 1.5 times the estimate. Running the query afresh may succeed. */
public final class RetryBudgetExhaustedException extends CodedException {
    private static final long serialVersionUID = 1;

    public RetryBudgetExhaustedException(String reason) {
        super(ErrorCode.SLACK_EXHAUSTED, reason);
    }
}
