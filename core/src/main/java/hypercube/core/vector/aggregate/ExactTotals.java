package hypercube.core.vector.aggregate;

import hypercube.core.tile.WordColumn;
import hypercube.core.vector.keys.ValueOrder;
import hypercube.core.vector.spill.ColumnBuffer;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** Numbered sums of any size. Each is a word, and for the few that outgrow it, a carry beside the word. */
public final class ExactTotals {
    private static final int CARRY_BYTES = 128;
    private static final int DIGITS_IN_A_WORD = 18;

    private final Map<Integer, BigInteger> carries = new HashMap<>();
    private final SumRange range;

    /** The greatest magnitude that the range is sure to hold, among those of words. */
    private final long greatestWord;

    private long[] words = {};

    public ExactTotals(SumRange range) {
        this.range = range;
        this.greatestWord = range instanceof SumRange.Digits digits && digits.precision() <= DIGITS_IN_A_WORD
                ? BigInteger.TEN.pow(digits.precision()).longValueExact() - 1
                : Long.MAX_VALUE;
    }

    public void grow(int capacity) {
        words = Arrays.copyOf(words, capacity);
    }

    public void clear(int total) {
        words[total] = 0;
        if (!carries.isEmpty()) {
            carries.remove(total);
        }
    }

    /** A null counts as 0. */
    public void add(int total, WordColumn values, int row) {
        if (values.heap() == null) {
            add(total, values.words()[row]);
        } else if (!values.isNull(row)) {
            carry(total, ValueOrder.unscaled(values, row));
        }
    }

    /** A null counts as 0. */
    public void subtract(int total, WordColumn values, int row) {
        if (values.heap() == null && values.words()[row] != Long.MIN_VALUE) {
            add(total, -values.words()[row]);
        } else if (!values.isNull(row)) {
            carry(total, ValueOrder.unscaled(values, row).negate());
        }
    }

    /** Appends the sum, or whatever its range makes of it. */
    public void write(int total, ColumnBuffer results) {
        if (isPlain(total)) {
            results.addWord(words[total]);
            return;
        }
        BigInteger sum = carries.getOrDefault(total, BigInteger.ZERO).add(BigInteger.valueOf(words[total]));
        if (range instanceof SumRange.Digits digits
                && sum.abs().compareTo(BigInteger.TEN.pow(digits.precision())) >= 0) {
            results.addNull();
        } else if (sum.bitLength() < Long.SIZE) {
            results.addWord(sum.longValue());
        } else if (range instanceof SumRange.Word word) {
            word.overflowed();
            results.addWord(sum.longValue());
        } else {
            byte[] bytes = sum.toByteArray();
            results.addBytes(bytes, 0, bytes.length);
        }
    }

    /** These sums, or null unless each is a word that is within the range. */
    long[] plainWords(int first, int count) {
        boolean plain = true;
        for (int total = first; total < first + count; total++) {
            plain &= isPlain(total);
        }
        return plain ? Arrays.copyOfRange(words, first, first + count) : null;
    }

    /** Whether the sum has outgrown a word at any time, even if it fits one again. */
    boolean hasCarried(int total) {
        return !carries.isEmpty() && carries.containsKey(total);
    }

    long carryBytes() {
        return (long) CARRY_BYTES * carries.size();
    }

    private boolean isPlain(int total) {
        return !hasCarried(total) && words[total] <= greatestWord && words[total] >= -greatestWord;
    }

    private void add(int total, long value) {
        long before = words[total];
        long sum = before + value;
        if (((before ^ sum) & (value ^ sum)) < 0) {
            carry(total, BigInteger.valueOf(before));
            sum = value;
        }
        words[total] = sum;
    }

    private void carry(int total, BigInteger value) {
        carries.merge(total, value, BigInteger::add);
    }
}
