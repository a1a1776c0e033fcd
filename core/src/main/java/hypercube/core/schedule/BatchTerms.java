package hypercube.core.schedule;

import java.time.Instant;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * What the queries of one batch have in common.
 *
 * @param parallel how many of them run at once. If it is empty, the scheduler runs as many as keep the cores busy
 */
public record BatchTerms(String id, Optional<Instant> deadline, OptionalInt parallel) {}
