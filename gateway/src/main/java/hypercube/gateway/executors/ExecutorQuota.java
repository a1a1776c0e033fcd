package hypercube.gateway.executors;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * A busy gateway's part of the cluster. Each works it out for itself from what the others say, so no leader is needed.
 *
 * @param share how many executors it may keep
 * @param limit how many it asks the master for
 */
record ExecutorQuota(int share, int limit) {
    static final int UNLIMITED = 1_000_000;
    static final ExecutorQuota NONE = new ExecutorQuota(0, 0);

    /**
     * Busy gateways share equally, and what does not divide stays where it is. The gateway with the fewest asks without
     * limit, so that it gets what the others let go, and any machine that joins.
     */
    static ExecutorQuota of(ExecutorDemand mine, List<ExecutorDemand> peers, int machines) {
        List<ExecutorDemand> richestFirst = Stream.concat(
                        Stream.of(mine), peers.stream().filter(ExecutorDemand::busy))
                .sorted(Comparator.comparing(ExecutorDemand::held).reversed().thenComparing(ExecutorDemand::name))
                .toList();
        int busy = richestFirst.size();
        int rank = richestFirst.indexOf(mine);
        int share = Math.max(1, machines / busy + (rank < machines % busy ? 1 : 0));
        return new ExecutorQuota(share, rank == busy - 1 && mine.held() <= share ? UNLIMITED : share);
    }
}
