package hypercube.core.vector.spill;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.tile.WordColumn;
import hypercube.core.tile.WordColumnBuilder;
import hypercube.core.vector.ColumnSource;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.ValueKind;
import hypercube.core.vector.exchange.BatchCodec;
import hypercube.core.vector.keys.KeyColumns;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Buffers and blocks hold a run of one string once, and give every row its own value back. */
class StringRunsTest {
    private static final int ROWS = 100;

    private final Random random = new Random(1);

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 70})
    void runsSurviveABufferAndBlocksThatAreMerged(int width) {
        var columns = IntStream.range(0, width).mapToObj(column -> runs()).toArray(WordColumn[]::new);
        List<ValueKind> kinds =
                IntStream.range(0, width).mapToObj(column -> ValueKind.BYTES).toList();
        RowBatch given = RowBatch.of(ROWS, columns);
        var buffer = new RowBuffer(kinds);
        buffer.add(given.slice(0, 30));
        buffer.addPicked(given, IntStream.range(30, ROWS).toArray(), ROWS - 30);
        var codec = new BatchCodec(kinds);
        var blocks = IntStream.range(0, ROWS / 50)
                .mapToObj(part -> codec.encode(buffer.toBatch().slice(50 * part, 50 * part + 50)));

        RowBatch read = codec.decode(blocks.iterator()).next();

        assertEquals(List.of(ROWS, width), List.of(read.size(), read.columns().size()));
        KeyColumns all = KeyColumns.of(kinds, IntStream.range(0, width).toArray());
        long bytes = 0;
        for (int row = 0; row < ROWS; row++) {
            assertTrue(all.equal(given, row, read, row), "row " + row);
            for (WordColumn column : columns) {
                bytes += column.length(row);
            }
        }
        assertTrue(read.values(0).heap().length < bytes);
    }

    private WordColumn runs() {
        var strings = new WordColumnBuilder(1);
        strings.addNull();
        for (int length : new int[] {0, 1, 9, 9, 40, 128, 129}) {
            byte[] bytes = new byte[length];
            random.nextBytes(bytes);
            strings.add(bytes, 0, length);
        }
        int[] picks = new int[ROWS];
        for (int row = 0; row < ROWS; row++) {
            picks[row] = row > 0 && random.nextInt(4) > 0 ? picks[row - 1] : random.nextInt(8);
        }
        return new ColumnSource.Flat(strings.build()).gather(picks, 0, ROWS);
    }
}
