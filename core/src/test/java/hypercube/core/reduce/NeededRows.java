package hypercube.core.reduce;

import hypercube.core.query.Formula;
import hypercube.core.query.InequalityBound;
import hypercube.core.query.Measure;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The oracle: finds by backtracking, with exact arithmetic, which rows of each atom are in some tuple. A tuple that has an
 * atom of a link has exactly one atom of each of that link's ends.
 */
final class NeededRows {
    private record Pairing(int atom, int row, int other) {}

    private final RandomLayout layout;
    private final ReductionPlan plan;
    private final BitSet[] filtered;
    private final BitSet[] needed;
    private final int[][] neighbours;
    private final Map<AtomCopy, Map<Object, BitSet>> indexes = new HashMap<>();
    private final Map<Pairing, BitSet> partners = new HashMap<>();
    private boolean hasSearched;

    NeededRows(RandomLayout layout, ReductionPlan plan) {
        this.layout = layout;
        this.plan = plan;
        this.filtered = new BitSet[plan.atoms().size()];
        this.needed = new BitSet[plan.atoms().size()];
        this.neighbours = new int[needed.length][];
        Arrays.setAll(filtered, this::filter);
        Arrays.setAll(neighbours, this::neighboursOf);
    }

    /** Those that share a link with it, or only a bound. */
    private int[] neighboursOf(int atom) {
        var linked = plan.links().stream()
                .map(link -> link.atoms().stream().map(AtomCopy::atom).toList());
        var bounded = plan.bounds().stream()
                .map(bound -> List.of(bound.low().atom(), bound.high().atom()));
        return Stream.concat(linked, bounded)
                .filter(atoms -> atoms.contains(atom))
                .flatMapToInt(atoms -> atoms.stream().mapToInt(Integer::intValue))
                .distinct()
                .toArray();
    }

    /** By atom. What a lookup needs depends on the survivors that were read of its sources. */
    BitSet[] given(List<List<Integer>> survivors) {
        for (Component component : Component.of(plan)) {
            if (hasSearched && component.lookups().isEmpty()) continue;
            var allowed = new BitSet[needed.length];
            for (int atom : component.atoms()) {
                allowed[atom] = (BitSet) filtered[atom].clone();
                needed[atom] = new BitSet();
            }
            component.lookups().forEach(lookup -> allowed[lookup.target().atom()].and(found(lookup, survivors)));
            for (int atom : component.atoms()) {
                for (int row : allowed[atom].stream().toArray()) {
                    if (!needed[atom].get(row)) completes(atom, row, allowed, new BitSet());
                }
            }
        }
        hasSearched = true;
        return needed;
    }

    /** The rows that pass the atom's own filters. */
    BitSet filtered(int atom) {
        return filtered[atom];
    }

    private BitSet found(ReductionPlan.Lookup lookup, List<List<Integer>> survivors) {
        var found = new BitSet();
        for (AtomCopy source : lookup.sources()) {
            boolean isRead = plan.atoms().get(source.atom()).readCopy() != ReductionPlan.Relation.NEVER_READ;
            var rows = isRead
                    ? survivors.get(source.atom()).stream()
                    : needed[source.atom()].stream().boxed();
            rows.forEach(row -> found.or(
                    inBounds(new Pairing(source.atom(), row, lookup.target().atom()), (BitSet)
                            withKeyOf(source, row, lookup.target()).clone())));
        }
        return found;
    }

    /**
     * Whether some tuple has this row, in which case all the rows of one such tuple are marked.
     *
     * @param candidates by atom, the rows that fit those chosen so far
     * @param before the atoms whose rows have been chosen
     */
    private boolean completes(int atom, int row, BitSet[] candidates, BitSet before) {
        var chosen = (BitSet) before.clone();
        chosen.set(atom);
        BitSet[] left = candidates.clone();
        for (int other : neighbours[atom]) {
            if (!chosen.get(other) && candidates[other] != null) {
                left[other] = (BitSet) candidates[other].clone();
                left[other].and(partners.computeIfAbsent(new Pairing(atom, row, other), this::partners));
            }
        }
        boolean isInTuple = plan.links().stream()
                .filter(link -> link.atoms().stream().anyMatch(rows -> chosen.get(rows.atom())))
                .flatMap(link -> link.ends().stream())
                .filter(end -> end.stream().noneMatch(rows -> chosen.get(rows.atom())))
                .min(Comparator.comparingInt(end -> end.stream()
                        .mapToInt(rows -> left[rows.atom()].cardinality())
                        .sum()))
                .map(end -> end.stream()
                        .map(AtomCopy::atom)
                        .anyMatch(next ->
                                left[next].stream().anyMatch(partner -> completes(next, partner, left, chosen))))
                .orElse(true);
        if (isInTuple) needed[atom].set(row);
        return isInTuple;
    }

