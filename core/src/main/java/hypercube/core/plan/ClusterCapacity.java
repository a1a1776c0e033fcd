package hypercube.core.plan;

import java.util.OptionalInt;

/**
 * The machines, cores and memory that a query will run on.
 *
 * @param workers if given, the grid is laid out for this many separate workers, whatever is really there
 * @param cores of one machine
 * @param memoryBytes what the cells on one machine may hold
 * @param queries how many share the machines, this one included
 * @param load each row is planned for as if it were so many, which is 1 unless the data is magnified
 */
public record ClusterCapacity(
        OptionalInt workers, int machines, int cores, long memoryBytes, int queries, double load) {
    public ClusterCapacity(OptionalInt workers, int machines, int cores, long memoryBytes, int queries) {
        this(workers, machines, cores, memoryBytes, queries, 1);
    }
    /** The number of workers by which a cell's rows and a key filter's copies are calculated. */
    public int nominalWorkers() {
        return workers.orElse(machines);
    }
}
