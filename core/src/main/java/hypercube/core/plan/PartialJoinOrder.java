package hypercube.core.plan;

import hypercube.core.join.JoinOrder;
import hypercube.core.query.JoinQuery;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Where the first steps of a join order have got to, which steps can follow, and what each costs for a tuple. */
final class PartialJoinOrder {
    static final double OUTPUT_NANOS = 30;

    private static final double LOOKUP_NANOS = 15;
    private static final double SEARCH_STEP_NANOS = 3;
    private static final double ROW_NANOS = 6;
    private static final double INTERSECTION_NANOS = 35;
    private static final double FILTER_NANOS = 1.5;
    private static final double CONDITION_NANOS = 30;
    /** Nothing is known of a condition that implies no bound. */
    private static final double CONDITION_PASSES = 0.7;
    /** A scan in place of an intersection gives up the worst case's guarantee, and so must win clearly. */
    private static final double DOUBT = 1.5;
    /** A key with so many rows to a value, such as a currency, would waste the hash table of an atom's first key. */
    private static final double COARSE_KEY_ROWS = 256;

    private final SelectivityEstimator selectivity;
    private final IntermediateCardinality cardinality;
    /** The steps that were taken since this was copied from a shorter order. */
    private final List<StepRun> runs = new ArrayList<>(4);
    /** By variable, the atoms in which it is bound and has not yet been looked up. */
    private final long[] owed;

    private final BitSet bound;
    private long narrowed;
    private long scanned;

    /** Partial orders have the same ways to finish a component, at about the same costs, if this is equal. */
    private record State(long component, long narrowed, long scanned, List<Integer> variables) {}

    PartialJoinOrder(SelectivityEstimator selectivity, double[] shares) {
        this.selectivity = selectivity;
        this.cardinality = new IntermediateCardinality(selectivity, shares);
        this.owed = new long[shares.length];
        this.bound = new BitSet();
    }

    private PartialJoinOrder(PartialJoinOrder before) {
        selectivity = before.selectivity;
        cardinality = new IntermediateCardinality(before.cardinality);
        owed = before.owed.clone();
        bound = (BitSet) before.bound.clone();
        narrowed = before.narrowed;
        scanned = before.scanned;
    }

    List<StepRun> runs() {
        return runs;
    }

    boolean hasScanned(int atom) {
        return JoinQuery.has(scanned, atom);
    }

    double rows(int atom) {
        return cardinality.rows(atom);
    }

    double matches(int atom) {
        return cardinality.matches(atom);
    }

    /** The rows that a scan of the atom would look at for each tuple. */
    double taken(int atom) {
        return cardinality.matches(atom)
                * selectivity.confinement(atom, scanned).sought();
    }

    /** Those of the atoms that can still decide which tuples there are. */
    long open(long atoms) {
        long open = selectivity.scannedEarly;
        for (int variable = 0; variable < owed.length; variable++) {
            open |= bound.get(variable) ? owed[variable] : selectivity.holders[variable];
        }
        return atoms & open & ~scanned;
    }

    /** Those of the open atoms that unbound variables and tests connect to this one. */
    long component(int first, long open) {
        long component = 1L << first;
        for (long visited = 0; visited != component; ) {
            int atom = Long.numberOfTrailingZeros(component & ~visited);
            visited |= 1L << atom;
            component |= selectivity.ties[atom] & open;
            for (int variable : selectivity.variables[atom]) {
                component |= bound.get(variable) ? 0 : selectivity.holders[variable];
            }
        }
        return component;
    }

    Object state(long component) {
        List<Integer> variables = new ArrayList<>();
        long confining = 0;
        for (int atom : JoinQuery.members(component)) {
            confining |= selectivity.ties[atom];
            for (int variable : selectivity.variables[atom]) {
                variables.add(
                        JoinQuery.has(owed[variable], atom)
                                ? Math.getExponent(cardinality.expected(atom, variable))
                                : bound.get(variable) ? Integer.MAX_VALUE : Integer.MIN_VALUE);
            }
        }
        return new State(component, narrowed & component, scanned & confining, variables);
    }

    /** Each way to add one loop over these atoms, with the lookups before it; or else their last lookups. */
    List<PartialJoinOrder> extensions(long atoms) {
        List<PartialJoinOrder> longer = new ArrayList<>();
        long reached = reached() & atoms;
        long scannable = 0;
        for (int atom : JoinQuery.members(reached & selectivity.scannedEarly)) {
            if (isWorthScanning(atom)) {
                scannable |= 1L << atom;
                longer.add(extended(atoms, 1L << atom, new JoinOrder.Scan(atom, null, null)));
            }
        }
        for (int variable = bound.nextClearBit(0);
                variable < owed.length;
                variable = bound.nextClearBit(variable + 1)) {
            long sides = selectivity.holders[variable] & reached;
            if (Long.bitCount(sides) > 1 || (sides & ~scannable) != 0) {
                longer.add(extended(atoms, sides, new JoinOrder.Intersect(variable, sides)));
            }
        }
        for (int atom : JoinQuery.members(longer.isEmpty() ? atoms & ~reached : 0)) {
            longer.add(extended(atoms, 0, new JoinOrder.Scan(atom, null, null)));
        }
        if (longer.isEmpty()) {
            longer.add(new PartialJoinOrder(this));
            longer.get(0).settle(atoms);
        }
        return longer;
    }

    /** Takes a step. Of a scan only the atom counts, and the rest is worked out here. */
    StepRun take(JoinOrder.Step step) {
        StepRun run = step instanceof JoinOrder.Scan scan
                ? scan(scan.atom())
                : step instanceof JoinOrder.Narrow narrow ? narrow(narrow) : intersect((JoinOrder.Intersect) step);
        runs.add(run);
        return run;
    }

