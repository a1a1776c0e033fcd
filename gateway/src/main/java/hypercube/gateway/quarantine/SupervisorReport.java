package hypercube.gateway.quarantine;

import java.util.Map;

/**
 * What a supervisor tells the other machines' gateways about its own.
 *
 * @param entries by fingerprint
 * @param gatewayIsReady whether its gateway could take over now
 */
public record SupervisorReport(Map<String, QuarantineEntry> entries, boolean gatewayIsReady) {}
