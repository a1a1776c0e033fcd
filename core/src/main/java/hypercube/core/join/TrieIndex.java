package hypercube.core.join;

import hypercube.core.query.ImpliedBounds;
import hypercube.core.query.JoinQuery;
import hypercube.core.tile.ColumnarRows;
import hypercube.core.tile.ParallelLoop;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * One atom's rows in one region, as a trie laid flat. The rows are ordered by their keys, so those that agree with what
 * is bound so far are a range, and binding one more key narrows it. A hash table finds the ranges of the first key.
 *
 * <p>A range is packed in a word, and 0 is the empty one.
 */
public final class TrieIndex {
    /** A run of at most this many rows is quicker to test than to sort by a measure and search. */
    static final int SHORT_RUN = 8;

    /** A row's position, its fingerprint, and its part of the hash table if no other row has its key. */
    private static final int OVERHEAD_BYTES = 38;

    /** Rows that take no more than this, by {@link #rowBytes}, have few enough keys for the hash table. */
    public static final long MAX_BYTES = (2L * Long.BYTES + OVERHEAD_BYTES) * KeyHashTable.MAX_KEYS;

    final ColumnarRows input;
    final long[][] indexColumns;
    /** For each position, its row in the input. */
    final int[] rows;

    final KeyHashTable firstKeys;

    private final IndexSchema schema;
    private final int[] partitionStarts;
    private final long[] weightsBefore;
    private final char[][] fingerprints;

    /** Indexes those of the rows that serve the atom, by radix: each partition fits the cache, and is ordered there. */
    TrieIndex(ColumnarRows input, int atom, IndexSchema schema, ParallelLoop cores) {
        var partitions = new RadixPartitions(input, atom, schema, cores);
        this.input = input;
        this.schema = schema;
        this.indexColumns = partitions.indexColumns;
        this.rows = partitions.rows;
        this.fingerprints = new char[indexColumns.length][];
        this.partitionStarts = partitions.starts;
        var distinct = new AtomicInteger();
        if (schema.sortedColumns() > 0) {
            cores.stretches(partitionStarts.length - 1, rows.length, (first, last) -> {
                var sorter = new PartitionSorter(schema, indexColumns, rows, cores.stopIfCancelled());
                for (int partition = first; partition < last; partition++) {
                    distinct.addAndGet(sorter.sort(partitionStarts[partition], partitionStarts[partition + 1]));
                }
            });
        }
        this.firstKeys = schema.sortedKeys() == 0 || schema.partitioner() != null
                ? null
                : new KeyHashTable(indexColumns[0], partitionStarts, distinct.get(), cores);
        this.weightsBefore = input.weights() == null ? null : new long[rows.length + 1];
        if (weightsBefore != null) {
            Arrays.setAll(weightsBefore, at -> at == 0 ? 0 : weightsBefore[at - 1] + input.weight(rows[at - 1]));
        }
    }

    /** About what a row's mask and its place in the indexes of all these atoms take. */
    public static long rowBytes(JoinQuery query, long atoms) {
        long measures = ImpliedBounds.measures(query.bounds()).stream()
                .filter(measure -> JoinQuery.has(atoms, measure.atom()))
                .count();
        long keys = IntStream.of(JoinQuery.members(atoms))
                .map(atom -> query.atom(atom).keys().size())
                .sum();
        return Long.BYTES * (1 + keys + measures) + (long) OVERHEAD_BYTES * Long.bitCount(atoms);
    }

    static long range(int from, int to) {
        return from < to ? (long) from << 32 | to : 0;
    }

    static long single(int position) {
        return position * 0x1_0000_0001L + 1;
    }

    static int from(long range) {
        return (int) (range >>> 32);
    }

    static int to(long range) {
        return (int) range;
    }

    static int length(long range) {
        return to(range) - from(range);
    }

    static long sortable(double value) {
        long bits = Double.doubleToRawLongBits(value + 0.0);
        return bits ^ bits >> 63 >>> 1;
    }

    static double value(long sortable) {
        return Double.longBitsToDouble(sortable ^ sortable >> 63 >>> 1);
    }

    long all() {
        return range(0, rows.length);
    }

    /** Rows that nothing divides are all in the last part. */
    long of(PartRange parts) {
        int partitions = partitionStarts.length - 1;
        return range(
                partitionStarts[parts.from() * partitions / PartRange.COUNT],
                partitionStarts[parts.to() * partitions / PartRange.COUNT]);
    }

    /** What a {@link FingerprintFilter} reads of a column of keys. */
    synchronized char[] fingerprints(int indexColumn) {
        if (fingerprints[indexColumn] == null) {
            char[] made = new char[rows.length + FingerprintFilter.STRIDE];
            long[] keys = indexColumns[indexColumn];
            ParallelLoop.UNCANCELLABLE.stretches(keys.length, keys.length, (from, to) -> {
                for (int at = from; at < to; at++) {
                    made[at] = FingerprintFilter.fingerprint(keys[at]);
                }
            });
            fingerprints[indexColumn] = made;
        }
        return fingerprints[indexColumn];
    }

    /** How many rows a range stands for. */
    long weight(long range) {
        return weightsBefore == null ? length(range) : weightsBefore[to(range)] - weightsBefore[from(range)];
    }

    /** A column's word at the start of each range. */
    void gather(int indexColumn, long[] ranges, int count, long[] words) {
        if (indexColumn < indexColumns.length) {
            long[] held = indexColumns[indexColumn];
            for (int i = 0; i < count; i++) {
                words[i] = held[from(ranges[i])];
            }
            return;
        }
        long[] column = input.words(schema.indexColumns().get(indexColumn).column());
        for (int i = 0; i < count; i++) {
            words[i] = column[rows[from(ranges[i])]];
        }
        schema.indexColumns().get(indexColumn).encode(words, count);
    }
}
