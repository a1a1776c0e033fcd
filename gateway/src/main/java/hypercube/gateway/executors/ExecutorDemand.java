package hypercube.gateway.executors;

/**
 * What a gateway tells the others.
 *
 * @param busy whether it has queries, or had a moment ago
 * @param held its executors
 * @param coresEach the mean size of the executors that it has had, or 0 if it has had none
 */
public record ExecutorDemand(String name, boolean busy, int held, int coresEach) {}
