package hypercube.core.reduce;

import hypercube.core.reduce.HopGraph.Junction;
import hypercube.core.reduce.ShardOperation.AwaitMemory;
import hypercube.core.reduce.ShardOperation.Count;
import hypercube.core.reduce.ShardOperation.Scan;
import hypercube.core.reduce.ShardOperation.SeedMasks;
import hypercube.core.reduce.ShardOperation.Transfer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Chooses what each pass does for one component: first its lookups, then the revisions that thin its core, then cycle
 * masks, and last the thinning of its ears. An atom is not even looked at until a revision reaches it, so a selective
 * query costs only what it touches.
 *
 * <p>Semi-joins alone keep paths that never close a ring. If many rows are left, the rows at one link of a cycle get a
 * bit for the bucket of their key, and the same revisions then carry these <i>cycle masks</i> round it. A row whose mask
 * has become empty is in no ring. See journal/decisions/less-work-in-a-pass.md for when they are seeded.
 */
final class ComponentPlanner {
    private static final int PASSES_PER_LINK = 24;
    private static final int PASSES_PER_LOOKUP = 6;

    /** For the revisions under way when the others have been used up, and for bringing the survivors to their copies. */
    private static final int SPARE_PASSES = 11;

    /** Visiting so few rows costs no more than the passes themselves. */
    private static final double FREE_ROWS = 200_000;

    private static final int MOST_SEEDINGS = 3;
    private static final int MOST_SEEDINGS_OF_A_RING = 8;
    private static final double WORTH_SEEDING_AGAIN = 0.7;

    /** A link that has so many times fewer rows than a lap's last is the better one to seed. */
    private static final int MUCH_NARROWER = 2;

    /** So many paths end in 99% of a mask's 64 buckets, so hardly a row is found to be in no ring. */
    static final double PATHS_THAT_FILL_A_MASK = 5 * Long.SIZE;

    final Component component;

    private final ReductionPlan plan;
    private final LiveCounts counts;
    private final RevisionSelector selector;
    private final PathForecast forecast;
    private final boolean isRing;
    private final List<Junction> seeded = new ArrayList<>();

    private int passes;
    private double visitedRows;
    private boolean isRevising;
    private long rowsWhenSeeded = Long.MAX_VALUE;
    private long fewestWhenSeeded = Long.MAX_VALUE;

    /** Whether the present lap takes a ring's masks back to where they were seeded. */
    private boolean isReturning;

    /** What has been decided on, and may still need preparations: some revisions, or else a link to seed. */
    private List<Revision> due = List.of();

    private Junction seeding;

    /** The operations of the last pass, if it carried that decision out. */
    private List<ShardOperation> done = List.of();

    ComponentPlanner(ReductionPlan plan, Component component, LiveCounts counts, RevisionCostModel costs) {
        this.plan = plan;
        this.component = component;
        this.counts = counts;
        var graph = new HopGraph(plan, component);
        this.selector = new RevisionSelector(plan, component, graph, counts, costs);
        this.isRing = graph.isRing();
        this.forecast = new PathForecast(graph, counts);
        // Witnesses are left without a lookup to serve where the layout lacks its target's key.
        this.isRevising =
                plan.limits().coversOthers() || component.atoms().stream().anyMatch(plan::usesSurvivors);
    }

    static int mostPasses(Component component) {
        return PASSES_PER_LINK * component.links().size()
                + PASSES_PER_LOOKUP * component.lookups().size()
                + SPARE_PASSES;
    }

    /** @param matchingPairs by an operation of the last pass, which the counts have learnt of already */
    void learn(ToLongFunction<ShardOperation> matchingPairs) {
        if (done.isEmpty()) {
            return;
        }
        for (int index = 0; index < due.size(); index++) {
            selector.revised(due.get(index));
            forecast.revised(due.get(index).ends, matchingPairs.applyAsLong(done.get(index)));
        }
        if (seeding != null) {
            selector.seeded(seeding);
        }
        due = List.of();
        seeding = null;
        done = List.of();
    }

    /**
     * Its part of the next pass. Empty if it has ended, or if it {@link #wantsMasks} and may not have them yet.
     *
     * @param mayMask whether no other component has masks. One at a time has them, so one loan of memory is enough
     */
    List<ShardOperation> next(boolean mayMask) {
        List<ShardOperation> operations;
        if (passes >= mostPasses(component) - 1) {
            // The ceiling has been promised, and one pass is enough to leave every atom's survivors known.
            seeding = null;
            operations = orRecount(scans(true));
        } else {
            operations = isRevising ? revise(mayMask) : List.of();
            isRevising = !operations.isEmpty() || wantsMasks();
            operations = isRevising ? operations : orRecount(finish());
        }
        passes += operations.isEmpty() ? 0 : 1;
        return operations;
    }

