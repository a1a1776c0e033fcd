package hypercube.core.plan;

import java.util.Arrays;

/**
 * Estimates how many rows of each atom agree with a partial tuple of a {@link PartialJoinOrder} in one region, and so
 * what each step does to the number of tuples. Columns are taken to be independent of each other.
 */
final class IntermediateCardinality {
    private final SelectivityEstimator selectivity;
    /** By variable. */
    private final double[] shares;
    /** By atom. */
    private final double[] matches;
    /** By bound variable, how many values it takes, and the atom that gave them. */
    private final double[] values;

    private final int[] binders;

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

    /** Returns by how much that multiplies the tuples. */
    double propose(int atom, int variable) {
        double proposals = proposals(atom, variable);
        matches[atom] /= proposals;
        return proposals;
    }

    void bind(int variable, int binder) {
        binders[variable] = binder;
        values[variable] = distinct(binder, variable);
    }

    /** Returns the fraction of the tuples that is left. */
    double narrow(int atom, int variable) {
        double passing = passing(atom, variable);
        matches[atom] = expected(atom, variable) / passing;
        values[variable] = Math.min(values[variable], distinct(atom, variable));
        return passing;
    }

    /** The rows that a lookup finds, on average. */
    double expected(int atom, int variable) {
        double skew = selectivity.skew(atom, binders[variable], variable);
        return matches[atom] * Math.min(1, skew / Math.max(values[variable], distinct(atom, variable)));
    }

    private double distinct(int atom, int variable) {
        return Math.max(1, selectivity.distinct(atom, variable) / shares[variable]);
    }
}
