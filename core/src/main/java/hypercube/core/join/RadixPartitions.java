package hypercube.core.join;

import hypercube.core.tile.BlockCursor;
import hypercube.core.tile.ParallelLoop;
import hypercube.core.tile.RecordLayout;
import hypercube.core.tile.TileBlock;
import hypercube.core.tile.WordHash;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * The records of the rows that serve an atom, scattered into partitions by the high bits of a hash. The blocks are read
 * twice, to count and then to scatter, so that the rows are never held in any form between the two.
 */
final class RadixPartitions {
    private static final int PARTITION_BYTES = 256 << 10;
    private static final int MAX_BITS = 10;
    private static final int CACHED_BYTES = 4 << 20;
    private static final int CACHE_LINE_BYTES = 64;

    final int bits;
    final int[] starts;
    final byte[] records;

    private final IndexSchema schema;
    private final RowOrder order;
    private final List<TileBlock> blocks;
    private final Runnable stopIfCancelled;
    private final int count;

    RadixPartitions(IndexSchema schema, ParallelLoop cores) {
        this.schema = schema;
        this.order = schema.contents.order();
        this.blocks = schema.rows.blocks();
        this.stopIfCancelled = cores.stopIfCancelled();
        long rows = schema.rows.size();
        int forCache = Long.SIZE - Long.numberOfLeadingZeros(schema.recordBytes(rows) / PARTITION_BYTES);
        int forSlices = order.classes().isEmpty() ? 0 : PartRange.BITS;
        this.bits = Math.max(forSlices, order.isKeyed() ? Math.min(forCache, MAX_BITS) : 0);
        this.count = 1 << bits;

        // By a stretch's first block and by partition: first how many rows, and then where they go.
        int[][] targets = new int[blocks.size()][];
        cores.stretches(blocks.size(), rows, (first, last) -> targets[first] = new Scatterer().count(first, last));
        this.starts = place(Arrays.stream(targets).filter(Objects::nonNull).toArray(int[][]::new));
        this.records = new byte[Math.toIntExact(schema.recordBytes(starts[count]))];
        cores.stretches(blocks.size(), rows, (first, last) -> new Scatterer().scatter(first, last, targets[first]));
    }

    private int[] place(int[][] targets) {
        int[] firsts = new int[count + 1];
        int size = 0;
        for (int partition = 0; partition < count; partition++) {
            for (int[] target : targets) {
                int run = target[partition];
                target[partition] = size;
                size += run;
            }
            firsts[partition + 1] = size;
        }
        return firsts;
    }

    /** One thread's work on one block after another. */
    private final class Scatterer {
        private final BlockCursor cursor = schema.rows.newCursor();
        private int[] partitions = {};
        private long[] rowHashes = {};
        private byte[] staged = {};
        /** The rows that may be dealt before the partitions must be touched again. */
        private int untilTouch;
        /** Written so that the reads that fill the cache are not optimised away. */
        int touched;

        int[] count(int first, int last) {
            int[] counts = new int[count];
            for (int block = first; block < last; block++) {
                open(block);
                histogram(counts);
            }
            return counts;
        }

        void scatter(int first, int last, int[] targets) {
            boolean needsHeap = schema.needsHeap();
            for (int block = first; block < last; block++) {
                open(block);
                int bytes = Math.multiplyExact(cursor.picked(), schema.layout.stagedStride());
                staged = staged.length < bytes ? new byte[bytes] : staged;
                schema.layout.stage(cursor, needsHeap ? schema.rows.heapStart(block) : 0, staged);
                deal(targets);
            }
        }

        private void histogram(int[] counts) {
            for (int i = 0, size = cursor.picked(); i < size; i++) {
                counts[partitions[i]]++;
            }
        }

        private void deal(int[] targets) {
            int stride = schema.layout.recordBytes();
            for (int from = 0, to; from < cursor.picked(); from = to) {
                if (untilTouch == 0) {
                    untilTouch = records.length > CACHED_BYTES ? touch(targets, stride) : Integer.MAX_VALUE;
                }
                to = from + Math.min(untilTouch, cursor.picked() - from);
                untilTouch -= to - from;
                deal(targets, from, to, stride);
            }
        }

        private void deal(int[] targets, int from, int to, int stride) {
            for (int i = from, step = schema.layout.stagedStride(); i < to; i++) {
                RecordLayout.copy(staged, i * step, records, targets[partitions[i]]++ * stride, stride);
            }
        }

        /**
         * Scattered writes stall where scattered reads overlap, so each partition's next cache line is read first. Returns
         * about how many rows fill those lines.
         */
        private int touch(int[] targets, int stride) {
            int sum = 0;
            int last = records.length - 1 - CACHE_LINE_BYTES;
            for (int target : targets) {
                sum += records[Math.min(last, target * stride) + CACHE_LINE_BYTES];
            }
            touched = sum;
            return count * Math.max(1, CACHE_LINE_BYTES / stride - 1);
        }

        /** Finds the partition of each of the block's rows that serves the atom. */
        private void open(int block) {
            stopIfCancelled.run();
            cursor.open(blocks.get(block), schema.contents.atom());
            int size = cursor.picked();
            partitions = partitions.length < size ? new int[size] : partitions;
            SlicePartitioner partitioner = order.partitioner();
            if (order.isKeyed() && count > 1) {
                hashKeys(cursor.words(order.hashed()), size);
            }
            if (partitioner != null && !(order.isKeyed() && partitioner.heavy().isEmpty())) {
                hashRows(size);
                long[] keys = order.isKeyed() ? cursor.words(order.hashed()) : null;
                for (int i = 0; i < size; i++) {
                    if (keys == null || partitioner.isHeavy(keys[i])) {
                        partitions[i] = WordHash.range(rowHashes[i], count);
                    }
                }
            }
        }

        private void hashKeys(long[] keys, int size) {
            for (int i = 0; i < size; i++) {
                partitions[i] = (int) (WordHash.index(keys[i]) >>> -bits);
            }
        }

        private void hashRows(int size) {
            rowHashes = rowHashes.length < size ? new long[size] : rowHashes;
            Arrays.fill(rowHashes, 0, size, 0);
            for (int column : order.classes()) {
                long[] digests = cursor.digests(column);
                for (int i = 0; i < size; i++) {
                    rowHashes[i] = WordHash.route(rowHashes[i] + digests[i]);
                }
            }
        }
    }
}
