package hypercube.core.join;

import java.util.Arrays;

/**
 * Binds one variable, in three verbs. <b>Count</b> the rows that each of its atoms has left; let the atom with the
 * fewest <b>propose</b> its values; and <b>intersect</b> each with the other atoms. The work is thus bounded by the
 * smallest side, which is what makes the join worst-case optimal.
 *
 * <p>Only atoms that something has narrowed take part. The others are {@link IndexProbe probed} afterwards.
 */
final class IntersectLoop implements JoinLoop {
    private static final int SAMPLED_TUPLES = 64;

    private final TupleBatch outer;
    private final TupleBatch batch;
    private final TupleValue[] sides;
    private final SortedKeys[] keys;
    private final long[][] given;
    private final long[][] found;
    /** Values come in order, so each side's search goes on from where its last one ended. */
    private final int[] positions;

    private final int[] ends;
    private final FingerprintFilter filter = new FingerprintFilter();
    /** The outer tuples that may have a value. */
    private final int[] hopeful;

    /** For each of those, the position in the changing side before which there is no value. */
    private final int[] chances;

    private int changing;
    private int hopes;
    private int turn;
    private int parent;
    private int proposer;
    /** Written so that the reads that fill the cache are not optimised away. */
    long touched;

    /** @param sides the variable in each atom */
    IntersectLoop(TupleBatch outer, TupleBatch batch, TupleValue[] sides) {
        this.outer = outer;
        this.batch = batch;
        this.sides = sides;
        this.keys = new SortedKeys[sides.length];
        this.given = new long[sides.length][];
        this.found = new long[sides.length][];
        this.positions = new int[sides.length];
        this.ends = new int[sides.length];
        this.chances = new int[outer.capacity];
        this.hopeful = new int[outer.capacity];
    }

    @Override
    public void open() {
        for (int side = 0; side < sides.length; side++) {
            keys[side] = sides[side].trie().index.keys(sides[side].column());
            given[side] = outer.ranges(sides[side].trie().atom);
            if (keys[side].fingerprints() != null) {
                touch(keys[side].fingerprints(), given[side]);
            }
        }
        screen();
        turn = 0;
        if (hopes > 0) {
            count();
        }
    }

    @Override
    public boolean next() {
        if (turn == hopes) {
            return false;
        }
        batch.clear();
        for (int side = 0; side < sides.length; side++) {
            found[side] = batch.blank(sides[side].trie().atom);
        }
        while (propose() && ++turn < hopes) {
            count();
        }
        return true;
    }

    @Override
    public void forget() {
        filter.clear();
        Arrays.fill(keys, null);
    }

    private void touch(char[] words, long[] ranges) {
        long sum = 0;
        for (int i = 0; i < outer.size; i++) {
            int from = TrieIndex.from(ranges[i]);
            int last = TrieIndex.to(ranges[i]) - 1;
            sum += words[from] + words[from + last >>> 1] + words[last];
        }
        touched = sum;
    }

    /**
     * Rules most tuples out by comparing two of the sides. The fingerprint filter holds the side that changes less
     * often.
     */
    private void screen() {
        int kept = sides.length > 1 && changes(given[1]) < changes(given[0]) ? 1 : 0;
        changing = sides.length == 1 ? 0 : 1 - kept;
        int count = 0;
        for (int i = 0; i < outer.size; i++) {
            hopeful[count] = i;
            chances[count] = sides.length == 1
                    ? TrieIndex.from(given[changing][i])
                    : filter.firstChance(keys[kept], given[kept][i], keys[changing], given[changing][i]);
            count += ~chances[count] >>> 31;
        }
        hopes = count;
        if (keys[changing].fingerprints() != null) {
            touchHopeful(keys[changing].records(), keys[changing].field().stride(), given[changing]);
        }
    }

    private void touchHopeful(byte[] records, int stride, long[] ranges) {
        long sum = 0;
        for (int hope = 0; hope < hopes; hope++) {
            int from = chances[hope] * stride;
            int last = Math.min(chances[hope] + FingerprintFilter.STRIDE, TrieIndex.to(ranges[hopeful[hope]])) * stride;
            sum += records[from] + records[from + last >>> 1] + records[last];
        }
        touched = sum;
    }

    private int changes(long[] ranges) {
        int changes = 0;
        for (int i = 1; i < Math.min(outer.size, SAMPLED_TUPLES); i++) {
            changes += SortedArrays.less(0, ranges[i] ^ ranges[i - 1]);
        }
        return changes;
    }

    private void count() {
        parent = hopeful[turn];
        int fewest = 0;
        int runnerUp = 0;
        for (int side = 0; side < sides.length; side++) {
            positions[side] = side == changing ? chances[turn] : TrieIndex.from(given[side][parent]);
            ends[side] = TrieIndex.to(given[side][parent]);
            if (left(side) < left(fewest)) {
                runnerUp = fewest;
                fewest = side;
            } else if (runnerUp == fewest || left(side) < left(runnerUp)) {
                runnerUp = side;
            }
        }
        // When a second atom has not many more, running its values past those of the first beats any search.
        // The filter takes whichever of the two the outer loops change less often, and then often has it already.
        int outOfCore = parent > 0 && given[runnerUp][parent] == given[runnerUp][parent - 1] ? runnerUp : fewest;
        int other = fewest + runnerUp - outOfCore;
        proposer = sides.length > 1 && filter.fill(keys[outOfCore], positions[outOfCore], ends[outOfCore], left(other))
                ? other
                : fewest;
    }

    private int left(int side) {
        return ends[side] - positions[side];
    }

    /** Returns false if the batch filled up first. */
    private boolean propose() {
        SortedKeys proposals = keys[proposer];
        int end = ends[proposer];
        for (int at = positions[proposer], next; (at = filter.next(proposals, at, end)) < end; at = next) {
            if (batch.size == batch.capacity) {
                positions[proposer] = at;
                return false;
            }
            next = proposals.endOfRun(at, end);
            if (intersect(proposals.at(at))) {
                found[proposer][batch.size] = TrieIndex.range(at, next);
                batch.parents[batch.size++] = parent;
            }
        }
        return true;
    }

    private boolean intersect(long value) {
        for (int side = 0; side < sides.length; side++) {
            if (side != proposer) {
                int at = positions[side] = keys[side].gallop(positions[side], ends[side], value);
                if (at == ends[side] || keys[side].at(at) != value) {
                    return false;
                }
                found[side][batch.size] = TrieIndex.range(at, keys[side].endOfRun(at, ends[side]));
            }
        }
        return true;
    }
}
