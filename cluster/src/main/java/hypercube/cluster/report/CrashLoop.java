package hypercube.cluster.report;

import hypercube.cluster.spec.DaemonRole;

/**
 * A process that dies soon after every start.
 *
 * @param deaths how many in a row
 * @param cause of the last one, with the log that says more
 */
public record CrashLoop(DaemonRole role, int deaths, String cause) {
    /** The supervised daemon that is of no use meanwhile. A worker is only there for its executor. */
    DaemonRole disables() {
        return role == DaemonRole.EXECUTOR ? DaemonRole.WORKER : role;
    }

    String text() {
        return "%s keeps dying, %d times in a row. The last time %s".formatted(role, deaths, cause);
    }
}
