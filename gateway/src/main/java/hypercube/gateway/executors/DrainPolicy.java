package hypercube.gateway.executors;

import java.time.Duration;
import java.util.List;

/**
 * When a gateway with more than its share of executors admits no query, so that it can let some go. If a long query
 * outlasts the drain, admission goes on for as long, and then the gateway tries again.
 *
 * @param workerWait how long a query waits at a gateway without executors before it is refused
 */
record DrainPolicy(Duration workerWait) {
    private static final Duration USUAL = Duration.ofSeconds(15);

    /**
     * @param overShare for how long the gateway has had too many
     * @param running its queries that have been admitted. With none, a drain costs nothing
     */
    boolean drains(Duration overShare, int running, List<ExecutorDemand> peers) {
        // Our queries only wait meanwhile, whereas those of a peer with no executor are about to be refused.
        boolean peerStarves = peers.stream().anyMatch(peer -> peer.busy() && peer.held() == 0);
        Duration length = peerStarves && workerWait.compareTo(USUAL) > 0 ? workerWait : USUAL;
        return running == 0 || overShare.dividedBy(length) % 2 == 0;
    }
}
