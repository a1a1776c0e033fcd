package hypercube.core.plan;

import hypercube.core.join.JoinOrder;
import hypercube.core.query.JoinQuery;
import java.util.List;
import java.util.Map;

/**
 * How a block will run.
 *
 * @param shares by the names of the grid's dimensions
 * @param workNanos a rough forecast of the cells' work, for deciding how finely to slice it
 * @param tuples a rough forecast of the output, were columns independent
 * @param cellBytes the memory that the busiest cell takes, with all its indexes
 * @param tileBytes a forecast of what the mappers write, before packing
 * @param copies how many cells fetch the average byte of that
 * @param piecewise whether a cell is joined one refined part at a time, for lack of memory
 * @param outOfCoreSlices into how many slices a cell, or each such part, must be cut for lack of memory; 0 if cells fit
 * @param notes what was done and what it saved, in an analyst's words
 */
public record GridPlan(
        JoinQuery query,
        Grid grid,
        JoinOrder order,
        Map<String, Integer> shares,
        double workNanos,
        double tuples,
        long cellBytes,
        long tileBytes,
        double copies,
        boolean piecewise,
        int outOfCoreSlices,
        List<String> notes) {

    /** Whether memory holds the indexes of only one region at a time, which all cores then join together. */
    public boolean isRegionByRegion() {
        return outOfCoreSlices > 1 && !order.partitioner().outOfCore();
    }
}
