package hypercube.core.reduce;

import hypercube.core.layout.KeySeek;
import hypercube.core.layout.LayoutSpec;
import hypercube.core.reduce.ReductionPlan.Relation;
import hypercube.core.reduce.ReductionResult.Survivors;
import hypercube.core.reduce.ShardOperation.CountQuorum;
import hypercube.core.reduce.ShardOperation.Sample;
import hypercube.core.reduce.ShardOperation.Scan;
import hypercube.core.reduce.ShardOperation.Settle;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Chooses a reduction's passes, one after another, from the counts that the last has left. Its choices cost time when
 * they are wrong, and never rows. They depend on nothing but the counts, so every member makes the same ones.
 *
 * <p>A component begins when the sources of its lookups have <i>settled</i>: their survivors are final, and all their
 * other copies are forgotten. So whichever copy a lookup then reads has exactly those survivors. The components that are
 * under way share each pass.
 */
final class PassPlanner {
    private final ReductionPlan plan;
    private final LiveCounts counts;
    private final List<ComponentPlanner> unsettled = new ArrayList<>();

    /** By atom. Null until it has settled. */
    private final Survivors[] survivors;

    private final Set<AtomCopy> kept = new LinkedHashSet<>();
    private ComponentPlanner masking;
    private List<ShardOperation> lastPass;
    private int passes;
    private double paths;

    PassPlanner(ReductionPlan plan) {
        this.plan = plan;
        this.counts = new LiveCounts(plan);
        this.survivors = new Survivors[plan.atoms().size()];
    }

    /** Every pass after the sample is one of some component's own. */
    static int mostPasses(ReductionPlan plan) {
        return 1
                + Component.of(plan).stream()
                        .mapToInt(ComponentPlanner::mostPasses)
                        .sum();
    }

    /**
     * Samples one of each set of atoms that have the same table and filters, and counts the quorums. An atom with a
     * seek is scanned before that, in the copy where that is cheap.
     */
    List<ShardOperation> first() {
        Map<List<?>, List<Integer>> alike = new LinkedHashMap<>();
        for (int atom = 0; atom < survivors.length; atom++) {
            int covering = plan.cover() == null ? -1 : plan.cover().atoms()[atom];
            alike.computeIfAbsent(List.of(plan.atoms().get(atom).selection(), covering), any -> new ArrayList<>())
                    .add(atom);
        }
        passes = 1;
        List<ShardOperation> pass = new ArrayList<>();
        for (int atom = 0; atom < survivors.length; atom++) {
            KeySeek seek = plan.atoms().get(atom).seek();
            if (seek != null) {
                pass.add(new Scan(new AtomCopy(atom, seek.copy())));
            }
        }
        alike.values().forEach(atoms -> pass.add(new Sample(atoms)));
        plan.quorums().forEach(quorum -> pass.add(new CountQuorum(quorum)));
        return lastPass = pass;
    }

    /** Empty when the reduction is done. */
    List<ShardOperation> next(PassCounts latest) {
        counts.learn(lastPass, latest);
        if (passes == 1) {
            var costs = new RevisionCostModel(plan, counts);
            Component.of(plan).stream()
                    .map(new CoarseLinks(plan, counts)::prune)
                    .forEach(component -> unsettled.add(new ComponentPlanner(plan, component, counts, costs)));
        }
        unsettled.forEach(planner -> planner.learn(revise -> latest.matchingPairs(lastPass.indexOf(revise))));
        List<ShardOperation> pass = new ArrayList<>();
        Set<ShardOperation> work = new LinkedHashSet<>();
        while (work.isEmpty() && !unsettled.isEmpty()) {
            for (ComponentPlanner planner : List.copyOf(unsettled)) {
                if (planner.component.sources().allMatch(source -> survivors[source] != null)) {
                    List<ShardOperation> operations = planner.next(masking == null || masking == planner);
                    masking = masking == null && planner.wantsMasks() ? planner : masking;
                    work.addAll(operations);
                    if (operations.isEmpty() && !planner.wantsMasks()) {
                        pass.add(settle(planner));
                    }
                }
            }
        }
        if (work.isEmpty()) {
            return List.of();
        }
        passes++;
        pass.addAll(work);
        return lastPass = pass;
    }

    ReductionResult result(long filterBytes, long networkBytes, long cpuNanos) {
        return new ReductionResult(List.of(survivors), paths, passes, filterBytes, networkBytes, cpuNanos);
    }

    /** Once it is done: whether these rows will be read, or be started from by another reduction. */
    boolean isWanted(AtomCopy rows) {
        return kept.contains(rows) && plan.atoms().get(rows.atom()).readCopy() != Relation.NEVER_READ;
    }

    /** The live rows that may have masks, counted in each copy. Empty unless a component has its turn for masks. */
    OptionalLong maskedCopies() {
        return masking == null
                ? OptionalLong.empty()
                : OptionalLong.of(masking.component.atoms().stream()
                        .flatMap(atom ->
                                IntStream.range(0, LayoutSpec.MOST_COPIES).mapToObj(copy -> new AtomCopy(atom, copy)))
                        .filter(counts::isKnown)
                        .mapToLong(counts::rows)
                        .sum());
    }

    boolean isEmpty(int atom) {
        return counts.isEmpty(atom);
    }

    private Settle settle(ComponentPlanner planner) {
        unsettled.remove(planner);
        masking = masking == planner ? null : masking;
        paths = Math.max(paths, planner.paths());
        List<AtomCopy> own = new ArrayList<>();
        for (int atom : planner.component.atoms()) {
            boolean hasRows = counts.isKnown(atom) && !counts.isEmpty(atom);
            AtomCopy read = hasRows
                    ? readCopy(atom)
                    : new AtomCopy(atom, Math.max(0, plan.atoms().get(atom).readCopy()));
            // A witness that no pass has looked at is not known to be empty, whatever its sample says.
            long rows = hasRows ? counts.rows(read) : counts.isEmpty(atom) ? 0 : Math.max(1, counts.rows(atom));
            survivors[atom] = new Survivors(read.copy(), rows, counts.filteredRows(atom));
            boolean keepsAll = plan.limits().coversOthers()
                    && plan.sourceCopies(atom).findAny().isEmpty();
            IntStream.range(0, LayoutSpec.MOST_COPIES)
                    .mapToObj(copy -> new AtomCopy(atom, copy))
                    .filter(copy -> hasRows && counts.isKnown(copy) && (keepsAll || copy.equals(read)))
                    .forEach(own::add);
        }
        kept.addAll(own);
        var settle = new Settle(planner.component.atoms(), own);
        counts.settle(settle);
        return settle;
    }

    /** Where the choice is free, a copy that a lookup reads saves a transfer, if it has nearly as few rows as any. */
    private AtomCopy readCopy(int atom) {
        int required = plan.atoms().get(atom).readCopy();
        return required >= 0
                ? new AtomCopy(atom, required)
                : plan.sourceCopies(atom)
                        .filter(rows ->
                                counts.isKnown(rows) && LiveCounts.SHRUNK * counts.rows(rows) <= counts.rows(atom))
                        .findFirst()
                        .orElse(counts.fewest(atom));
    }
}
