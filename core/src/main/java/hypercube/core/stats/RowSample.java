package hypercube.core.stats;

import hypercube.core.tile.InputChunk;
import java.io.Serializable;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.SplittableRandom;

/**
 * A bounded sample of an atom's keys and measures. It shows what histograms cannot: how far bands reach, which rows
 * serve several atoms, and heavy pairs. Every entry stands for the same number of rows.
 *
 * @param words for each entry, the atoms that it serves and then its word in each of {@code columns}
 */
public record RowSample(List<Integer> columns, long[] words, long rows) implements Serializable {
    public int size() {
        return words.length / (1 + columns.size());
    }

    public double rowsPerEntry() {
        return (double) rows / Math.max(1, size());
    }

    public long mask(int entry) {
        return words[entry * (1 + columns.size())];
    }

    public long[] column(int column) {
        int place = place(column);
        long[] values = new long[size()];
        Arrays.setAll(values, entry -> word(entry, place));
        return values;
    }

    /** Where a column is within an entry. */
    public int place(int column) {
        return 1 + columns.indexOf(column);
    }

    public long word(int entry, int place) {
        return words[entry * (1 + columns.size()) + place];
    }

    /** Takes an atom out of the entries that a key filter would drop. */
    RowSample without(int atom, int column, KeyFilter filter) {
        long[] keys = column(column);
        long[] changed = words.clone();
        for (int entry = 0; entry < keys.length; entry++) {
            changed[entry * (1 + columns.size())] &= filter.mayHold(keys[entry]) ? -1L : ~(1L << atom);
        }
        return new RowSample(columns, changed, rows);
    }

    /** Draws about {@code size} entries from the samples of several splits, each in proportion to its rows. */
    static RowSample pool(List<Integer> columns, Collection<RowSample> parts, int size) {
        int width = 1 + columns.size();
        long rows = parts.stream().mapToLong(RowSample::rows).sum();
        double step = Math.max(1, (double) rows / size);
        long[] words = new long[width * (int) Math.min(rows, size + 1L)];
        int length = 0;
        double next = step / 2;
        for (RowSample part : parts) {
            for (; next < part.rows && length < words.length; next += step, length += width) {
                int entry = (int) Math.min(part.size() - 1, next / part.rowsPerEntry());
                System.arraycopy(part.words, entry * width, words, length, width);
            }
            next -= part.rows;
        }
        return new RowSample(columns, Arrays.copyOf(words, length), rows);
    }

    /** Samples one split of unknown length: whenever it holds twice its quota, it drops half and takes half as many. */
    static final class Builder {
        private final List<Integer> columns;
        private final SplittableRandom random;
        private final long[] words;
        private int length;
        private long rows;
        private long stride = 1;
        private long skip;

        Builder(List<Integer> columns, int quota, int split) {
            this.columns = columns;
            this.random = new SplittableRandom(split);
            this.words = new long[2 * quota * (1 + columns.size())];
        }

        void add(InputChunk chunk, long[] live, long atoms) {
            for (int at = 0; at < live.length; at++) {
                long rest = live[at];
                rows += Long.bitCount(rest);
                while (skip < Long.bitCount(rest)) {
                    for (; skip > 0; skip--) {
                        rest &= rest - 1;
                    }
                    take(chunk, at * 64 + Long.numberOfTrailingZeros(rest), atoms);
                    skip = 1 + random.nextLong(2 * stride - 1);
                }
                skip -= Long.bitCount(rest);
            }
        }

        private void take(InputChunk chunk, int row, long atoms) {
            words[length++] = chunk.mask(atoms, row);
            for (int column : columns) {
                words[length++] = chunk.rows().words(column)[row];
            }
            if (length == words.length) {
                int width = 1 + columns.size();
                length /= 2;
                stride *= 2;
                for (int to = 0; to < length; to += width) {
                    System.arraycopy(words, 2 * to + width * random.nextInt(2), words, to, width);
                }
            }
        }

        RowSample build() {
            return new RowSample(columns, Arrays.copyOf(words, length), rows);
        }
    }
}
