package hypercube.core.vector.keys;

import hypercube.core.tile.RangeFilter;
import hypercube.core.tile.ShortStrings;
import hypercube.core.tile.WordColumn;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.ValueKind;
import hypercube.core.vector.spill.RowBuffer;
import java.security.SecureRandom;
import java.util.List;

/**
 * Numbers distinct keys from 0, in the order in which they first come. A null is a value like any other here, so a
 * join leaves such rows out itself. Its holder reserves {@link #bytesAfter} before each batch.
 *
 * <p>A slot holds the high bits of a key's hash above its number. A batch is first placed by those bits alone, and
 * then its keys are compared a column at a time, so that the cache misses of each step overlap. In the rare batch in
 * which two different keys agree in those bits, the work is done again a row at a time.
 */
public final class KeyTable {
    /** What {@link #find} gives for a key that is not there. */
    public static final int ABSENT = -1;

    /** Nobody can prepare keys that collide under a seed that they cannot know. Only speed depends on it. */
    private static final long SEED = new SecureRandom().nextLong();

    private static final int MOST_KEYS = 1 << 28;
    private static final int CACHED_SLOTS = 1 << 15;

    private final List<ValueKind> kinds;
    private final RowBuffer keys;
    private final long keptHashBits;
    private long[] slots = new long[16];

    /** In place of the slots: 1 more than each key's number, by its distance from the least. The last place is 0. */
    private int[] byDistance;

    private long leastWord;
    private int numberOfNull = ABSENT;

    public KeyTable(List<ValueKind> kinds) {
        this(kinds, -1L);
    }

    /** With few bits of each hash kept, collisions are common enough to test. */
    KeyTable(List<ValueKind> kinds, long keptHashBits) {
        if (kinds.contains(ValueKind.OPAQUE)) {
            throw new IllegalArgumentException("An opaque value can be no key: " + kinds);
        }
        this.kinds = kinds;
        this.keys = new RowBuffer(kinds);
        this.keptHashBits = keptHashBits;
    }

    public int size() {
        return keys.size();
    }

    /** The keys by their numbers. Only the table may add to them. */
    public RowBuffer keys() {
        return keys;
    }

    public long bytes() {
        return bytesAfter(0);
    }

    /** About how much memory it takes once so many more keys are in. */
    public long bytesAfter(int moreKeys) {
        return (long) slotsFor(size() + moreKeys) * Long.BYTES + keys.bytesAfter(moreKeys);
    }

    /** Whether its holder must spill, however much memory there is. */
    public boolean isFull() {
        return size() >= MOST_KEYS - RowBatch.MOST_ROWS || keys.isFull();
    }

    /** Writes the number of each of the first {@code count} rows' keys, and gives new keys the next numbers. */
    public void insert(WordColumn[] columns, int count, int[] numbers) {
        makeRoom(count);
        long[] hashes = hash(columns, count, numbers);
        int[] newRows = new int[count];
        int newCount = claimSlots(hashes, numbers, newRows);
        RowBatch batch = RowBatch.of(count, columns);
        if (newCount == count || allMatch(columns, count, numbers, newCount == 0 ? null : newRows)) {
            keys.addPicked(batch, newRows, newCount);
            return;
        }
        for (int i = newCount - 1; i >= 0; i--) {
            slots[slotOfHash(hashes[newRows[i]], firstSlot(hashes[newRows[i]]))] = 0;
        }
        for (int row = 0; row < count; row++) {
            int slot = slotOfKey(hashes[row], columns, row);
            if (slots[slot] == 0) {
                slots[slot] = entry(hashes[row], size());
                keys.addRow(batch, row);
            }
            numbers[row] = numberAt(slot);
        }
    }

    /** Writes the number of each row's key, or {@link #ABSENT}. While nothing is inserted, any thread may call it. */
    public void find(WordColumn[] columns, int count, int[] numbers) {
        if (byDistance != null) {
            findByDistance(columns[0], count, numbers);
            return;
        }
        long[] hashes = hash(columns, count, numbers);
        for (int row = 0; row < count; row++) {
            numbers[row] = numberAt(slotOfHash(hashes[row], firstSlot(hashes[row])));
        }
        if (!allMatch(columns, count, numbers, null)) {
            for (int row = 0; row < count; row++) {
                numbers[row] = numberAt(slotOfKey(hashes[row], columns, row));
            }
        }
    }

