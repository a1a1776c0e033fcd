package hypercube.core.vector.aggregate;

import hypercube.core.vector.ValueKind;
import java.io.Serializable;

/** What an exact sum must fit, and what becomes of one that does not. */
public sealed interface SumRange extends Serializable {

    /** A word. */
    non-sealed interface Word extends SumRange {
        /** Throws the host's error, or returns to let the sum wrap around. */
        void overflowed();
    }

    /**
     * So many decimal digits. A sum that has more is null.
     *
     * @param kind of the sum's column
     * @param ofSums whether the values are such sums themselves, so that a null among them makes the whole null
     */
    record Digits(int precision, ValueKind kind, boolean ofSums) implements SumRange {}
}
