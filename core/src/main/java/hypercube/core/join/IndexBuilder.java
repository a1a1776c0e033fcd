package hypercube.core.join;

import hypercube.core.query.Query;
import hypercube.core.tile.Cores;
import hypercube.core.tile.Hash;
import hypercube.core.tile.Rows;
import java.util.Arrays;

/** Builds an {@link Index} by radix: rows are dealt into partitions that fit the cache, and each is sorted there. */
final class IndexBuilder {
    private static final int SEGMENT_ROWS = 1 << 16;
    private static final int PARTITION_ROWS = 1 << 13;
    private static final int MAX_PARTITION_BITS = 10;
    private static final int INSERTION_SORT_ROWS = 24;

    private final Rows input;
    private final int atom;
    private final Shape shape;
    private final int[] classColumns;
    private final int bits;
    private final int[] starts;
    private long[][] lanes;
    private int[] rows;

    private IndexBuilder(Rows input, int atom, Shape shape) {
        this.input = input;
        this.atom = atom;
        this.shape = shape;
        this.classColumns = shape.classes() == null
                ? null
                : shape.classes().stream().mapToInt(column -> column).toArray();
        int wanted = Integer.SIZE - Integer.numberOfLeadingZeros(input.size() / PARTITION_ROWS);
        this.bits =
                classColumns != null ? Parts.BITS : shape.sortedKeys() == 0 ? 0 : Math.min(MAX_PARTITION_BITS, wanted);
        this.starts = new int[(1 << bits) + 1];
    }

    /** Indexes those of the rows that serve the atom. */
    static Index build(Rows input, int atom, Shape shape) {
        var builder = new IndexBuilder(input, atom, shape);
        builder.partition();
        int[] sorted = shape.sortedLanes();
        if (sorted.length > 0) {
            Cores.each(1 << builder.bits, input.size(), partition -> builder.sort(partition, sorted));
        }
        return new Index(builder.lanes, builder.rows, builder.weightsBefore(), builder.starts, shape.sortedKeys());
    }

    private void partition() {
        int segments = (input.size() + SEGMENT_ROWS - 1) / SEGMENT_ROWS;
        short[][] partitions = new short[segments][];
        int[][] cursors = new int[segments][1 << bits];
        Cores.each(segments, input.size(), segment -> partitions[segment] = classify(segment, cursors[segment]));
        int size = 0;
        for (int partition = 0; partition < 1 << bits; partition++) {
            for (int[] cursor : cursors) {
                int count = cursor[partition];
                cursor[partition] = size;
                size += count;
            }
            starts[partition + 1] = size;
        }
        rows = new int[size];
        lanes = new long[shape.lanes()][];
        Cores.each(lanes.length, size, lane -> lanes[lane] = new long[rows.length]);
        Cores.each(segments, input.size(), segment -> scatter(segment, partitions[segment], cursors[segment]));
    }

    /** Each row's partition, or -1 if it does not serve the atom. */
    private short[] classify(int segment, int[] counts) {
        int first = segment * SEGMENT_ROWS;
        short[] partitions = new short[Math.min(SEGMENT_ROWS, input.size() - first)];
        long[] masks = input.masks();
        long[] keys = shape.isKeyed() && bits > 0 ? input.words(shape.keys().get(0)) : null;
        for (int i = 0; i < partitions.length; i++) {
            if (masks != null && !Query.has(masks[first + i], atom)) {
                partitions[i] = -1;
                continue;
            }
            long hash = keys != null ? Hash.index(keys[first + i]) : bits > 0 ? input.hash(classColumns, first + i) : 0;
            counts[partitions[i] = (short) Hash.range(hash ^ Long.MIN_VALUE, counts.length)]++;
        }
        return partitions;
    }

    private void scatter(int segment, short[] partitions, int[] cursor) {
        int[] sources = new int[partitions.length];
        int[] targets = new int[partitions.length];
        int count = 0;
        for (int i = 0; i < partitions.length; i++) {
            if (partitions[i] >= 0) {
                targets[count] = cursor[partitions[i]]++;
                rows[targets[count]] = sources[count] = segment * SEGMENT_ROWS + i;
                count++;
            }
        }
        for (int key = 0; key < shape.keys().size(); key++) {
            long[] words = input.words(shape.keys().get(key));
            long[] lane = lanes[key];
            for (int i = 0; i < count; i++) {
                lane[targets[i]] = Hash.index(words[sources[i]]);
            }
        }
        for (int measure = 0; measure < shape.measures().size(); measure++) {
            long[] words = input.words(shape.measures().get(measure).column());
            boolean floating = shape.measures().get(measure).floating();
            long[] lane = lanes[shape.keys().size() + measure];
            for (int i = 0; i < count; i++) {
                long word = words[sources[i]];
                lane[targets[i]] = Index.sortable(floating ? Double.longBitsToDouble(word) : word);
            }
        }
    }