    /**
     * Rows that agree on an atom's keys are best kept as one range, so it is scanned before all those are bound only if
     * that lets something be tested, or forgotten.
     */
    private boolean isWorthScanning(int atom) {
        return unbound(atom).isEmpty()
                || selectivity.confinement(atom, scanned).seek() != null
                || !isContested(atom)
                        && (conditionsDue(atom) > 0
                                || !selectivity.query.atom(atom).listed());
    }

    /** A lookup waits while the loops that do not need it leave fewer tuples than it would. */
    private PartialJoinOrder extended(long atoms, long needed, JoinOrder.Step loop) {
        var partial = new PartialJoinOrder(this);
        partial.settle(needed);
        int lookups = partial.runs.size();
        var trial = (partial.owing() & atoms) != 0 ? new PartialJoinOrder(partial) : partial;
        double growth = trial.take(loop).growth();
        if (trial == partial) {
            return partial;
        }
        for (int variable = 0; variable < owed.length; variable++) {
            for (int atom : JoinQuery.members(partial.owed[variable] & atoms)) {
                double passing = partial.cardinality.passing(atom, variable);
                boolean isCoarse = partial.cardinality.expected(atom, variable) > COARSE_KEY_ROWS
                        && selectivity.rows(atom) > COARSE_KEY_ROWS * selectivity.distinct(atom, variable);
                if (passing <= growth && !(isCoarse && passing > CONDITION_PASSES)) {
                    partial.take(new JoinOrder.Narrow(atom, variable));
                }
            }
        }
        if (partial.runs.size() == lookups) {
            trial.runs.addAll(0, partial.runs);
            return trial;
        }
        partial.take(loop);
        return partial;
    }

    /** Makes the lookups that are owed in these atoms, in each by its finest key first. */
    private void settle(long atoms) {
        for (int atom : JoinQuery.members(atoms)) {
            for (int variable : selectivity.finestFirst[atom]) {
                if (JoinQuery.has(owed[variable], atom)) {
                    take(new JoinOrder.Narrow(atom, variable));
                }
            }
        }
    }

    private StepRun narrow(JoinOrder.Narrow step) {
        double nanos = JoinQuery.has(narrowed, step.atom()) ? searchNanos(step.atom()) : LOOKUP_NANOS;
        owed[step.variable()] &= ~(1L << step.atom());
        narrowed |= 1L << step.atom();
        return new StepRun(List.of(step), nanos, cardinality.narrow(step.atom(), step.variable()));
    }

    private StepRun scan(int atom) {
        SelectivityEstimator.Confinement confinement = selectivity.confinement(atom, scanned);
        List<Integer> binds = unbound(atom);
        double nanos = (isContested(atom) ? DOUBT : 1)
                * ((confinement.seek() == null ? 0 : searchNanos(atom))
                        + ROW_NANOS * cardinality.matches(atom) * confinement.sought());
        double growth = cardinality.matches(atom) * confinement.passing();
        for (int due = conditionsDue(atom); due > 0; due--) {
            nanos += CONDITION_NANOS * growth;
            growth *= CONDITION_PASSES;
        }
        scanned |= 1L << atom;
        binds.forEach(variable -> bind(variable, atom, 1L << atom));
        return new StepRun(List.of(new JoinOrder.Scan(atom, binds, confinement.seek())), nanos, growth);
    }

    private StepRun intersect(JoinOrder.Intersect step) {
        int variable = step.variable();
        int proposer = Long.numberOfTrailingZeros(step.atoms());
        double all = 0;
        for (int atom : JoinQuery.members(step.atoms())) {
            proposer = cardinality.matches(atom) < cardinality.matches(proposer) ? atom : proposer;
            all += cardinality.matches(atom);
        }
        double growth = cardinality.propose(proposer, variable);
        double filtering = Math.min(FILTER_NANOS * all, growth * (ROW_NANOS + SEARCH_STEP_NANOS * Math.log(all)));
        bind(variable, proposer, step.atoms());
        for (int atom : JoinQuery.members(step.atoms() & ~(1L << proposer))) {
            growth *= cardinality.narrow(atom, variable);
        }
        return new StepRun(List.of(step), INTERSECTION_NANOS + filtering + ROW_NANOS * growth, growth);
    }

    private void bind(int variable, int binder, long done) {
        bound.set(variable);
        cardinality.bind(variable, binder);
        owed[variable] = selectivity.holders[variable] & ~done;
    }

    /** The atoms that hold a bound variable, and have not been scanned. */
    private long reached() {
        return (narrowed | owing()) & ~scanned;
    }

    /** The atoms in which a lookup is owed. */
    private long owing() {
        long owing = 0;
        for (long atoms : owed) {
            owing |= atoms;
        }
        return owing;
    }

    /** Whether another atom could be intersected with this one. */
    private boolean isContested(int atom) {
        long others = 0;
        for (int variable : selectivity.variables[atom]) {
            others |= bound.get(variable) ? 0 : selectivity.holders[variable] & ~(1L << atom);
        }
        return others != 0 && (others & reached()) != 0;
    }

    /** How many conditions can be tested as soon as the atom is scanned. */
    private int conditionsDue(int atom) {
        int due = 0;
        for (long atoms : selectivity.earlyConditions) {
            due += (atoms & ~scanned) == 1L << atom ? 1 : 0;
        }
        return due;
    }

    private double searchNanos(int atom) {
        return ROW_NANOS + SEARCH_STEP_NANOS * Math.log(1 + cardinality.matches(atom)) / Math.log(2);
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
