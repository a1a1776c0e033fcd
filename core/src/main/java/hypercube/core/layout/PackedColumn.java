package hypercube.core.layout;

import hypercube.core.layout.PackedWords.CodeRange;
import hypercube.core.tile.RangeFilter;
import hypercube.core.tile.RowSets;
import hypercube.core.tile.WordColumn;
import hypercube.core.tile.WordHash;
import hypercube.core.vector.ColumnSource;
import java.io.Serializable;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * A shard's column, compressed in ways that still let any row be read in constant time.
 *
 * <p>Its words are bit-packed. If they come in long runs, as the key does and whatever depends on the key, there is one
 * for each run. A column of strings has words that are numbers in a dictionary, unless its strings are nearly all
 * distinct. It then has no words, and a string for each row.
 *
 * <p>Rows that have the same <i>entry</i> have the same value, so a filter need be evaluated only once for each entry.
 * The entries are the runs or the words' codes, whichever are fewer, and then one for null.
 */
public final class PackedColumn implements ColumnSource, Serializable {
    private static final long serialVersionUID = 1;

    /** With fewer of 64 rows left than this, a filter visits only those. */
    private static final int SPARSE_ROWS = 24;

    private static final long ROW_FACTOR = 0x9E3779B97F4A7C15L;

    /** A bitmap. Like the next three, it is null if the column has none. */
    private final StoredBytes nulls;

    private final RunIndex runs;
    private final PackedWords words;
    private final PackedStrings strings;
    private final ColumnExtremes extremes;

    PackedColumn(StoredBytes nulls, RunIndex runs, PackedWords words, PackedStrings strings, ColumnExtremes extremes) {
        this.nulls = nulls;
        this.runs = runs;
        this.words = words;
        this.strings = strings;
        this.extremes = extremes;
    }

    /** These values, in their order. */
    public static PackedColumn of(WordColumn values) {
        return new ColumnEncoder(values.words().length).encode(values);
    }

    /** Moves those of the first {@code count} rows that pass to the front, and returns how many they are. */
    public int keep(RangeFilter range, int[] rows, int count) {
        int present = nulls == null ? count : keepPresent(rows, count);
        CodeRange passing = codesIn(range);
        if (passing == null || hasAllCodes(passing)) {
            return passing == null ? 0 : present;
        }
        int kept = 0;
        for (int i = 0; i < present; i++) {
            int row = rows[i];
            rows[kept] = row;
            kept += (int) (1 - passing.excludes(code(row)));
        }
        return kept;
    }

    /** Writes the places among these rows of those whose words are in the range, and returns how many they are. */
    public int select(long low, long high, int[] rows, int[] places) {
        CodeRange passing = words.codesBetween(low, high);
        if (passing == null) {
            return 0;
        }
        int kept = 0;
        for (int i = 0; i < rows.length; i++) {
            int row = rows[i];
            places[kept] = i;
            kept += 1 - ((int) passing.excludes(code(row)) | (isNull(row) ? 1 : 0));
        }
        return kept;
    }

    /** Clears the bits of the rows that do not pass. */
    public void keep(RangeFilter range, long[] bits) {
        CodeRange passing = codesIn(range);
        if (passing == null) {
            Arrays.fill(bits, 0);
            return;
        }
        for (int at = 0; nulls != null && at < bits.length; at++) {
            bits[at] &= ~nulls.word(at * Long.BYTES);
        }
        for (int at = hasAllCodes(passing) ? bits.length : 0; at < bits.length; at++) {
            bits[at] &= ~excluded(passing, at * Long.SIZE, bits[at]);
        }
    }

    /** As {@link #word} for each of the first {@code count} rows. */
    public void words(int[] rows, int count, long[] gathered) {
        wordsOf(rows, 0, count, gathered);
    }

    /**
     * The numbers that the rows stand for, with NaN for a null. Returns whether the column has any nulls.
     *
     * @param gathered is overwritten with their words
     */
    public boolean values(int[] rows, int count, boolean floating, long[] gathered, double[] values) {
        words(rows, count, gathered);
        if (floating) {
            for (int i = 0; i < count; i++) {
                values[i] = Double.longBitsToDouble(gathered[i]);
            }
        } else {
            for (int i = 0; i < count; i++) {
                values[i] = gathered[i];
            }
        }
        for (int i = 0; i < count && nulls != null; i++) {
            values[i] = isNull(rows[i]) ? Double.NaN : values[i];
        }
        return nulls != null;
    }

