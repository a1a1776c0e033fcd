package hypercube.core.reduce;

import hypercube.core.exchange.MemoryQueue;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Lends reductions the working memory of the whole cluster. Only the first member waits for it, and the others wait for
 * that one. If each had its own queues, they could admit different reductions and then wait for each other.
 *
 * <p>A reduction begins with a small loan for lists of rows. If it outgrows that, it waits for a loan for whole bitmaps,
 * and after either it may wait for one for masks. It never waits in another order, so no waits form a circle.
 */
final class ReductionMemory {
    /** A masked row has its mask in two copies, and once more while it is revised or sent. */
    private static final int BYTES_PER_MASKED_ROW = 24;

    /** So many small loans can be out at once, if none has grown. */
    private static final int SMALL_LOANS = 256;

    /** A small loan may grow to so many times its size without waiting. */
    private static final int MOST_GROWTH = 4;

    private final MemoryQueue lists;
    private final MemoryQueue bitmaps;
    private final MemoryQueue masks;

    ReductionMemory(long workingBytes, int members) {
        lists = new MemoryQueue(listBytes(workingBytes));
        // Among several members a reduction mostly waits for the others, so it takes more to keep the cores busy.
        bitmaps = new MemoryQueue(members > 1 ? workingBytes / 2 : workingBytes / 4);
        masks = new MemoryQueue(workingBytes / 2, workingBytes / 16);
    }

    static long mostMaskedRows(long workingBytes) {
        return workingBytes / 2 / BYTES_PER_MASKED_ROW;
    }

    private static long listBytes(long workingBytes) {
        return workingBytes / 8;
    }

    /** How many reductions wait for memory for their rows, and how many for their masks. */
    int[] waiting() {
        return new int[] {lists.waiting() + bitmaps.waiting(), masks.waiting()};
    }

    /** One reduction's loans on one member. Any thread may close them. */
    final class Loans implements AutoCloseable {
        private final boolean isFirstMember;
        private final long smallBytes;
        private final long bitmapBytes;
        private final Queue<MemoryQueue.Loan> all = new ConcurrentLinkedQueue<>();
        private volatile boolean isClosed;

        /** Null once there is a loan for bitmaps. */
        private MemoryQueue.Loan small;

        private MemoryQueue.Loan forBitmaps;
        private MemoryQueue.Loan forMasks;

        /** @param workingBytes that of the reduction's generation, on which all members agree, however old their queues are */
        Loans(boolean isFirstMember, long workingBytes, long bitmapBytes) {
            this.smallBytes = listBytes(workingBytes) / SMALL_LOANS;
            this.isFirstMember = isFirstMember;
            this.bitmapBytes = bitmapBytes;
        }

        /** @param expectedBytes what the rows will take after the first pass */
        CompletableFuture<Void> begin(long expectedBytes) {
            if (isSmall(bitmapBytes) || !isSmall(expectedBytes)) {
                forBitmaps = borrow(bitmaps, bitmapBytes);
                return forBitmaps.granted();
            }
            small = borrow(lists, smallBytes);
            return small.granted();
        }

        /**
         * The loan that the next pass must wait for, if any. Whether there is one is the same on every member.
         *
         * @param bytes what the rows take now
         * @param expectedBytes what they will take after that pass
         * @param mostBytes the most that they may yet take
         */
        Optional<CompletableFuture<Void>> beforePass(long bytes, long expectedBytes, long mostBytes) {
            long neededBytes = Math.max(expectedBytes, mostBytes);
            if (small == null) {
                forBitmaps.shrinkTo(neededBytes);
                return Optional.empty();
            }
            if (isSmall(expectedBytes) || forMasks != null) {
                small.resizeTo(Math.max(smallBytes, expectedBytes));
                return Optional.empty();
            }
            MemoryQueue.Loan outgrown = small;
            small = null;
            outgrown.resizeTo(bytes);
            forBitmaps = borrow(bitmaps, neededBytes);
            return Optional.of(forBitmaps.granted().thenRun(outgrown::close));
        }

        CompletableFuture<Void> borrowForMasks(long rows) {
            // Two reductions that each held one loan and waited for another could wait for ever.
            if (forMasks != null) {
                forMasks.close();
            }
            forMasks = borrow(masks, rows * BYTES_PER_MASKED_ROW);
            return forMasks.granted();
        }

        void shrinkMasksTo(long rows) {
            if (forMasks != null) {
                forMasks.shrinkTo(rows * BYTES_PER_MASKED_ROW);
            }
        }

        @Override
        public void close() {
            isClosed = true;
            all.forEach(MemoryQueue.Loan::close);
        }

        private boolean isSmall(long bytes) {
            return bytes <= MOST_GROWTH * smallBytes;
        }

        private MemoryQueue.Loan borrow(MemoryQueue memory, long bytes) {
            var loan = (isFirstMember ? memory : new MemoryQueue(0)).borrow(bytes);
            all.add(loan);
            if (isClosed) {
                loan.close();
            }
            return loan;
        }
    }
}
