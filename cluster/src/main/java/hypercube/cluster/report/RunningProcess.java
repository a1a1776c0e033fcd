package hypercube.cluster.report;

import hypercube.cluster.spec.DaemonRole;

/** One process of a machine, and the folder that it works in. */
public record RunningProcess(DaemonRole role, long pid, String dir) {}