    boolean wantsMasks() {
        return seeding != null;
    }

    double paths() {
        return forecast.paths();
    }

    private List<ShardOperation> revise(boolean mayMask) {
        due = due.stream().filter(revision -> !revision.isMoot()).toList();
        seeding = seeding == null || seeds().isEmpty() ? null : seeding;
        if (due.isEmpty() && seeding == null && passes < mostPasses(component) - SPARE_PASSES) {
            decide();
        }
        if (seeding != null) {
            return mayMask ? seed() : List.of();
        }
        List<ShardOperation> before = due.stream()
                .flatMap(revision -> revision.preparations().stream())
                .toList();
        done = before.isEmpty()
                ? due.stream().<ShardOperation>map(Revision::operation).toList()
                : List.of();
        // A budget may end the lap at any link.
        Stream<Junction> next = Double.isFinite(budgetRows()) ? Stream.empty() : selector.linksAfter(due);
        return before.isEmpty() ? withTransfers(done, next) : before;
    }

    /** Sends what these operations leave on to the links that will need it, which spares a pass for each step round a ring. */
    private List<ShardOperation> withTransfers(List<ShardOperation> operations, Stream<Junction> links) {
        List<AtomCopy> changed = operations.stream()
                .flatMap(operation -> operation.changes().stream())
                .toList();
        Map<AtomCopy, ShardOperation> byTarget = new LinkedHashMap<>();
        links.flatMap(link -> link.inner().stream())
                .flatMap(end -> end.atoms.stream())
                .filter(wanted -> !changed.contains(wanted))
                .flatMap(wanted -> changed.stream()
                        .filter(rows -> rows.atom() == wanted.atom())
                        .map(rows -> Transfer.towards(rows, wanted.copy())))
                .forEach(transfer -> byTarget.putIfAbsent(transfer.to(), transfer));
        return Stream.concat(operations.stream(), byTarget.values().stream()).toList();
    }

    private void decide() {
        boolean isEnough = selector.hasRevisedCore()
                && selector.coreRows() <= plan.limits().enoughRows();
        due = selector.takeLookups();
        if (due.isEmpty() && !isEnough) {
            due = selector.inLap();
            if (due.isEmpty() && isRing) {
                followLap();
            }
        }
        if (due.isEmpty() && seeding == null && !isEnough) {
            due = selector.inward();
            seeding = due.isEmpty() ? linkToSeed().orElse(null) : null;
        }
        if (due.isEmpty() && seeding == null) {
            due = selector.outward(isEnough);
        }
        visitedRows += due.stream().mapToDouble(Revision::visitedRows).sum();
        if (visitedRows > budgetRows()) {
            due = List.of();
            seeding = null;
        }
    }

    /** A component that is never read is only worth what its lookups can save, if they say how much that is. */
    private double budgetRows() {
        double rows = plan.lookups().stream()
                .filter(lookup -> Double.isFinite(lookup.worth()))
                .filter(lookup -> lookup.sources().stream()
                        .anyMatch(own -> component.atoms().contains(own.atom())))
                .mapToDouble(lookup -> lookup.worth()
                        * (1 + counts.filteredRows(lookup.target().atom())))
                .sum();
        boolean isRead = component.atoms().stream()
                .anyMatch(atom -> plan.atoms().get(atom).readCopy() != ReductionPlan.Relation.NEVER_READ);
        return isRead || rows == 0 ? Double.POSITIVE_INFINITY : Math.max(rows, FREE_ROWS);
    }

