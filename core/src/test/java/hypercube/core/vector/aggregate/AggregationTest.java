package hypercube.core.vector.aggregate;

import static hypercube.core.vector.ValueKind.EXACT;
import static hypercube.core.vector.ValueKind.WIDE_DECIMAL;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertIterableEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import hypercube.core.vector.OperatorContext;
import hypercube.core.vector.ValueKind;
import hypercube.core.vector.spill.CountingMemory;
import hypercube.core.vector.spill.RandomRows;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AggregationTest {
    private static final int[] NONE = {};

    @ParameterizedTest
    @ValueSource(ints = {3, 300})
    void clusteredInputGivesTheSameGroups(int spread) {
        List<ValueKind> kinds = List.of(ValueKind.BYTES, EXACT);
        var rows = new ArrayList<>(
                RandomRows.of(new Random(1), kinds, 8_000, spread).rows());
        rows.sort(Comparator.comparing(row -> String.valueOf(row.get(0))));
        var clustered = new RandomRows(kinds, rows);
        for (int[] keys : new int[][] {{0}, {0, 1}}) {
            var counts = new Aggregation(kinds, keys, List.of(new Aggregate.Count(1)));
            assertIterableEquals(run(counts, clustered, NONE), run(counts, clustered, new int[] {0}));
        }
    }

    @Test
    void aSumOfDecimalsOutgrowsAWordButNotItsDigits() {
        BigInteger twice = BigInteger.valueOf(Long.MAX_VALUE).shiftLeft(1);
        assertEquals(twice, sumOfTwoGreatestWords(new SumRange.Digits(20, WIDE_DECIMAL, false)));
        assertEquals(null, sumOfTwoGreatestWords(new SumRange.Digits(19, WIDE_DECIMAL, false)));
    }

    @Test
    void aSumOfIntegersWrapsOrFailsAsItsHostSays() {
        assertEquals(-2L, sumOfTwoGreatestWords((SumRange.Word) () -> {}));
        SumRange.Word failing = () -> {
            throw new ArithmeticException();
        };
        assertThrows(ArithmeticException.class, () -> sumOfTwoGreatestWords(failing));
    }

    private static Object sumOfTwoGreatestWords(SumRange range) {
        var rows = new RandomRows(List.of(EXACT), Collections.nCopies(2, List.of(Long.MAX_VALUE)));
        var sum = new Aggregation(rows.kinds(), NONE, List.of(new Aggregate.ExactSum(0, range, false)));
        return run(sum, rows, NONE).get(0).get(0);
    }

    private static List<List<Object>> run(Aggregation aggregation, RandomRows rows, int[] clusteredKeys) {
        var context = new OperatorContext(new CountingMemory(), null, () -> {});
        return RandomRows.drain(
                aggregation.open(rows.open(new Random(2)), clusteredKeys, context), aggregation.resultKinds());
    }
}
