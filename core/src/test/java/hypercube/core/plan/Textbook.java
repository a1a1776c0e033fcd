package hypercube.core.plan;

import java.util.Arrays;
import java.util.List;

/** The yardstick: tries every integer grid, and takes every table as distinct. */
final class Textbook {
    record Table(List<Integer> variables, double rows) {}

    private final List<Table> tables;
    private final int[] shares;
    private final double[] leastByCells;

    /** For each number of workers up to the given one, the fewest rows that any grid leaves to a cell. */
    static double[] rowsPerCell(List<Table> tables, int mostWorkers) {
        var search = new Textbook(tables, mostWorkers);
        search.visit(0, 1);
        Arrays.parallelPrefix(search.leastByCells, Math::min);
        return search.leastByCells;
    }

    private Textbook(List<Table> tables, int mostWorkers) {
        this.tables = tables;
        this.shares = new int
                [(int) tables.stream()
                        .flatMap(table -> table.variables.stream())
                        .distinct()
                        .count()];
        this.leastByCells = new double[mostWorkers + 1];
        Arrays.fill(leastByCells, Double.POSITIVE_INFINITY);
    }

    private void visit(int variable, int cells) {
        if (variable == shares.length) {
            leastByCells[cells] = Math.min(leastByCells[cells], load());
            return;
        }
        for (int share = 1; cells * share < leastByCells.length; share++) {
            shares[variable] = share;
            visit(variable + 1, cells * share);
        }
    }

    private double load() {
        double load = 0;
        for (Table table : tables) {
            int buckets = 1;
            for (int variable : table.variables) {
                buckets *= shares[variable];
            }
            load += table.rows / buckets;
        }
        return load;
    }
}