    private BitSet partners(Pairing pair) {
        var rows = (BitSet) filtered[pair.other].clone();
        for (ReductionPlan.Link link : plan.links()) {
            for (List<AtomCopy> end : link.ends()) {
                for (AtomCopy own : end) {
                    link.atoms().stream()
                            .filter(other -> own.atom() == pair.atom && other.atom() == pair.other)
                            .forEach(other ->
                                    rows.and(end.contains(other) ? new BitSet() : withKeyOf(own, pair.row, other)));
                }
            }
        }
        return inBounds(pair, rows);
    }

    /** Drops the others from the rows, and returns them. */
    private BitSet inBounds(Pairing pair, BitSet rows) {
        for (InequalityBound bound : plan.bounds()) {
            if (!Set.of(bound.low().atom(), bound.high().atom()).equals(Set.of(pair.atom, pair.other))) continue;
            boolean isLow = bound.low().atom() == pair.atom;
            for (int partner : rows.stream().toArray()) {
                rows.set(partner, holds(bound, isLow ? pair.row : partner, isLow ? partner : pair.row));
            }
        }
        return rows;
    }

    /** The bound's slack is for the reducer's rounding, and is no part of the condition. */
    private boolean holds(InequalityBound bound, int lowRow, int highRow) {
        if (bound.low().formula() instanceof Formula.Digest) {
            return values(bound.low(), lowRow).equals(values(bound.high(), highRow));
        }
        BigDecimal low = exact(bound.low().formula(), bound.low().atom(), lowRow);
        BigDecimal high = exact(bound.high().formula(), bound.high().atom(), highRow);
        return low != null
                && high != null
                && low.compareTo(high.multiply(new BigDecimal(bound.factor())).add(new BigDecimal(bound.offset())))
                        <= 0;
    }

    private List<Object> values(Measure measure, int row) {
        return measure.formula()
                .reads()
                .map(read -> table(measure.atom()).value(row, read.column()))
                .toList();
    }

    /** Null for a null. */
    private BigDecimal exact(Formula formula, int atom, int row) {
        if (formula instanceof Formula.Read read) {
            Object value = table(atom).value(row, read.column());
            return value == null
                    ? null
                    : value instanceof Double number ? new BigDecimal(number) : BigDecimal.valueOf((Long) value);
        } else if (formula instanceof Formula.Sum sum) {
            var total = new BigDecimal(sum.constant());
            for (Formula.Multiple multiple : sum.multiples()) {
                BigDecimal term = exact(multiple.term(), atom, row);
                if (term == null) return null;
                total = total.add(term.multiply(new BigDecimal(multiple.coefficient())));
            }
            return total;
        }
        var choice = (Formula.Choice) formula;
        return choice.options().stream()
                .map(option -> exact(option, atom, row))
                .filter(Objects::nonNull)
                .reduce((one, other) -> switch (choice.pick()) {
                    case FIRST -> one;
                    case LEAST -> one.min(other);
                    case GREATEST -> one.max(other);
                })
                .orElse(null);
    }

    private BitSet withKeyOf(AtomCopy own, int row, AtomCopy other) {
        return indexes.computeIfAbsent(other, this::index)
                .getOrDefault(table(own.atom()).key(row, own.copy()), new BitSet());
    }

    private Map<Object, BitSet> index(AtomCopy rows) {
        Map<Object, BitSet> index = new HashMap<>();
        filtered[rows.atom()].stream()
                .forEach(row -> index.computeIfAbsent(table(rows.atom()).key(row, rows.copy()), any -> new BitSet())
                        .set(row));
        return index;
    }

    private BitSet filter(int atom) {
        var relation = plan.atoms().get(atom);
        var passing = new BitSet();
        for (int row = 0; row < table(atom).rows().size(); row++) {
            List<Object> values = table(atom).rows().get(row);
            boolean isInRanges = relation.ranges().stream()
                    .allMatch(range -> values.get(range.column()) instanceof Long word
                            ? range.low() <= word && word <= range.high()
                            : values.get(range.column()) != null);
            passing.set(
                    row,
                    isInRanges
                            && relation.predicates().stream()
                                    .allMatch(test -> ((MemoLength) test).passes(values.get(TestTable.MEMO))));
        }
        return passing;
    }

    private TestTable table(int atom) {
        return layout.tables().get(plan.atoms().get(atom).table());
    }
}
