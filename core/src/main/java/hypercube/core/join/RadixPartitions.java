package hypercube.core.join;

import hypercube.core.tile.ColumnarRows;
import hypercube.core.tile.ParallelLoop;
import hypercube.core.tile.WordHash;

/**
 * The columns of the rows that serve an atom, scattered into partitions by the high bits of a hash. Scattered writes
 * stall where scattered reads overlap, so a segment is partitioned within the cache, and then copied in whole runs.
 */
final class RadixPartitions {
    private static final int SEGMENT_ROWS = 1 << 15;
    private static final int PARTITION_ROWS = 1 << 13;
    private static final int MAX_BITS = 10;

    final int[] starts;
    final int[] rows;
    final long[][] indexColumns;

    private final ColumnarRows input;
    private final int atom;
    private final IndexSchema schema;
    private final int count;
    /** The partition of each row that serves the atom, from the start of its segment on. */
    private final short[] partitionOf;
    /** By segment and partition: first how many rows, and then where they go. */
    private final int[][] targets;

    RadixPartitions(ColumnarRows input, int atom, IndexSchema schema, ParallelLoop cores) {
        this.input = input;
        this.atom = atom;
        this.schema = schema;
        int bits = Integer.SIZE - Integer.numberOfLeadingZeros(input.size() / PARTITION_ROWS);
        boolean divided = schema.isKeyed() || !schema.classes().isEmpty();
        count = divided ? 1 << Math.max(PartRange.BITS, schema.isKeyed() ? Math.min(bits, MAX_BITS) : 0) : 1;
        int segments = (input.size() + SEGMENT_ROWS - 1) / SEGMENT_ROWS;
        partitionOf = new short[input.size()];
        targets = new int[segments][count];
        cores.stretches(segments, input.size(), (first, last) -> new Scatterer().classify(first, last));

        starts = new int[count + 1];
        int size = 0;
        for (int partition = 0; partition < count; partition++) {
            for (int[] target : targets) {
                int run = target[partition];
                target[partition] = size;
                size += run;
            }
            starts[partition + 1] = size;
        }
        rows = new int[size];
        indexColumns = new long[schema.copied()][];
        cores.each(indexColumns.length, size, indexColumn -> indexColumns[indexColumn] = new long[rows.length]);
        cores.stretches(segments, input.size(), (first, last) -> new Scatterer().scatterSegments(first, last));
    }

    /** One thread's work on one segment after another. */
    private final class Scatterer {
        private final int[] sources = new int[Math.min(SEGMENT_ROWS, input.size())];
        private final long[] words = new long[sources.length];
        private int size;

        void classify(int first, int last) {
            int[] classes = schema.classes().stream().mapToInt(column -> column).toArray();
            for (int segment = first; segment < last; segment++) {
                select(segment);
                if (schema.isKeyed()) {
                    hashKeys(input.words(schema.indexColumns().get(0).column()), classes);
                } else {
                    for (int i = 0; i < size; i++) {
                        words[i] = input.hash(classes, sources[i]);
                    }
                }
                histogram(segment * SEGMENT_ROWS, targets[segment]);
            }
        }

        void scatterSegments(int first, int last) {
            int[] places = new int[sources.length];
            int[] dealt = new int[sources.length];
            int[] ends = new int[count];
            for (int segment = first; segment < last; segment++) {
                select(segment);
                place(segment, places, ends);
                for (int i = 0; i < size; i++) {
                    dealt[places[i]] = sources[i];
                }
                copy(dealt, ends, rows, targets[segment]);
                for (int indexColumn = 0; indexColumn < indexColumns.length; indexColumn++) {
                    scatter(input.words(schema.indexColumns().get(indexColumn).column()), places);
                    schema.indexColumns().get(indexColumn).encode(words, size);
                    copy(words, ends, indexColumns[indexColumn], targets[segment]);
                }
            }
        }

        private void select(int segment) {
            int from = segment * SEGMENT_ROWS;
            int to = from + Math.min(SEGMENT_ROWS, input.size() - from);
            long[] masks = input.masks();
            int selected = 0;
            for (int row = from; row < to; row++) {
                sources[selected] = row;
                selected += masks == null ? 1 : (int) (masks[row] >>> atom) & 1;
            }
            size = selected;
        }

        private void hashKeys(long[] keys, int[] classes) {
            for (int i = 0; i < size; i++) {
                words[i] = WordHash.index(keys[sources[i]]);
            }
            if (schema.partitioner() != null && !schema.partitioner().heavy().isEmpty()) {
                for (int i = 0; i < size; i++) {
                    if (schema.partitioner().isHeavy(keys[sources[i]])) {
                        words[i] = input.hash(classes, sources[i]);
                    }
                }
            }
        }

        private void histogram(int base, int[] counts) {
            for (int i = 0; i < size; i++) {
                counts[partitionOf[base + i] = (short) WordHash.range(words[i], count)]++;
            }
        }

        private void place(int segment, int[] places, int[] ends) {
            for (int partition = 0, start = 0; partition < count; partition++) {
                ends[partition] = start;
                int next = segment + 1 < targets.length ? targets[segment + 1][partition] : starts[partition + 1];
                start += next - targets[segment][partition];
            }
            for (int i = 0, base = segment * SEGMENT_ROWS; i < size; i++) {
                places[i] = ends[partitionOf[base + i]]++;
            }
        }

        private void scatter(long[] column, int[] places) {
            for (int i = 0; i < size; i++) {
                words[places[i]] = column[sources[i]];
            }
        }

        private void copy(Object dealt, int[] ends, Object into, int[] target) {
            for (int partition = 0, start = 0; partition < count; start = ends[partition++]) {
                System.arraycopy(dealt, start, into, target[partition], ends[partition] - start);
            }
        }
    }
}
