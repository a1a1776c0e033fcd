package hypercube.core.plan;

/**
 * The optimisations that the planner may use beyond the textbook hypercube.
 *
 * @param eager use them wherever they apply, whatever they cost, so that tests on small data reach them
 */
public record OptimizerFeatures(boolean skew, boolean fold, boolean bands, boolean eager) {}
