package hypercube.core.layout;

import hypercube.core.tile.RowSets;
import hypercube.core.tile.WordColumn;
import java.io.Serializable;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * What some chunks of a column say of its size.
 *
 * @param someWords a few from each chunk. A table that is sorted shows the range of its words only from chunk to chunk
 * @param packedStringBytes what its strings take if each chunk is packed alone. A shard is larger, and repeats more
 * @param stringBytes what they take unpacked
 */
record ColumnSample(long[] someWords, boolean hasNulls, long packedStringBytes, long stringBytes)
        implements Serializable {
    static final ColumnSample NONE = new ColumnSample(new long[0], false, 0, 0);

    private static final int WORDS_OF_A_CHUNK = 256;

    static ColumnSample of(WordColumn column) {
        int size = column.words().length;
        if (column.heap() == null) {
            long[] words = IntStream.of(RowSets.evenlySpaced(WORDS_OF_A_CHUNK, size))
                    .filter(row -> !column.isNull(row))
                    .mapToLong(row -> column.words()[row])
                    .toArray();
            return new ColumnSample(words, column.nulls() != null, 0, 0);
        }
        // In the table's order they may form runs, which a copy's order would break.
        int[] scattered = new int[size];
        Arrays.setAll(scattered, row -> (int) ((long) row * Integer.MAX_VALUE % size));
        long packed = new ColumnEncoder(scattered)
                .encode(column)
                .arrays()
                .mapToLong(StoredBytes::length)
                .sum();
        long unpacked = IntStream.range(0, size).mapToLong(column::length).sum();
        return new ColumnSample(new long[0], false, packed, unpacked);
    }

    ColumnSample and(ColumnSample other) {
        return new ColumnSample(
                LongStream.concat(LongStream.of(someWords), LongStream.of(other.someWords))
                        .toArray(),
                hasNulls || other.hasNulls,
                packedStringBytes + other.packedStringBytes,
                stringBytes + other.stringBytes);
    }

    /** For each of so many sampled rows, with a bit more for the words that the sample has missed. */
    double packedBits(long rows) {
        int wordBits = someWords.length == 0 ? 0 : new PackedWords(someWords, someWords.length).bits() + 1;
        return wordBits + (hasNulls ? 1 : 0) + packedStringBytes * Byte.SIZE / Math.max(1.0, rows);
    }
}
