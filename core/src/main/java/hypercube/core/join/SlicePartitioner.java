package hypercube.core.join;

import hypercube.core.stats.KeyHistogram;
import java.io.Serializable;
import java.util.BitSet;

/**
 * How the first atom's rows fall into {@link PartRange}: by the first variable that it binds, so that neighbours look
 * up neighbouring keys. A row goes by the hash of all its columns instead if it has no key, or one that brings much
 * work.
 *
 * @param grouped whether rows with the same key are also taken one after another
 * @param heavy which of a {@link KeyHistogram}'s {@code slots} hold such keys
 * @param outOfCore whether a slice's rows are selected before they are indexed, because memory is short. They then go
 *     by other bits of the hash, since an index needs its own to be uniform.
 */
public record SlicePartitioner(boolean grouped, BitSet heavy, int slots, boolean outOfCore) implements Serializable {
    public static final SlicePartitioner WITHOUT_KEY = new SlicePartitioner(false, new BitSet(), 1, false);

    public SlicePartitioner whileSifting() {
        return new SlicePartitioner(grouped, heavy, slots, true);
    }

    public boolean isHeavy(long key) {
        return heavy.get(KeyHistogram.slot(key, slots));
    }
}
