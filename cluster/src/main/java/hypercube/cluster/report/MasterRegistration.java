package hypercube.cluster.report;

/** Whether the leading master counts one machine's worker and gateway as alive. */
public record MasterRegistration(boolean worker, boolean gateway) {}
