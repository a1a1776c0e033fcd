package hypercube.core.plan;

import hypercube.core.query.JoinQuery;
import java.util.Arrays;

/**
 * Estimates the partial tuples that a {@link PartialJoinOrder} has produced in one region: how many there are, and how
 * many rows of each atom agree with one. Columns are taken to be independent of each other.
 */
final class IntermediateCardinality {
    private static final double MOST_TUPLES = 1e100;

    private final SelectivityEstimator selectivity;
    /** By variable. */
    private final double[] shares;
    /** By atom. */
    private final double[] matches;
    /** By bound variable, how many values it takes, and the atom that gave them. */
    private final double[] values;

    private final int[] binders;
    private double tuples = 1;

    IntermediateCardinality(SelectivityEstimator selectivity, double[] shares) {
        this.selectivity = selectivity;
        this.shares = shares;
        this.values = new double[shares.length];
        this.binders = new int[shares.length];
        this.matches = new double[selectivity.query.size()];
        Arrays.setAll(matches, this::rows);
    }

    IntermediateCardinality(IntermediateCardinality before) {
        selectivity = before.selectivity;
        shares = before.shares;
        matches = before.matches.clone();
        values = before.values.clone();
        binders = before.binders.clone();
        tuples = before.tuples;
    }

    double tuples() {
        return tuples;
    }

    /** The tuples, with the rows of these atoms multiplied out. */
    double combinations(long atoms) {
        double combinations = tuples;
        for (int atom : JoinQuery.members(atoms)) {
            combinations = Math.min(MOST_TUPLES, combinations * matches[atom]);
        }
        return combinations;
    }

    double matches(int atom) {
        return matches[atom];
    }

    /** All the rows that the region has of an atom. */
    double rows(int atom) {
        double rows = Math.max(1, selectivity.rows(atom));
        for (int variable : selectivity.variables[atom]) {
            rows /= shares[variable];
        }
        return rows;
    }

    /** How many values of a variable an atom has for each tuple. */
    double proposals(int atom, int variable) {
        return Math.min(matches[atom], distinct(atom, variable));
    }

    /** The fraction of lookups that find any rows. */
    double passing(int atom, int variable) {
        double present = distinct(atom, variable) / Math.max(values[variable], distinct(atom, variable));
        return Math.min(present, expected(atom, variable));
    }

    void grow(double factor) {
        tuples = Math.max(1 / MOST_TUPLES, Math.min(MOST_TUPLES, tuples * factor));
    }

    void propose(int atom, int variable) {
        double proposals = proposals(atom, variable);
        grow(proposals);
        matches[atom] /= proposals;
    }

    void bind(int variable, int binder) {
        binders[variable] = binder;
        values[variable] = distinct(binder, variable);
    }

    void narrow(int atom, int variable) {
        double passing = passing(atom, variable);
        grow(passing);
        matches[atom] = expected(atom, variable) / passing;
        values[variable] = Math.min(values[variable], distinct(atom, variable));
    }

    /** The rows that a lookup finds, on average. */
    private double expected(int atom, int variable) {
        double skew = selectivity.skew(atom, binders[variable], variable);
        return matches[atom] * Math.min(1, skew / Math.max(values[variable], distinct(atom, variable)));
    }

    private double distinct(int atom, int variable) {
        return Math.max(1, selectivity.distinct(atom, variable) / shares[variable]);
    }
}
