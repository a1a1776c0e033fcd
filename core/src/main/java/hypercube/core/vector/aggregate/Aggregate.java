package hypercube.core.vector.aggregate;

import static hypercube.core.vector.ValueKind.EXACT;
import static hypercube.core.vector.ValueKind.FLOATING;

import hypercube.core.vector.ValueKind;
import java.io.Serializable;
import java.util.List;

/**
 * A function of the rows of a group or of a window's frame. Its arguments are the numbers of input columns, and its
 * result is one column or a few.
 *
 * <p>The results of parts of a group can be aggregated again, so that a heavy group is split among tasks: counts by a
 * sum, a {@link Variance} by a {@link MergedVariance}, and each of the others by itself.
 */
public sealed interface Aggregate extends Serializable {

    List<ValueKind> resultKinds(List<ValueKind> inputKinds);

    /** How many values are not null. */
    record Count(int column) implements Aggregate {
        /** In place of a column, to count the rows. */
        public static final int ROWS = -1;

        @Override
        public List<ValueKind> resultKinds(List<ValueKind> inputKinds) {
            return List.of(EXACT);
        }
    }

    /** How many different values there are that are not null. Only a window can compute it. */
    record DistinctCount(int column) implements Aggregate {
        @Override
        public List<ValueKind> resultKinds(List<ValueKind> inputKinds) {
            return List.of(EXACT);
        }
    }

    /** Of integers or doubles, as a double between the two values around its position. Only a window can compute it. */
    record Percentile(int column, double fraction) implements Aggregate {
        @Override
        public List<ValueKind> resultKinds(List<ValueKind> inputKinds) {
            return List.of(FLOATING);
        }
    }

    /** A sum of integers or of unscaled decimals. Without any value, it is 0 or null. */
    record ExactSum(int column, SumRange range, boolean zeroIfEmpty) implements Aggregate {
        @Override
        public List<ValueKind> resultKinds(List<ValueKind> inputKinds) {
            return List.of(range instanceof SumRange.Digits digits ? digits.kind() : EXACT);
        }
    }

    /** A sum of doubles, added in the order of their rows. Without any value, it is 0 or null. */
    record FloatingSum(int column, boolean zeroIfEmpty) implements Aggregate {
        @Override
        public List<ValueKind> resultKinds(List<ValueKind> inputKinds) {
            return List.of(FLOATING);
        }
    }

    /** Three doubles: the count of the values, their mean, and the sum of their squared distances from it. */
    record Variance(int column) implements Aggregate {
        @Override
        public List<ValueKind> resultKinds(List<ValueKind> inputKinds) {
            return List.of(FLOATING, FLOATING, FLOATING);
        }
    }

    /** The {@link Variance} of a group from those of its parts. */
    record MergedVariance(int count, int mean, int squares) implements Aggregate {
        @Override
        public List<ValueKind> resultKinds(List<ValueKind> inputKinds) {
            return List.of(FLOATING, FLOATING, FLOATING);
        }
    }

    /** The least or the greatest value that is not null. Of equal ones it is the first. */
    record Extreme(int column, boolean greatest) implements Aggregate {
        @Override
        public List<ValueKind> resultKinds(List<ValueKind> inputKinds) {
            return List.of(inputKinds.get(column));
        }
    }

    /** Both columns of the row whose {@code ordering} is least or greatest, and not null. Of equal ones it is the last. */
    record ExtremeBy(int column, int ordering, boolean greatest) implements Aggregate {
        @Override
        public List<ValueKind> resultKinds(List<ValueKind> inputKinds) {
            return List.of(inputKinds.get(column), inputKinds.get(ordering));
        }
    }

    /**
     * The value of the row at a position, and whether there is such a row.
     *
     * @param position counted from 1. Only a window takes any other
     */
    record NthValue(int column, long position, boolean fromEnd, boolean ignoreNulls) implements Aggregate {
        @Override
        public List<ValueKind> resultKinds(List<ValueKind> inputKinds) {
            return List.of(inputKinds.get(column), EXACT);
        }
    }

    /** One that the host computes, and no window can. */
    non-sealed interface Hosted extends Aggregate {
        Accumulator newAccumulator();
    }

    /** An aggregate of only those rows of a group in which a boolean column is true. */
    record Filtered(Aggregate aggregate, int condition) implements Aggregate {
        @Override
        public List<ValueKind> resultKinds(List<ValueKind> inputKinds) {
            return aggregate.resultKinds(inputKinds);
        }
    }
}
