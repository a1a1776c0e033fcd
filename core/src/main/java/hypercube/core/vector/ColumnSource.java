package hypercube.core.vector;

import hypercube.core.tile.WordColumn;

/** A column of which any rows can be read, such as a shard's or that of a join's table. Any thread may read it. */
public interface ColumnSource {
    /** The values of {@code count} of these rows, beginning at {@code from}. */
    WordColumn gather(int[] rows, int from, int count);

    /** What is read from it shares its heap, so that no string is copied. */
    record Flat(WordColumn values) implements ColumnSource {
        @Override
        public WordColumn gather(int[] rows, int from, int count) {
            long[] words = values.words();
            long[] gathered = new long[count];
            for (int i = 0; i < count; i++) {
                gathered[i] = words[rows[from + i]];
            }
            boolean[] nulls = values.nulls();
            boolean[] missing = nulls == null ? null : new boolean[count];
            for (int i = 0; nulls != null && i < count; i++) {
                missing[i] = nulls[rows[from + i]];
            }
            return new WordColumn(gathered, missing, values.heap());
        }
    }
}
