package hypercube.core.reduce;

import hypercube.core.report.ReductionFigures;
import java.io.Serializable;
import java.util.List;

/**
 * What a reduction has left, over all shards.
 *
 * @param atoms by atom
 * @param paths a rough forecast of the partial tuples that a join of one component forms, for the one that has most
 * @param filterBytes all the sets of rows and masks that shards sent each other
 * @param networkBytes what the executors put on the wire for it
 */
public record ReductionResult(
        List<Survivors> atoms, double paths, int passes, long filterBytes, long networkBytes, long cpuNanos)
        implements Serializable {

    /**
     * @param copy the copy of its table in which they are to be read
     * @param rows exact if they are to be read. Otherwise it may be a guess, which is 0 only if no row is needed
     * @param filteredRows about how many pass the atom's own filters
     */
    public record Survivors(int copy, long rows, long filteredRows) implements Serializable {}

    public ReductionFigures figures() {
        return new ReductionFigures(rows(), passes, filterBytes);
    }

    public long filteredRows() {
        return atoms.stream().mapToLong(Survivors::filteredRows).sum();
    }

    public long rows() {
        return atoms.stream().mapToLong(Survivors::rows).sum();
    }
}
