package hypercube.core.round;

import hypercube.core.shuffle.Manifest;
import hypercube.core.shuffle.Slice;
import java.io.Serializable;

/** What an attempt is told when it asks for work. */
public sealed interface Answer extends Serializable {
    /**
     * @param manifest what to fetch, which is hereby granted; null if the executor holds the lot already
     * @param keep whether the executor should hold on to the lot when its tasks have left it
     */
    record Work(Slice slice, int lot, Manifest manifest, boolean keep) implements Answer {}

    record Wait(long millis) implements Answer {}

    /** The attempt's output is complete. */
    record Done() implements Answer {}

    /** Give the slot back and be scheduled anew, since what is left belongs on another executor. */
    record Decline() implements Answer {}

    /** The attempt was given up for dead, and its slices went to others. */
    record Revoked() implements Answer {}

    record Exhausted(String reason) implements Answer {}
}
