package hypercube.core.reduce;

import hypercube.core.layout.LayoutSpec;
import hypercube.core.reduce.PassCounts.Figure;
import hypercube.core.reduce.ShardOperation.AwaitMemory;
import hypercube.core.reduce.ShardOperation.Revise;
import hypercube.core.reduce.ShardOperation.Sample;
import hypercube.core.reduce.ShardOperation.Scan;
import hypercube.core.reduce.ShardOperation.SeedMasks;
import hypercube.core.reduce.ShardOperation.SemiJoin;
import hypercube.core.reduce.ShardOperation.Transfer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Chooses a reduction's passes, one after another, from the counts that the last has left. Its choices cost time when
 * they are wrong, and never rows. They depend on nothing but the counts, so every member makes the same ones.
 *
 * <p>The most selective link is revised first, and a link is revised again when one of its atoms has shrunk by a fifth.
 * An atom is not even looked at until a link reaches it, so a selective query costs only what it touches.
 *
 * <p>Semi-joins alone keep paths that never close a ring. If many rows are left, the rows at one link of a cycle get a
 * bit for the bucket of their key, and the same revisions then carry these <i>cycle masks</i> round it. A row whose mask
 * has become empty is in no ring.
 */
final class PassPlanner {
    private static final double SHRUNK = 0.8;
    private static final int PASSES_PER_LINK = 24;
    private static final int MOST_SEEDINGS = 3;
    private static final double WORTH_SEEDING_AGAIN = 0.7;

    /** Links that touch less of their tables than this cost little more than the pass itself, so they go together. */
    private static final double CHEAP_FRACTION = 2e-3;

    /** Telling a copy of so many times the rows that a revision will touch there costs more than it saves. */
    private static final double WORTH_TRANSFERRING = 16;

    /** A revision that is led by this part of a table costs as much as scanning all of it. */
    private static final double RANGE_SCAN_COST = 0.01;

    private static final double PREDICATE_SCAN_COST = 0.03;

    private final ReductionPlan plan;
    private final double largestTableRows;
    private final List<Link> links;
    private final int[] joined;
    private final Set<Integer> cyclicAtoms = new HashSet<>();
    private final Set<AtomCopy> known = new HashSet<>();
    private final Set<AtomCopy> masked = new HashSet<>();
    private final List<Link> seeded = new ArrayList<>();
    private final long[] filteredRows;

    private List<ShardOperation> lastPass;
    private PassCounts counts;
    private int passes;
    private List<Link> due = List.of();
    private Link seeding;
    private List<Link> justRevised = List.of();
    private long rowsWhenSeeded = Long.MAX_VALUE;
    private boolean isRevising = true;
    private boolean hasLookedUp;

    private static final class Link {
        final List<AtomCopy> atoms;

        /** Empty until it has been revised. */
        final Map<AtomCopy, Long> weightsWhenRevised = new HashMap<>();

        boolean isCyclic = true;

        /** The atom that leads the revision under way, if there is one. */
        AtomCopy leader;

        /** At its last revision: the pairs of rows that shared a key, and each atom's rows. */
        long matchingPairs;

        final Map<Integer, Long> rowsWhenPaired = new HashMap<>();

        Link(List<AtomCopy> atoms) {
            this.atoms = atoms;
        }
    }

    PassPlanner(ReductionPlan plan) {
        this.plan = plan;
        this.links = plan.links().stream().map(link -> new Link(link.atoms())).toList();
        this.joined = IntStream.range(0, plan.atoms().size())
                .filter(atom -> !plan.isLookedUp(atom))
                .toArray();
        this.filteredRows = new long[plan.atoms().size()];
        this.largestTableRows = plan.atoms().stream()
                .mapToDouble(atom -> 1.0 + atom.tableRows())
                .max()
                .orElseThrow();
        findCycles();
    }

    /** Revising stops after so many, less a few for bringing each copy up to date and for the lookups. */
    static int mostPasses(ReductionPlan plan) {
        return PASSES_PER_LINK * plan.links().size() + 12;
    }