    /** Nothing may be inserted afterwards. Keys of one word that lie close together are then found without hashing. */
    public void seal() {
        if (byDistance != null || !kinds.equals(List.of(ValueKind.EXACT))) {
            return;
        }
        WordColumn stored = keys.column(0).view();
        long least = Long.MAX_VALUE;
        long most = Long.MIN_VALUE;
        for (int key = 0; key < size(); key++) {
            if (!stored.isNull(key)) {
                least = Math.min(least, stored.words()[key]);
                most = Math.max(most, stored.words()[key]);
            }
        }
        if (least > most || Long.compareUnsigned(most - least, 2L * slots.length) >= 0) {
            return;
        }
        slots = new long[0];
        leastWord = least;
        byDistance = new int[(int) (most - least) + 2];
        for (int key = 0; key < size(); key++) {
            if (stored.isNull(key)) {
                numberOfNull = key;
            } else {
                byDistance[(int) (stored.words()[key] - least)] = key + 1;
            }
        }
    }

    /** Lets so many more keys in without growing again. */
    public void makeRoom(int moreKeys) {
        long[] old = slots;
        int length = slotsFor(size() + moreKeys);
        if (length == old.length) {
            return;
        }
        slots = new long[length];
        int used = 0;
        for (long entry : old) {
            old[used] = entry;
            used += (int) ((entry | -entry) >>> 63);
        }
        for (int i = 0; i < used; i++) {
            int slot = firstSlot(old[i]);
            while (slots[slot] != 0) {
                slot = slot + 1 & length - 1;
            }
            slots[slot] = entry(old[i], ((int) old[i] & old.length - 1) - 1);
        }
    }

    private void findByDistance(WordColumn column, int count, int[] numbers) {
        long[] words = column.words();
        int outside = byDistance.length - 1;
        for (int row = 0; row < count; row++) {
            long distance = words[row] - leastWord;
            long place = distance ^ (distance ^ outside) & -RangeFilter.exceeds(distance, outside);
            numbers[row] = byDistance[(int) place] - 1;
        }
        for (int row = 0; column.nulls() != null && row < count; row++) {
            numbers[row] = column.nulls()[row] ? numberOfNull : numbers[row];
        }
    }

    /** At most half the slots are used. A table that fits the cache grows by more, since it is cheap to clear. */
    private int slotsFor(int keyCount) {
        int needed = Integer.highestOneBit(Math.max(1, Math.min(keyCount, MOST_KEYS) - 1)) * 4;
        if (needed <= slots.length) {
            return slots.length;
        }
        return needed < CACHED_SLOTS ? 2 * needed : needed;
    }

    /** Also brings each row's first slot into the cache. Storing it keeps the compiler from dropping the load. */
    private long[] hash(WordColumn[] columns, int count, int[] scratch) {
        long[] hashes = KeyHasher.hash(kinds, columns, count, SEED);
        for (int row = 0; keptHashBits != -1L && row < count; row++) {
            hashes[row] &= keptHashBits;
        }
        for (int row = 0; slots.length > CACHED_SLOTS && row < count; row++) {
            scratch[row] = (int) slots[firstSlot(hashes[row])];
        }
        return hashes;
    }

    /** Numbers the rows by their hashes alone. Lists those that take an empty slot, and returns how many they are. */
    private int claimSlots(long[] hashes, int[] numbers, int[] newRows) {
        int known = size();
        int newCount = 0;
        for (int row = 0; row < hashes.length; row++) {
            int slot = slotOfHash(hashes[row], firstSlot(hashes[row]));
            if (slots[slot] == 0) {
                slots[slot] = entry(hashes[row], known + newCount);
                newRows[newCount++] = row;
            }
            numbers[row] = numberAt(slot);
        }
        return newCount;
    }

    /** Whether each row has the key of its number. A key that is new in this batch is still among the batch's rows. */
    private boolean allMatch(WordColumn[] columns, int count, int[] numbers, int[] newRows) {
        int known = size();
        int[] rows = new int[count];
        int[] others = new int[count];
        int pairs = 0;
        for (int row = 0; known > 0 && row < count; row++) {
            rows[pairs] = row;
            others[pairs] = numbers[row];
            pairs += (~numbers[row] & numbers[row] - known) >>> 31;
        }
        boolean match = true;
        for (int key = 0; match && key < columns.length; key++) {
            match = areEqual(
                    kinds.get(key), columns[key], rows, keys.column(key).view(), others, pairs);
        }
        pairs = 0;
        for (int row = 0; newRows != null && row < count; row++) {
            int first = newRows[Math.max(0, numbers[row] - known)];
            rows[pairs] = row;
            others[pairs] = first;
            pairs += (~(numbers[row] - known) & first - row) >>> 31;
        }
        for (int key = 0; match && key < columns.length; key++) {
            match = areEqual(kinds.get(key), columns[key], rows, columns[key], others, pairs);
        }
        return match;
    }

