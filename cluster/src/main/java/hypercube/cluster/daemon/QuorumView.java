package hypercube.cluster.daemon;

import hypercube.cluster.config.NodeContext;
import hypercube.cluster.report.DaemonHealth;
import hypercube.cluster.report.NodeStatusClient;
import hypercube.cluster.report.QuorumMember;
import hypercube.cluster.report.ReplicaPosition;
import hypercube.cluster.spec.DaemonRole;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** One member's view of the quorum that it belongs to. */
final class QuorumView {
    private final NodeContext context;
    private final DaemonRole role;
    private final NodeStatusClient statusClient;
    private final QuorumColdStart coldStart;

    QuorumView(NodeContext context, DaemonRole role, NodeStatusClient statusClient, Duration grace) {
        this.context = context;
        this.role = role;
        this.statusClient = statusClient;
        this.coldStart = new QuorumColdStart(context.spec().with(role).size(), grace);
    }

    /** Those that answer. */
    List<QuorumMember> others() {
        return statusClient.members(role, context.others(role));
    }

    void admitWithoutLeader(Optional<ReplicaPosition> own, List<QuorumMember> others) throws NotReadyException {
        var self = new QuorumMember(
                context.machine().name(), DaemonHealth.of(DaemonHealth.State.WAITING, ""), own.orElse(null));
        coldStart.admit(self, others, System.nanoTime());
    }
}
