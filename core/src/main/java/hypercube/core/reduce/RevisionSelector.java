package hypercube.core.reduce;

import hypercube.core.reduce.HopGraph.End;
import hypercube.core.reduce.HopGraph.Junction;
import hypercube.core.reduce.ReductionPlan.Lookup;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Knows which of a component's revisions are due.
 *
 * <p>The core's links are first revised once each, which is a <i>lap</i>. After that a link is revised again whenever one of
 * its hops has shrunk by a fifth. In a ring, each seeding of cycle masks begins another lap. Ears go in Yannakakis's order:
 * a selective one is applied <i>inward</i> to what it hangs on, and all are thinned <i>outward</i> once the core has
 * come to rest. The core's shrinking never makes an inward revision due.
 */
final class RevisionSelector {
    /** Revisions that cost less than this cost little more than the pass itself, so they go together. */
    private static final double CHEAP = 2e-3;

    /** An ear that has a smaller part of its neighbour's keys is worth applying first. */
    private static final double SELECTIVE_COVERAGE = 2.0 / 3;

    /** Rows that have a greater part of an ear's or a target's keys are not worth thinning it by, unless they are few. */
    private static final double USELESS_COVERAGE = 0.8;

    private static final long FEW_ROWS = 4096;

    /** An ear is thinned again when what it hangs on has less than this part of its rows left. */
    private static final double WORTH_THINNING_AGAIN = 0.5;

    /** An ear that costs so many times as much as the core to apply is cheaper once it has been thinned. */
    private static final double WORTH_DEFERRING = 4;

    private final ReductionPlan plan;
    private final HopGraph graph;
    private final LiveCounts counts;
    private final RevisionCostModel costs;
    private final List<Lookup> lookups;

    /** An end is missing until it has been revised. */
    private final Map<End, Long> weightsWhenRevised = new HashMap<>();

    /** By ear, the rows of what it hangs on. */
    private final Map<End, Long> innerRowsWhenThinned = new HashMap<>();

    /** The links that the present lap has yet to revise. */
    private final Set<Junction> ahead = new HashSet<>();

    private boolean lapCarriesMasks;
    private Junction lapEnd;

    RevisionSelector(
            ReductionPlan plan, Component component, HopGraph graph, LiveCounts counts, RevisionCostModel costs) {
        this.plan = plan;
        this.graph = graph;
        this.counts = counts;
        this.costs = costs;
        this.lookups = new ArrayList<>(component.lookups());
        graph.junctions.stream().filter(Junction::isInCore).forEach(ahead::add);
    }

    /** For each target, the most selective of the lookups that are left. Each is handed out once. */
    List<Revision> takeLookups() {
        List<Revision> due = new ArrayList<>();
        Set<Integer> targets = new HashSet<>();
        lookups.sort(Comparator.comparingLong(lookup -> counts.rows(lookup.sources())));
        for (Lookup lookup : List.copyOf(lookups)) {
            if (!targets.contains(lookup.target().atom())) {
                lookups.remove(lookup);
                var source = End.ofLookup(lookup.sources());
                var target = End.ofLookup(List.of(lookup.target()));
                var revision = revision(List.of(source, target), List.of(source));
                if (!revision.isMoot() && (isWorthThinning(target, source) || isWorthTestingBounds(target, source))) {
                    targets.add(lookup.target().atom());
                    due.add(revision);
                }
            }
        }
        return due;
    }

    /** The cheapest of those that may thin the core, directly or through an ear. */
    List<Revision> inward() {
        return inward(this::shrunkEnds);
    }

    /** The same without the links that this lap has revised. Empty if it has ended. */
    List<Revision> inLap() {
        List<Revision> due = inward(junction -> !ahead.contains(junction)
                ? List.of()
                : shrunkEnds(junction).stream()
                        .filter(end -> !lapCarriesMasks || bringsMasks(end))
                        .toList());
        // The two ways round must meet at a link. In a hop, what each has found would stay in its own copy.
        return graph.isRing() && ahead.size() == 2 && due.size() > 1 ? due.subList(0, 1) : due;
    }