    List<ShardOperation> first() {
        passes = 1;
        lastPass = List.of(new Sample());
        return lastPass;
    }

    /** Empty when the reduction is done. */
    List<ShardOperation> next(PassCounts latest) {
        learn(latest);
        if (isEmpty()) {
            return List.of();
        }
        if (passes >= mostPasses(plan) - 1) {
            // The ceiling has been promised, and one pass is enough to leave every atom's survivors known.
            lastPass = orRecount(scansOfUnknownAtoms());
        } else {
            List<ShardOperation> revisions = isRevising ? revise() : List.of();
            isRevising = !revisions.isEmpty();
            lastPass = isRevising ? revisions : orRecount(finish());
        }
        passes += lastPass.isEmpty() ? 0 : 1;
        return lastPass;
    }

    ReductionResult result(long filterBytes, long networkBytes, long cpuNanos) {
        boolean isEmpty = isEmpty();
        var atoms = IntStream.range(0, isEmpty || hasLookedUp ? plan.atoms().size() : joined.length)
                .mapToObj(atom -> {
                    AtomCopy fewest = isEmpty ? new AtomCopy(atom, 0) : fewest(atom);
                    return new ReductionResult.Survivors(fewest.copy(), isEmpty ? 0 : rows(fewest), filteredRows[atom]);
                });
        return new ReductionResult(atoms.toList(), isEmpty ? 0 : paths(), passes, filterBytes, networkBytes, cpuNanos);
    }

    /** Whether some atom of the join has no rows left. */
    boolean isEmpty() {
        return known.stream().anyMatch(rows -> !plan.isLookedUp(rows.atom()) && rows(rows) == 0);
    }

    /**
     * Follows the links from the smallest atom on, those that multiply the paths least first, until all atoms are reached.
     * Bounds and the links that close cycles are ignored.
     */
    private double paths() {
        int first = IntStream.of(joined)
                .boxed()
                .min(Comparator.comparingLong(atom -> rows(fewest(atom))))
                .orElseThrow();
        Set<Integer> reached = new HashSet<>(Set.of(first));
        double paths = rows(fewest(first));
        while (reached.size() < joined.length) {
            Optional<Link> next = links.stream()
                    .filter(link -> link.atoms.stream().anyMatch(rows -> reached.contains(rows.atom())))
                    .filter(link -> link.atoms.stream().anyMatch(rows -> !reached.contains(rows.atom())))
                    .min(Comparator.comparingDouble(link -> fanOut(link, reached)));
            if (next.isEmpty()) {
                return Double.POSITIVE_INFINITY;
            }
            paths *= fanOut(next.get(), reached);
            next.get().atoms.forEach(rows -> reached.add(rows.atom()));
        }
        return paths;
    }

    /** How many partners a path has at the link. Its pairs are taken to have shrunk since as much as its atoms have. */
    private double fanOut(Link link, Set<Integer> reached) {
        double pairs = link.matchingPairs;
        long ownRows = 1;
        for (AtomCopy atom : link.atoms) {
            long rows = rows(fewest(atom.atom()));
            pairs *= Math.min(1, (double) rows / link.rowsWhenPaired.getOrDefault(atom.atom(), rows));
            ownRows = reached.contains(atom.atom()) ? Math.max(ownRows, rows) : ownRows;
        }
        return Math.max(1, pairs / ownRows);
    }

    /** Peels off the atoms with one link and the links with one atom, until only cycles and their bridges are left. */
    private void findCycles() {
        IntStream.of(joined).forEach(cyclicAtoms::add);
        for (boolean peeled = true; peeled; ) {
            links.forEach(link ->
                    link.isCyclic = link.atoms.stream().filter(this::isCyclic).count() > 1);
            peeled = cyclicAtoms.removeIf(atom -> links.stream()
                            .filter(link -> link.isCyclic && link.atoms.stream().anyMatch(end -> end.atom() == atom))
                            .count()
                    < 2);
        }
    }

