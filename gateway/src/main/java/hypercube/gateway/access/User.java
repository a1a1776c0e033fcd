package hypercube.gateway.access;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;

/**
 * Someone whom the gateway knows.
 *
 * @param queries how many of their queries may run at once
 * @param estimatedRows the most rows that one of them may move
 */
public record User(String name, UserRole role, int queries, long estimatedRows) {
    public static User operator(String name) {
        return new User(name, UserRole.OPERATOR, Integer.MAX_VALUE, Long.MAX_VALUE);
    }

    public boolean mayDoAnything() {
        return role == UserRole.OPERATOR;
    }

    /** @param act completes "an analyst may not" */
    public CodedException forbidden(String act) {
        return new CodedException(ErrorCode.FORBIDDEN, "%s is an analyst, and may not %s.".formatted(name, act));
    }
}
