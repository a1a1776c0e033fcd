package hypercube.core.vector.join;

import hypercube.core.vector.VectorExpression;
import java.util.List;

/**
 * What a pair of rows must satisfy besides having equal keys.
 *
 * @param test the whole condition, over the probe input's columns and then the build input's. Null if there is none
 * @param bounds inequalities that the test implies. They only spare it the pairs that cannot pass
 */
public record PairCondition(VectorExpression test, List<BandBound> bounds) {
    public static final PairCondition NONE = new PairCondition(null, List.of());
}
