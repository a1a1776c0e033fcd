package hypercube.core.vector.expression;

import hypercube.core.tile.WordColumn;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.ValueKind;
import hypercube.core.vector.VectorExpression;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/** Functions of strings as bytes. Those that count or change characters are right only under {@link #asciiOrElse}. */
public final class TextKernels {
    private static final int MOST_DIGITS = 18;

    /** From a string to a word, which may be the location of a part of it. */
    private interface OfBytes {
        long apply(byte[] heap, int offset, int length);
    }

    private TextKernels() {}

    /** Applies one function to the strings that are all ASCII, and another to the rest. Each sees them as column 0. */
    public static VectorExpression asciiOrElse(
            ValueKind result, VectorExpression text, VectorExpression ofAscii, VectorExpression ofOthers) {
        VectorExpression isAscii = batch -> areAscii(batch.values(0));
        var choice = new CaseWhen(result, List.of(new CaseWhen.Branch(isAscii, ofAscii)), ofOthers);
        return batch -> {
            WordColumn strings = text.evaluate(batch);
            byte[] heap = Loops.heapOf(strings);
            boolean areAll = isDense(strings) && AsciiBytes.areAll(heap, 0, heap.length);
            return (areAll ? ofAscii : choice).evaluate(RowBatch.of(batch.size(), strings));
        };
    }

    public static VectorExpression length(VectorExpression text) {
        return Loops.unary(text, (locations, results) -> {
            for (int row = 0; row < results.length; row++) {
                results[row] = locations[row] & Integer.MAX_VALUE;
            }
        });
    }

    /** @param position counts from 1, or from the end if it is negative. What lies outside the string is left out */
    public static VectorExpression substring(VectorExpression text, int position, int count) {
        return mapped(text, true, (heap, offset, length) -> {
            long start = position < 0 ? (long) length + position : Math.max(position - 1, 0);
            long from = Math.max(start, 0);
            long to = Math.min(start + count, length);
            return from < to ? WordColumn.locate(offset + (int) from, (int) (to - from)) : 0;
        });
    }

    /** Removes spaces, and no other blanks. */
    public static VectorExpression trim(VectorExpression text, boolean leading, boolean trailing) {
        return mapped(text, true, (heap, offset, length) -> {
            int from = offset;
            int to = offset + length;
            while (leading && from < to && heap[from] == ' ') {
                from++;
            }
            while (trailing && from < to && heap[to - 1] == ' ') {
                to--;
            }
            return WordColumn.locate(from, to - from);
        });
    }

    /**
     * One of the parts that the delimiter cuts a string into, or an empty string if there are fewer.
     *
     * @param number counts from 1
     */
    public static VectorExpression part(VectorExpression text, byte[] delimiter, int number) {
        return mapped(text, true, (heap, offset, length) -> {
            int end = offset + length;
            int from = offset;
            for (int skipped = 1; skipped < number && from <= end; skipped++) {
                from = find(delimiter, heap, from, end) + delimiter.length;
            }
            return from > end ? 0 : WordColumn.locate(from, find(delimiter, heap, from, end) - from);
        });
    }

    /** Where something that is not empty first occurs, counted from 1, or else 0. */
    public static VectorExpression position(VectorExpression text, byte[] sought) {
        return mapped(text, false, (heap, offset, length) -> {
            int at = find(sought, heap, offset, offset + length) - offset;
            return at == length ? 0 : at + 1;
        });
    }

    /** Replaces each occurrence of something that is not empty by something that is no longer. */
    public static VectorExpression replace(VectorExpression text, byte[] sought, byte[] replacement) {
        return batch -> {
            WordColumn strings = joined(text.evaluate(batch));
            byte[] heap = strings.heap();
            long[] locations = new long[batch.size()];
            for (int row = 0; row < locations.length; row++) {
                int to = strings.offset(row);
                for (int from = to, end = to + strings.length(row); from < end; ) {
                    int at = find(sought, heap, from, end);
                    int added = at == end ? 0 : replacement.length;
                    System.arraycopy(heap, from, heap, to, at - from);
                    System.arraycopy(replacement, 0, heap, to + at - from, added);
                    to += at - from + added;
                    from = at + sought.length;
                }
                locations[row] = WordColumn.locate(strings.offset(row), to - strings.offset(row));
            }
            return Loops.column(locations, strings.nulls(), heap);
        };
    }

    /** The value of up to 18 decimal digits, perhaps after a minus. It declines any other string. */
    public static VectorExpression toInteger(VectorExpression text) {
        return batch -> {
            WordColumn strings = text.evaluate(batch);
            long[] values = new long[batch.size()];
            for (int row = 0; row < values.length; row++) {
                values[row] =
                        strings.isNull(row) ? 0 : integer(strings.heap(), strings.offset(row), strings.length(row));
            }
            return new WordColumn(values, strings.nulls(), null);
        };
    }

