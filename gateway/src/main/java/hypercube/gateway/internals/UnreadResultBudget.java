package hypercube.gateway.internals;

import java.util.List;
import java.util.function.Predicate;

/** How much of a gateway's heap the results that clients have yet to read may take. */
record UnreadResultBudget(long heapBytes) {
    /** Such an answer may report a change that has been made, so it is never refused. */
    private static final long ALWAYS_KEPT_BYTES = 64 << 10;

    /** @param copiedBytes what Spark needs besides, for a moment, to unpack the partitions that are arriving */
    record Unread(String user, long bytes, long copiedBytes) {}

    /** Whether a result may grow to the given size beside the others. */
    boolean admits(Unread result, List<Unread> others) {
        long othersBytes = sum(others, other -> true);
        boolean isNearlyAlone = othersBytes <= heapBytes / 16;
        long allBytes = result.bytes() + othersBytes;
        long peakBytes = allBytes
                + result.copiedBytes()
                + others.stream().mapToLong(Unread::copiedBytes).sum();
        return result.bytes() <= ALWAYS_KEPT_BYTES
                || peakBytes <= heapBytes / 4 * 3 && (isNearlyAlone || allBytes <= heapBytes / 4)
                || fitsReserve(result, others);
    }

    /** Two of a partition's copies are single arrays, and the collector cannot move the first to make a gap for the second. */
    boolean admitsPartition(long bytes) {
        return bytes <= heapBytes / 6;
    }

    /** Small results have room that large ones cannot take, and one user gets only a quarter of it. */
    private boolean fitsReserve(Unread result, List<Unread> others) {
        long smallBytes = sum(others, this::isSmall);
        long usersBytes = sum(others, other -> isSmall(other) && other.user().equals(result.user()));
        return isSmall(result)
                && result.bytes() + smallBytes <= heapBytes / 8
                && result.bytes() + usersBytes <= heapBytes / 32;
    }

    private boolean isSmall(Unread result) {
        return result.bytes() <= heapBytes / 128;
    }

    private static long sum(List<Unread> results, Predicate<Unread> counts) {
        return results.stream().filter(counts).mapToLong(Unread::bytes).sum();
    }
}
