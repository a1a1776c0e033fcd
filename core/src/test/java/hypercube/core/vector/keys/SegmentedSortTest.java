package hypercube.core.vector.keys;

import static org.junit.jupiter.api.Assertions.assertIterableEquals;

import hypercube.core.vector.Operator;
import hypercube.core.vector.OperatorContext;
import hypercube.core.vector.ValueKind;
import hypercube.core.vector.sort.SortKey;
import hypercube.core.vector.sort.SortOperator;
import hypercube.core.vector.spill.CountingMemory;
import hypercube.core.vector.spill.RandomRows;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentedSortTest {
    private static final List<ValueKind> KINDS = List.of(ValueKind.EXACT, ValueKind.BYTES, ValueKind.WIDE_DECIMAL);
    private static final Comparator<List<Object>> BY_KEY =
            Comparator.comparing(row -> (Long) row.get(0), Comparator.nullsFirst(Comparator.naturalOrder()));
    private static final Comparator<List<Object>> BY_TEXT =
            Comparator.comparing(row -> (String) row.get(1), Comparator.nullsFirst(Comparator.naturalOrder()));

    @ParameterizedTest
    @ValueSource(ints = {3, 30, 300, 10_000})
    void noKeyIsCutWhereverItsBatchesEnd(int keys) {
        var random = new Random(keys);
        var rows = RandomRows.of(random, KINDS, 20_000, keys).rows().stream()
                .sorted(BY_KEY)
                .toList();
        var order = List.of(new SortKey(0, KINDS.get(0), false, true), new SortKey(1, KINDS.get(1), false, true));
        var context = new OperatorContext(new CountingMemory(), () -> null, () -> {});

        Operator sorted = SegmentedOperator.bySingleBatches(
                new RandomRows(KINDS, rows).open(random),
                KeyColumns.of(KINDS, 0),
                segment -> new SortOperator(segment, KINDS, order, SortOperator.NO_LIMIT, context));

        assertIterableEquals(
                rows.stream().sorted(BY_KEY.thenComparing(BY_TEXT)).toList(), RandomRows.drain(sorted, KINDS));
    }
}