    /**
     * What a ring's last link has lost in a lap must go back round it in any case, and new masks can go with it. But masks fill
     * up where many rows lead to few, so a much narrower link is seeded instead, once the masks that there are have come back.
     */
    private void followLap() {
        Optional<Junction> last = selector.lapEnd();
        Optional<Junction> narrowest = selector.cyclicJunctions().min(Comparator.comparingLong(this::fewestRows));
        if (narrowest.isEmpty() || last.isEmpty() && !isReturning) {
            return;
        }
        long fewest = fewestRows(narrowest.get());
        Optional<Junction> near =
                last.filter(link -> fewestRows(link) > 0 && fewestRows(link) <= MUCH_NARROWER * fewest);
        isReturning = !isReturning && near.isEmpty() && !seeded.isEmpty();
        if (isReturning) {
            selector.beginLap(last.get());
            due = selector.inLap();
            isReturning = !due.isEmpty();
        }
        boolean pays =
                fewest * selector.cyclicJunctions().count() >= plan.limits().leastMaskedRows()
                        && fewest < LiveCounts.SHRUNK * fewestWhenSeeded;
        if (due.isEmpty() && pays && maySeed(selector.coreRows())) {
            seeding = near.orElse(narrowest.get());
            fewestWhenSeeded = fewest;
        }
    }

    private Optional<Junction> linkToSeed() {
        long rows = selector.coreRows();
        boolean pays =
                rows >= plan.limits().leastMaskedRows() && rows < WORTH_SEEDING_AGAIN * rowsWhenSeeded && maySeed(rows);
        return selector.cyclicJunctions()
                .filter(junction -> pays)
                .min(Comparator.<Junction, Boolean>comparing(seeded::contains).thenComparingLong(this::fewestRows));
    }

    private boolean maySeed(long coreRows) {
        return seeded.size() < (isRing ? MOST_SEEDINGS_OF_A_RING : MOST_SEEDINGS)
                && coreRows <= plan.limits().mostMaskedRows()
                && forecast.pathsRoundRing(plan) < PATHS_THAT_FILL_A_MASK;
    }

    /** Among the link's ends that lie on a cycle, or 0 if it has none. */
    private long fewestRows(Junction junction) {
        return junction.cyclicEnds()
                .mapToLong(end -> counts.rows(end.atoms))
                .min()
                .orElse(0);
    }

    /** Later seedings have fewer rows, so the memory for the first serves them too. */
    private List<ShardOperation> seed() {
        List<ShardOperation> before = new ArrayList<>(updates(seeds()));
        if (rowsWhenSeeded == Long.MAX_VALUE) {
            before.add(new AwaitMemory(selector.coreRows()));
        }
        rowsWhenSeeded = selector.coreRows();
        if (!before.isEmpty()) {
            return before;
        }
        seeded.add(seeding);
        done = List.of(new SeedMasks(component.atoms(), seeds(), seeded.size()));
        return withTransfers(done, selector.cyclicJunctions());
    }

    private List<AtomCopy> seeds() {
        return seeding.cyclicEnds()
                .flatMap(end -> counts.withoutEmpty(end.atoms).stream())
                .toList();
    }

    /** What is left to do once revising has stopped. */
    private List<ShardOperation> finish() {
        List<ShardOperation> scans = scans(false);
        Stream<AtomCopy> linked = component.links().stream()
                .filter(link -> plan.limits().coversOthers())
                .flatMap(link -> link.atoms().stream());
        Stream<AtomCopy> read = component.atoms().stream()
                .map(atom -> new AtomCopy(atom, plan.atoms().get(atom).readCopy()))
                .filter(rows -> rows.copy() >= 0);
        return scans.isEmpty()
                ? updates(counts.withoutEmpty(Stream.concat(linked, read).toList()))
                : scans;
    }

    /** @param isLast whether there is no time for transfers, so that an atom must be scanned in the copy that is read */
    private List<ShardOperation> scans(boolean isLast) {
        List<ShardOperation> scans = new ArrayList<>();
        for (int atom : component.atoms()) {
            int readCopy = plan.atoms().get(atom).readCopy();
            var rows = new AtomCopy(
                    atom,
                    readCopy >= 0
                            ? readCopy
                            : plan.sourceCopies(atom)
                                    .findFirst()
                                    .map(AtomCopy::copy)
                                    .orElse(0));
            boolean isKnown = isLast && readCopy >= 0 ? counts.isKnown(rows) : counts.isKnown(atom);
            if (!isKnown && !counts.isEmpty(atom) && plan.usesSurvivors(atom)) {
                scans.add(new Scan(rows));
            }
        }
        return scans;
    }

    /** A transfer is received in the pass after it, so a component cannot end with one. */
    private List<ShardOperation> orRecount(List<ShardOperation> operations) {
        return operations.isEmpty() && counts.awaitsAny(component.atoms()) ? List.of(new Count()) : operations;
    }

    private List<ShardOperation> updates(List<AtomCopy> wanted) {
        return wanted.stream().flatMap(rows -> counts.update(rows).stream()).toList();
    }
}
