package hypercube.core.stats;

import hypercube.core.query.Atom;
import hypercube.core.query.JoinQuery;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Plans predicate transfer (Yang et al., CIDR 2024), in which key filters spread along the join graph: the atoms with
 * few keys pass them to their neighbours, which then have few keys to pass on. An atom is in one wave at most, which is
 * its second pass.
 */
final class PredicateTransfer {
    /** Keys are collected on the driver, so their number is bounded. */
    private static final double MAX_KEYS = 16e6;

    /** The keys that {@code from} has of a variable filter {@code to}. */
    record FilterEdge(int from, int to, int variable, double keys, double kept) {}

    private final JoinQuery query;
    private final List<AtomStatistics> profiles;
    private final double mostKept;
    private final double[] kept;
    private final List<Long> waves = new ArrayList<>();
    private final List<FilterEdge> edges = new ArrayList<>();

    /** @param mostKept a filter that is expected to keep more than this fraction is not worth a pass */
    PredicateTransfer(JoinQuery query, List<AtomStatistics> profiles, double mostKept) {
        this.query = query;
        this.profiles = profiles;
        this.mostKept = mostKept;
        this.kept = IntStream.range(0, query.size()).mapToDouble(atom -> 1).toArray();
        long done = seeds();
        for (long wave = done; wave != 0; done |= wave) {
            waves.add(wave);
            List<FilterEdge> next = edgesBetween(done, query.allAtoms() & ~done);
            next.forEach(edge -> kept[edge.to] *= edge.kept);
            edges.addAll(next);
            wave = JoinQuery.setOf(next.stream().mapToInt(FilterEdge::to));
        }
    }

    List<Long> waves() {
        return waves;
    }

    List<FilterEdge> edges() {
        return edges;
    }

    List<AtomStatistics> forecast() {
        return IntStream.range(0, query.size())
                .mapToObj(atom -> profiles.get(atom).scaled(kept[atom]))
                .toList();
    }

    /** The atoms that can filter a neighbour, and that no atom with fewer rows can filter. */
    private long seeds() {
        List<FilterEdge> all = edgesBetween(query.allAtoms(), query.allAtoms());
        Comparator<Integer> smaller = Comparator.<Integer>comparingDouble(
                        atom -> profiles.get(atom).rows())
                .thenComparing(Comparator.naturalOrder());
        long filtered = JoinQuery.setOf(all.stream()
                .filter(edge -> smaller.compare(edge.from, edge.to) < 0)
                .mapToInt(FilterEdge::to));
        return JoinQuery.setOf(all.stream().mapToInt(FilterEdge::from)) & ~filtered;
    }

    private List<FilterEdge> edgesBetween(long donors, long takers) {
        List<FilterEdge> found = new ArrayList<>();
        for (int to : JoinQuery.members(takers)) {
            for (Atom.Key key : query.atom(to).keys()) {
                strongest(donors & query.holders(key.variable()) & ~(1L << to), to, key.variable())
                        .ifPresent(found::add);
            }
        }
        return found;
    }

    private Optional<FilterEdge> strongest(long donors, int to, int variable) {
        return IntStream.of(JoinQuery.members(donors))
                .filter(from -> profiles.get(from).rows() * kept[from] <= MAX_KEYS)
                .mapToObj(from -> {
                    double keys = keys(from, variable);
                    return new FilterEdge(from, to, variable, keys, Math.min(1, keys / keys(to, variable)));
                })
                .filter(edge -> edge.kept <= mostKept)
                .min(Comparator.comparingDouble(FilterEdge::keys));
    }

    /** How many keys are left when rows are dropped at random, or by key if the filter is on this very variable. */
    private double keys(int atom, int variable) {
        AtomStatistics profile = profiles.get(atom);
        double distinct = profile.distinct(query.atom(atom).position(variable));
        double left = distinct * (1 - Math.pow(1 - kept[atom], profile.rows() / distinct));
        for (FilterEdge edge : edges) {
            left = edge.to == atom && edge.variable == variable ? Math.min(left, edge.keys) : left;
        }
        return Math.max(1, left);
    }
}
