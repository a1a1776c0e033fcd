package hypercube.core.schedule;

/**
 * How many tasks join a grid. Each task costs the gateway a few milliseconds, so a night's get seconds of work while
 * other queries can fill the remaining slots. See journal/decisions/fewer-stages-and-tasks.md.
 *
 * @param pieces into how many parts the work is worth cutting, were tasks to be had for as little as slices
 * @param slots of all machines
 */
public record GridTaskCount(double workNanos, int pieces, int cells, int machines, int slots) {
    private static final double NIGHT_TASK_NANOS = 3e9;

    /** About every second query is being planned or written, and leaves its share of the slots to the others. */
    private static final int SHARES_OF_SLOTS = 2;

    /** For a query that should end as soon as it can. */
    public int forLatency() {
        int spread = Math.min(cells, ExposureLimit.fewestPartitions(machines));
        return Math.min(slots, Math.max(pieces, spread));
    }

    /**
     * For a night's query. The fewer run beside it, as at the night's end, the nearer this comes to {@link #forLatency}.
     *
     * @param queries all that are running, this one included
     */
    public int forThroughput(int queries) {
        double share = (double) SHARES_OF_SLOTS * slots / Math.max(1, queries);
        int needed = (int) Math.ceil(Math.max(workNanos / NIGHT_TASK_NANOS, share));
        int tasks = Math.max(needed, ExposureLimit.fewestPartitions(machines));
        return Math.min(forLatency(), tasks < cells ? withEqualCells(tasks) : tasks);
    }

    /** Three tasks would take as long over four cells as two do. */
    private int withEqualCells(int tasks) {
        int cellsEach = cells / tasks;
        return (cells + cellsEach - 1) / cellsEach;
    }
}
