package hypercube.core.reduce;

import hypercube.core.query.InequalityBound;
import hypercube.core.reduce.HopGraph.End;
import hypercube.core.reduce.ShardOperation.Revise;
import hypercube.core.reduce.ShardOperation.Scan;
import hypercube.core.reduce.ShardOperation.SemiJoin;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Semi-joins among some ends of a link or a lookup that have been decided on, and what must be done before them. */
final class Revision {
    /** Telling a copy of so many times the rows that a revision will touch there costs more than it saves. */
    private static final double WORTH_TRANSFERRING = 16;

    /** A guess at which removes most: one whose ends are known, or with more bounds, or with narrower ones. */
    static final Comparator<Revision> STRICTEST_FIRST = Comparator.comparingLong(Revision::unknownEnds)
            .thenComparingLong(revision -> -revision.bounds().count())
            .thenComparingDouble(revision ->
                    revision.bounds().mapToDouble(InequalityBound::factor).sum())
            .thenComparingDouble(revision ->
                    revision.bounds().mapToDouble(InequalityBound::offset).sum());

    final List<End> ends;

    private final List<End> withNews;
    private final ReductionPlan plan;
    private final LiveCounts counts;
    private final RevisionCostModel costs;

    /** @param withNews the ends that may have lost the partner of some row. Of two ends, only these thin the other */
    Revision(List<End> ends, List<End> withNews, ReductionPlan plan, LiveCounts counts, RevisionCostModel costs) {
        this.ends = ends;
        this.withNews = withNews;
        this.plan = plan;
        this.counts = counts;
        this.costs = costs;
    }

    double cost() {
        return costs.cost(leader(), ends);
    }

    /** About how many live rows it will visit. */
    double visitedRows() {
        End leader = leader();
        return ends.stream()
                .mapToDouble(end -> counts.rows(end.atoms)
                        * (end == leader ? 1 : Math.min(1, costs.coverage(leader, List.of(end)))))
                .sum();
    }

    /** Whether an end has lost all its rows, which leaves nothing to thin. */
    boolean isMoot() {
        return ends.stream().anyMatch(end -> counts.areEmpty(end.atoms));
    }

    /** The leader's rows must be known in their copies. The other ends are brought up to date where that pays. */
    List<ShardOperation> preparations() {
        End leader = leader();
        List<ShardOperation> operations = new ArrayList<>();
        for (AtomCopy rows : atoms(leader)) {
            if (!counts.isKnown(rows.atom())) {
                operations.add(new Scan(rows));
            }
        }
        double mostReach = WORTH_TRANSFERRING * costs.reach(leader, ends);
        for (End end : ends) {
            for (AtomCopy rows : atoms(end)) {
                boolean pays = withNews.contains(end) && (end.isEar() || counts.isKnown(rows))
                        || costs.reach(end, ends) <= mostReach;
                if (pays && counts.isKnown(rows.atom())) {
                    counts.update(rows).ifPresent(operations::add);
                }
            }
        }
        return operations.isEmpty() && awaitsHeavyKeys() ? List.of(new ShardOperation.Count()) : operations;
    }

    /** Each end is thinned by the earlier ones, and then by the later. Ears come early, since they cost little. */
    Revise operation() {
        End leader = leader();
        List<End> order = ends.stream()
                .sorted(Comparator.<End, Boolean>comparing(end -> end != leader)
                        .thenComparing(end -> !end.isEar())
                        .thenComparingDouble(end -> costs.cost(end, ends)))
                .toList();
        List<SemiJoin> semiJoins = new ArrayList<>();
        for (int target = 1; target < order.size(); target++) {
            for (int source = 0; source < target; source++) {
                addSemiJoin(order, target, source, semiJoins);
            }
        }
        for (int target = order.size() - 2; target >= 0; target--) {
            for (int source = order.size() - 1; source > target; source--) {
                addSemiJoin(order, target, source, semiJoins);
            }
        }
        return new Revise(order.stream().map(this::atoms).toList(), semiJoins, heavyKeys());
    }

    /** Neighbours in the order tell each other which keys are left. Others meet only for their bounds or masks. */
    private void addSemiJoin(List<End> order, int target, int source, List<SemiJoin> semiJoins) {
        End from = order.get(source);
        End to = order.get(target);
        boolean carriesMasks = to.isCyclic && atoms(from).stream().anyMatch(counts::isMasked);
        boolean isUseful = order.size() == 2
                ? withNews.contains(from)
                : Math.abs(target - source) == 1 || carriesMasks || HopGraph.haveBounds(plan, from, to);
        if (isUseful) {
            semiJoins.add(new SemiJoin(target, source, carriesMasks));
        }
    }

    /** Outside the core no later revision would drop a heavy key that has died, so it waits for exact counts. */
    private boolean awaitsHeavyKeys() {
        return ends.stream().filter(end -> !end.isEar()).count() < 2
                && heavyKeys() != 0
                && ends.stream().flatMap(end -> end.atoms.stream()).anyMatch(counts::isAwaited);
    }

    private long heavyKeys() {
        return ends.stream()
                .mapToLong(
                        end -> atoms(end).stream().mapToLong(counts::heavyKeys).reduce(0, (a, b) -> a | b))
                .reduce(-1, (a, b) -> a & b);
    }

    private long unknownEnds() {
        return ends.stream()
                .filter(end -> atoms(end).stream().anyMatch(rows -> !counts.isKnown(rows.atom())))
                .count();
    }

    private Stream<InequalityBound> bounds() {
        return plan.bounds().stream()
                .filter(bound -> Stream.of(bound.low(), bound.high())
                        .allMatch(side -> ends.stream().anyMatch(end -> HopGraph.has(end, side.atom()))));
    }

    private End leader() {
        return ends.stream()
                .min(Comparator.comparingDouble(end -> costs.cost(end, ends)))
                .orElseThrow();
    }

    private List<AtomCopy> atoms(End end) {
        return counts.withoutEmpty(end.atoms);
    }
}
