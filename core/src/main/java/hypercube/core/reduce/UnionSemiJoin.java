package hypercube.core.reduce;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** A semi-join between two ends of a link, each of which has one or more alternatives. It works on a batch of keys. */
final class UnionSemiJoin {
    private final CandidateRows[] targets;
    private final CandidateRows[] sources;
    private final List<CandidateRows> bothSides;

    /** By the target's alternative, and then the source's. */
    private final BandSemiJoin[][] joins;

    /** Null if the ends have no further keys. */
    private final DigestFilter digests;

    /** The semi-join in the other direction, if this one is to do that one's work too. */
    private UnionSemiJoin reverse;

    /** How many rows the source had when that was done for this one in the present batch, or -1. */
    private int sourceRowsWhenDone = -1;

    UnionSemiJoin(CandidateRows[] targets, CandidateRows[] sources, BandSemiJoin[][] joins, DigestFilter digests) {
        this.digests = digests;
        this.targets = targets;
        this.sources = sources;
        this.bothSides = Stream.concat(Stream.of(targets), Stream.of(sources)).toList();
        this.joins = joins;
    }

    /**
     * Most of the cost of bounds lies in reading their measures. So it is cheaper to read them once and mark
     * both rows of each pair, than to search from each side in turn.
     *
     * @param later has the same ends the other way round, and runs after this one
     */
    void shareWith(UnionSemiJoin later) {
        reverse = hasOnlyBounds() && later.hasOnlyBounds() ? later : null;
    }

    void apply(int keyCount) {
        boolean isDone = rows(sources) == sourceRowsWhenDone;
        sourceRowsWhenDone = -1;
        if (digests != null && !isDone) {
            digests.apply(keyCount);
        }
        if (reverse != null) {
            applyBoth(keyCount);
            reverse.sourceRowsWhenDone = rows(targets);
        } else if (!isDone) {
            search(keyCount);
        }
    }

    /** A row keeps the bits of its mask that any of the source's alternatives supports. */
    private void search(int keyCount) {
        for (int index = 0; index < targets.length; index++) {
            CandidateRows target = targets[index];
            long[] kept = joins[index][0].match(target, sources[0], keyCount);
            for (int source = 1; source < sources.length; source++) {
                long[] also = joins[index][source].match(target, sources[source], keyCount);
                for (int row = 0; row < target.count; row++) {
                    kept[row] |= also[row];
                }
            }
            target.retain(kept, keyCount);
        }
    }

    private void applyBoth(int keyCount) {
        bothSides.forEach(CandidateRows::clearMarks);
        for (int target = 0; target < targets.length; target++) {
            for (int source = 0; source < sources.length; source++) {
                // The side that looks for its partners has most of the work.
                if (targets[target].count <= sources[source].count) {
                    joins[target][source].markPairs(targets[target], sources[source], keyCount);
                } else {
                    reverse.joins[source][target].markPairs(sources[source], targets[target], keyCount);
                }
            }
        }
        bothSides.forEach(rows -> rows.retainMarked(keyCount));
    }

    private boolean hasOnlyBounds() {
        return Arrays.stream(joins).flatMap(Arrays::stream).allMatch(BandSemiJoin::hasOnlyBounds);
    }

    private static int rows(CandidateRows[] end) {
        int count = 0;
        for (CandidateRows rows : end) {
            count += rows.count;
        }
        return count;
    }
}
