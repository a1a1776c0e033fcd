package hypercube.core.tile;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class TileBlockTest {
    static final long ATOMS = 1L << 63 | 0b101;

    /** Blocks of one tile come from many chunks, of which only some have nulls, bytes, weights or differing masks. */
    @Property(tries = 300, seed = "1")
    void rowsComeBackAsTheyWent(
            @ForAll Random random, @ForAll @IntRange(max = 70) int width, @ForAll @IntRange(max = 4) int count) {
        int[] columns = IntStream.range(0, width).toArray();
        var writer = new TileBlockWriter();
        List<String> written = new ArrayList<>();
        List<TileBlock> blocks = new ArrayList<>();
        for (int block = 0; block < count; block++) {
            ColumnarRows rows = rows(random, 1 + random.nextInt(40), width);
            written.addAll(show(rows, columns));
            blocks.add(open(write(writer, rows, columns)));
        }
        assertEquals(written, show(TileBlockReader.read(blocks, columns, ATOMS), columns));
    }

    @Property(tries = 300, seed = "1")
    void aPickerTakesJustTheRowsThatServeItsAtomAndAreKept(
            @ForAll Random random, @ForAll @IntRange(max = 7) int width, @ForAll @IntRange(max = 4) int count) {
        int[] columns = IntStream.range(0, width).toArray();
        var picker = new RowGatherer(columns);
        List<String> wanted = new ArrayList<>();
        for (int block = 0; block < count; block++) {
            ColumnarRows rows = rows(random, 1 + random.nextInt(40), width);
            int[] serving = IntStream.range(0, rows.size())
                    .filter(row -> mask(rows, row) < 0)
                    .toArray();
            long[] verdicts = random.longs(serving.length, -1, 2).toArray();
            picker.open(open(write(new TileBlockWriter(), rows, columns)), 63);
            picker.keepZeros(verdicts);
            picker.take();
            List<String> all = show(new ColumnarRows(rows.size(), rows.columns(), null, rows.weights()), columns);
            IntStream.range(0, serving.length)
                    .filter(i -> verdicts[i] == 0)
                    .forEach(i -> wanted.add(all.get(serving[i])));
        }
        assertEquals(wanted, show(picker.rows(), columns));
    }

    @Property(tries = 10, seed = "1")
    void everyFlippedBitAndEveryTruncationIsCaught(@ForAll Random random) {
        byte[] block = write(new TileBlockWriter(), rows(random, 1 + random.nextInt(10), 3), new int[] {0, 1, 2});
        for (int bit = 0; bit < 8 * block.length; bit++) {
            byte[] flipped = block.clone();
            flipped[bit / 8] ^= (byte) (1 << bit % 8);
            byte[] cut = Arrays.copyOf(block, bit / 8);
            assertThrows(CorruptBlockException.class, () -> open(flipped));
            assertThrows(CorruptBlockException.class, () -> open(cut));
        }
    }

    @Property(tries = 300, seed = "1")
    void aRangeKeepsJustTheWordsInsideIt(@ForAll long[] words, @ForAll long low, @ForAll long high) {
        var rows = new ColumnarRows(words.length, new WordColumn[] {new WordColumn(words, null, null)});
        assertEquals(
                IntStream.range(0, words.length)
                        .filter(row -> low <= words[row] && words[row] <= high)
                        .boxed()
                        .toList(),
                IntStream.of(RowSets.rows(new RangeFilter(0, low, high).keep(rows, RowSets.all(words.length))))
                        .boxed()
                        .toList());
    }

    static byte[] write(TileBlockWriter writer, ColumnarRows rows, int[] columns) {
        int[] picks = IntStream.range(0, rows.size()).toArray();
        long[] masks = IntStream.of(picks).mapToLong(row -> mask(rows, row)).toArray();
        return writer.write(7, rows, columns, picks, masks, 0, rows.size());
    }

    static TileBlock open(byte[] bytes) {
        return new TileBlock(TileBlockHeader.read(bytes, 0), () -> ByteBuffer.wrap(bytes));
    }

    /** Every third column holds bytes. */
    static ColumnarRows rows(Random random, int size, int width) {
        return new ColumnarRows(
                size,
                IntStream.range(0, width)
                        .mapToObj(column -> column(random, size, column))
                        .toArray(WordColumn[]::new),
                random.nextBoolean()
                        ? null
                        : random.longs(size).map(mask -> mask & ATOMS | 1).toArray(),
                random.nextBoolean() ? null : random.longs(size, 1, 1000).toArray());
    }

    static List<String> show(ColumnarRows rows, int[] columns) {
        return IntStream.range(0, rows.size())
                .mapToObj(row -> (mask(rows, row) & ATOMS) + " x" + rows.weight(row)
                        + IntStream.of(columns)
                                .mapToObj(column -> show(rows.columns()[column], row))
                                .toList())
                .toList();
    }

    private static String show(WordColumn column, int row) {
        if (column.isNull(row)) {
            return "null";
        }
        return column.heap() == null
                ? Long.toString(column.words()[row])
                : "0x"
                        + HexFormat.of()
                                .formatHex(column.heap(), column.offset(row), column.offset(row) + column.length(row));
    }

    private static long mask(ColumnarRows rows, int row) {
        return rows.masks() == null ? ATOMS : rows.masks()[row];
    }

    private static WordColumn column(Random random, int size, int index) {
        var builder = new WordColumnBuilder(0);
        int nullPercent = List.of(0, 0, 30, 100).get(random.nextInt(4));
        long least = random.nextBoolean() ? random.nextLong() : Long.MAX_VALUE - 3;
        int shift = random.nextInt(Long.SIZE);
        for (int row = 0; row < size; row++) {
            if (random.nextInt(100) < nullPercent) {
                builder.addNull();
            } else if (index % 3 == 2) {
                byte[] bytes = new byte[random.nextInt(1 << random.nextInt(9))];
                random.nextBytes(bytes);
                builder.add(bytes, 0, bytes.length);
            } else {
                builder.add(least + (random.nextLong() >>> shift));
            }
        }
        return builder.build();
    }
}
