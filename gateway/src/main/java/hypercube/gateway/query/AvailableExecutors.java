package hypercube.gateway.query;

/** The executors that this driver's queries run on. */
public interface AvailableExecutors {
    /** How many this driver holds now. */
    int held();

    /** Whether a query that starts now has all that it can expect to get. */
    boolean settled();

    /** The machines that a query can expect, including those whose executors are still starting. */
    int machines();

    int cores();

    /** The driver's own process, in the embedded mode. */
    record Local(int cores) implements AvailableExecutors {
        @Override
        public int held() {
            return 1;
        }

        @Override
        public boolean settled() {
            return true;
        }

        @Override
        public int machines() {
            return 1;
        }
    }
}
