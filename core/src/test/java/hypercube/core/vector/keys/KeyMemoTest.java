package hypercube.core.vector.keys;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.layout.PackedColumn;
import hypercube.core.tile.WordColumn;
import hypercube.core.tile.WordColumnBuilder;
import hypercube.core.vector.BatchColumn;
import hypercube.core.vector.ColumnSource;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.ValueKind;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyMemoTest {
    private static final List<ValueKind> KINDS = List.of(ValueKind.BYTES, ValueKind.BYTES, ValueKind.EXACT);
    private static final int BATCHES = 600;

    private final SplittableRandom random = new SplittableRandom(1);

    /** The shard changes, the words' range grows both ways, and every column has nulls. */
    @ParameterizedTest
    @ValueSource(longs = {0, -7, Long.MIN_VALUE + 9, Long.MAX_VALUE - (1 << 18)})
    void givesTheNumbersThatHashingWouldAndHashesFew(long middle) {
        var keys = KeyColumns.of(KINDS, 0, 1, 2);
        var plain = new KeyTable(KINDS);
        var behind = new KeyTable(KINDS);
        var hashed = new AtomicLong();
        var memo = new KeyMemo(keys, (columns, count, numbers) -> {
            hashed.addAndGet(count);
            behind.insert(columns, count, numbers);
        });
        ColumnSource table = new ColumnSource.Flat(strings(9, 0));
        ColumnSource shard = null;
        for (int number = 0; number < BATCHES; number++) {
            shard = number % 200 == 0 ? PackedColumn.of(strings(5000, number)) : shard;
            var batch = new RowBatch(
                    RowBatch.MOST_ROWS,
                    List.of(
                            someRows(shard, 5000),
                            someRows(table, 9),
                            new BatchColumn(words(middle, 1 + number / 80))));
            int[] expected = new int[batch.size()];
            int[] actual = new int[batch.size()];
            plain.insert(keys.values(batch), batch.size(), expected);
            memo.number(batch, actual);
            assertArrayEquals(expected, actual);
        }
        assertTrue(hashed.get() < BATCHES * RowBatch.MOST_ROWS / 3, hashed::toString);
    }

    @Test
    void hashesOnlyTheFirstRowOfARun() {
        var keys = KeyColumns.of(List.of(ValueKind.BYTES), 0);
        var plain = new KeyTable(keys.kinds());
        var behind = new KeyTable(keys.kinds());
        var hashed = new AtomicLong();
        int[] rows = random.ints(RowBatch.MOST_ROWS, 0, 100).sorted().toArray();
        var batch = RowBatch.of(rows.length, new ColumnSource.Flat(strings(100, 0)).gather(rows, 0, rows.length));
        int[] expected = new int[rows.length];
        int[] actual = new int[rows.length];
        plain.insert(keys.values(batch), rows.length, expected);
        new KeyMemo(keys, (columns, count, numbers) -> {
                    hashed.addAndGet(count);
                    behind.insert(columns, count, numbers);
                })
                .number(batch, actual);
        assertArrayEquals(expected, actual);
        assertTrue(hashed.get() <= 100, hashed::toString);
    }

    private BatchColumn someRows(ColumnSource source, int size) {
        return new BatchColumn(source, random.ints(RowBatch.MOST_ROWS, 0, size).toArray());
    }

    private WordColumn strings(int count, int salt) {
        var builder = new WordColumnBuilder(count);
        for (int row = 0; row < count; row++) {
            byte[] text = ("k".repeat(row % 6 * 4) + (row % 6 + salt) % 7).getBytes(StandardCharsets.UTF_8);
            if (row % 8 == 7) {
                builder.addNull();
            } else {
                builder.add(text, 0, row % 6 == 5 ? 0 : text.length);
            }
        }
        return builder.build();
    }

    private WordColumn words(long middle, int reach) {
        var builder = new WordColumnBuilder(RowBatch.MOST_ROWS);
        for (int row = 0; row < RowBatch.MOST_ROWS; row++) {
            if (random.nextInt(10) == 0) {
                builder.addNull();
            } else {
                builder.add(middle + random.nextInt(-reach, reach + 1));
            }
        }
        return builder.build();
    }
}
