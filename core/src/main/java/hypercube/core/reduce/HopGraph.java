package hypercube.core.reduce;

import hypercube.core.query.InequalityBound;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The shape of a component. Atoms that share an end of a link are branches of one union, and count as one <i>hop</i>.
 *
 * <p>An <i>ear</i> is a hop that hangs on the others by one link, once its own ears are gone: a side table, mostly. The
 * hops that are left are the <i>core</i>. A large table that has bounds with its neighbour is left in the core, since no
 * count can tell beforehand how much the two will thin each other. So is a small one that bounds its neighbour from both
 * sides, as the frontier of a trace does.
 */
final class HopGraph {
    /** One end of one link or lookup. */
    static final class End {
        final List<AtomCopy> atoms;
        final int hop;

        /** For the end by which an ear hangs on: how many links lie between the ear and the core. Otherwise 0. */
        int depth;

        /** For an ear: whether any survivors of it, or of its own ears, will be used. */
        boolean isUsed;

        /** Whether it lies on a cycle, or between two. */
        boolean isCyclic;

        End(List<AtomCopy> atoms, int hop) {
            this.atoms = atoms;
            this.hop = hop;
        }

        /** Both sides of a lookup are treated as ears are, since they too meet only once. */
        static End ofLookup(List<AtomCopy> atoms) {
            var end = new End(atoms, -1);
            end.depth = 1;
            return end;
        }

        boolean isEar() {
            return depth > 0;
        }
    }

    /** A link's ends, parted into the ears that hang on there and the others, of which there is at least one. */
    record Junction(List<End> inner, List<End> ears) {
        boolean isInCore() {
            return inner.size() > 1;
        }

        Stream<End> cyclicEnds() {
            return inner.stream().filter(end -> end.isCyclic);
        }
    }

    final List<Junction> junctions;
    final List<Integer> coreAtoms;

    private final ReductionPlan plan;
    private final int[] hopOf;
    private final Map<End, List<End>> linkOf = new HashMap<>();
    private final List<List<End>> links = new ArrayList<>();

    HopGraph(ReductionPlan plan, Component component) {
        this.plan = plan;
        this.hopOf = Component.connect(
                plan.atoms().size(),
                component.links().stream().flatMap(link -> link.ends().stream()).toList());
        for (ReductionPlan.Link link : component.links()) {
            if (link.ends().size() > 1 && link.ends().stream().noneMatch(List::isEmpty)) {
                List<End> ends = link.ends().stream()
                        .map(atoms -> new End(atoms, hopOf[atoms.get(0).atom()]))
                        .toList();
                links.add(ends);
                ends.forEach(end -> linkOf.put(end, ends));
            }
        }
        openEnds(peel(end -> true)).forEach(end -> end.isCyclic = true);
        List<End> ears = peel(this::mayBeEar);
        describe(ears, component);
        this.junctions = links.stream()
                .map(ends -> ends.stream().collect(Collectors.partitioningBy(End::isEar)))
                .map(parts -> new Junction(parts.get(false), parts.get(true)))
                .toList();
        Set<Integer> earHops = ears.stream().map(ear -> ear.hop).collect(Collectors.toSet());
        this.coreAtoms = component.atoms().stream()
                .filter(atom -> !earHops.contains(hopOf[atom]))
                .toList();
    }

    int hopOf(int atom) {
        return hopOf[atom];
    }

    List<End> cyclicEnds() {
        return links.stream().flatMap(List::stream).filter(end -> end.isCyclic).toList();
    }

    /** Whether it has just one cycle. */
    boolean isRing() {
        List<End> cyclic = cyclicEnds();
        long hops = cyclic.stream().mapToInt(end -> end.hop).distinct().count();
        return hops > 0
                && cyclic.size() == 2 * hops
                && cyclic.stream().map(linkOf::get).distinct().count() == hops;
    }

    static boolean haveBounds(ReductionPlan plan, End one, End other) {
        return isBoundedBy(plan, one, other) || isBoundedBy(plan, other, one);
    }

    private static boolean isBoundedBy(ReductionPlan plan, End low, End high) {
        for (InequalityBound bound : plan.bounds()) {
            if (has(low, bound.low().atom()) && has(high, bound.high().atom())) {
                return true;
            }
        }
        return false;
    }

    static boolean has(End end, int atom) {
        for (AtomCopy rows : end.atoms) {
            if (rows.atom() == atom) {
                return true;
            }
        }
        return false;
    }

    /** Removes hops that have only one link left, as the GYO reduction does, the smallest first. Returns their ends. */
    private List<End> peel(Predicate<End> isAllowed) {
        List<End> peeled = new ArrayList<>();
        while (true) {
            Optional<End> next = openEnds(peeled).stream()
                    .collect(Collectors.groupingBy(end -> end.hop, TreeMap::new, Collectors.toList()))
                    .values()
                    .stream()
                    .filter(ends -> ends.size() == 1)
                    .map(ends -> ends.get(0))
                    .sorted(Comparator.comparingLong(end -> plan.tableRows(end.atoms)))
                    .filter(isAllowed)
                    .findFirst();
            if (next.isEmpty()) {
                return peeled;
            }
            peeled.add(next.get());
        }
    }

    /** The ends that are left, of the links that have more than one left. */
    private List<End> openEnds(List<End> peeled) {
        Set<End> gone = new HashSet<>(peeled);
        List<End> open = new ArrayList<>();
        for (List<End> ends : links) {
            int before = open.size();
            for (End end : ends) {
                if (!gone.contains(end)) {
                    open.add(end);
                }
            }
            if (open.size() == before + 1) {
                open.remove(before);
            }
        }
        return open;
    }

    private boolean mayBeEar(End end) {
        return linkOf.get(end).stream().noneMatch(other -> other != end && isKeptByBounds(end, other));
    }

    private boolean isKeptByBounds(End end, End other) {
        boolean isLarge = plan.tableRows(other.atoms) < 2 * plan.tableRows(end.atoms);
        return isLarge ? haveBounds(plan, end, other) : isBoundedBy(plan, end, other) && isBoundedBy(plan, other, end);
    }

    /** @param ears each before the one that it hangs on */
    private void describe(List<End> ears, Component component) {
        int[] parents = ears.stream()
                .mapToInt(ear -> linkOf.get(ear).stream()
                        .filter(end -> !ears.contains(end))
                        .findFirst()
                        .orElseThrow()
                        .hop)
                .toArray();
        boolean[] isUsed = new boolean[hopOf.length];
        component.atoms().forEach(atom -> isUsed[hopOf[atom]] |= plan.usesSurvivors(atom));
        for (int index = 0; index < parents.length; index++) {
            ears.get(index).isUsed = isUsed[ears.get(index).hop];
            isUsed[parents[index]] |= ears.get(index).isUsed;
        }
        int[] depths = new int[hopOf.length];
        for (int index = parents.length - 1; index >= 0; index--) {
            ears.get(index).depth = depths[ears.get(index).hop] = depths[parents[index]] + 1;
        }
    }
}
