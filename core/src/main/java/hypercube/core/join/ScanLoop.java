package hypercube.core.join;

import hypercube.core.query.InequalityBound;
import java.util.Arrays;
import java.util.List;

/** Extends each tuple by each of an atom's matching rows that is within its bounds. */
final class ScanLoop implements JoinLoop {
    /** A bound between one of this atom's measures and a measure of an atom that is scanned before it. */
    record Limit(InequalityBound bound, boolean upper, TupleValue other) {}

    /** For each outer tuple, the words that one of this atom's measures may have. */
    static final class Window {
        private final TupleValue measure;
        private final List<Limit> limits;
        private final long[] lows;
        /** Just past the greatest. */
        private final long[] highs;

        Window(TupleValue measure, List<Limit> limits, int capacity) {
            this.measure = measure;
            this.limits = limits;
            this.lows = new long[capacity];
            this.highs = new long[capacity];
        }

        private void open(TupleBatch outer, long[] others) {
            Arrays.fill(lows, 0, outer.size, Long.MIN_VALUE);
            Arrays.fill(highs, 0, outer.size, Long.MAX_VALUE);
            for (Limit limit : limits) {
                limit.other.gather(outer, others);
                if (limit.upper) {
                    lower(limit.bound, others, outer.size);
                } else {
                    raise(limit.bound, others, outer.size);
                }
            }
        }

        private void lower(InequalityBound bound, long[] others, int count) {
            for (int i = 0; i < count; i++) {
                long high = TrieIndex.sortable(bound.ceiling(TrieIndex.value(others[i]))) + 1;
                highs[i] += high - highs[i] & -SortedArrays.less(high, highs[i]);
            }
        }

        private void raise(InequalityBound bound, long[] others, int count) {
            for (int i = 0; i < count; i++) {
                long low = TrieIndex.sortable(bound.floor(TrieIndex.value(others[i])));
                lows[i] += low - lows[i] & -SortedArrays.less(lows[i], low);
            }
        }

        private boolean isLimited(boolean upper) {
            return limits.stream().anyMatch(limit -> limit.upper == upper);
        }

        private void apply(TupleBatch batch, long[] words) {
            measure.gather(batch, words);
            int count = 0;
            for (int i = 0; i < batch.size; i++) {
                int parent = batch.parents[i];
                batch.passed[count] = i;
                count += SortedArrays.less(words[i], highs[parent]) & ~SortedArrays.less(words[i], lows[parent]);
            }
            batch.keep(count);
        }
    }

    private final TupleBatch outer;
    private final TupleBatch batch;
    private final AtomTrie trie;
    private final Window[] windows;
    private final boolean seeksLow;
    private final boolean seeksHigh;
    private final BatchedBinarySearch binarySearch;
    /** For each outer tuple, the rows that are still to be taken. */
    private final long[] waiting;

    private final long[] words;
    private int parent;

    /** @param windows that of the measure to seek by comes first */
    ScanLoop(TupleBatch outer, TupleBatch batch, AtomTrie trie, List<Window> windows) {
        this.outer = outer;
        this.batch = batch;
        this.trie = trie;
        this.windows = windows.toArray(Window[]::new);
        this.seeksLow = trie.order.seeks() && windows.get(0).isLimited(false);
        this.seeksHigh = trie.order.seeks() && windows.get(0).isLimited(true);
        this.binarySearch = new BatchedBinarySearch(outer.capacity);
        this.waiting = new long[outer.capacity];
        this.words = new long[batch.capacity];
    }

    @Override
    public void open() {
        parent = 0;
        System.arraycopy(outer.ranges(trie.atom), 0, waiting, 0, outer.size);
        for (Window window : windows) {
            window.open(outer, words);
        }
        if (trie.order.seeks()) {
            seek(windows[0].measure, windows[0], outer.size);
        }
    }

    @Override
    public boolean next() {
        if (parent == outer.size) {
            return false;
        }
        batch.clear();
        batch.size = take(batch.blank(trie.atom), batch.parents);
        for (Window window : windows) {
            window.apply(batch, words);
        }
        return true;
    }

    /** What is left of a long run may count as short, and is then taken whole like any other. */
    private void seek(TupleValue sorted, Window window, int count) {
        if (seeksLow) {
            long[] firsts = binarySearch.seek(sorted, waiting, window.lows, count, TrieIndex.SHORT_RUN);
            for (int i = 0; i < count; i++) {
                waiting[i] = firsts[i] & ~0xFFFF_FFFFL | TrieIndex.to(waiting[i]);
            }
        }
        if (seeksHigh) {
            long[] lasts = binarySearch.seek(sorted, waiting, window.highs, count, TrieIndex.SHORT_RUN);
            for (int i = 0; i < count; i++) {
                waiting[i] = waiting[i] & ~0xFFFF_FFFFL | TrieIndex.to(lasts[i]);
            }
        }
    }

    private int take(long[] taken, int[] parents) {
        int size = 0;
        int at = parent;
        for (; at < outer.size; at++) {
            int from = TrieIndex.from(waiting[at]);
            int length = TrieIndex.length(waiting[at]);
            int count = Math.min(length, batch.capacity - size);
            // Most ranges are short, and then take one turn whatever their length.
            int done = 0;
            do {
                for (int i = 0; i < TupleBatch.SPARE; i++) {
                    taken[size + done + i] = TrieIndex.single(from + done + i);
                    parents[size + done + i] = at;
                }
                done += TupleBatch.SPARE;
            } while (done < count);
            size += count;
            if (count < length) {
                waiting[at] += (long) count << 32;
                break;
            }
        }
        parent = at;
        return size;
    }
}
