package hypercube.cluster.daemon;

import hypercube.cluster.config.NodeContext;
import hypercube.cluster.report.DaemonHealth;
import hypercube.cluster.report.NodeStatusClient;
import hypercube.cluster.report.QuorumMember;
import hypercube.cluster.report.ReplicaPosition;
import hypercube.cluster.spec.DaemonRole;
import java.util.List;
import java.util.Optional;

/** One member's view of the quorum that it belongs to. */
final class QuorumView {
    private final NodeContext site;
    private final DaemonRole role;
    private final NodeStatusClient peers;
    private final QuorumColdStart coldStart;

    QuorumView(NodeContext site, DaemonRole role, NodeStatusClient peers) {
        this.site = site;
        this.role = role;
        this.peers = peers;
        this.coldStart = new QuorumColdStart(
                site.layout().with(role).size(), site.layout().patience().multipliedBy(2));
    }

    /** Those that answer. */
    List<QuorumMember> others() {
        return peers.members(role, site.others(role));
    }

    void admitWithoutLeader(Optional<ReplicaPosition> own, List<QuorumMember> others) throws NotReadyException {
        var self = new QuorumMember(
                site.machine().name(), DaemonHealth.of(DaemonHealth.State.WAITING, ""), own.orElse(null));
        coldStart.admit(self, others, System.nanoTime());
    }
}