    /** The result may outlive the layout. Its strings are not copied unless they are in a file. */
    @Override
    public WordColumn gather(int[] rows, int from, int count) {
        long[] gathered = wordsOf(rows, from, count);
        boolean[] missing = gatherNulls(rows, from, count);
        return strings == null
                ? columnOf(gathered, missing)
                : new WordColumn(gathered, missing, strings.share(gathered, missing));
    }

    /** The same with a heap that is no larger than its strings. */
    WordColumn copy(int[] rows, int from, int count) {
        return columnOf(wordsOf(rows, from, count), gatherNulls(rows, from, count));
    }

    /** Which of these rows are null, or null if the column has no nulls. */
    public boolean[] gatherNulls(int[] rows, int from, int count) {
        boolean[] missing = nulls == null ? null : new boolean[count];
        for (int i = 0; i < count && nulls != null; i++) {
            missing[i] = isNull(rows[from + i]);
        }
        return missing;
    }

    /** For a column that holds no strings. A null has the least of the shard's words. */
    public long word(int row) {
        return words.decode(code(row));
    }

    boolean hasStrings() {
        return strings != null;
    }

    /** For a column that holds strings. */
    int stringLength(int row) {
        return isNull(row) ? 0 : strings.length(words == null ? row : (int) word(row));
    }

    /** The words of a {@link ParcelSource} number so many strings. */
    int stringCount() {
        return strings == null ? 0 : strings.count();
    }

    int stringHeapBytes() {
        return strings == null ? 0 : strings.heap().length();
    }

    /** Whether every row has a string, and all are equally long. */
    boolean hasOneLength() {
        return strings != null && nulls == null && strings.areEquallyLong();
    }

    int longestString() {
        return strings == null ? 0 : strings.longest();
    }

    public boolean hasNulls() {
        return nulls != null;
    }

    public boolean isNull(int row) {
        return nulls != null && (nulls.word((row >>> 6) * Long.BYTES) >>> row & 1) != 0;
    }

    /** How many entries it has, or {@link Integer#MAX_VALUE} if there are too many to number. */
    public int entries() {
        if (words == null || !hasRunsAsEntries() && words.bits() >= Integer.SIZE - 1) {
            return Integer.MAX_VALUE;
        }
        return (hasRunsAsEntries() ? words.size() : (int) words.lastCode() + 1) + (nulls == null ? 0 : 1);
    }

