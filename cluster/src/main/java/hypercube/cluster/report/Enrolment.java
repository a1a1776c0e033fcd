package hypercube.cluster.report;

/** Whether the leading master counts one machine's worker and gateway as alive. */
public record Enrolment(boolean worker, boolean gateway) {}
