package hypercube.core.join;

import hypercube.core.query.JoinQuery;
import hypercube.core.query.Measure;
import java.io.Serializable;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The nested loops of a cell's join, and the lookups between them. The first is a scan, and slices divide its rows. An
 * atom that is never scanned is only counted.
 */
public record JoinOrder(List<Step> steps, SlicePartitioner partitioner) implements Serializable {
    public sealed interface Step extends Serializable {}

    /** Binds a variable to each value that all these atoms have, given what is bound so far. Each has been narrowed. */
    public record Intersect(int variable, long atoms) implements Step {}

    /**
     * Takes each row of an atom that agrees with what is bound so far, and binds the atom's other variables from it.
     *
     * @param seek a measure to sort those rows by, so that its bounds pick a range of them; or null
     */
    public record Scan(int atom, List<Integer> binds, Measure seek) implements Step {}

    /** Looks a bound variable up in an atom. It must come before any loop over that atom. */
    public record Narrow(int atom, int variable) implements Step {}

    public JoinOrder whileSifting() {
        return new JoinOrder(steps, partitioner.whileSifting());
    }

    /** The atoms that any of the steps works on. */
    static long atomsOf(List<Step> steps) {
        long atoms = 0;
        for (Step step : steps) {
            atoms |= step instanceof Intersect intersect
                    ? intersect.atoms
                    : 1L << (step instanceof Scan scan ? scan.atom : ((Narrow) step).atom);
        }
        return atoms;
    }

    /** All the query's atoms, as the steps come to them. */
    public int[] atoms(JoinQuery query) {
        IntStream reached = steps.stream()
                .flatMapToInt(step -> step instanceof Scan scan
                        ? IntStream.of(scan.atom)
                        : step instanceof Narrow narrow ? IntStream.of(narrow.atom) : IntStream.empty());
        return IntStream.concat(reached, IntStream.range(0, query.size()))
                .distinct()
                .toArray();
    }
}