    /** Appends each row's entry to its number, as one more digit whose base is {@link #entries}. */
    public void appendEntries(int[] rows, int count, int[] numbers) {
        int base = entries();
        boolean byRun = hasRunsAsEntries();
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            numbers[i] = numbers[i] * base + (isNull(row) ? base - 1 : byRun ? runs.runOf(row) : (int) code(row));
        }
    }

    /** Clears the bits of the rows whose entry is not in the set. */
    public void keepEntries(long[] entries, long[] bits) {
        boolean keepsNulls = nulls != null && RowSets.has(entries, entries() - 1);
        boolean byRun = hasRunsAsEntries();
        for (int at = 0, first = 0; at < bits.length; at++, first += Long.SIZE) {
            long missing = nulls == null ? 0 : nulls.word(at * Long.BYTES);
            long passing = 0;
            if (isWorthReadingAll(bits[at])) {
                passing = words.among(entries, first, Long.SIZE - Long.numberOfLeadingZeros(bits[at]));
            } else {
                for (long left = bits[at]; left != 0; left &= left - 1) {
                    int row = first + Long.numberOfTrailingZeros(left);
                    int entry = byRun ? runs.runOf(row) : (int) code(row);
                    passing |= (entries[entry >>> 6] >>> entry & 1) << row;
                }
            }
            bits[at] &= keepsNulls ? passing | missing : passing & ~missing;
        }
    }

    /** The values of these entries. Some may be those of no row, though they lie between values that are. */
    public WordColumn entryValues(int[] entries) {
        long[] values = new long[entries.length];
        boolean[] missing = nulls == null ? null : new boolean[entries.length];
        int ofNull = nulls == null ? -1 : entries() - 1;
        boolean byRun = hasRunsAsEntries();
        for (int i = 0; i < entries.length; i++) {
            if (entries[i] == ofNull) {
                missing[i] = true;
            } else {
                values[i] = byRun ? words.get(entries[i]) : words.decode(entries[i]);
            }
        }
        return columnOf(values, missing);
    }

    ParcelSource asSource() {
        return new ParcelSource() {
            @Override
            public boolean[] read(int[] rows, int from, int count, long[] to) {
                wordsOf(rows, from, count, to);
                return gatherNulls(rows, from, count);
            }

            @Override
            public boolean hasStrings() {
                return strings != null;
            }

            @Override
            public int fewStrings() {
                return words != null && words.lastCode() < MOST_ENTRIES ? (int) words.lastCode() + 1 : 0;
            }

            @Override
            public long locate(long word) {
                return strings.locate((int) word);
            }

            @Override
            public StoredBytes heap() {
                return strings.heap();
            }
        };
    }

    ColumnExtremes extremes() {
        return extremes;
    }

    /**
     * Of the values of all its rows, on the heap. Equal words are always packed alike. Strings are hashed, since their numbers
     * depend on the order in which they arrived.
     */
    long checksum(int rows) {
        if (strings == null) {
            return arrays().mapToLong(StoredBytes::checksum).sum() + WordHash.route(words.decode(0)) + words.decode(1);
        }
        long[] listed = new long[words == null ? 0 : strings.count()];
        Arrays.setAll(listed, strings::digest);
        long sum = 0;
        for (int row = 0; row < rows; row++) {
            long digest = isNull(row) ? 1 : words == null ? strings.digest(row) : listed[(int) word(row)];
            sum = sum * ROW_FACTOR + digest;
        }
        return sum;
    }

    Stream<StoredBytes> arrays() {
        var own = Stream.of(nulls, runs == null ? null : runs.bytes(), words == null ? null : words.bytes());
        return Stream.concat(own.filter(Objects::nonNull), strings == null ? Stream.empty() : strings.arrays());
    }

    /** The rows' words, or the numbers of their strings. */
    private long[] wordsOf(int[] rows, int from, int count) {
        return wordsOf(rows, from, count, new long[count]);
    }

    private long[] wordsOf(int[] rows, int from, int count, long[] gathered) {
        if (words != null && runs == null) {
            words.gather(rows, from, count, gathered);
            return gathered;
        }
        for (int i = 0; i < count; i++) {
            gathered[i] = words == null ? rows[from + i] : word(rows[from + i]);
        }
        return gathered;
    }

    private long code(int row) {
        return words.code(runs == null ? row : runs.runOf(row));
    }

    private boolean hasRunsAsEntries() {
        return runs != null && Long.compareUnsigned(words.size(), words.lastCode()) < 0;
    }

    /** Null if no value passes. Of strings, a range asks only that they are not null. */
    private CodeRange codesIn(RangeFilter range) {
        return strings != null ? new CodeRange(0, -1) : words.codesBetween(range.low(), range.high());
    }

    private boolean hasAllCodes(CodeRange codes) {
        return strings != null || codes.span() == words.lastCode();
    }

    /** A bit for each of the 64 rows from {@code first} on that is a candidate and does not pass, and perhaps for others. */
    private long excluded(CodeRange passing, int first, long candidates) {
        if (isWorthReadingAll(candidates)) {
            return words.outside(passing, first, Long.SIZE - Long.numberOfLeadingZeros(candidates));
        }
        long excluded = 0;
        for (long left = candidates; left != 0; left &= left - 1) {
            int i = Long.numberOfTrailingZeros(left);
            excluded |= passing.excludes(code(first + i)) << i;
        }
        return excluded;
    }

    private boolean isWorthReadingAll(long candidates) {
        return runs == null && Long.bitCount(candidates) >= SPARSE_ROWS;
    }

    private int keepPresent(int[] rows, int count) {
        int kept = 0;
        for (int i = 0; i < count; i++) {
            rows[kept] = rows[i];
            kept += isNull(rows[i]) ? 0 : 1;
        }
        return kept;
    }

    /** @param values words, or the numbers of strings */
    private WordColumn columnOf(long[] values, boolean[] missing) {
        if (strings != null) {
            return new WordColumn(values, missing, strings.extract(values, missing));
        }
        for (int i = 0; missing != null && i < values.length; i++) {
            values[i] = missing[i] ? 0 : values[i];
        }
        return new WordColumn(values, missing, null);
    }
}
