package hypercube.core.join;

import hypercube.core.query.Measure;
import java.util.ArrayList;
import java.util.List;

/**
 * What an {@link Index} holds, as lanes of words. Atoms with the same shape and the same rows share one.
 *
 * @param keys the columns of the atom's variables, in the order that they are bound
 * @param sortedKeys how many of them are bound before the atom is scanned; the rows are sorted by these
 * @param seeks whether the rows are then sorted by the first measure
 * @param classes for the first atom, the columns whose hash divides its rows into {@link Parts}; otherwise null
 * @param grouped whether, in place of that, the first key divides and orders them
 */
record Shape(
        List<Integer> keys,
        int sortedKeys,
        List<Sized> measures,
        boolean seeks,
        List<Integer> classes,
        boolean grouped) {
    record Sized(int column, boolean floating) {
        static Sized of(Measure measure) {
            return new Sized(measure.column(), measure.floating());
        }
    }

    boolean isKeyed() {
        return grouped || sortedKeys > 0;
    }

    int lanes() {
        return keys.size() + measures.size();
    }

    /** The lanes that order the rows, most significant first. */
    int[] sortedLanes() {
        List<Integer> lanes = new ArrayList<>();
        for (int lane = 0; lane < (grouped ? 1 : sortedKeys); lane++) {
            lanes.add(lane);
        }
        if (seeks) {
            lanes.add(keys.size());
        }
        return lanes.stream().mapToInt(lane -> lane).toArray();
    }
}
