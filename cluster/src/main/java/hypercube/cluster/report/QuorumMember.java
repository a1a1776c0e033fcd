package hypercube.cluster.report;

import java.util.Optional;

/** One member of a quorum, as its supervisor describes it. {@code disk} is null if the disk is empty. */
public record QuorumMember(String machine, DaemonHealth health, ReplicaPosition disk) {
    public Optional<ReplicaPosition> replica() {
        return Optional.ofNullable(disk);
    }
}
