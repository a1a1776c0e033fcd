package hypercube.cluster.config;

import hypercube.cluster.spec.ClusterSpec;
import hypercube.cluster.spec.DaemonRole;
import hypercube.cluster.spec.Machine;
import hypercube.cluster.spec.MachineFolders;
import hypercube.cluster.spec.Port;
import java.util.List;

/** One machine's place in a cluster, and the build that it runs. */
public record NodeContext(ClusterSpec spec, Machine machine, InstalledBuild build) {
    public MachineFolders folders() {
        return spec.folders(machine);
    }

    public String endpoint(Port port) {
        return spec.endpoint(machine, port);
    }

    /** The other machines that have the role. */
    public List<Machine> others(DaemonRole role) {
        return spec.with(role).stream().filter(other -> !other.equals(machine)).toList();
    }
}
