package hypercube.cluster.report;

import hypercube.cluster.layout.Role;

/** One process of a machine, and the folder that it works in. */
public record Running(Role role, long pid, String dir) {}