    private void sort(int partition, int[] sortedLanes) {
        int base = starts[partition];
        int size = starts[partition + 1] - base;
        int[] order = new int[size];
        long[] words = new long[size];
        long[] first = lanes[sortedLanes[0]];

        // Scrambled keys are uniform, so their next bits spread the partition over buckets of about one key each.
        int buckets = shape.isKeyed() ? size + 1 : 1;
        int[] ends = new int[buckets + 1];
        for (int i = 0; i < size; i++) {
            ends[1 + Hash.range((first[base + i] ^ Long.MIN_VALUE) << bits, buckets)]++;
        }
        for (int bucket = 0; bucket < buckets; bucket++) {
            ends[bucket + 1] += ends[bucket];
        }
        for (int i = 0; i < size; i++) {
            int at = ends[Hash.range((first[base + i] ^ Long.MIN_VALUE) << bits, buckets)]++;
            order[at] = base + i;
            words[at] = first[base + i];
        }
        for (int bucket = 0, from = 0; bucket < buckets; from = ends[bucket++]) {
            if (ends[bucket] - from > 1) {
                sortRuns(words, order, from, ends[bucket], sortedLanes, 1);
            }
        }

        for (long[] lane : lanes) {
            for (int i = 0; i < size; i++) {
                words[i] = lane[order[i]];
            }
            System.arraycopy(words, 0, lane, base, size);
        }
        for (int i = 0; i < size; i++) {
            order[i] = rows[order[i]];
        }
        System.arraycopy(order, 0, rows, base, size);
    }

    /** Sorts by the words in hand, and then each run of equal ones by the next lane. */
    private void sortRuns(long[] words, int[] order, int from, int to, int[] sortedLanes, int next) {
        sortPairs(words, order, from, to);
        for (int start = from, end = from; next < sortedLanes.length && start < to; start = end) {
            while (end < to && words[end] == words[start]) {
                end++;
            }
            if (end - start > 1) {
                long[] lane = lanes[sortedLanes[next]];
                for (int i = start; i < end; i++) {
                    words[i] = lane[order[i]];
                }
                sortRuns(words, order, start, end, sortedLanes, next + 1);
            }
        }
    }

    /** A three-way quicksort, since the JDK has none that carries a second array along. */
    private static void sortPairs(long[] words, int[] order, int from, int to) {
        while (to - from > INSERTION_SORT_ROWS) {
            long pivot = words[from + Hash.range(Hash.route(31L * from + to), to - from)];
            int less = from;
            int more = to;
            for (int at = from; at < more; ) {
                if (words[at] < pivot) {
                    swap(words, order, less++, at++);
                } else if (words[at] > pivot) {
                    swap(words, order, at, --more);
                } else {
                    at++;
                }
            }
            if (less - from < to - more) {
                sortPairs(words, order, from, less);
                from = more;
            } else {
                sortPairs(words, order, more, to);
                to = less;
            }
        }
        for (int i = from + 1; i < to; i++) {
            long word = words[i];
            int carried = order[i];
            int at = i;
            for (; at > from && words[at - 1] > word; at--) {
                words[at] = words[at - 1];
                order[at] = order[at - 1];
            }
            words[at] = word;
            order[at] = carried;
        }
    }

    private static void swap(long[] words, int[] order, int left, int right) {
        long word = words[left];
        words[left] = words[right];
        words[right] = word;
        int carried = order[left];
        order[left] = order[right];
        order[right] = carried;
    }

    private long[] weightsBefore() {
        if (input.weights() == null) {
            return null;
        }
        long[] before = new long[rows.length + 1];
        Arrays.setAll(before, at -> at == 0 ? 0 : before[at - 1] + input.weight(rows[at - 1]));
        return before;
    }
}
