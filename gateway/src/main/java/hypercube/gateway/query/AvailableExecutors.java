package hypercube.gateway.query;

/** The executors that this driver's queries run on. */
public interface AvailableExecutors {
    /** How many this driver holds now. */
    int held();

    /** Whether a query that starts now has all that it can expect to get. */
    boolean settled();

    /** The machines of the whole cluster, whoever holds them. */
    int machines();

    int cores();

    /** Queries are about to come, so executors may be fetched already. */
    default void expect() {}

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
