package hypercube.core.reduce;

import hypercube.core.query.InequalityBound;
import hypercube.core.query.Measure;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The oracle: finds by backtracking, with exact arithmetic, which rows of each atom are in some tuple of the join. */
final class NeededRows {
    private record Pairing(int atom, int row, int other) {}

    private final RandomLayout layout;
    private final ReductionPlan plan;
    private final int joined;
    private final BitSet[] filtered;
    private final BitSet[] needed;
    private final Map<AtomCopy, Map<Object, BitSet>> indexes = new HashMap<>();
    private final Map<Pairing, BitSet> partners = new HashMap<>();

    NeededRows(RandomLayout layout, ReductionPlan plan) {
        this.layout = layout;
        this.plan = plan;
        this.joined = plan.atoms().size() - plan.lookups().size();
        this.filtered = new BitSet[plan.atoms().size()];
        this.needed = new BitSet[plan.atoms().size()];
        Arrays.setAll(filtered, this::filter);
        Arrays.setAll(needed, atom -> new BitSet());
        for (int atom = 0; atom < joined; atom++) {
            for (int row : filtered[atom].stream().toArray()) {
                if (!needed[atom].get(row)) completes(atom, row, Arrays.copyOf(filtered, joined));
            }
        }
        for (ReductionPlan.Lookup lookup : plan.lookups()) {
            BitSet found = needed[lookup.target().atom()];
            needed[lookup.sources().get(0).atom()].stream()
                    .forEach(row -> found.or(withKeyOf(lookup.sources().get(0), row, lookup.target())));
        }
    }

    BitSet of(int atom) {
        return needed[atom];
    }

    /** The rows that pass the atom's own filters. */
    BitSet filtered(int atom) {
        return filtered[atom];
    }

    /**
     * Whether some tuple has this row, in which case all the rows of one such tuple are marked.
     *
     * @param candidates by atom, the rows that fit those chosen so far, or null for an atom whose row is chosen
     */
    private boolean completes(int atom, int row, BitSet[] candidates) {
        var left = new BitSet[joined];
        int fewest = -1;
        for (int other = 0; other < joined; other++) {
            if (other != atom && candidates[other] != null) {
                left[other] = (BitSet) candidates[other].clone();
                left[other].and(partners.computeIfAbsent(new Pairing(atom, row, other), this::partners));
                fewest = fewest < 0 || left[other].cardinality() < left[fewest].cardinality() ? other : fewest;
            }
        }
        int next = fewest;
        boolean isInTuple = next < 0 || left[next].stream().anyMatch(partner -> completes(next, partner, left));
        if (isInTuple) needed[atom].set(row);
        return isInTuple;
    }

    private BitSet partners(Pairing pair) {
        var rows = (BitSet) filtered[pair.other].clone();
        for (List<AtomCopy> link :
                plan.links().stream().map(ReductionPlan.Link::atoms).toList()) {
            for (AtomCopy own : link) {
                link.stream()
                        .filter(other -> own.atom() == pair.atom && other.atom() == pair.other)
                        .forEach(other -> rows.and(withKeyOf(own, pair.row, other)));
            }
        }
        for (InequalityBound bound : plan.bounds()) {
            if (bound.atoms() != (1L << pair.atom | 1L << pair.other)) continue;
            boolean isLow = bound.low().atom() == pair.atom;
            for (int partner : rows.stream().toArray()) {
                rows.set(partner, holds(bound, isLow ? pair.row : partner, isLow ? partner : pair.row));
            }
        }
        return rows;
    }

    /** The bound's slack is for the reducer's rounding, and is no part of the condition. */
    private boolean holds(InequalityBound bound, int lowRow, int highRow) {
        var ceiling = exact(bound.high(), highRow)
                .multiply(new BigDecimal(bound.factor()))
                .add(new BigDecimal(bound.offset()));
        return exact(bound.low(), lowRow).compareTo(ceiling) <= 0;
    }

    private BigDecimal exact(Measure measure, int row) {
        Object value = table(measure.atom()).value(row, measure.column());
        return value instanceof Double number ? new BigDecimal(number) : BigDecimal.valueOf((Long) value);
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
