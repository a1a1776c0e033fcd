package hypercube.core.vector.stream;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.tile.WordColumn;
import hypercube.core.vector.Operator;
import hypercube.core.vector.OperatorContext;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.ValueKind;
import hypercube.core.vector.VectorExpression;
import hypercube.core.vector.aggregate.Aggregate;
import hypercube.core.vector.aggregate.Aggregation;
import hypercube.core.vector.spill.CountingMemory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StreamingOperatorsTest {
    private static final int SIZE = RowBatch.MOST_ROWS;

    /** True for even numbers, and fails for 1100. */
    private static final VectorExpression IS_EVEN = batch -> new WordColumn(
            Arrays.stream(batch.values(0).words())
                    .map(number -> 0 / (number - 1100) + (number + 1) % 2)
                    .toArray(),
            null,
            null);

    private final OperatorContext context = new OperatorContext(new CountingMemory(), null, () -> {});

    @Test
    void aFilterUnderALimitMeetsNoErrorBeyondIt() {
        var limited = new LimitOperator(new FilterOperator(numbers(2, number -> number), IS_EVEN), 510, 550);
        assertEquals(LongStream.range(510, 550).map(half -> 2 * half).boxed().toList(), column(limited));
    }

    @Test
    void butMeetsOneBeforeIt() {
        var limited = new LimitOperator(new FilterOperator(numbers(2, number -> number), IS_EVEN), 0, 551);
        assertThrows(ArithmeticException.class, () -> column(limited));
    }

    /** With unique keys at first it stops hashing, and so gives every later row as a group. */
    @ParameterizedTest
    @CsvSource({"5000, 0, 10000", "100000, 204800, 204800"})
    void theGroupsOfAPartialAggregateAddUp(int keys, int leastParts, int mostParts) {
        var counting = new Aggregation(
                List.of(ValueKind.EXACT), new int[] {0}, List.of(new Aggregate.Count(Aggregate.Count.ROWS)));
        Map<Long, Long> expected = new HashMap<>();
        LongStream.range(0, 200 * SIZE).forEach(number -> expected.merge(number % keys, 1L, Long::sum));
        Map<Long, Long> actual = new HashMap<>();
        int parts = 0;
        try (var groups = counting.openPartial(numbers(200, number -> number % keys), new int[0], context)) {
            for (RowBatch batch = groups.next(); batch != null; batch = groups.next()) {
                for (int row = 0; row < batch.size(); row++, parts++) {
                    actual.merge(batch.values(0).words()[row], batch.values(1).words()[row], Long::sum);
                }
            }
        }
        assertEquals(expected, actual);
        assertTrue(parts >= leastParts && parts <= mostParts, "parts: " + parts);
    }

    private Operator numbers(int batches, LongUnaryOperator value) {
        var all = LongStream.range(0, batches)
                .mapToObj(batch ->
                        LongStream.range(batch * SIZE, (batch + 1) * SIZE).map(value))
                .map(words -> RowBatch.of(SIZE, new WordColumn(words.toArray(), null, null)));
        return new ScanOperator(all::iterator, context);
    }

    private static List<Long> column(Operator rows) {
        var values = new ArrayList<Long>();
        for (RowBatch batch = rows.next(); batch != null; batch = rows.next()) {
            Arrays.stream(batch.values(0).words()).forEach(values::add);
        }
        return values;
    }
}
