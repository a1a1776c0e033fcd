package hypercube.core.reduce;

import hypercube.core.reduce.HopGraph.End;
import java.util.List;

/** Guesses what a revision would cost and remove. Its unit is a revision of all of the plan's largest table. */
final class RevisionCostModel {
    /** A revision that is led by this part of a table costs as much as scanning all of it. */
    private static final double RANGE_SCAN_COST = 0.01;

    private static final double PREDICATE_SCAN_COST = 0.03;

    private final ReductionPlan plan;
    private final LiveCounts counts;
    private final double largestTableRows;

    RevisionCostModel(ReductionPlan plan, LiveCounts counts) {
        this.plan = plan;
        this.counts = counts;
        this.largestTableRows = plan.atoms().stream()
                .mapToDouble(atom -> 1.0 + atom.tableRows())
                .max()
                .orElse(1);
    }

    /** What it costs to revise these ends, if that one leads. It is charged for its atoms that must first be scanned. */
    double cost(End leader, List<End> ends) {
        long tableRows = 0;
        for (End end : ends) {
            tableRows = Math.max(tableRows, plan.tableRows(end.atoms));
        }
        double cost = ofRows(reach(leader, ends) * tableRows);
        for (AtomCopy rows : leader.atoms) {
            cost += scanCost(rows.atom());
        }
        return cost;
    }

    double ofRows(double rows) {
        return rows / largestTableRows;
    }

    /**
     * The part of its own tables that the end has left, and so about the part of its neighbours' that it would touch. That
     * is less where it has fewer keys than they, as a watchlist has.
     */
    double reach(End end, List<End> ends) {
        return counts.rows(end.atoms) / (1.0 + plan.tableRows(end.atoms)) * tableKeys(end) / mostKeys(ends);
    }

    /** The part of the others' keys at which the end has a live row, if rows are live regardless of their keys. */
    double coverage(End end, List<End> others) {
        double keys = 0;
        for (AtomCopy rows : end.atoms) {
            double tableRows = 1.0 + plan.atoms().get(rows.atom()).tableRows();
            double tableKeys = 1.0 + counts.tableKeys(rows);
            double fraction = Math.min(1, counts.rows(rows.atom()) / tableRows);
            keys += tableKeys * (1 - StrictMath.pow(1 - fraction, tableRows / tableKeys));
        }
        return keys / mostKeys(others);
    }

    private double scanCost(int atom) {
        ReductionPlan.Relation relation = plan.atoms().get(atom);
        boolean isCovered = plan.cover() != null && plan.cover().atoms()[atom] >= 0;
        if (isCovered || counts.isEmpty(atom) || counts.isKnown(atom)) {
            return 0;
        }
        return (relation.predicates().isEmpty() ? RANGE_SCAN_COST : PREDICATE_SCAN_COST) * ofRows(relation.tableRows());
    }

    private double mostKeys(List<End> ends) {
        double most = 1;
        for (End end : ends) {
            most = Math.max(most, tableKeys(end));
        }
        return most;
    }

    private double tableKeys(End end) {
        long most = 0;
        for (AtomCopy rows : end.atoms) {
            most = Math.max(most, counts.tableKeys(rows));
        }
        return 1.0 + most;
    }
}
