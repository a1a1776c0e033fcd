package hypercube.core.schedule;

/**
 * How many queries of batches run at once. A query spends much of its time in the planner, at a pass's slowest machine
 * or in a single task, so no fixed number suits every cluster. Like TCP's congestion window, this one grows while cores
 * are idle and shrinks while they are saturated, where more queries would only take memory and delay interactive ones.
 */
final class ConcurrencyWindow {
    private static final double IDLE_BELOW = 0.9;
    private static final double SATURATED_ABOVE = 0.97;

    /** Zero until the first measurement. */
    private int size;

    int size(int cores) {
        int least = clamp(cores / 2, 4, 16);
        return size == 0 ? clamp(cores, 8, 32) : clamp(size, least, 2 * cores + 16);
    }

    /** A window that is not full says nothing about how large it should be. */
    void adjust(double saturation, int running, int cores) {
        int now = size(cores);
        if (running == 0) {
            size = 0;
        } else if (running >= now && saturation < IDLE_BELOW) {
            size = now + Math.max(1, now / 8);
        } else if (saturation > SATURATED_ABOVE) {
            size = now - 1;
        }
    }

    private static int clamp(int value, int least, int most) {
        return Math.max(least, Math.min(most, value));
    }
}
