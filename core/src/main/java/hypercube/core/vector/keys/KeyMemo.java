package hypercube.core.vector.keys;

import hypercube.core.layout.PackedColumn;
import hypercube.core.tile.WordColumn;
import hypercube.core.vector.BatchColumn;
import hypercube.core.vector.ColumnSource;
import hypercube.core.vector.RowBatch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Remembers the numbers of keys that have few possible values, so that they are neither decoded nor hashed again. Each
 * column of a key gives a digit: its entry in a shard's column, its row in a small table, or its distance from the least
 * word so far. The digits together index an array.
 */
public final class KeyMemo {
    /** What an operator may hold without reserving it. */
    private static final int MOST_PLACES = 1 << 17;

    private static final int ROWS_WORTH_A_PLACE = 2;
    private static final int BATCHES_BETWEEN_TRIES = 16;

    /** Finds the numbers of some keys the slow way. A key must get the same number every time. */
    public interface Numbering {
        void number(WordColumn[] keys, int count, int[] numbers);
    }

    /** @param source null if the digit is a word's distance from the least, plus 1, and 0 for a null */
    private record Digit(ColumnSource source, long least, int base) {}

    private final KeyColumns keys;
    private final Numbering numbering;
    private final Digit[] ranges;

    /** Each place holds 2 more than the key's number, or 0 while that is not known. */
    private final Map<List<Digit>, int[]> memos = new HashMap<>();

    private int places;
    private long unpaidRows;
    private int batchesToSkip;

    public KeyMemo(KeyColumns keys, Numbering numbering) {
        this.keys = keys;
        this.numbering = new KeyRuns(numbering);
        this.ranges = new Digit[keys.columns().length];
    }

    /** Writes the number of each row's key, which is at least -1. */
    public void number(RowBatch batch, int[] numbers) {
        unpaidRows += batch.size();
        List<Digit> digits = batchesToSkip-- > 0 ? null : digitsOf(batch);
        int[] memo = digits == null ? null : memoFor(digits);
        if (memo == null) {
            numbering.number(keys.values(batch), batch.size(), numbers);
            return;
        }
        int[] codes = new int[batch.size()];
        for (int key = 0; key < digits.size(); key++) {
            append(digits.get(key), batch.columns().get(keys.columns()[key]), codes);
        }
        int least = 0;
        for (int row = 0; row < codes.length; row++) {
            numbers[row] = memo[codes[row]] - 2;
            least |= numbers[row] + 1;
        }
        if (least < 0) {
            learn(batch, codes, memo, numbers);
        }
    }

    private void learn(RowBatch batch, int[] codes, int[] memo, int[] numbers) {
        int[] unknown = new int[codes.length];
        int count = 0;
        for (int row = 0; row < codes.length; row++) {
            unknown[count] = row;
            count += numbers[row] + 1 >>> 31;
        }
        int[] found = new int[count];
        numbering.number(keys.values(batch.take(unknown, count)), count, found);
        for (int i = 0; i < count; i++) {
            numbers[unknown[i]] = found[i];
            memo[codes[unknown[i]]] = found[i] + 2;
        }
    }

    /** Null if the key may have too many values. */
    private List<Digit> digitsOf(RowBatch batch) {
        var digits = new ArrayList<Digit>(ranges.length);
        long product = 1;
        for (int key = 0; key < ranges.length; key++) {
            Digit digit = digitOf(batch.columns().get(keys.columns()[key]), key);
            product = digit == null ? Long.MAX_VALUE : product * digit.base();
            if (product > MOST_PLACES) {
                batchesToSkip = BATCHES_BETWEEN_TRIES;
                return null;
            }
            digits.add(digit);
        }
        batchesToSkip = 0;
        return digits;
    }

    private Digit digitOf(BatchColumn column, int key) {
        if (column.source() instanceof PackedColumn packed) {
            return new Digit(packed, 0, packed.entries());
        }
        if (column.source() instanceof ColumnSource.Flat table
                && column.rows() != null
                && table.values().heap() != null) {
            return new Digit(table, 0, table.values().words().length);
        }
        ranges[key] = column.values().heap() == null ? rangeWith(ranges[key], column.values()) : null;
        return ranges[key];
    }

    /** A range grows by a quarter more than it must, so that a rising value does not begin a new array at each step. */
    private static Digit rangeWith(Digit known, WordColumn values) {
        long least = known == null ? Long.MAX_VALUE : known.least();
        long most = known == null ? Long.MIN_VALUE : known.least() + known.base() - 2;
        long[] words = values.words();
        for (int row = 0; row < words.length; row++) {
            if ((words[row] < least || words[row] > most) && !values.isNull(row)) {
                least = Math.min(least, words[row]);
                most = Math.max(most, words[row]);
            }
        }
        if (least > most) {
            return new Digit(null, 0, 2);
        }
        if (most - least < 0 || most - least > MOST_PLACES || most > Long.MAX_VALUE - MOST_PLACES) {
            return null;
        }
        int base = (int) (most - least) + 2;
        return known != null && base == known.base() ? known : new Digit(null, least, base + base / 4);
    }

    /** A new array is made only once enough rows have come since the last, whose sources may never come again. */
    private int[] memoFor(List<Digit> digits) {
        int[] memo = memos.get(digits);
        if (memo != null) {
            return memo;
        }
        int length = 1;
        for (Digit digit : digits) {
            length *= digit.base();
        }
        if (unpaidRows < (long) ROWS_WORTH_A_PLACE * Math.max(length, RowBatch.MOST_ROWS * 2)) {
            return null;
        }
        if (places + length > MOST_PLACES || memos.size() == BATCHES_BETWEEN_TRIES) {
            memos.clear();
            places = 0;
        }
        unpaidRows = 0;
        places += length;
        memo = new int[length];
        memos.put(digits, memo);
        return memo;
    }

    private static void append(Digit digit, BatchColumn column, int[] codes) {
        int base = digit.base();
        int[] rows = column.rows();
        if (digit.source() instanceof PackedColumn packed) {
            packed.appendEntries(rows, codes.length, codes);
        } else if (digit.source() != null) {
            for (int row = 0; row < codes.length; row++) {
                codes[row] = codes[row] * base + rows[row];
            }
        } else {
            long[] words = column.values().words();
            boolean[] nulls = column.values().nulls();
            for (int row = 0; row < codes.length; row++) {
                codes[row] =
                        codes[row] * base + (nulls != null && nulls[row] ? 0 : (int) (words[row] - digit.least()) + 1);
            }
        }
    }
}
