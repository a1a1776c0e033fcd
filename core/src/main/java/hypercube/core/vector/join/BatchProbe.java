package hypercube.core.vector.join;

import hypercube.core.tile.WordColumn;
import hypercube.core.vector.RowBatch;
import java.util.BitSet;

/**
 * Joins one batch of probe rows after another with a table, in short steps, on one thread at a time. It gives the rows
 * before one whose key or condition fails, so a LIMIT that is reached by then meets no error.
 */
final class BatchProbe {
    private static final RowBatch NO_ROWS = RowBatch.of(0);

    private final JoinKind kind;
    private final Candidates candidates;
    private final BitSet pairedBuildRows;
    private RowBatch batch = NO_ROWS;

    /** The rows before this one have their verdicts, or are giving their pairs. */
    private int nextRow;

    /** The rows from {@code nextRow} on that are searching for first partners, or null. */
    private RowBatch searching;

    private boolean hasFailedAsAWhole;

    BatchProbe(JoinKind kind, JoinTable table, PairCondition condition, Runnable checkCancelled) {
        this.kind = kind;
        this.candidates = new Candidates(table, condition, checkCancelled);
        this.pairedBuildRows = kind.keepsLoneBuildRows() ? new BitSet() : null;
    }

    /** The batch before must be finished. */
    void start(RowBatch rows) {
        batch = rows;
        nextRow = 0;
        hasFailedAsAWhole = false;
    }

    /** Some more of the batch's result, perhaps no row of it. Null once it is finished. */
    RowBatch next() {
        if (kind.givesPairs() && !candidates.isFinished()) {
            return candidates.nextPairs(kind.keepsLoneProbeRows(), pairedBuildRows);
        }
        if (nextRow == batch.size()) {
            return null;
        }
        RowBatch rows = searching != null ? searching : hasFailedAsAWhole ? batch.slice(nextRow, nextRow + 1) : batch;
        try {
            return step(rows);
        } catch (Exception failure) {
            if (rows.size() <= 1) {
                throw failure;
            }
            searching = null;
            hasFailedAsAWhole = true;
            return NO_ROWS;
        }
    }

    /** Gives up the batch's rows of which no result has been given, and returns them. */
    RowBatch takeRest() {
        int first = nextRow - (kind.givesPairs() ? candidates.dropLaterRows() : 0);
        searching = null;
        nextRow = batch.size();
        return batch.slice(first, batch.size());
    }

    /** Over all its batches. Only a join that keeps lone build rows knows them. */
    BitSet pairedBuildRows() {
        return pairedBuildRows;
    }

    private RowBatch step(RowBatch rows) {
        if (searching == null) {
            candidates.start(rows);
        }
        if (kind.givesPairs()) {
            nextRow += rows.size();
            return NO_ROWS;
        }
        long[] hasPartner = candidates.whichHavePartners();
        searching = hasPartner == null ? rows : null;
        if (hasPartner == null) {
            return NO_ROWS;
        }
        nextRow += rows.size();
        return byExistence(rows, hasPartner);
    }

    private RowBatch byExistence(RowBatch rows, long[] hasPartner) {
        if (kind == JoinKind.EXISTENCE) {
            return rows.beside(RowBatch.of(rows.size(), new WordColumn(hasPartner, null, null)));
        }
        int inversion = kind == JoinKind.SEMI ? 0 : 1;
        int[] kept = new int[rows.size()];
        int count = 0;
        for (int row = 0; row < rows.size(); row++) {
            kept[count] = row;
            count += (int) hasPartner[row] ^ inversion;
        }
        return count == rows.size() ? rows : rows.take(kept, count);
    }
}
