package hypercube.core.join;

import hypercube.core.tile.RecordField;
import java.util.Arrays;

/**
 * Orders one partition after another by the slots of a {@link KeyDirectory}, sorts each slot, and fills the directory.
 *
 * <p>Most slots have a few rows, and sorting those one slot at a time would mispredict a branch for each row. So the
 * partition is first dealt by the highest bits of its first two columns, and then by slot. That leaves few rows out of
 * order, and one pass finds them.
 */
final class PartitionSorter {
    /** A longer slot that is out of order is sorted afresh. */
    private static final int MOST_MENDED_ROWS = 64;

    private static final int FEWEST_ROUGH_BITS = 3;
    private static final int SAMPLED_ROWS = 16;

    private final byte[] records;
    private final RadixPartitions partitions;
    private final KeyDirectory directory;
    private final RecordSorter sorter;
    private final RecordField first;
    /** The first again, if only that orders the rows. */
    private final RecordField second;

    private final long inversion;
    /** By slot of the partition in hand. */
    private final int[] ends;

    private int[] roughEnds = {};

    PartitionSorter(RadixPartitions partitions, KeyDirectory directory, RecordSorter sorter) {
        int secondLevel = Math.min(1, sorter.levels() - 1);
        this.records = partitions.records;
        this.partitions = partitions;
        this.directory = directory;
        this.sorter = sorter;
        this.first = sorter.field(0);
        this.second = sorter.field(secondLevel);
        this.inversion = sorter.inversion(secondLevel);
        this.ends = new int[directory.slots() >> partitions.bits];
    }

    void sort(int partition) {
        int from = partitions.starts[partition];
        int size = partitions.starts[partition + 1] - from;
        if (sorter.makeRoom(size)) {
            dealRoughly(from, size);
            findSlots(sorter.scratch, size, sorter.digits);
            sorter.deal(sorter.scratch, 0, size, records, from, ends, ends.length);
            mend(from, size);
        } else {
            sorter.dealInPlace(from, from + size, at -> slot(records, at), ends);
            for (int slot = 0, start = from; slot < ends.length; start = ends[slot++]) {
                sorter.sort(start, ends[slot], 0);
            }
        }
        directory.starts[partition * ends.length] = from;
        System.arraycopy(ends, 0, directory.starts, partition * ends.length + 1, ends.length - 1);
    }

    /** Leaves the records in the scratch space. Negative doubles come out in the wrong order, which only costs time. */
    private void dealRoughly(int from, int size) {
        int bits = Math.max(FEWEST_ROUGH_BITS, RecordSorter.digitBits(size / 2));
        int secondBits = bits - bits / 3;
        int firstShift = RecordSorter.shiftFor(first.most() - first.least(), bits - secondBits);
        long span = second.most() - second.least();
        boolean byLogarithm = isSkewed(from, size, span);
        int secondShift = RecordSorter.shiftFor(byLogarithm ? logarithm(span) : span, secondBits);
        int[] digits = sorter.digits;
        for (int i = 0; i < size; i++) {
            long high = first.get(records, from + i) - first.least() >>> firstShift;
            long distance = second.get(records, from + i) - second.least();
            digits[i] = (int) (high << secondBits | (byLogarithm ? logarithm(distance) : distance) >>> secondShift);
        }
        roughEnds = roughEnds.length < 1 << bits ? new int[1 << bits] : roughEnds;
        sorter.deal(records, from, size, sorter.scratch, 0, roughEnds, 1 << bits);
    }

    /** Whether most of the second column's values are near its least, as amounts are. */
    private boolean isSkewed(int from, int size, long span) {
        int small = 0;
        for (int i = 0; i < Math.min(size, SAMPLED_ROWS); i++) {
            small += SortedArrays.less(second.get(records, from + i), second.least() + (span >>> 4));
        }
        return span > 0 && 2 * small > SAMPLED_ROWS;
    }

    /** Grows about as the logarithm does, from 0. */
    private static long logarithm(long distance) {
        return Double.doubleToRawLongBits(distance + 1.0) - Double.doubleToRawLongBits(1.0);
    }

    private void findSlots(byte[] source, int size, int[] slots) {
        for (int i = 0; i < size; i++) {
            slots[i] = slot(source, i);
        }
    }

    private int slot(byte[] source, int position) {
        return KeyDirectory.slotInSection(first.get(source, position), partitions.bits, ends.length);
    }

    private void mend(int from, int size) {
        int[] suspects = Arrays.copyOf(sorter.digits, findSuspects(from, size, sorter.digits));
        int sortedUntil = from;
        for (int suspect : suspects) {
            if (suspect >= sortedUntil) {
                int slot = slot(records, suspect);
                int start = slot == 0 ? from : ends[slot - 1];
                sortedUntil = mendSlot(start, suspect, ends[slot]);
            }
        }
    }

    /** Returns the position from which the records, and their predecessors, are as they were. */
    private int mendSlot(int from, int suspect, int to) {
        if (to - from > MOST_MENDED_ROWS) {
            sorter.sort(from, to, 0);
            return to;
        }
        int at = suspect;
        while (at < to && sorter.insert(from, at, 0)) {
            at++;
        }
        return Math.min(to, at + 1);
    }

    /** Lists the records that may belong before their predecessors in the same slot, and returns their number. */
    private int findSuspects(int from, int size, int[] list) {
        // Until the list grows over them, its entries say which records have a predecessor.
        Arrays.fill(list, 0, size, 1);
        list[0] = 0;
        for (int end : ends) {
            list[end - from] = 0;
        }
        boolean tiesMatter = sorter.levels() > 2;
        int count = 0;
        long lastKey = 0;
        long lastWord = 0;
        for (int i = 0; i < size; i++) {
            long key = first.get(records, from + i);
            long word = RecordSorter.ordered(second.get(records, from + i), inversion);
            long sameKey = -SortedArrays.equal(key, lastKey);
            long own = key ^ (key ^ word) & sameKey;
            long previous = lastKey ^ (lastKey ^ lastWord) & sameKey;
            int isDoubtful = tiesMatter ? 1 - SortedArrays.less(previous, own) : SortedArrays.less(own, previous);
            int isSuspect = list[i] & isDoubtful;
            list[count] = from + i;
            count += isSuspect;
            lastKey = key;
            lastWord = word;
        }
        return count;
    }
}
