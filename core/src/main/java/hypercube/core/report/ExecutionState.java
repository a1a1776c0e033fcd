package hypercube.core.report;

import java.util.Set;

/**
 * What a reduction or a join is doing. A query has any number of each.
 *
 * <pre>
 * a reduction   PREPARING -> AWAITING_LAYOUT -> REDUCING -> DONE, and back again if the layout is lost
 * a join        SURVEYING -> PLANNING -> AWAITING_TURN -> PACKING -> ESTIMATED -> JOINING -> DONE
 * </pre>
 *
 * A join skips the states that it has no use for, but never ESTIMATED. Its rows move only once it has left that state.
 */
public enum ExecutionState {
    PREPARING("prepare", "surveying"),
    AWAITING_LAYOUT("layout", "awaiting layout"),
    REDUCING("reduce", "reducing"),

    /** Collects the statistics of the inputs. */
    SURVEYING("survey", "surveying"),
    PLANNING("plan", "surveying"),

    /** Waits for the scheduler. */
    AWAITING_TURN("turn", "surveying"),

    /** Mappers write the tiles to their own disks. */
    PACKING("map", "packing"),

    /** Tells of its estimate, and waits for Spark to ask for its rows. */
    ESTIMATED("estimate", "packing"),
    JOINING("join", "joining"),

    /** Has ended, well or not. */
    DONE("done", "joining");

    private final String key;
    private final String phase;

    ExecutionState(String key, String phase) {
        this.key = key;
        this.phase = phase;
    }

    /** Its name in a report's {@code phase_millis}. */
    public String key() {
        return key;
    }

    /** What a query's status calls it. */
    public String phase() {
        return phase;
    }

    boolean leadsTo(ExecutionState next) {
        Set<ExecutionState> successors = switch (this) {
            case PREPARING -> Set.of(AWAITING_LAYOUT, REDUCING);
            case AWAITING_LAYOUT -> Set.of(PREPARING, REDUCING);
            case REDUCING -> Set.of(PREPARING, AWAITING_LAYOUT);
            case SURVEYING -> Set.of(PLANNING, ESTIMATED);
            case PLANNING -> Set.of(AWAITING_TURN, PACKING, ESTIMATED);
            case AWAITING_TURN -> Set.of(PACKING, ESTIMATED);
            case PACKING -> Set.of(ESTIMATED);
            case ESTIMATED -> Set.of(JOINING);
            case JOINING, DONE -> Set.of();
        };
        return next == DONE || successors.contains(next);
    }
}
