package hypercube.core.reduce;

import hypercube.core.query.InequalityBound;
import hypercube.core.tile.RangeFilter;
import java.io.Serializable;
import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * What every tuple of a join must satisfy, as far as a layout can test it. Columns are numbered as in the layout.
 *
 * @param links each a set of atoms whose keys are equal in every tuple
 * @param lookups the right sides of semi, anti and outer joins, which are thinned by the join and never thin it
 * @param bounds between two atoms, on columns that the atoms' ranges keep from being null
 * @param cover a reduction whose survivors include all the rows that this one needs, or null
 */
public record ReductionPlan(
        List<Relation> atoms,
        List<List<AtomCopy>> links,
        List<Lookup> lookups,
        List<InequalityBound> bounds,
        Cover cover,
        Limits limits)
        implements Serializable {

    /**
     * One use of a table.
     *
     * @param predicates in the order in which they may be evaluated, after the ranges
     */
    public record Relation(int table, long tableRows, List<RangeFilter> ranges, List<RowPredicate> predicates)
            implements Serializable {}

    /** Keeps the rows of {@code target} whose key is that of a survivor in {@code source}. */
    public record Lookup(AtomCopy source, AtomCopy target) implements Serializable {}

    /** @param atoms for each of this plan's atoms, the one in that reduction that stands for it, or -1 */
    public record Cover(long reduction, int[] atoms) implements Serializable {}

    /**
     * @param enoughRows so few survivors are sooner joined than reduced further
     * @param leastMaskedRows cycle masks are worth their cost from so many survivors on
     * @param mostMaskedRows with more survivors than this, there is no memory for their masks
     * @param mostLookupRows with more survivors than this, the lookups are left out
     * @param coversOthers whether other reductions will start from this one, and so need its survivors in every copy
     */
    public record Limits(
            long enoughRows, long leastMaskedRows, long mostMaskedRows, long mostLookupRows, boolean coversOthers)
            implements Serializable {}

    /** A ceiling on the passes, whatever the data. */
    public int mostPasses() {
        return PassPlanner.mostPasses(this);
    }

    public ReductionPlan startingFrom(Cover other) {
        return new ReductionPlan(atoms, links, lookups, bounds, other, limits);
    }

    /** The atoms without those of the lookups. */
    List<Relation> joinedAtoms() {
        return atoms.subList(0, atoms.size() - lookups.size());
    }

    /** The part of its table that the most selective atom has. */
    double startingFraction(ToDoubleFunction<Relation> selectivity) {
        return joinedAtoms().stream().mapToDouble(selectivity).min().orElseThrow();
    }

    boolean isLookedUp(int atom) {
        return lookups.stream().anyMatch(lookup -> lookup.target().atom() == atom);
    }
}
