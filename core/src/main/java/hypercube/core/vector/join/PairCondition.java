package hypercube.core.vector.join;

import hypercube.core.vector.VectorExpression;
import java.util.List;
import java.util.function.Supplier;

/**
 * What a pair of rows must satisfy besides having equal keys.
 *
 * @param test the whole condition, over the probe input's columns and then the build input's. Null if there is none
 * @param bounds inequalities that the test implies. They only spare it the pairs that cannot pass
 * @param copies makes the same condition for another thread. Null if only one thread may test it
 */
public record PairCondition(VectorExpression test, List<BandBound> bounds, Supplier<PairCondition> copies) {
    public static final PairCondition NONE = new PairCondition(null, List.of());

    public PairCondition(VectorExpression test, List<BandBound> bounds) {
        this(test, bounds, null);
    }
}
