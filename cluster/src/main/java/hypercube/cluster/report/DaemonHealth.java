package hypercube.cluster.report;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/**
 * How one daemon is, as its supervisor last saw it.
 *
 * @param detail for a person; unless the daemon is up, it says why not
 */
public record DaemonHealth(State state, boolean leader, String detail) {
    public enum State {
        /** Not running, because it may not start yet. */
        WAITING,
        /** Running, but not answering. */
        SILENT,
        /** Answering, but not yet of use. */
        JOINING,
        /** Of use, but copies are missing that it is restoring. */
        MENDING,
        UP;

        @JsonValue
        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public static final DaemonHealth UP = new DaemonHealth(State.UP, false, "");

    public static DaemonHealth of(State state, String detail) {
        return new DaemonHealth(state, false, detail);
    }

    public DaemonHealth leading() {
        return new DaemonHealth(state, true, detail);
    }

    public boolean answers() {
        return state.compareTo(State.JOINING) >= 0;
    }

    public boolean serves() {
        return state.compareTo(State.MENDING) >= 0;
    }
}
