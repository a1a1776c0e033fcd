package hypercube.cluster.daemon;

import hypercube.cluster.config.NodeContext;
import hypercube.cluster.report.DaemonHealth;
import hypercube.cluster.report.NodeStatusClient;
import hypercube.cluster.report.QuorumMember;
import hypercube.cluster.report.ReplicaPosition;
import hypercube.cluster.spec.DaemonRole;
import hypercube.cluster.spec.Machine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** One member's view of the quorum that it belongs to. */
final class QuorumView {
    /** A journal allocates its segments a mebibyte at a time, and recovery may copy one and begin another. */
    private static final int ROOM_BYTES = 4 << 20;

    private final NodeContext context;
    private final DaemonRole role;
    private final NodeStatusClient statusClient;
    private final QuorumColdStart coldStart;

    QuorumView(NodeContext context, DaemonRole role, NodeStatusClient statusClient, Duration grace) {
        this.context = context;
        this.role = role;
        this.statusClient = statusClient;
        this.coldStart = new QuorumColdStart(context.spec().with(role).size(), grace, role == DaemonRole.ZOOKEEPER);
    }

    /** Those that answer. */
    List<QuorumMember> others() {
        return statusClient.members(role, context.others(role));
    }

    void admitWithoutLeader(Optional<ReplicaPosition> own, List<QuorumMember> others)
            throws NotReadyException, IOException {
        var self = new QuorumMember(
                context.machine().name(), DaemonHealth.of(DaemonHealth.State.WAITING, ""), own.orElse(null));
        List<Machine> present = Stream.concat(Stream.of(self), others.stream())
                .map(member -> context.spec().machine(member.machine()))
                .toList();
        Map<String, Long> failedStarts = new HashMap<>();
        statusClient.failedStarts(role, present).forEach((machine, count) -> failedStarts.put(machine.name(), count));
        NotReadyException.unless(failedStarts.containsKey(self.machine()), "its own node does not answer yet");
        coldStart.admit(self, others, failedStarts, System.nanoTime());
        requireRoom();
    }

    /** On a full disk a member might run, and so keep its place, without being able to record a vote. */
    private void requireRoom() throws IOException {
        Path probe = Files.createDirectories(context.folders().of(role)).resolve("room");
        try {
            Files.write(probe, new byte[ROOM_BYTES]);
        } finally {
            Files.deleteIfExists(probe);
        }
    }
}
