package hypercube.cluster.report;

import hypercube.cluster.spec.DaemonRole;
import java.util.List;
import java.util.Map;

/**
 * All that a supervisor knows about its machine.
 *
 * @param crashLoops of its daemons and its executor
 * @param formatted whether a journal or a NameNode here belongs to a file system
 */
public record NodeReport(
        Map<DaemonRole, DaemonHealth> daemons,
        List<RunningProcess> processes,
        List<CrashLoop> crashLoops,
        boolean formatted) {}
