package hypercube.core.reduce;

import hypercube.core.query.Formula;
import hypercube.core.reduce.ReductionPlan.Link;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Leaves out the ends of a link that finer links already thin by its key. The hops of a ring in one instrument meet at
 * their accounts, where a digest tests the instrument. Meeting at the instrument too would cost a third copy and thin
 * nothing. One of those hops stays in the link, for the other tables there.
 */
final class CoarseLinks {
    /** A link is finer than another if it has so many times the keys. */
    private static final int FINER = 8;

    private final ReductionPlan plan;
    private final LiveCounts counts;

    /** @param counts which have the tables' keys */
    CoarseLinks(ReductionPlan plan, LiveCounts counts) {
        this.plan = plan;
        this.counts = counts;
    }

    Component prune(Component component) {
        var links = component.links().stream()
                .map(this::prune)
                .filter(link -> link.ends().size() > 1)
                .toList();
        return new Component(component.atoms(), links, component.lookups());
    }

    private Link prune(Link coarse) {
        List<AtomCopy> plain = coarse.ends().stream()
                .filter(end -> end.size() == 1)
                .map(end -> end.get(0))
                .toList();
        List<List<AtomCopy>> pairs = new ArrayList<>();
        for (AtomCopy one : plain) {
            plain.stream().filter(other -> meetFiner(one, other)).forEach(other -> pairs.add(List.of(one, other)));
        }
        int[] groups = Component.connect(plan.atoms().size(), pairs);
        Set<Integer> seen = new HashSet<>();
        return new Link(coarse.ends().stream()
                .filter(end -> end.size() != 1 || seen.add(groups[end.get(0).atom()]))
                .toList());
    }

    /** A digest names the copies in which its two atoms meet. */
    private boolean meetFiner(AtomCopy one, AtomCopy other) {
        return plan.bounds().stream()
                .anyMatch(bound -> bound.low().atom() == one.atom()
                        && bound.high().atom() == other.atom()
                        && isFiner(bound.low().formula(), one)
                        && isFiner(bound.high().formula(), other));
    }

    private boolean isFiner(Formula formula, AtomCopy coarse) {
        return formula instanceof Formula.Digest digest
                && counts.tableKeys(new AtomCopy(coarse.atom(), digest.copy())) > FINER * counts.tableKeys(coarse);
    }
}