    /** The links that this lap will still have to revise after these revisions. */
    Stream<Junction> linksAfter(List<Revision> due) {
        return liveJunctions()
                .filter(ahead::contains)
                .filter(junction -> due.stream().noneMatch(revision -> revision.ends.containsAll(junction.inner())));
    }

    /** The link that ended the lap, whose ends have profited by all the others. Empty before that. */
    Optional<Junction> lapEnd() {
        return Optional.ofNullable(lapEnd).filter(junction -> liveJunctions().anyMatch(junction::equals));
    }

    /** @param news gives the inner ends of a link that are to thin the others */
    private List<Revision> inward(Function<Junction, List<End>> news) {
        List<Revision> due = new ArrayList<>();
        Set<Integer> waitingHops = new HashSet<>();
        double mostForAnEar = Math.max(WORTH_DEFERRING * costs.ofRows(coreRows()), costs.ofRows(FEW_ROWS));
        for (Junction junction : liveJunctions()
                .sorted(Comparator.comparingInt(junction -> -depth(junction)))
                .toList()) {
            List<End> ears = junction.ears().stream()
                    .filter(ear -> !waitingHops.contains(ear.hop) && hasNews(ear, junction))
                    .toList();
            List<End> shrunk = news.apply(junction);
            if (ears.isEmpty() && (shrunk.isEmpty() || !junction.isInCore())) {
                continue;
            }
            // An ear that has never been revised needs its neighbour's keys, however old they are.
            Revision revision =
                    revision(concat(junction.inner(), ears), concat(ears.isEmpty() ? shrunk : junction.inner(), ears));
            if (depth(junction) <= 1 || revision.cost() <= mostForAnEar) {
                due.add(revision);
                waitingHops.add(junction.inner().get(0).hop);
            }
        }
        return cheapest(due);
    }

    /**
     * The ears nearest to the core that are worth thinning. Each is applied in the same revision, which costs nothing.
     *
     * @param isEnough whether the core is as small as it need be, so that only ears that are used matter
     */
    List<Revision> outward(boolean isEnough) {
        List<Revision> due = new ArrayList<>();
        int nearest = Integer.MAX_VALUE;
        for (Junction junction : liveJunctions()
                .sorted(Comparator.comparingInt(RevisionSelector::depth))
                .toList()) {
            End inner = smallestInner(junction);
            List<End> ears = junction.ears().stream()
                    .filter(ear -> (ear.isUsed || !isEnough) && isStale(ear, inner) && isWorthThinning(ear, inner))
                    .toList();
            if (!ears.isEmpty() && depth(junction) <= nearest) {
                nearest = depth(junction);
                List<End> ends = concat(List.of(inner), ears);
                due.add(revision(ends, ends));
            }
        }
        return due;
    }

    /** Takes note of a revision, once the counts say what it has left. */
    void revised(Revision revision) {
        for (Junction junction : graph.junctions) {
            if (revision.ends.containsAll(junction.inner())) {
                junction.inner().forEach(this::noteWeight);
                lapEnd = ahead.remove(junction) && ahead.isEmpty() ? junction : lapEnd;
            }
            for (End ear : junction.ears()) {
                if (revision.ends.contains(ear)) {
                    noteWeight(ear);
                    innerRowsWhenThinned.put(ear, counts.rows(smallestInner(junction).atoms));
                }
            }
        }
    }

    /** Makes due what the masks will change: the seeded link's neighbours, and from there on. */
    void seeded(Junction seed) {
        cyclicJunctions()
                .forEach(junction -> junction.cyclicEnds()
                        .forEach(end -> weightsWhenRevised.put(end, weight(end.atoms, junction == seed))));
        beginLap(seed);
    }

    /** Carries the masks from this link both ways round the ring, if the component is one. */
    void beginLap(Junction start) {
        lapCarriesMasks = true;
        lapEnd = null;
        ahead.clear();
        cyclicJunctions()
                .filter(junction -> junction != start && graph.isRing())
                .forEach(ahead::add);
    }

