package org.apache.hadoop.hdfs.server.blockmanagement;

import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.hadoop.fs.StorageType;
import org.apache.hadoop.net.Node;
import org.apache.hadoop.net.NodeBase;

/**
 * HDFS's placement of each copy in another rack, for the seconds in which a rack is lost and the NameNode has not noticed.
 *
 * <p>With three racks every new block would go to the lost one, and its writer would use up its tries on one machine
 * after another there. So a rack in which a writer has failed twice is passed over. HDFS's own fallback to fewer racks
 * also forgets which machines the writer has excluded.
 */
public final class RackSpreadingPolicy extends BlockPlacementPolicyRackFaultTolerant {
    private static final int FAILURES_IN_A_LOST_RACK = 2;

    @Override
    protected Node chooseTargetInOrder(
            int more,
            Node writer,
            Set<Node> excluded,
            long blockBytes,
            int mostInARack,
            List<DatanodeStorageInfo> chosen,
            boolean avoidStale,
            boolean isNewBlock,
            EnumMap<StorageType, Integer> types)
            throws NotEnoughReplicasException {
        int wanted = chosen.size() + more;
        Set<Node> doubted = isNewBlock ? inFailingRacks(excluded) : Set.of();
        for (int inARack = 1; ; inARack++) {
            Set<Node> barred = new HashSet<>(excluded);
            chosen.forEach(copy -> barred.add(copy.getDatanodeDescriptor()));
            if (inARack < wanted) {
                barred.addAll(doubted);
            }
            try {
                if (chosen.isEmpty()) {
                    chooseLocalStorage(writer, barred, blockBytes, inARack, chosen, avoidStale, types, true);
                }
                int left = wanted - chosen.size();
                if (left > 0) {
                    chooseRandom(left, NodeBase.ROOT, barred, blockBytes, inARack, chosen, avoidStale, types);
                }
                return writer == null ? chosen.get(0).getDatanodeDescriptor() : writer;
            } catch (NotEnoughReplicasException tooFew) {
                // HDFS then tries again with the silent DataNodes, which is better than all copies in one rack.
                if (inARack >= wanted || avoidStale && wanted > 1 && inARack == wanted - 1) {
                    throw tooFew;
                }
            }
        }
    }

    /** None unless two racks remain, since all copies would otherwise be in one. */
    private Set<Node> inFailingRacks(Set<Node> excluded) {
        var failures =
                excluded.stream().collect(Collectors.groupingBy(Node::getNetworkLocation, Collectors.counting()));
        failures.values().removeIf(count -> count < FAILURES_IN_A_LOST_RACK);
        return clusterMap.getNumOfNonEmptyRacks() - failures.size() < 2
                ? Set.of()
                : failures.keySet().stream()
                        .flatMap(rack -> clusterMap.getDatanodesInRack(rack).stream())
                        .collect(Collectors.toSet());
    }
}
