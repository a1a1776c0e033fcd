package hypercube.core.stats;

import java.io.Serializable;
import java.util.List;

/**
 * What one pass is to find out about an atom.
 *
 * @param twins the atoms, this one among them, that have the same filters, so that one sketch serves them all
 * @param keys the columns to make histograms of
 * @param collected those among them whose keys are wanted for a filter
 * @param sampleSize over all splits
 */
public record StatisticsRequest(long twins, List<Integer> keys, List<Integer> collected, int slots, int sampleSize)
        implements Serializable {
    public int atom() {
        return Long.numberOfTrailingZeros(twins);
    }
}
