package hypercube.core.vector.keys;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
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
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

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

    @ParameterizedTest
    @ValueSource(longs = {Long.MIN_VALUE, -300, 1, Long.MAX_VALUE - 599, Long.MAX_VALUE - 300})
    void findsTheSameOnceItIsSealed(long least) {
        var random = new Random(least);
        for (int size : new int[] {0, 1, 2, 500}) {
            var table = new KeyTable(List.of(ValueKind.EXACT));
            table.insert(
                    withOneNull(random.longs(size, 0, 600).map(distance -> least + distance)), size, new int[size]);
            LongStream near = LongStream.range(-200, 800).map(distance -> least + distance);
            WordColumn[] sought =
                    withOneNull(LongStream.concat(near, LongStream.of(0, least + (1L << 32), least + Long.MIN_VALUE)));
            int[] expected = new int[sought[0].words().length];
            int[] found = new int[expected.length];
            table.find(sought, expected.length, expected);
            table.seal();
            table.find(sought, found.length, found);
            assertArrayEquals(expected, found);
        }
    }

    private static WordColumn[] withOneNull(LongStream values) {
        long[] words = values.toArray();
        boolean[] nulls = new boolean[words.length];
        if (words.length > 0) {
            words[0] = 0;
            nulls[0] = true;
        }
        return new WordColumn[] {new WordColumn(words, nulls, null)};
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
