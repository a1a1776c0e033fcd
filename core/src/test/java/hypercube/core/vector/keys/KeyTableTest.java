package hypercube.core.vector.keys;

import static org.junit.jupiter.api.Assertions.assertEquals;

import hypercube.core.tile.WordColumn;
import hypercube.core.vector.BatchColumn;
import hypercube.core.vector.Operator;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.ValueKind;
import hypercube.core.vector.spill.RandomRows;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class KeyTableTest {
    @ParameterizedTest
    @EnumSource(names = "OPAQUE", mode = EnumSource.Mode.EXCLUDE)
    void numbersKeysInTheOrderInWhichTheyCome(ValueKind kind) {
        check(List.of(kind), 20_000, -1L);
        check(List.of(kind, ValueKind.EXACT), 100, -1L);
    }

    @ParameterizedTest
    @EnumSource(names = "OPAQUE", mode = EnumSource.Mode.EXCLUDE)
    void tellsKeysApartWhoseHashesAgree(ValueKind kind) {
        check(List.of(kind), 3_000, -1L << 52);
        check(List.of(ValueKind.EXACT, kind), 60, -1L << 46);
    }

    private static void check(List<ValueKind> kinds, int spread, long keptHashBits) {
        var random = new Random(spread);
        RandomRows keys = RandomRows.of(random, kinds, 20_000, spread);
        var table = new KeyTable(kinds, keptHashBits);
        Map<List<Object>, Integer> expected = new HashMap<>();
        Operator batches = keys.open(random);
        int position = 0;
        for (RowBatch batch = batches.next(); batch != null; batch = batches.next()) {
            WordColumn[] columns =
                    batch.columns().stream().map(BatchColumn::values).toArray(WordColumn[]::new);
            int[] found = new int[batch.size()];
            int[] inserted = new int[batch.size()];
            int known = table.size();
            table.find(columns, batch.size(), found);
            table.insert(columns, batch.size(), inserted);
            for (int row = 0; row < batch.size(); row++) {
                int number = expected.computeIfAbsent(
                        RandomRows.canonical(keys.rows().get(position++)), key -> expected.size());
                assertEquals(number, inserted[row]);
                assertEquals(number < known ? number : KeyTable.ABSENT, found[row]);
            }
        }
        assertEquals(expected.size(), table.size());
    }
}
