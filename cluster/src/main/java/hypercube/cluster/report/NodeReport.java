package hypercube.cluster.report;

import hypercube.cluster.layout.Role;
import java.util.List;
import java.util.Map;

/**
 * All that a supervisor knows about its machine.
 *
 * @param formatted whether a journal or a NameNode here belongs to a file system
 */
public record NodeReport(Map<Role, Health> daemons, List<Running> processes, boolean formatted) {}