    private void learn(PassCounts latest) {
        counts = latest;
        lastPass.forEach(this::learn);
        for (Link link : justRevised) {
            link.atoms.forEach(rows -> link.weightsWhenRevised.put(rows, weight(rows, link.isCyclic)));
            if (link.leader != null) {
                link.matchingPairs = latest.get(link.leader, Figure.MATCHING_PAIRS);
                link.atoms.forEach(rows -> link.rowsWhenPaired.put(rows.atom(), rows(rows)));
                link.leader = null;
            }
        }
        justRevised = List.of();
    }

    private void learn(ShardOperation done) {
        if (done instanceof Sample) {
            IntStream.range(0, filteredRows.length)
                    .forEach(atom -> filteredRows[atom] = counts.get(new AtomCopy(atom, 0), Figure.FILTERED_ROWS));
        } else if (done instanceof Scan scan) {
            known.add(scan.rows());
        } else if (done instanceof Revise revise) {
            for (SemiJoin semiJoin : revise.semiJoins()) {
                AtomCopy target = revise.atoms().get(semiJoin.target());
                known.add(target);
                if (semiJoin.carriesMasks()) {
                    masked.add(target);
                }
            }
        } else if (done instanceof Transfer transfer) {
            // The target has yet to count what it has been told, so the smaller of the two counts stands for that.
            var target = new AtomCopy(transfer.from().atom(), transfer.toCopy());
            boolean isNew = known.add(target);
            for (Figure figure : List.of(Figure.ROWS, Figure.MASK_BITS)) {
                long told = counts.get(transfer.from(), figure);
                counts.set(target, figure, isNew ? told : Math.min(told, counts.get(target, figure)));
            }
            if (isNew) {
                counts.set(target, Figure.HEAVY_KEYS, -1);
            }
            if (masked.contains(transfer.from())) {
                masked.add(target);
            }
        }
    }

    /** The next pass of semi-joins or masks, or of what must come before it. Empty when more would not pay. */
    private List<ShardOperation> revise() {
        if (due.isEmpty() && seeding == null) {
            boolean isEnough = links.stream().noneMatch(link -> link.weightsWhenRevised.isEmpty())
                    && joinedRows() <= plan.limits().enoughRows();
            if (isEnough || passes >= PASSES_PER_LINK * links.size()) {
                return List.of();
            }
            due = mostSelective(links.stream().filter(this::needsRevision).toList());
            if (due.isEmpty()) {
                seeding = linkToSeed().orElse(null);
                return seeding == null ? List.of() : List.of(new AwaitMemory(joinedRows()));
            }
        }
        List<ShardOperation> before = seeding != null
                ? updates(seeding.atoms.stream())
                : distinct(due.stream().flatMap(this::preparations));
        if (!before.isEmpty()) {
            return before;
        }
        List<ShardOperation> operations =
                seeding != null ? List.of(seed(seeding)) : distinct(due.stream().map(this::revision));
        justRevised = seeding != null ? List.of(seeding) : due;
        due = List.of();
        seeding = null;
        return operations;
    }

    private List<Link> mostSelective(List<Link> candidates) {
        double least = candidates.stream().mapToDouble(this::fraction).min().orElse(0);
        List<Link> nearly = candidates.stream()
                .filter(link -> fraction(link) <= Math.max(1.5 * least, CHEAP_FRACTION))
                .sorted(Comparator.comparingDouble(this::fraction))
                .toList();
        // A costly revision goes alone, since the next then profits by it.
        return least > 10 * CHEAP_FRACTION ? nearly.subList(0, 1) : nearly;
    }

    private boolean needsRevision(Link link) {
        return link.atoms.stream().anyMatch(rows -> hasShrunk(link, rows));
    }

    private boolean hasShrunk(Link link, AtomCopy rows) {
        Long before = link.weightsWhenRevised.get(rows);
        return before == null || weight(lightest(rows.atom()), link.isCyclic) < SHRUNK * before;
    }

