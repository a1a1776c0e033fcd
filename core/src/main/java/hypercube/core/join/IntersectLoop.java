package hypercube.core.join;

/**
 * Binds one variable, in three verbs. <b>Count</b> the rows that each of its atoms has left; let the atom with the
 * fewest <b>propose</b> its values; and <b>intersect</b> each with the other atoms. The work is thus bounded by the
 * smallest side, which is what makes the join worst-case optimal.
 */
final class IntersectLoop implements Loop {
    private final Cursor[] cursors;
    /** Which of each atom's keys the variable is. */
    private final int[] levels;
    /** Values come in order, so each atom's search goes on from where its last one ended. */
    private final int[] positions;

    private final int[] ends;
    private final long[] previous;
    private final Sieve sieve = new Sieve();
    private int proposer;

    IntersectLoop(Cursor[] cursors, int[] levels) {
        this.cursors = cursors;
        this.levels = levels;
        this.positions = new int[cursors.length];
        this.ends = new int[cursors.length];
        this.previous = new long[cursors.length];
    }

    @Override
    public void open() {
        int fewest = -1;
        int runnerUp = -1;
        for (int i = 0; i < cursors.length; i++) {
            long range = cursors[i].ranges[levels[i]];
            positions[i] = Index.from(range);
            ends[i] = Index.to(range);
            if (fewest < 0 || count(i) < count(fewest)) {
                runnerUp = fewest;
                fewest = i;
            } else if (runnerUp < 0 || count(i) < count(runnerUp)) {
                runnerUp = i;
            }
        }
        // When a second atom has not many more, running its values past those of the first beats any search.
        // The sieve takes whichever of the two the outer loops change less often, and then often has it already.
        int sifted = cursors[runnerUp].ranges[levels[runnerUp]] == previous[runnerUp] ? runnerUp : fewest;
        int other = sifted == fewest ? runnerUp : fewest;
        previous[runnerUp] = cursors[runnerUp].ranges[levels[runnerUp]];
        previous[fewest] = cursors[fewest].ranges[levels[fewest]];
        proposer = sieve.fill(keys(sifted), positions[sifted], ends[sifted], count(other)) ? other : fewest;
    }

    @Override
    public void forget() {
        sieve.clear();
    }

    @Override
    public boolean next() {
        long[] proposals = keys(proposer);
        int end = ends[proposer];
        for (int at = positions[proposer], next; (at = sieve.next(proposals, at, end)) < end; at = next) {
            next = Index.endOfRun(proposals, at, end);
            if (intersect(proposals[at])) {
                cursors[proposer].ranges[levels[proposer] + 1] = Index.range(at, next);
                positions[proposer] = next;
                return true;
            }
        }
        return false;
    }

    private int count(int i) {
        return ends[i] - positions[i];
    }

    private long[] keys(int i) {
        return cursors[i].index.lanes[levels[i]];
    }

    private boolean intersect(long value) {
        for (int i = 0; i < cursors.length; i++) {
            if (i != proposer && (cursors[i].ranges[levels[i] + 1] = find(i, value)) == 0) {
                return false;
            }
        }
        return true;
    }

    private long find(int i, long value) {
        if (levels[i] == 0) {
            return cursors[i].index.lookUp(value);
        }
        long[] keys = keys(i);
        int at = positions[i] = Index.gallop(keys, positions[i], ends[i], value);
        return at < ends[i] && keys[at] == value ? Index.range(at, Index.endOfRun(keys, at, ends[i])) : 0;
    }
}
