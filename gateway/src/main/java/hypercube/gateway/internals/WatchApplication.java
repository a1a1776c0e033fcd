package hypercube.gateway.internals;

import java.io.Serializable;

/**
 * A standby gateway's question to a {@code SteadyMaster}. The answer is true as soon as that master leads, and knows the
 * asker's application but not the watched one. Otherwise it is false, after a fraction of a second.
 */
public record WatchApplication(String watched, String asker) implements Serializable {}