    /** The link's most selective atom must be known in its copy. The others are brought up to date where that pays. */
    private Stream<ShardOperation> preparations(Link link) {
        AtomCopy leader = bySelectivity(link).get(0);
        if (!isKnown(leader.atom())) {
            return Stream.of(new Scan(leader));
        }
        return link.atoms.stream()
                .filter(rows -> isKnown(rows.atom())
                        && (known.contains(rows) && hasShrunk(link, rows)
                                || fraction(rows.atom()) <= WORTH_TRANSFERRING * fraction(leader.atom())))
                .flatMap(rows -> update(rows).stream());
    }

    /** Each atom is thinned by the more selective ones, and then by the less selective. */
    private ShardOperation revision(Link link) {
        List<AtomCopy> atoms = bySelectivity(link);
        List<SemiJoin> semiJoins = new ArrayList<>();
        for (int target = 1; target < atoms.size(); target++) {
            for (int source = 0; source < target; source++) {
                addSemiJoin(link, atoms, target, source, semiJoins);
            }
        }
        for (int target = atoms.size() - 2; target >= 0; target--) {
            for (int source = atoms.size() - 1; source > target; source--) {
                addSemiJoin(link, atoms, target, source, semiJoins);
            }
        }
        link.leader = atoms.get(0);
        return new Revise(
                atoms, semiJoins, atoms.stream().mapToLong(this::heavyKeys).reduce(-1, (a, b) -> a & b));
    }

    /** Between two atoms, one that has not shrunk still has a partner for each of the other's rows. */
    private void addSemiJoin(Link link, List<AtomCopy> atoms, int target, int source, List<SemiJoin> semiJoins) {
        if (atoms.size() > 2 || hasShrunk(link, atoms.get(source))) {
            boolean carriesMasks = masked.contains(atoms.get(source)) && isCyclic(atoms.get(target));
            semiJoins.add(new SemiJoin(target, source, carriesMasks));
        }
    }

    private Optional<Link> linkToSeed() {
        long rows = joinedRows();
        boolean pays = seeded.size() < MOST_SEEDINGS
                && rows >= plan.limits().leastMaskedRows()
                && rows <= plan.limits().mostMaskedRows()
                && rows < WORTH_SEEDING_AGAIN * rowsWhenSeeded;
        return links.stream()
                .filter(link -> pays && link.isCyclic)
                .min(Comparator.<Link, Boolean>comparing(seeded::contains).thenComparingDouble(this::fraction));
    }

    private ShardOperation seed(Link link) {
        rowsWhenSeeded = joinedRows();
        seeded.add(link);
        masked.clear();
        for (Link other : links) {
            other.atoms.forEach(rows -> other.weightsWhenRevised.put(rows, weight(rows, false)));
        }
        List<AtomCopy> atoms = link.atoms.stream().filter(this::isCyclic).toList();
        masked.addAll(atoms);
        return new SeedMasks(atoms, seeded.size());
    }

    /** What is left to do once revising has stopped. */
    private List<ShardOperation> finish() {
        List<ShardOperation> scans = scansOfUnknownAtoms();
        if (!scans.isEmpty()) {
            return scans;
        }
        if (plan.limits().coversOthers()) {
            return updates(links.stream().flatMap(link -> link.atoms.stream()));
        }
        if (hasLookedUp || plan.lookups().isEmpty()) {
            return List.of();
        }
        List<ShardOperation> before = updates(plan.lookups().stream().flatMap(lookup -> lookup.sources().stream()));
        if (!before.isEmpty()) {
            return before;
        }
        hasLookedUp = true;
        return distinct(plan.lookups().stream()
                .map(lookup -> new Revise(
                        List.of(lookup.sources().get(0), lookup.target()),
                        List.of(new SemiJoin(1, 0, false)),
                        heavyKeys(lookup.sources().get(0)))));
    }

    private List<ShardOperation> scansOfUnknownAtoms() {
        return distinct(
                IntStream.of(joined).filter(atom -> !isKnown(atom)).mapToObj(atom -> new Scan(new AtomCopy(atom, 0))));
    }

