package hypercube.core.vector.aggregate;

import hypercube.core.tile.WordColumn;
import hypercube.core.vector.keys.Int128;
import hypercube.core.vector.spill.ColumnBuffer;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Numbered sums of any size. Each is a word, and two once any sum of decimals has outgrown one. The few that outgrow
 * their words have a carry beside them.
 */
public final class ExactTotals {
    private static final int CARRY_BYTES = 128;
    private static final int DIGITS_IN_A_WORD = 18;

    private final Map<Integer, BigInteger> carries = new HashMap<>();
    private final SumRange range;

    /** The greatest magnitude that the range is sure to hold, among those of words. */
    private final long greatestWord;

    /** The least magnitude that a sum of decimals may not have. */
    private final Int128 limit = new Int128().set(1);

    private final Int128 sum = new Int128();
    private final Int128 term = new Int128();
    private final byte[] bytes = new byte[Int128.BYTES];
    private long[] words = {};

    /** Null while every sum is one word. */
    private long[] highs;

    public ExactTotals(SumRange range) {
        this.range = range;
        this.greatestWord = range instanceof SumRange.Digits digits && digits.precision() <= DIGITS_IN_A_WORD
                ? BigInteger.TEN.pow(digits.precision()).longValueExact() - 1
                : Long.MAX_VALUE;
        if (range instanceof SumRange.Digits digits) {
            limit.shift(digits.precision());
        }
    }

    public void grow(int capacity) {
        words = Arrays.copyOf(words, capacity);
        highs = highs == null ? null : Arrays.copyOf(highs, capacity);
    }

    public void clear(int total) {
        words[total] = 0;
        if (highs != null) {
            highs[total] = 0;
        }
        if (!carries.isEmpty()) {
            carries.remove(total);
        }
    }

    /** A null counts as 0. */
    public void add(int total, WordColumn values, int row) {
        if (values.heap() != null || !addedAsWord(total, values.words()[row])) {
            add(total, term.read(values, row));
        }
    }

    /** Adds each of the first {@code count} values to the total with its number. */
    void addAll(int[] totals, WordColumn values, int count) {
        long[] sums = words;
        long[] terms = values.words();
        int row = 0;
        for (int end = values.heap() == null && highs == null ? count : 0; row < end; row++) {
            long before = sums[totals[row]];
            long after = before + terms[row];
            if (((before ^ after) & (terms[row] ^ after)) < 0) {
                break;
            }
            sums[totals[row]] = after;
        }
        for (; row < count; row++) {
            add(totals[row], values, row);
        }
    }

    /** A null counts as 0. */
    public void subtract(int total, WordColumn values, int row) {
        term.read(values, row).negate();
        if (!term.fitsWord() || !addedAsWord(total, term.low())) {
            add(total, term);
        }
    }

    /** Appends the sum, or whatever its range makes of it. */
    public void write(int total, ColumnBuffer results) {
        if (isPlain(total)) {
            results.addWord(words[total]);
            return;
        }
        load(total);
        boolean fits = !hasCarried(total) || sum.set(carries.get(total).add(sum.toBigInteger()));
        if (range instanceof SumRange.Digits && !(fits && sum.isWithin(limit))) {
            results.addNull();
        } else if (sum.fitsWord()) {
            results.addWord(sum.low());
        } else if (range instanceof SumRange.Word word) {
            word.overflowed();
            results.addWord(sum.low());
        } else {
            results.addBytes(bytes, 0, sum.write(bytes, 0));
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

    /** Whether the sum has outgrown its words at any time, even if it fits them again. A sum of integers has one word. */
    boolean hasCarried(int total) {
        return !carries.isEmpty() && carries.containsKey(total);
    }

    long carryBytes() {
        return (long) CARRY_BYTES * carries.size() + (highs == null ? 0 : (long) Long.BYTES * highs.length);
    }

    private boolean isPlain(int total) {
        return !hasCarried(total)
                && (highs == null || highs[total] == words[total] >> 63)
                && words[total] <= greatestWord
                && words[total] >= -greatestWord;
    }

    private boolean addedAsWord(int total, long value) {
        long before = words[total];
        long after = before + value;
        boolean fits = highs == null && ((before ^ after) & (value ^ after)) >= 0;
        words[total] = fits ? after : before;
        return fits;
    }

    private void add(int total, Int128 value) {
        if (highs == null && range instanceof SumRange.Digits) {
            highs = Arrays.stream(words).map(word -> word >> 63).toArray();
        }
        if (!load(total).add(value) || highs == null && !sum.fitsWord()) {
            carries.merge(total, load(total).toBigInteger().add(value.toBigInteger()), BigInteger::add);
            sum.set(0);
        }
        words[total] = sum.low();
        if (highs != null) {
            highs[total] = sum.high();
        }
    }

    private Int128 load(int total) {
        return highs == null ? sum.set(words[total]) : sum.set(highs[total], words[total]);
    }
}
