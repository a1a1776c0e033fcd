package hypercube.core.vector.join;

import hypercube.core.tile.WordColumn;
import hypercube.core.vector.Operator;
import hypercube.core.vector.RowBatch;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Streams the probe input past a table, which it does not own. It gives the rows before one whose key or condition fails, so
 * a LIMIT that is reached by then meets no error.
 */
final class ProbeOperator implements Operator {
    private final JoinKind kind;
    private final Operator probe;
    private final Candidates candidates;
    private final BitSet pairedBuildRows;
    private boolean probeHasEnded;
    private int visitedBuildRows;

    /** The batch that failed as a whole, while it has rows from {@code nextRow} on. */
    private RowBatch failed;

    private int nextRow;

    ProbeOperator(JoinKind kind, Operator probe, Candidates candidates) {
        this.kind = kind;
        this.probe = probe;
        this.candidates = candidates;
        this.pairedBuildRows = kind.keepsLoneBuildRows() ? new BitSet() : null;
    }

    @Override
    public RowBatch next() {
        while (!probeHasEnded) {
            RowBatch joined = candidates.isFinished() ? startNextBatch() : nextPairs();
            if (joined.size() > 0) {
                return joined;
            }
        }
        return kind.keepsLoneBuildRows() ? nextLoneBuildRows() : null;
    }

    @Override
    public void close() {
        probe.close();
    }

    private RowBatch startNextBatch() {
        RowBatch batch = failed != null && nextRow < failed.size() ? failed.slice(nextRow, ++nextRow) : probe.next();
        if (batch == null) {
            probeHasEnded = true;
            return RowBatch.of(0);
        }
        try {
            candidates.start(batch);
            return kind.givesPairs() ? RowBatch.of(0) : byExistence(batch, candidates.whichHavePartners());
        } catch (Exception failure) {
            if (batch.size() <= 1) {
                throw failure;
            }
            failed = batch;
            nextRow = 0;
            return RowBatch.of(0);
        }
    }

    private RowBatch nextPairs() {
        return candidates.nextPairs(kind.keepsLoneProbeRows(), pairedBuildRows);
    }

    private RowBatch byExistence(RowBatch batch, long[] hasPartner) {
        if (kind == JoinKind.EXISTENCE) {
            return batch.beside(RowBatch.of(batch.size(), new WordColumn(hasPartner, null, null)));
        }
        int inversion = kind == JoinKind.SEMI ? 0 : 1;
        int[] kept = new int[batch.size()];
        int count = 0;
        for (int row = 0; row < batch.size(); row++) {
            kept[count] = row;
            count += (int) hasPartner[row] ^ inversion;
        }
        return count == batch.size() ? batch : batch.take(kept, count);
    }

    private RowBatch nextLoneBuildRows() {
        JoinTable table = candidates.table();
        int[] lone = new int[RowBatch.MOST_ROWS];
        int count = 0;
        while (count < lone.length && visitedBuildRows < table.size()) {
            lone[count] = table.orderedRows()[visitedBuildRows++];
            count += pairedBuildRows.get(lone[count]) ? 0 : 1;
        }
        RowBatch padding = JoinTable.nulls(table.join().probeKinds().size(), count);
        return count == 0 ? null : padding.beside(table.rows().batch(Arrays.copyOf(lone, count)));
    }
}
