package hypercube.core.reduce;

import hypercube.core.tile.RowSets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Collectors;

/**
 * Forecasts, from samples, the tuples that a join makes of its most frequent keys alone. A join that nothing bounds
 * multiplies the rows of such a key, and that is how a small query comes to run for days.
 */
public final class HubForecast {
    /** A key that a sample has fewer times may well be rare in the table. */
    private static final int LEAST_SAMPLED = 4;

    private final SampledSelectivity selectivity;
    private final BiFunction<Integer, Integer, Long[]> sampledKeys;

    /** @param sampledKeys by table and copy, the key of each row of the table's sample. It is null if a part of it is */
    public HubForecast(SampledSelectivity selectivity, BiFunction<Integer, Integer, Long[]> sampledKeys) {
        this.selectivity = selectivity;
        this.sampledKeys = sampledKeys;
    }

    /** 0 for a ring, whose other links decide how many tuples there are. */
    public double tuples(ReductionPlan plan) {
        Set<Integer> leading = plan.leadingAtoms().boxed().collect(Collectors.toSet());
        List<ReductionPlan.Link> links = plan.links().stream()
                .filter(link -> leading.contains(link.atoms().get(0).atom()))
                .toList();
        boolean isRing = links.stream().mapToInt(link -> link.ends().size() - 1).sum() >= leading.size();
        return isRing
                ? 0
                : links.stream()
                        .mapToDouble(link -> tuplesAt(link, plan, leading))
                        .max()
                        .orElse(0);
    }

    private double tuplesAt(ReductionPlan.Link link, ReductionPlan plan, Set<Integer> leading) {
        var tuplesByKey = new HashMap<Long, Double>();
        var others = new HashSet<>(leading);
        for (List<AtomCopy> end : link.ends()) {
            AtomCopy rows = end.get(0);
            if (!isBounded(rows.atom(), plan)) {
                Map<Long, Double> hubs = hubs(plan.atoms().get(rows.atom()), rows.copy());
                hubs.forEach((key, count) -> tuplesByKey.merge(key, count, (one, other) -> one * other));
                if (!hubs.isEmpty()) {
                    others.remove(rows.atom());
                }
            }
        }
        double passing =
                others.stream().map(plan.atoms()::get).mapToDouble(selectivity).reduce(1, (one, other) -> one * other);
        return passing
                * tuplesByKey.values().stream().mapToDouble(count -> count).sum();
    }

    private static boolean isBounded(int atom, ReductionPlan plan) {
        return plan.bounds().stream()
                .anyMatch(bound -> bound.low().atom() == atom || bound.high().atom() == atom);
    }

    /** By frequent key, about how many of the table's rows have it and pass the atom's filters. */
    private Map<Long, Double> hubs(ReductionPlan.Relation atom, int copy) {
        Long[] keys = sampledKeys.apply(atom.table(), copy);
        long[] passing = selectivity.passingRows(atom);
        var counts = new HashMap<Long, Double>();
        for (int row = 0; row < keys.length; row++) {
            if (keys[row] != null && RowSets.has(passing, row)) {
                counts.merge(keys[row], 1.0, Double::sum);
            }
        }
        counts.values().removeIf(count -> count < LEAST_SAMPLED);
        counts.replaceAll((key, count) -> count * atom.tableRows() / keys.length);
        return counts;
    }
}
