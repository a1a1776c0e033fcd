package hypercube.core.schedule;

/**
 * Chooses how many slices a task asks for at once, which is called a <i>run</i>. A run should last long enough that the
 * request costs little beside it, and no longer, since no other task can take its slices.
 */
public final class RunPacer {
    private static final long RUN_NANOS = 100_000_000;

    private int length;
    private long beganNanos;

    public void begin(int slices, long nowNanos) {
        length = slices;
        beganNanos = nowNanos;
    }

    /** Goes by the run that has just ended. The length doubles at most, since a few slices say little of the rest. */
    public int nextLength(long nowNanos) {
        long fitting = length * RUN_NANOS / Math.max(1, nowNanos - beganNanos);
        return (int) Math.max(1, Math.min(2L * length, fitting));
    }
}
