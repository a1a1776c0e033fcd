package hypercube.cluster.report;

import hypercube.cluster.spec.ClusterSpec;
import hypercube.cluster.spec.DaemonRole;
import java.util.ArrayList;
import java.util.List;

/** Names the racks that a cluster could not do without. Such a cluster is not refused, since its coordinators may be fixed. */
record RackWarnings(ClusterSpec spec) {
    /** @param needed how many must be left for the cluster to work */
    private record Need(String name, DaemonRole role, int needed) {}

    List<String> all() {
        List<Need> needs = List.of(
                new Need(
                        "coordinators",
                        DaemonRole.JOURNAL,
                        spec.with(DaemonRole.JOURNAL).size() / 2 + 1),
                new Need("namenodes", DaemonRole.NAMENODE, 1),
                new Need("masters", DaemonRole.MASTER, 1),
                new Need("gateways", DaemonRole.GATEWAY, 1),
                new Need("workers", DaemonRole.WORKER, 1),
                new Need("storage machines", DaemonRole.DATANODE, 2));
        var warnings = new ArrayList<String>();
        for (String rack : spec.racks().names()) {
            var excess = new ArrayList<String>();
            for (Need need : needs) {
                int all = spec.with(need.role).size();
                long here = spec.with(need.role).stream()
                        .filter(machine -> rack.equals(spec.racks().of(machine)))
                        .count();
                if (all - here < need.needed) {
                    excess.add("%d of the %d %s".formatted(here, all, need.name));
                }
            }
            if (!excess.isEmpty()) {
                warnings.add("losing rack %s would stop the cluster, since it has %s"
                        .formatted(rack, String.join(", ", excess)));
            }
        }
        return warnings;
    }
}
