package hypercube.core.join;

import hypercube.core.survey.Tally;
import java.io.Serializable;
import java.util.BitSet;

/**
 * How the first atom's rows fall into {@link Parts}: by the first variable that it binds, so that neighbours look up
 * neighbouring keys. A row goes by the hash of all its columns instead if it has no key, or one that brings much work.
 *
 * @param grouped whether rows with the same key are also taken one after another
 * @param heavy which of a {@link Tally}'s {@code slots} hold such keys
 * @param sifted whether a slice's rows are picked out before they are indexed, for lack of memory. They then go by
 *     other bits of the hash, since an index needs its own to be uniform.
 */
public record Division(boolean grouped, BitSet heavy, int slots, boolean sifted) implements Serializable {
    public static final Division WITHOUT_KEY = new Division(false, new BitSet(), 1, false);

    public Division whileSifting() {
        return new Division(grouped, heavy, slots, true);
    }

    public boolean isHeavy(long key) {
        return heavy.get(Tally.slot(key, slots));
    }
}
