package hypercube.cluster.report;

import java.util.Comparator;

/**
 * What one member of a quorum has on its disk. An empty disk has no replica.
 *
 * @param epoch of the last leader that wrote to it
 * @param segment the first transaction of the newest piece of its log
 * @param offset how much it has of that piece
 * @param unbrokenSince the transaction from which its log has no gap
 * @param identity what a new member must be told in order to belong to the same cluster
 */
public record ReplicaPosition(long epoch, long segment, long offset, long unbrokenSince, String identity) {
    public static final Comparator<ReplicaPosition> BY_PROGRESS = Comparator.comparingLong(ReplicaPosition::epoch)
            .thenComparingLong(ReplicaPosition::segment)
            .thenComparingLong(ReplicaPosition::offset);
}
