package hypercube.core.plan;

import hypercube.core.join.JoinOrder;
import hypercube.core.query.JoinQuery;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The first steps of a join order, and what they would cost in one region. */
final class PartialJoinOrder {
    static final double INDEX_NANOS = 40;
    /** A row of the first atom needs no hash table and seldom any sorting. */
    private static final double SPARED_INDEX_NANOS = 15;

    private static final double LOOKUP_NANOS = 15;
    private static final double SEARCH_STEP_NANOS = 3;
    private static final double ROW_NANOS = 6;
    private static final double INTERSECTION_NANOS = 35;
    private static final double FILTER_NANOS = 1.5;
    private static final double CONDITION_NANOS = 30;
    private static final double OUTPUT_NANOS = 30;
    /** Nothing is known of a condition that implies no bound. */
    private static final double CONDITION_PASSES = 0.7;
    /** A scan in place of an intersection gives up the worst case's guarantee, and so must win clearly. */
    private static final double DOUBT = 1.5;

    private static final double WAITING_CORES = 32;
    private static final double SELDOM = 0.25;

    private final SelectivityEstimator selectivity;
    private final IntermediateCardinality cardinality;
    private final List<JoinOrder.Step> steps = new ArrayList<>();
    /** Lookups that can be made and have not been. */
    private final List<JoinOrder.Narrow> owed = new ArrayList<>();

    private final BitSet bound = new BitSet();
    private long narrowed;
    private long scanned;
    private long seldomRead;
    private double nanos;
    private double intermediates;
    /** The fraction of the work that may hang on a few rows of the first atom, which slices cannot divide. */
    private double stragglerShare;

    PartialJoinOrder(SelectivityEstimator selectivity, double[] shares) {
        this.selectivity = selectivity;
        this.cardinality = new IntermediateCardinality(selectivity, shares);
        this.nanos = indexNanos();
    }

    private PartialJoinOrder(PartialJoinOrder before) {
        selectivity = before.selectivity;
        cardinality = new IntermediateCardinality(before.cardinality);
        steps.addAll(before.steps);
        owed.addAll(before.owed);
        bound.or(before.bound);
        narrowed = before.narrowed;
        scanned = before.scanned;
        seldomRead = before.seldomRead;
        nanos = before.nanos;
        intermediates = before.intermediates;
        stragglerShare = before.stragglerShare;
    }

    List<JoinOrder.Step> steps() {
        return steps;
    }

    long seldomRead() {
        return seldomRead;
    }

    /** The cost so far, plus the least that its tuples will still cost. */
    double nanos() {
        return nanos + OUTPUT_NANOS * cardinality.tuples();
    }

    /** The cost without that of the indexes, which regions may share. */
    double loopNanos() {
        return Math.max(0, nanos() - indexNanos());
    }

    /** The cost by which partial orders are compared. It includes the time that cores spend waiting for a straggler. */
    double price() {
        return nanos() * (1 + WAITING_CORES * stragglerShare);
    }

    /** The tuples, with the rows of atoms that are only counted multiplied out. */
    double combinations() {
        return cardinality.combinations(selectivity.query.allAtoms() & ~scanned);
    }

    /** The partial tuples that there were before each variable was bound. */
    double intermediates() {
        return intermediates;
    }

    /** Identifies the state reached. Partial orders in the same state have the same extensions. */
    Object place() {
        return List.of(bound, scanned);
    }

    /** Each way to add one loop; none if all variables are bound and all tests made. */
    List<PartialJoinOrder> extensions() {
        List<PartialJoinOrder> candidates = new ArrayList<>();
        long reached = narrowed;
        for (JoinOrder.Narrow narrow : owed) {
            reached |= 1L << narrow.atom();
        }
        reached &= ~scanned;
        long contested = 0;
        boolean isConnected = false;
        for (int variable = bound.nextClearBit(0);
                variable < selectivity.holders.length;
                variable = bound.nextClearBit(variable + 1)) {
            long sides = selectivity.holders[variable] & reached;
            int chosen = variable;
            if (sides != 0) {
                candidates.add(extended(sides, partial -> partial.intersect(chosen, sides)));
                contested |= Long.bitCount(sides) > 1 ? sides : 0;
                isConnected = true;
            }
        }
        for (int atom : JoinQuery.members(selectivity.tested & reached)) {
            int unbound = unbound(atom).size();
            if (unbound == 0
                    || unbound == 1 && selectivity.confinement(atom, scanned).seek() != null) {
                double doubt = JoinQuery.has(contested, atom) ? DOUBT : 1;
                candidates.add(extended(1L << atom, partial -> partial.scan(atom, doubt)));
            }
        }
        for (int atom : JoinQuery.members(isConnected ? 0 : selectivity.query.allAtoms() & ~reached & ~scanned)) {
            if (steps.isEmpty()
                    || JoinQuery.has(selectivity.tested, atom)
                    || !unbound(atom).isEmpty()) {
                candidates.add(extended(0, partial -> partial.scan(atom, 1)));
            }
        }
        return candidates;
    }

