package hypercube.core.schedule;

import hypercube.core.shuffle.FetchManifest;
import hypercube.core.shuffle.Slice;
import java.io.Serializable;

/** What the {@link JoinStageScheduler} tells an attempt when it asks for work. */
public sealed interface SchedulerReply extends Serializable {
    /**
     * @param manifest what to fetch, which is hereby granted; null if the executor holds the group already
     * @param keep whether the executor should hold on to the group when its tasks have left it
     */
    record Work(Slice slice, int group, FetchManifest manifest, boolean keep) implements SchedulerReply {}

    record Wait(long millis) implements SchedulerReply {}

    /** The attempt's output is complete. */
    record Done() implements SchedulerReply {}

    /** Give the slot back and be scheduled anew, since what is left belongs on another executor. */
    record Decline() implements SchedulerReply {}

    /** The attempt was given up for dead, and its slices went to others. */
    record Revoked() implements SchedulerReply {}

    record Exhausted(String reason) implements SchedulerReply {}
}
