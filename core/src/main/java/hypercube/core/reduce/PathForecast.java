package hypercube.core.reduce;

import hypercube.core.reduce.HopGraph.End;
import hypercube.core.reduce.HopGraph.Junction;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** A rough forecast of the partial tuples that a join of a component's survivors forms. */
final class PathForecast {
    /** The pairs of rows that shared a key after a revision, and the rows that each of its ends had then. */
    private record Pairing(long pairs, List<End> ends, long[] rows) {}

    private final HopGraph graph;
    private final LiveCounts counts;

    /** The latest for each ear, and for each inner end the latest with the other inner ends. */
    private final Map<End, Pairing> pairings = new HashMap<>();

    PathForecast(HopGraph graph, LiveCounts counts) {
        this.graph = graph;
        this.counts = counts;
    }

    void revised(List<End> ends, long pairs) {
        var pairing = new Pairing(
                pairs,
                ends,
                ends.stream().mapToLong(end -> counts.rows(end.atoms)).toArray());
        boolean isInCore = ends.stream().filter(end -> !end.isEar()).count() > 1;
        ends.stream().filter(end -> isInCore != end.isEar()).forEach(end -> pairings.put(end, pairing));
    }

    /**
     * Follows the links from the core's smallest hop on, those that multiply the paths least first. Bounds, the links that
     * close cycles, and ears that are not used are ignored.
     */
    double paths() {
        Map<Integer, Long> hopRows = new HashMap<>();
        graph.coreAtoms.forEach(atom -> hopRows.merge(graph.hopOf(atom), counts.rows(atom), Long::sum));
        Optional<Integer> first = graph.coreAtoms.stream()
                .map(graph::hopOf)
                .filter(hop -> hopRows.get(hop) > 0)
                .min(Comparator.comparingLong(hopRows::get));
        Set<Integer> reached = new HashSet<>(first.stream().toList());
        double paths = first.map(hopRows::get).orElse(0L);
        while (true) {
            Optional<Junction> next = graph.junctions.stream()
                    .filter(junction -> ends(junction).anyMatch(end -> reached.contains(end.hop)))
                    .filter(junction -> ends(junction).anyMatch(end -> !reached.contains(end.hop)))
                    .min(Comparator.comparingDouble(junction -> fanOut(junction, reached)));
            if (next.isEmpty()) {
                return paths;
            }
            paths *= fanOut(next.get(), reached);
            ends(next.get()).forEach(end -> reached.add(end.hop));
        }
    }

    /**
     * If the component's only cycle is a ring without bounds, about how many paths lead round it from a row of the hop that
     * has fewest such paths. Otherwise it is 0. Keys count as equally busy, so that no hub inflates the figure.
     */
    double pathsRoundRing(ReductionPlan plan) {
        return pathsRoundRing(plan, graph, this::rowsPerKey);
    }

    /** The same, by other counts. They are asked for only if there is such a ring. */
    static double pathsRoundRing(ReductionPlan plan, HopGraph graph, ToDoubleFunction<End> rowsPerKey) {
        Map<Integer, List<End>> hops = new TreeMap<>();
        List<End> all = graph.cyclicEnds();
        all.forEach(
                end -> hops.computeIfAbsent(end.hop, any -> new ArrayList<>()).add(end));
        if (!graph.isRing()
                || all.stream()
                        .anyMatch(one -> all.stream().anyMatch(other -> HopGraph.haveBounds(plan, one, other)))) {
            return 0;
        }
        return hops.values().stream()
                .mapToDouble(ends -> Math.min(
                        rowsPerKey.applyAsDouble(ends.get(0)), rowsPerKey.applyAsDouble(ends.get(ends.size() - 1))))
                .sorted()
                .limit(hops.size() - 1L)
                .reduce(1, (product, rows) -> product * rows);
    }

    /** How many partners a path has at the link, in the end that has most. */
    private double fanOut(Junction junction, Set<Integer> reached) {
        long ownRows = ends(junction)
                .filter(end -> reached.contains(end.hop))
                .mapToLong(end -> counts.rows(end.atoms))
                .reduce(1, Math::max);
        return ends(junction)
                .filter(end -> !reached.contains(end.hop) && (end.isUsed || !end.isEar()))
                .mapToDouble(end -> pairings.containsKey(end) ? pairs(pairings.get(end)) / ownRows : rowsPerKey(end))
                .reduce(1, Math::max);
    }

    /** They are taken to have shrunk since as much as the ends have. */
    private double pairs(Pairing pairing) {
        double pairs = pairing.pairs;
        for (int index = 0; index < pairing.rows.length; index++) {
            pairs *= Math.min(1, counts.rows(pairing.ends.get(index).atoms) / Math.max(1.0, pairing.rows[index]));
        }
        return pairs;
    }

    private double rowsPerKey(End end) {
        return end.atoms.stream()
                .mapToDouble(rows -> counts.rows(rows.atom()) / (1.0 + counts.tableKeys(rows)))
                .sum();
    }

    private static Stream<End> ends(Junction junction) {
        return Stream.concat(junction.inner().stream(), junction.ears().stream());
    }
}