    /** Makes the last lookups, and takes the rows that only the output needs. */
    PartialJoinOrder finished() {
        var partial = new PartialJoinOrder(this);
        partial.settle(-1L, 0);
        for (int atom : JoinQuery.members(selectivity.query.allAtoms() & ~scanned)) {
            if (selectivity.query.atom(atom).listed()) {
                partial.scan(atom, 1);
            }
        }
        return partial;
    }

    /** A lookup waits while the loops that do not need it leave fewer tuples than it would. */
    private PartialJoinOrder extended(long needed, Consumer<PartialJoinOrder> loop) {
        var partial = new PartialJoinOrder(this);
        partial.settle(needed, 0);
        if (!partial.owed.isEmpty()) {
            var trial = new PartialJoinOrder(partial);
            loop.accept(trial);
            if (!partial.settle(0, trial.cardinality.tuples() / partial.cardinality.tuples())) {
                return trial;
            }
        }
        loop.accept(partial);
        return partial;
    }

    /** Makes the lookups in the needed atoms and those that pass less than the fraction. Returns whether there were any. */
    private boolean settle(long needed, double fraction) {
        int before = owed.size();
        for (JoinOrder.Narrow narrow : List.copyOf(owed)) {
            if (JoinQuery.has(needed, narrow.atom())
                    || cardinality.passing(narrow.atom(), narrow.variable()) <= fraction) {
                owed.remove(narrow);
                steps.add(narrow);
                nanos += cardinality.tuples()
                        * (JoinQuery.has(narrowed, narrow.atom()) ? searchNanos(narrow.atom()) : LOOKUP_NANOS);
                narrow(narrow.atom(), narrow.variable());
            }
        }
        return owed.size() < before;
    }

    private void scan(int atom, double doubt) {
        SelectivityEstimator.Confinement confinement = selectivity.confinement(atom, scanned);
        List<Integer> binds = unbound(atom);
        double taken = cardinality.tuples() * cardinality.matches(atom) * confinement.sought();
        nanos += doubt
                * (cardinality.tuples() * (confinement.seek() == null ? 0 : searchNanos(atom)) + ROW_NANOS * taken);
        if (steps.isEmpty()) {
            nanos -= SPARED_INDEX_NANOS * cardinality.rows(atom);
            stragglerShare = selectivity.stragglerShare(atom);
        }
        seldomRead |= Math.max(taken, cardinality.tuples()) < SELDOM * cardinality.rows(atom) ? 1L << atom : 0;
        intermediates += binds.isEmpty() || steps.isEmpty() ? 0 : cardinality.tuples();
        steps.add(new JoinOrder.Scan(atom, binds, confinement.seek()));
        cardinality.grow(cardinality.matches(atom) * confinement.passing());
        scanned |= 1L << atom;
        for (JoinQuery.Condition condition : selectivity.query.conditions()) {
            if (!condition.late() && JoinQuery.has(condition.atoms(), atom) && (condition.atoms() & ~scanned) == 0) {
                nanos += CONDITION_NANOS * cardinality.tuples();
                cardinality.grow(CONDITION_PASSES);
            }
        }
        binds.forEach(variable -> bind(variable, atom, 1L << atom));
    }

    private void intersect(int variable, long sides) {
        int proposer = Long.numberOfTrailingZeros(sides);
        double all = 0;
        for (int atom : JoinQuery.members(sides)) {
            proposer = cardinality.matches(atom) < cardinality.matches(proposer) ? atom : proposer;
            all += cardinality.matches(atom);
        }
        double proposals = cardinality.proposals(proposer, variable);
        double filtering = Math.min(FILTER_NANOS * all, proposals * (ROW_NANOS + SEARCH_STEP_NANOS * Math.log(all)));
        nanos += cardinality.tuples() * (INTERSECTION_NANOS + filtering);
        intermediates += cardinality.tuples();
        steps.add(new JoinOrder.Intersect(variable, sides));
        cardinality.propose(proposer, variable);
        bind(variable, proposer, sides);
        for (int atom : JoinQuery.members(sides & ~(1L << proposer))) {
            narrow(atom, variable);
        }
        nanos += cardinality.tuples() * ROW_NANOS;
    }

    private void bind(int variable, int binder, long done) {
        bound.set(variable);
        cardinality.bind(variable, binder);
        for (int atom : JoinQuery.members(selectivity.holders[variable] & ~done)) {
            owed.add(new JoinOrder.Narrow(atom, variable));
        }
    }

    private void narrow(int atom, int variable) {
        cardinality.narrow(atom, variable);
        narrowed |= 1L << atom;
    }

    private double searchNanos(int atom) {
        return ROW_NANOS + SEARCH_STEP_NANOS * Math.log(1 + cardinality.matches(atom)) / Math.log(2);
    }

    private double indexNanos() {
        return INDEX_NANOS
                * IntStream.range(0, selectivity.query.size())
                        .mapToDouble(cardinality::rows)
                        .sum();
    }

    private List<Integer> unbound(int atom) {
        List<Integer> variables = new ArrayList<>();
        for (int variable : selectivity.variables[atom]) {
            if (!bound.get(variable)) {
                variables.add(variable);
            }
        }
        return variables;
    }
}