    Stream<Junction> cyclicJunctions() {
        return liveJunctions()
                .filter(junction -> junction.cyclicEnds().findAny().isPresent());
    }

    boolean hasRevisedCore() {
        return graph.coreAtoms.stream().allMatch(atom -> counts.isEmpty(atom) || counts.isKnown(atom))
                && liveJunctions()
                        .filter(Junction::isInCore)
                        .allMatch(junction ->
                                weightsWhenRevised.containsKey(junction.inner().get(0)));
    }

    long coreRows() {
        return graph.coreAtoms.stream().mapToLong(counts::rows).sum();
    }

    /** An end without rows empties its whole link, so one end tells. */
    private Stream<Junction> liveJunctions() {
        return graph.junctions.stream()
                .filter(junction -> !counts.areEmpty(junction.inner().get(0).atoms));
    }

    private static List<Revision> cheapest(List<Revision> due) {
        double least = due.stream().mapToDouble(Revision::cost).min().orElse(0);
        List<Revision> nearly = due.stream()
                .filter(revision -> revision.cost() <= Math.max(1.5 * least, CHEAP))
                .sorted(Comparator.comparingDouble(Revision::cost).thenComparing(Revision.STRICTEST_FIRST))
                .toList();
        // A costly revision goes alone, since the next then profits by it.
        return least > 10 * CHEAP ? nearly.subList(0, 1) : nearly;
    }

    private boolean hasNews(End ear, Junction junction) {
        return weightsWhenRevised.containsKey(ear)
                ? hasShrunk(ear)
                : costs.coverage(ear, junction.inner()) < SELECTIVE_COVERAGE;
    }

    private List<End> shrunkEnds(Junction junction) {
        return junction.inner().stream().filter(this::hasShrunk).toList();
    }

    private boolean bringsMasks(End end) {
        return counts.withoutEmpty(end.atoms).stream()
                .map(rows -> counts.lightest(rows.atom()))
                .anyMatch(rows -> rows != null && counts.isMasked(rows));
    }

    private boolean hasShrunk(End end) {
        Long before = weightsWhenRevised.get(end);
        if (before == null) {
            return true;
        }
        long now = 0;
        for (AtomCopy rows : counts.withoutEmpty(end.atoms)) {
            now += counts.weight(counts.lightest(rows.atom()), end.isCyclic);
        }
        return now < LiveCounts.SHRUNK * before;
    }

    private boolean isStale(End ear, End inner) {
        Long before = innerRowsWhenThinned.get(ear);
        return before == null
                || counts.rows(inner.atoms) < WORTH_THINNING_AGAIN * before
                        && counts.rows(ear.atoms) * graph.junctions.size()
                                > plan.limits().enoughRows();
    }

    private boolean isWorthThinning(End end, End by) {
        return counts.rows(by.atoms) <= FEW_ROWS || costs.coverage(by, List.of(end)) < USELESS_COVERAGE;
    }

    /** Bounds may thin the target although the source has all its keys, unless the source has as many rows too. */
    private boolean isWorthTestingBounds(End target, End source) {
        return HopGraph.haveBounds(plan, source, target)
                && counts.rows(source.atoms) < USELESS_COVERAGE * counts.rows(target.atoms);
    }

    private End smallestInner(Junction junction) {
        return junction.inner().stream()
                .min(Comparator.comparingLong(end -> counts.rows(end.atoms)))
                .orElseThrow();
    }

    private void noteWeight(End end) {
        weightsWhenRevised.put(end, weight(end.atoms, end.isCyclic));
    }

    private long weight(List<AtomCopy> atoms, boolean byMasks) {
        return atoms.stream().mapToLong(rows -> counts.weight(rows, byMasks)).sum();
    }

    private Revision revision(List<End> ends, List<End> withNews) {
        return new Revision(ends, withNews, plan, counts, costs);
    }

    private static int depth(Junction junction) {
        return junction.ears().isEmpty() ? 0 : junction.ears().get(0).depth;
    }

    private static List<End> concat(List<End> some, List<End> others) {
        return Stream.concat(some.stream(), others.stream()).toList();
    }
}
