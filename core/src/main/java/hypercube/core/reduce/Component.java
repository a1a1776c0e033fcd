package hypercube.core.reduce;

import hypercube.core.reduce.ReductionPlan.Link;
import hypercube.core.reduce.ReductionPlan.Lookup;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Atoms that links connect, and so thin each other.
 *
 * @param lookups those that lead to it from other components
 */
record Component(List<Integer> atoms, List<Link> links, List<Lookup> lookups) {

    /** Each comes after those that its lookups come from. */
    static List<Component> of(ReductionPlan plan) {
        int[] first = connect(
                plan.atoms().size(), plan.links().stream().map(Link::atoms).toList());
        Map<Integer, Component> components = new TreeMap<>();
        for (int atom = 0; atom < first.length; atom++) {
            components
                    .computeIfAbsent(
                            first[atom], any -> new Component(new ArrayList<>(), new ArrayList<>(), new ArrayList<>()))
                    .atoms
                    .add(atom);
        }
        for (Link link : plan.links()) {
            link.atoms().stream()
                    .findFirst()
                    .ifPresent(rows -> components.get(first[rows.atom()]).links.add(link));
        }
        for (Lookup lookup : plan.lookups()) {
            components.get(first[lookup.target().atom()]).lookups.add(lookup);
        }
        List<Component> ordered = new ArrayList<>();
        while (!components.isEmpty()) {
            List<Component> ready = components.values().stream()
                    .filter(component -> component.sources().noneMatch(source -> components.containsKey(first[source])))
                    .toList();
            if (ready.isEmpty()) {
                throw new IllegalArgumentException("The lookups of a reduction lead in a circle: " + plan.lookups());
            }
            ready.forEach(component -> components.remove(component.atoms.get(0)));
            ordered.addAll(ready);
        }
        return ordered;
    }

    /** The atoms that its lookups come from. */
    IntStream sources() {
        return lookups.stream().flatMap(lookup -> lookup.sources().stream()).mapToInt(AtomCopy::atom);
    }

    /** For each atom, the first of those that a chain of these groups connects it with. */
    static int[] connect(int atoms, List<List<AtomCopy>> groups) {
        int[] parent = new int[atoms];
        Arrays.setAll(parent, atom -> atom);
        for (List<AtomCopy> group : groups) {
            for (AtomCopy rows : group) {
                int one = root(parent, group.get(0).atom());
                int other = root(parent, rows.atom());
                parent[Math.max(one, other)] = Math.min(one, other);
            }
        }
        Arrays.setAll(parent, atom -> parent[parent[atom]]);
        return parent;
    }

    private static int root(int[] parent, int atom) {
        while (parent[atom] != atom) {
            atom = parent[atom];
        }
        return atom;
    }
}
