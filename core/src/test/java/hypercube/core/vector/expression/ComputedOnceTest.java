package hypercube.core.vector.expression;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.layout.PackedColumn;
import hypercube.core.tile.WordColumn;
import hypercube.core.vector.BatchColumn;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.ValueKind;
import hypercube.core.vector.VectorExpression;
import hypercube.core.vector.keys.KeyColumns;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ComputedOnceTest {
    private static final int[] ALL_ROWS = IntStream.range(0, RowBatch.MOST_ROWS).toArray();
    private static final long DIVIDEND = 1L << 50;

    private long computedRows;
    private final VectorExpression reciprocal = batch -> {
        computedRows += batch.size();
        return IntegerKernels.divide(Constant.of(DIVIDEND), new InputColumn(0)).evaluate(batch);
    };

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void onlyTheValuesThatRowsHaveAreComputed(boolean byEntry) {
        VectorExpression once = once(byEntry);
        PackedColumn aroundZero = column(row -> new long[] {-1, 1, 2}[(int) row % 3]);
        check(once, aroundZero, ALL_ROWS);
        check(once, aroundZero, ALL_ROWS);
        check(once, column(row -> 7 + row % 4), ALL_ROWS);
        assertEquals(3 + 4, computedRows);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aFailedBatchLeavesNothingBehind(boolean byEntry) {
        VectorExpression once = once(byEntry);
        PackedColumn withZero = column(row -> row % 5);
        assertThrows(ArithmeticException.class, () -> once.evaluate(batch(withZero, ALL_ROWS)));
        check(once, withZero, IntStream.of(ALL_ROWS).filter(row -> row % 5 > 1).toArray());
    }

    @Test
    void inputsThatComeInRunsAreStillSavedOnceTheMemoryIsFull() {
        VectorExpression once = once(false);
        LongStream.range(1, 2000).forEach(turn -> check(once, column(row -> turn * 1000 + row / 8), ALL_ROWS));
        assertEquals(1999L * ALL_ROWS.length / 8, computedRows);
        check(once, column(row -> 1000), ALL_ROWS);
        assertTrue(computedRows > 1999L * ALL_ROWS.length / 8, "The first input is forgotten");
    }

    @Test
    void inputsThatNeverRepeatAreGivenUp() {
        VectorExpression once = once(false);
        LongStream.range(1, 100).forEach(turn -> check(once, column(row -> turn * 2000 + row), ALL_ROWS));
        check(once, column(row -> 5), ALL_ROWS);
        assertEquals(100L * ALL_ROWS.length, computedRows);
    }

    private VectorExpression once(boolean byEntry) {
        return byEntry
                ? new OncePerEntry(ValueKind.EXACT, 0, reciprocal)
                : new OncePerInput(ValueKind.EXACT, KeyColumns.of(List.of(ValueKind.EXACT), 0), reciprocal);
    }

    private static void check(VectorExpression once, PackedColumn column, int[] rows) {
        long[] expected =
                IntStream.of(rows).mapToLong(row -> DIVIDEND / column.word(row)).toArray();
        assertArrayEquals(expected, once.evaluate(batch(column, rows)).words());
    }

    private static RowBatch batch(PackedColumn column, int[] rows) {
        return new RowBatch(rows.length, List.of(new BatchColumn(column, rows)));
    }

    private static PackedColumn column(LongUnaryOperator value) {
        return PackedColumn.of(
                new WordColumn(LongStream.range(0, ALL_ROWS.length).map(value).toArray(), null, null));
    }
}