    /** A transfer is received in the pass after it, so a reduction cannot end with one. */
    private List<ShardOperation> orRecount(List<ShardOperation> operations) {
        boolean isUnderWay = lastPass.stream().anyMatch(Transfer.class::isInstance);
        return operations.isEmpty() && isUnderWay ? List.of(new ShardOperation.Count()) : operations;
    }

    private List<ShardOperation> updates(Stream<AtomCopy> wanted) {
        return distinct(wanted.flatMap(rows -> update(rows).stream()));
    }

    /** The next transfer that brings the atom's best knowledge to this copy. Only the first copy knows all the others. */
    private Optional<ShardOperation> update(AtomCopy rows) {
        AtomCopy lightest = lightest(rows.atom());
        var first = new AtomCopy(rows.atom(), 0);
        if (!isBehind(rows, lightest)) {
            return Optional.empty();
        } else if (rows.copy() == 0 || lightest.copy() == 0) {
            return Optional.of(new Transfer(lightest, rows.copy()));
        }
        boolean firstWillDo = known.contains(first) && weight(first, true) <= weight(lightest, true);
        return Optional.of(firstWillDo ? new Transfer(first, rows.copy()) : new Transfer(lightest, 0));
    }

    private boolean isBehind(AtomCopy rows, AtomCopy lightest) {
        return !known.contains(rows)
                || weight(lightest, true) < SHRUNK * weight(rows, true)
                || rows(lightest) < SHRUNK * rows(rows);
    }

    private List<AtomCopy> bySelectivity(Link link) {
        return link.atoms.stream()
                .sorted(Comparator.comparingDouble(rows -> fraction(rows.atom())))
                .toList();
    }

    private double fraction(Link link) {
        return fraction(bySelectivity(link).get(0).atom());
    }

    /**
     * The part of its table that the atom has left, and so of its neighbours' that a revision led by it would touch. An
     * atom that would first have to be scanned is charged for that.
     */
    private double fraction(int atom) {
        ReductionPlan.Relation relation = plan.atoms().get(atom);
        double tableRows = 1.0 + relation.tableRows();
        if (isKnown(atom)) {
            return rows(lightest(atom)) / tableRows;
        }
        double scanCost = relation.predicates().isEmpty() ? RANGE_SCAN_COST : PREDICATE_SCAN_COST;
        boolean isCovered = plan.cover() != null && plan.cover().atoms()[atom] >= 0;
        return filteredRows[atom] / tableRows + (isCovered ? 0 : scanCost * tableRows / largestTableRows);
    }

    private long joinedRows() {
        return IntStream.of(joined)
                .mapToLong(atom -> isKnown(atom) ? rows(fewest(atom)) : filteredRows[atom])
                .sum();
    }

    private AtomCopy lightest(int atom) {
        return copies(atom)
                .min(Comparator.comparingLong(rows -> weight(rows, true)))
                .orElseThrow();
    }

    private AtomCopy fewest(int atom) {
        return copies(atom).min(Comparator.comparingLong(this::rows)).orElseThrow();
    }

    private boolean isKnown(int atom) {
        return copies(atom).findAny().isPresent();
    }

    private Stream<AtomCopy> copies(int atom) {
        return IntStream.range(0, LayoutSpec.MOST_COPIES)
                .mapToObj(copy -> new AtomCopy(atom, copy))
                .filter(known::contains);
    }

    private long rows(AtomCopy rows) {
        return counts.get(rows, Figure.ROWS);
    }

    /** How much is still possible: the rows, each with all the bits of a mask or only with those that it has left. */
    private long weight(AtomCopy rows, boolean byMasks) {
        return byMasks ? counts.get(rows, Figure.MASK_BITS) : rows(rows) * Long.SIZE;
    }

    private long heavyKeys(AtomCopy rows) {
        return known.contains(rows) ? counts.get(rows, Figure.HEAVY_KEYS) : -1;
    }

    private boolean isCyclic(AtomCopy rows) {
        return cyclicAtoms.contains(rows.atom());
    }

    private static List<ShardOperation> distinct(Stream<? extends ShardOperation> operations) {
        return List.copyOf(new LinkedHashSet<ShardOperation>(operations.toList()));
    }
}
