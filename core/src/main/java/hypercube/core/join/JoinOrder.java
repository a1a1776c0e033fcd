package hypercube.core.join;

import hypercube.core.query.Measure;
import java.io.Serializable;
import java.util.List;

/**
 * The nested loops of a cell's join. The first is a scan, and slices divide its rows. An atom that is never scanned is
 * only counted.
 *
 * @param grouped whether the first atom's rows are taken in the order of the first variable that it binds, so that
 *     neighbours look the same key up. Slices then divide that variable's values, so it must have no heavy one.
 */
public record JoinOrder(List<Step> steps, boolean grouped) implements Serializable {
    public sealed interface Step extends Serializable {}

    /** Binds a variable to each value that all its atoms have, given what is bound so far. */
    public record Intersect(int variable) implements Step {}

    /**
     * Takes each row of an atom that agrees with what is bound so far, and binds the atom's other variables from it.
     *
     * @param seek a measure to sort those rows by, so that its bounds pick a range of them; or null
     */
    public record Scan(int atom, List<Integer> binds, Measure seek) implements Step {}
}
