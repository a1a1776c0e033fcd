package hypercube.core.schedule;

import java.util.List;
import java.util.stream.Stream;

/** One partition of the join's output. Once it is sealed, every attempt at it gives the same slices. */
final class OutputPartition {
    TaskAttemptState owner;
    List<AssignedSlice> sealed;

    /** What repeating it would fetch. */
    long sealedRows;

    /** The attempt whose output stands, as far as is known here. */
    TaskAttempt sealer;

    /** When its attempts began to decline, or 0. */
    long decliningMillis;

    /** Those of a sealed seat. */
    Stream<FetchGroup> lots() {
        return sealed.stream().map(AssignedSlice::lot).distinct();
    }

    boolean isFresh() {
        return sealed == null && (owner == null || owner.taken.isEmpty());
    }
}
