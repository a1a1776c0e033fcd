package hypercube.core.schedule;

/** The scheduler's record of a query that waits or runs. */
final class ScheduledQuery {
    final String id;
    final QueryDemand demand;

    /** Null until it starts. */
    String pool;

    /** How long it has run, without the time that its rounds have waited for other queries. */
    long ranMillis;

    boolean isRunaway;

    ScheduledQuery(String id, QueryDemand demand) {
        this.id = id;
        this.demand = demand;
    }

    boolean isInBatch() {
        return demand.batch().isPresent();
    }

    String user() {
        return demand.user().name();
    }

    @Override
    public String toString() {
        return "%s of %s has run for %,d s%s"
                .formatted(demand.name(), demand.analyst(), ranMillis / 1000, isRunaway ? ", and is a runaway" : "");
    }
}
