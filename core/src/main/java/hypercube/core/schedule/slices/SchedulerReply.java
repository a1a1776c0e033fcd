package hypercube.core.schedule.slices;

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

    /** The attempt has been given nothing and is over. Its task is to make a new one on that executor. */
    record Move(String executor) implements SchedulerReply {}

    /**
     * Another attempt has finished the partition while this one waited. The host should end this one's task, and start
     * another only if it does not get the first one's output.
     */
    record Superfluous() implements SchedulerReply {}

    /** The attempt was given up for dead, and its slices went to others. */
    record Revoked() implements SchedulerReply {}

    record Exhausted(String reason) implements SchedulerReply {}
}
