package hypercube.core.reduce;

import hypercube.core.layout.KeySeek;
import hypercube.core.query.InequalityBound;
import hypercube.core.tile.RangeFilter;
import java.io.Serializable;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What a row must satisfy for a query to need it, as far as a layout can test that. Columns are numbered as in the
 * layout.
 *
 * <p>Links join the atoms into components, and lookups lead from one component to another, never in a circle.
 *
 * @param bounds between two atoms
 * @param cover a reduction whose survivors include all the rows that this one needs, or null
 */
public record ReductionPlan(
        List<Relation> atoms,
        List<Link> links,
        List<Lookup> lookups,
        List<InequalityBound> bounds,
        List<Quorum> quorums,
        Cover cover,
        Limits limits)
        implements Serializable {

    /** A plan without quorums. */
    public ReductionPlan(
            List<Relation> atoms,
            List<Link> links,
            List<Lookup> lookups,
            List<InequalityBound> bounds,
            Cover cover,
            Limits limits) {
        this(atoms, links, lookups, bounds, List.of(), cover, limits);
    }

    /**
     * One use of a table.
     *
     * @param predicates in the order in which they may be evaluated, after the ranges
     * @param readCopy the copy in which its survivors must be left, or {@link #ANY_COPY}, or {@link #NEVER_READ}
     * @param seek the only keys at which rows can pass its filters, or null
     */
    public record Relation(
            int table,
            long tableRows,
            List<RangeFilter> ranges,
            List<RowPredicate> predicates,
            int readCopy,
            KeySeek seek)
            implements Serializable {
        /** The survivors are left in whichever copy has fewest. */
        public static final int ANY_COPY = -1;

        /** The atom is only there to thin others. */
        public static final int NEVER_READ = -2;

        /** Without a seek. */
        public Relation(
                int table, long tableRows, List<RangeFilter> ranges, List<RowPredicate> predicates, int readCopy) {
            this(table, tableRows, ranges, predicates, readCopy, null);
        }

        /** Equal for atoms whose own filters pass the same rows. */
        List<?> selection() {
            return List.of(
                    table, ranges, predicates.stream().map(RowPredicate::id).toList());
        }
    }

    /**
     * Atoms that share a key. A needed row of any of them has, at each other end, a needed partner in at least one of that
     * end's atoms: a row with the same key that meets the bounds between the two atoms. Cycle masks rely on these
     * partners making up a tuple, which has one row for each atom in it and at most one atom of any end.
     *
     * @param ends each lists alternatives, which are the branches of a UNION ALL
     */
    public record Link(List<List<AtomCopy>> ends) implements Serializable {
        /** A link without alternatives. */
        public static Link of(List<AtomCopy> atoms) {
            return new Link(atoms.stream().map(List::of).toList());
        }

        public List<AtomCopy> atoms() {
            return ends.stream().flatMap(List::stream).toList();
        }
    }

    /**
     * A link that thins in one direction only: the target keeps the rows that have a partner among the survivors of one of
     * the sources. It keeps the partners of all those survivors, needed or not, unless its other conditions drop them.
     *
     * @param worth how many rows the semi-joins that thin the sources may visit for each of the target's. It is finite if
     *     the target's rows are cheaply dealt with in any case
     */
    public record Lookup(List<AtomCopy> sources, AtomCopy target, double worth) implements Serializable {
        public Lookup(List<AtomCopy> sources, AtomCopy target) {
            this(sources, target, Double.POSITIVE_INFINITY);
        }
    }

    /** @param atoms for each of this plan's atoms, the one in that reduction that stands for it, or -1 */
    public record Cover(long reduction, int[] atoms) implements Serializable {}

    /**
     * @param enoughRows so few survivors are sooner joined than reduced further
     * @param leastMaskedRows cycle masks are worth their cost from so many survivors on
     * @param mostMaskedRows with more survivors than this, there is no memory for their masks
     * @param coversOthers whether other reductions will start from this one, and so need its survivors in every copy
     * @param isInteractive whether its query is in no batch, and so goes first. The survivors do not depend on it
     */
    public record Limits(
            long enoughRows, long leastMaskedRows, long mostMaskedRows, boolean coversOthers, boolean isInteractive)
            implements Serializable {
        public Limits(long enoughRows, long leastMaskedRows, long mostMaskedRows, boolean coversOthers) {
            this(enoughRows, leastMaskedRows, mostMaskedRows, coversOthers, false);
        }
    }

    /** A ceiling on the passes, whatever the data. */
    public int mostPasses() {
        return PassPlanner.mostPasses(this);
    }

    public ReductionPlan startingFrom(Cover other) {
        return new ReductionPlan(atoms, links, lookups, bounds, quorums, other, limits);
    }

    public ReductionPlan withQuorums(List<Quorum> others) {
        return new ReductionPlan(atoms, links, lookups, bounds, List.copyOf(others), cover, limits);
    }

    /** Whether some of its semi-joins are only worth a limited effort. */
    boolean hasBudget() {
        return lookups.stream().anyMatch(lookup -> Double.isFinite(lookup.worth()));
    }

    /** The atoms of the components that no lookup leads to. */
    IntStream leadingAtoms() {
        return Component.of(this).stream()
                .filter(component -> component.lookups().isEmpty())
                .flatMap(component -> component.atoms().stream())
                .mapToInt(Integer::intValue)
                .sorted();
    }

    /** The part of its table that the most selective of the leading atoms has. */
    double startingFraction(ToDoubleFunction<Relation> selectivity) {
        return leadingAtoms()
                .mapToObj(atoms::get)
                .mapToDouble(selectivity)
                .min()
                .orElseThrow();
    }

    /** The copies that links and lookups name, and those in which survivors must be left. */
    Stream<AtomCopy> usedCopies() {
        Stream<AtomCopy> read = IntStream.range(0, atoms.size())
                .filter(atom -> atoms.get(atom).readCopy() >= 0)
                .mapToObj(atom -> new AtomCopy(atom, atoms.get(atom).readCopy()));
        return Stream.of(
                        links.stream().flatMap(link -> link.atoms().stream()),
                        lookups.stream().flatMap(lookup -> lookup.sources().stream()),
                        lookups.stream().map(Lookup::target),
                        read)
                .flatMap(copies -> copies)
                .distinct();
    }

    /** The copies in which lookups read the atom's survivors. */
    Stream<AtomCopy> sourceCopies(int atom) {
        return lookups.stream().flatMap(lookup -> lookup.sources().stream()).filter(rows -> rows.atom() == atom);
    }

    boolean usesSurvivors(int atom) {
        return atoms.get(atom).readCopy() != Relation.NEVER_READ
                || sourceCopies(atom).findAny().isPresent();
    }

    long tableRows(List<AtomCopy> end) {
        long sum = 0;
        for (AtomCopy rows : end) {
            sum += atoms.get(rows.atom()).tableRows();
        }
        return sum;
    }
}
