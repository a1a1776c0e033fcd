package hypercube.core.schedule;

/** The scheduler's record of a query that waits or runs. */
final class ScheduledQuery {
    final String id;
    final QueryDemand demand;

    /** How long it has run, without the time that its rounds have waited for other queries. */
    long ranMillis;

    /** The time that its tasks have taken together, as the measurements saw it. */
    long slotMillis;

    /** How much of that was more than its share, while other queries were in hand. */
    double excessMillis;

    /** The cores that it is held to, or 0 if it is not held. */
    double heldCores;

    long heldMillis;
    boolean isRunaway;

    /** Whether its latest reduction has ended, so that it joins, or writes its result. */
    boolean isReduced;

    ScheduledQuery(String id, QueryDemand demand) {
        this.id = id;
        this.demand = demand;
    }

    boolean isInBatch() {
        return demand.batch().isPresent();
    }

    boolean isHeld() {
        return heldCores > 0;
    }

    String user() {
        return demand.user().name();
    }

    @Override
    public String toString() {
        return "%s of %s has run for %,d s".formatted(demand.name(), demand.analyst(), ranMillis / 1000)
                + (isHeld() ? ", and is held to %.2f cores".formatted(heldCores) : "");
    }
}
