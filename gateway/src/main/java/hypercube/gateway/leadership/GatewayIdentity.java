package hypercube.gateway.leadership;

/**
 * One life of one gateway. A gateway that is restarted has a new identity.
 *
 * @param address the {@code host:port} at which it serves clients
 * @param application the id that Spark's master has given its driver
 */
public record GatewayIdentity(String address, String application) {}
