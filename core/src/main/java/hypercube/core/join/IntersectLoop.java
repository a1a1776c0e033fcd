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
    private int proposer;

    IntersectLoop(Cursor[] cursors, int[] levels) {
        this.cursors = cursors;
        this.levels = levels;
        this.positions = new int[cursors.length];
        this.ends = new int[cursors.length];
    }

    @Override
    public void open() {
        proposer = 0;
        for (int i = 0; i < cursors.length; i++) {
            long range = cursors[i].ranges[levels[i]];
            positions[i] = Index.from(range);
            ends[i] = Index.to(range);
            proposer = ends[i] - positions[i] < ends[proposer] - positions[proposer] ? i : proposer;
        }
    }

    @Override
    public boolean next() {
        long[] proposals = cursors[proposer].index.lanes[levels[proposer]];
        int end = ends[proposer];
        for (int at = positions[proposer], next; at < end; at = next) {
            next = Index.endOfRun(proposals, at, end);
            if (intersect(proposals[at])) {
                cursors[proposer].ranges[levels[proposer] + 1] = Index.range(at, next);
                positions[proposer] = next;
                return true;
            }
        }
        return false;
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
        long[] keys = cursors[i].index.lanes[levels[i]];
        int at = positions[i] = Index.gallop(keys, positions[i], ends[i], value);
        return at < ends[i] && keys[at] == value ? Index.range(at, Index.endOfRun(keys, at, ends[i])) : 0;
    }
}
