package hypercube.store;

import java.util.List;

/**
 * What applying a {@link RetentionPolicy} did.
 *
 * @param held the versions that were due, but stay because a query or a batch reads them
 * @param deletedFiles those of expired versions, crashed loads and failed tasks
 */
public record ExpiryResult(List<Long> expired, List<Long> held, long deletedFiles) {}