    /** Whether each of the first {@code count} of these rows has the value of its row among the others. */
    private static boolean areEqual(
            ValueKind kind, WordColumn column, int[] rows, WordColumn other, int[] others, int count) {
        boolean match = true;
        if (ValueOrder.areWords(kind, column) && ValueOrder.areWords(kind, other)) {
            match = wordsMatch(column.words(), rows, other.words(), others, count);
        } else if (kind == ValueKind.BYTES) {
            match = stringsMatch(column, rows, other, others, count);
        } else {
            for (int i = 0; i < count; i++) {
                match &= ValueOrder.equal(kind, column, rows[i], other, others[i]);
            }
        }
        return match && nullsMatch(column, rows, other, others, count);
    }

    private static boolean wordsMatch(long[] words, int[] rows, long[] otherWords, int[] others, int count) {
        long differences = 0;
        for (int i = 0; i < count; i++) {
            differences |= words[rows[i]] ^ otherWords[others[i]];
        }
        return differences == 0;
    }

    /** The other strings are located, and then touched, in loops so short that their cache misses overlap. */
    private static boolean stringsMatch(WordColumn column, int[] rows, WordColumn other, int[] others, int count) {
        long[] locations = new long[count];
        long[] otherWords = other.words();
        for (int i = 0; i < count; i++) {
            locations[i] = otherWords[others[i]];
        }
        long[] words = column.words();
        byte[] heap = column.heap();
        byte[] otherHeap = other.heap();
        if (otherHeap != null && otherHeap != heap) {
            ShortStrings.prefetch(new WordColumn(locations, null, otherHeap), count, new long[count], 0);
        }
        boolean match = true;
        for (int i = 0; i < count; i++) {
            long location = words[rows[i]];
            match &= heap == otherHeap && location == locations[i]
                    || ShortStrings.equal(heap, location, otherHeap, locations[i]);
        }
        return match;
    }

    /** Given that the words or the bytes match. Only the word 0 or an empty string can have passed for a null. */
    private static boolean nullsMatch(WordColumn column, int[] rows, WordColumn other, int[] others, int count) {
        long[] words = column.words();
        boolean match = true;
        for (int i = column.nulls() == null && other.nulls() == null ? count : 0; i < count; i++) {
            if ((int) words[rows[i]] == 0) {
                match &= column.isNull(rows[i]) == other.isNull(others[i]);
            }
        }
        return match;
    }

    /** The slot that has this row's key, or the empty one where it belongs. */
    private int slotOfKey(long hash, WordColumn[] columns, int row) {
        int slot = slotOfHash(hash, firstSlot(hash));
        while (slots[slot] != 0 && !hasKey(numberAt(slot), columns, row)) {
            slot = slotOfHash(hash, slot + 1 & slots.length - 1);
        }
        return slot;
    }

    private boolean hasKey(int number, WordColumn[] columns, int row) {
        boolean match = true;
        for (int key = 0; match && key < columns.length; key++) {
            match = ValueOrder.equal(
                    kinds.get(key), columns[key], row, keys.column(key).view(), number);
        }
        return match;
    }

    /** The first slot from this one on that is empty, or has the hash's high bits. */
    private int slotOfHash(long hash, int from) {
        int slot = from;
        long highBits = -(long) slots.length;
        while (((slots[slot] ^ hash) & highBits) != 0 && slots[slot] != 0) {
            slot = slot + 1 & slots.length - 1;
        }
        return slot;
    }

    private int firstSlot(long hash) {
        return (int) (hash >>> Long.numberOfLeadingZeros(slots.length - 1));
    }

    private long entry(long hash, int number) {
        return hash & -(long) slots.length | number + 1;
    }

    private int numberAt(int slot) {
        return ((int) slots[slot] & slots.length - 1) - 1;
    }
}
