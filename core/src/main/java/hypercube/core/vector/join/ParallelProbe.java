package hypercube.core.vector.join;

import hypercube.core.tile.WordColumn;
import hypercube.core.vector.Operator;
import hypercube.core.vector.OperatorContext;
import hypercube.core.vector.RowBatch;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Joins pieces of the probe input on idle cores, and gives their results and errors in the input's order.
 *
 * <p>Only the task's thread reads the input and hands pieces out. Another thread never waits for it: it ends when its piece
 * is joined or has as many results as may be held. The task's thread joins whatever is left of a piece when its turn comes.
 */
final class ParallelProbe implements AutoCloseable {
    private static final int PIECES_PER_CORE = 3;
    private static final long PIECE_NANOS = 20_000_000L;
    private static final int MOST_HELD_ROWS = 64 * RowBatch.MOST_ROWS;

    /** A batch of fewer rows takes as much memory as one of so many. */
    private static final int LEAST_ROWS_OF_A_BATCH = 64;

    private final Operator probe;
    private final Supplier<BatchProbe> newJoiner;
    private final OperatorContext context;
    private final Queue<Piece> pieces = new ArrayDeque<>();
    private final Queue<BatchProbe> unusedJoiners = new ArrayDeque<>();

    /** Gains a permit when a thread ends. */
    private final Semaphore endings = new Semaphore(0);

    private int unheardEndings;
    private RowBatch batch;
    private boolean isBatchComputed;
    private int nextRow;
    private int pieceRows = 1;
    private boolean probeHasEnded;
    private volatile boolean isClosed;

    /** @param first the rows before the rest of the input, perhaps none */
    ParallelProbe(RowBatch first, Operator probe, Supplier<BatchProbe> newJoiner, OperatorContext context) {
        this.probe = probe;
        this.newJoiner = newJoiner;
        this.context = context;
        take(first);
    }

    /** Some more of the result, perhaps no row of it. Null after the last. */
    RowBatch next() {
        context.checkCancelled().run();
        readAhead();
        Piece first = pieces.peek();
        if (first == null) {
            return null;
        }
        unheardEndings -= endings.drainPermits();
        handOut();
        if (first.isElsewhere) {
            awaitAnEnding();
            return RowBatch.of(0);
        }
        RowBatch joined = first.next();
        if (joined == null) {
            unusedJoiners.add(pieces.remove().joiner);
            pieceRows = first.betterSize();
        }
        return joined == null ? RowBatch.of(0) : joined;
    }

    /** Call it after the last result. */
    void addPairedBuildRows(BitSet paired) {
        unusedJoiners.forEach(joiner -> paired.or(joiner.pairedBuildRows()));
    }

    /** Returns when no other thread reads the table any more. */
    @Override
    public void close() {
        isClosed = true;
        endings.acquireUninterruptibly(unheardEndings);
        unheardEndings = 0;
        pieces.clear();
    }

    private void readAhead() {
        while (!probeHasEnded
                && pieces.size() < PIECES_PER_CORE * context.idleCores().cores()) {
            if (nextRow < batch.size()) {
                int end = Math.min(batch.size(), nextRow + pieceRows);
                pieces.add(new Piece(batch.slice(nextRow, end), isBatchComputed, null));
                nextRow = end;
                continue;
            }
            try {
                RowBatch read = probe.next();
                probeHasEnded = read == null;
                take(read == null ? RowBatch.of(0) : read);
            } catch (Exception perhapsNeverReached) {
                probeHasEnded = true;
                pieces.add(new Piece(RowBatch.of(0), false, perhapsNeverReached));
            }
        }
    }

    /** Only this thread may compute a column. If one fails, perhaps in a row that nobody reads, the batch stays here. */
    private void take(RowBatch rows) {
        nextRow = 0;
        try {
            var columns = IntStream.range(0, rows.columns().size()).mapToObj(rows::values);
            batch = RowBatch.of(rows.size(), columns.toArray(WordColumn[]::new));
            isBatchComputed = true;
        } catch (Exception perhapsNeverReached) {
            batch = rows;
            isBatchComputed = false;
        }
    }

    private void handOut() {
        for (Piece piece : pieces) {
            if (piece.mayLeave) {
                if (!piece.leave()) {
                    return;
                }
                unheardEndings++;
            }
        }
    }

    private void awaitAnEnding() {
        try {
            endings.acquire();
            unheardEndings--;
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
            context.checkCancelled().run();
            throw new CancellationException("The task was interrupted while other cores joined for it");
        }
    }

    /** While it is elsewhere, the task's thread reads nothing else of it. */
    private final class Piece {
        private final RowBatch rows;
        private final Queue<RowBatch> results = new ArrayDeque<>();
        private BatchProbe joiner;
        private boolean mayLeave;
        private volatile boolean isElsewhere;
        private Throwable failure;
        private long nanos;
        private long resultRows;

        Piece(RowBatch rows, boolean mayLeave, Throwable failure) {
            this.rows = rows;
            this.mayLeave = mayLeave;
            this.failure = failure;
        }

        /** False if no core is idle. */
        boolean leave() {
            prepare();
            mayLeave = false;
            isElsewhere = true;
            boolean hasLeft = false;
            try {
                hasLeft = context.idleCores().tryStart(this::joinAhead, this::comeBack);
            } finally {
                if (!hasLeft) {
                    mayLeave = true;
                    isElsewhere = false;
                }
            }
            return hasLeft;
        }

        RowBatch next() {
            mayLeave = false;
            if (!results.isEmpty()) {
                return results.remove();
            }
            if (failure != null) {
                throw ProbePreview.<RuntimeException>unchanged(failure);
            }
            prepare();
            return step();
        }

        /** The number of rows that would have taken the time of a piece, and whose results could all have been held. */
        int betterSize() {
            double factor = Math.min(PIECE_NANOS / (nanos + 1.0), MOST_HELD_ROWS / (2 * resultRows + 1.0));
            return (int) Math.max(1, Math.min(factor * rows.size(), Math.min(2 * pieceRows, RowBatch.MOST_ROWS)));
        }

        private void prepare() {
            if (joiner == null) {
                joiner = unusedJoiners.isEmpty() ? newJoiner.get() : unusedJoiners.remove();
                joiner.start(rows);
            }
        }

        private void joinAhead() {
            try {
                for (RowBatch joined = step(); joined != null; joined = step()) {
                    if (joined.size() > 0) {
                        results.add(joined);
                    }
                    if (isClosed || resultRows >= MOST_HELD_ROWS) {
                        return;
                    }
                }
            } catch (Throwable forTheTask) {
                failure = forTheTask;
            }
        }

        private void comeBack() {
            isElsewhere = false;
            endings.release();
        }

        private RowBatch step() {
            long start = System.nanoTime();
            RowBatch joined = joiner.next();
            nanos += System.nanoTime() - start;
            resultRows += joined == null || joined.size() == 0 ? 0 : Math.max(joined.size(), LEAST_ROWS_OF_A_BATCH);
            return joined;
        }
    }
}