    public static VectorExpression matches(VectorExpression text, TextPattern pattern) {
        return mapped(text, false, (heap, offset, length) -> pattern.matches(heap, offset, offset + length) ? 1 : 0);
    }

    public static VectorExpression changeCase(VectorExpression text, boolean toUpper) {
        return batch -> {
            WordColumn given = text.evaluate(batch);
            WordColumn strings = isDense(given) ? given : joined(given);
            byte[] heap = AsciiBytes.withOtherCase(Loops.heapOf(strings), toUpper ? 'a' : 'A', toUpper ? 'z' : 'Z');
            return new WordColumn(strings.words(), strings.nulls(), heap);
        };
    }

    public static VectorExpression concat(List<VectorExpression> parts) {
        return batch -> joined(parts.stream().map(part -> part.evaluate(batch)).toArray(WordColumn[]::new));
    }

    /** An integer's decimal digits. */
    public static VectorExpression digits(VectorExpression integer) {
        return batch -> {
            WordColumn values = integer.evaluate(batch);
            long[] locations = new long[batch.size()];
            var text = new StringBuilder(Long.BYTES * locations.length);
            for (int row = 0; row < locations.length; row++) {
                int start = text.length();
                text.append(values.words()[row]);
                locations[row] = WordColumn.locate(start, text.length() - start);
            }
            return Loops.column(locations, values.nulls(), text.toString().getBytes(StandardCharsets.ISO_8859_1));
        };
    }

    static long totalLength(WordColumn strings) {
        long total = 0;
        for (long location : strings.words()) {
            total += location & Integer.MAX_VALUE;
        }
        return total;
    }

    private static long integer(byte[] heap, int offset, int length) {
        int sign = length > 1 && heap[offset] == '-' ? 1 : 0;
        Declined.unless(length > 0 && length - sign <= MOST_DIGITS);
        long value = 0;
        for (int at = offset + sign; at < offset + length; at++) {
            Declined.unless(heap[at] >= '0' && heap[at] <= '9');
            value = 10 * value + heap[at] - '0';
        }
        return sign == 0 ? value : -value;
    }

    /** Where the bytes first occur from {@code from} on, or else the end. */
    private static int find(byte[] sought, byte[] heap, int from, int end) {
        for (int at = from; at <= end - sought.length; at++) {
            if (heap[at] == sought[0] && Arrays.equals(heap, at, at + sought.length, sought, 0, sought.length)) {
                return at;
            }
        }
        return end;
    }

    private static VectorExpression mapped(VectorExpression text, boolean givesLocations, OfBytes function) {
        return batch -> {
            WordColumn strings = text.evaluate(batch);
            byte[] heap = Loops.heapOf(strings);
            long[] results = new long[batch.size()];
            for (int row = 0; row < results.length; row++) {
                results[row] = function.apply(heap, strings.offset(row), strings.length(row));
            }
            return Loops.column(results, strings.nulls(), givesLocations ? heap : null);
        };
    }

    /** Each row's strings one after another, in a new heap. */
    private static WordColumn joined(WordColumn... parts) {
        long bytes = Arrays.stream(parts).mapToLong(TextKernels::totalLength).sum();
        Declined.unless(bytes <= Declined.MOST_HEAP_BYTES);
        byte[] heap = new byte[(int) bytes];
        long[] locations = new long[parts[0].words().length];
        for (int row = 0, end = 0; row < locations.length; row++) {
            int start = end;
            for (WordColumn part : parts) {
                System.arraycopy(Loops.heapOf(part), part.offset(row), heap, end, part.length(row));
                end += part.length(row);
            }
            locations[row] = WordColumn.locate(start, end - start);
        }
        var result = new WordColumn(locations, null, heap);
        for (WordColumn part : parts) {
            result = new WordColumn(locations, Loops.nullsOfEither(result, part), heap);
        }
        return Loops.column(locations, result.nulls(), heap);
    }

    /** True for a null. */
    private static WordColumn areAscii(WordColumn strings) {
        long[] verdicts = new long[strings.words().length];
        for (int row = 0; row < verdicts.length; row++) {
            verdicts[row] = AsciiBytes.areAll(strings.heap(), strings.offset(row), strings.length(row)) ? 1 : 0;
        }
        return new WordColumn(verdicts, null, null);
    }

    /** Whether the heap holds little besides these strings, so that it is best treated as a whole. */
    private static boolean isDense(WordColumn strings) {
        return Loops.heapOf(strings).length <= Math.min(2 * totalLength(strings), Declined.MOST_HEAP_BYTES);
    }
}
