package hypercube.core.schedule;

/**
 * How many queries of batches run at once. A query spends much of its time in the planner, at a pass's slowest machine
 * or in a single task, so no fixed number suits every cluster. Like TCP's congestion window, this one grows while cores
 * are idle and shrinks while they are saturated, where more queries would only take memory and delay interactive ones.
 * A saturated scheduler thread of the driver counts alike: cores idle then, but more queries would only slow it further.
 */
final class ConcurrencyWindow {
    private static final double IDLE_BELOW = 0.9;
    private static final double SATURATED_ABOVE = 0.97;

    /** Zero until it has been adjusted. */
    private int size;

    /**
     * Cores also idle while all wait for a slow machine. More queries do not help then, and a loss begins all that are in flight
     * again, so the window has a top. See journal/decisions/two-holders.md.
     */
    int size(int cores) {
        int least = Math.min(cores + 4, 32 + cores / 16);
        int most = Math.min(2 * cores + 16, Math.min(64 + cores / 4, 128 + cores / 12));
        return Math.max(least, Math.min(size, most));
    }

    /** A window that is not full says nothing about how large it should be. */
    void adjust(double saturation, int running, int cores) {
        int now = size(cores);
        if (running == 0) {
            size = 0;
        } else if (running >= now - now / 8 && saturation < IDLE_BELOW) {
            size = now + Math.max(1, (int) (now * (1 - saturation) / 2));
        } else if (saturation > SATURATED_ABOVE) {
            size = now - Math.max(1, now / 32);
        }
    }
}
