package hypercube.core.layout;

import java.io.Serializable;

/**
 * How one member is doing with its passes. All times are by the clock, and added up over its threads.
 *
 * @param busyNanos what it has spent on all the passes that have ended
 * @param usualNanos what the average member would have spent on as many shards in the same passes
 * @param queuedNanos about what the average member would need for the passes that wait here or are under way
 */
public record MemberLoad(long busyNanos, long usualNanos, long queuedNanos) implements Serializable {
    public static final MemberLoad NONE = new MemberLoad(0, 0, 0);
}
