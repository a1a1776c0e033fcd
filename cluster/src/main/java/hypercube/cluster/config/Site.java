package hypercube.cluster.config;

import hypercube.cluster.layout.Folders;
import hypercube.cluster.layout.Layout;
import hypercube.cluster.layout.Machine;
import hypercube.cluster.layout.Port;
import hypercube.cluster.layout.Role;
import java.util.List;

/** One machine's place in a cluster, and the build that it runs. */
public record Site(Layout layout, Machine machine, Build build) {
    public Folders folders() {
        return layout.folders(machine);
    }

    public String endpoint(Port port) {
        return layout.endpoint(machine, port);
    }

    /** The other machines that have the role. */
    public List<Machine> others(Role role) {
        return layout.with(role).stream()
                .filter(other -> !other.equals(machine))
                .toList();
    }
}
