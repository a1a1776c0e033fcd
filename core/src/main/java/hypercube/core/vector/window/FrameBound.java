package hypercube.core.vector.window;

import hypercube.core.vector.VectorExpression;
import java.io.Serializable;

/** The first or the last row of a frame, seen from the current row. A frame never reaches beyond its partition. */
public sealed interface FrameBound extends Serializable {

    /** The partition's first or last row. */
    record Unbounded() implements FrameBound {}

    /** So many rows after the current one, or before it if negative. */
    record Rows(long offset) implements FrameBound {}

    /** The first or last row that equals the current one in the window's order. */
    record Peers() implements FrameBound {}

    /**
     * The first row whose only order key is not before a value, or the last whose key is not after it.
     *
     * @param value computed from the current row. Its error is raised only if a row has to be compared with it
     * @param mayMoveBack whether a later row may have an earlier value, as the time a month before it may
     */
    record Range(VectorExpression value, boolean mayMoveBack) implements FrameBound {}
}
