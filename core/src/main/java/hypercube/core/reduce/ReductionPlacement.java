package hypercube.core.reduce;

import java.io.Serializable;
import java.util.BitSet;

/**
 * Which of its two holders works on each shard when a reduction begins.
 *
 * @param atDeputies the shards whose spares are used
 * @param isFixed whether they stay there. They must if the reduction reads temporary tables, which have no spares
 */
public record ReductionPlacement(BitSet atDeputies, boolean isFixed) implements Serializable {}
