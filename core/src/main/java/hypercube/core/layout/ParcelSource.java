package hypercube.core.layout;

import hypercube.core.tile.WordColumn;

/** A column whose rows are dealt out in {@link Parcel}s. */
interface ParcelSource {
    /** A dictionary of so many strings stays in a core's first cache. */
    int MOST_ENTRIES = 4096;

    /** Gives the words of some rows, and which of them are null, or null if none can be. A null may have any word. */
    boolean[] read(int[] rows, int from, int count, long[] words);

    boolean hasStrings();

    /** If its words are numbers in a dictionary of at most {@link #MOST_ENTRIES} strings, how many those are. Otherwise 0. */
    int fewStrings();

    /** Where the string with this word lies, as in a {@link WordColumn}. */
    long locate(long word);

    StoredBytes heap();

    /** Of a scan's column. Its strings are numbered here if they are few, once for all the parcels. */
    static ParcelSource of(WordColumn column) {
        long[] numbers = column.heap() == null ? null : new long[column.words().length];
        DistinctStrings few = numbers == null
                ? null
                : DistinctStrings.upTo(MOST_ENTRIES, column, numbers).orElse(null);
        long[] own = few == null ? column.words() : numbers;
        return new ParcelSource() {
            @Override
            public boolean[] read(int[] rows, int from, int count, long[] words) {
                for (int i = 0; i < count; i++) {
                    words[i] = own[rows[from + i]];
                }
                boolean[] nulls = column.nulls() == null ? null : new boolean[count];
                for (int i = 0; nulls != null && i < count; i++) {
                    nulls[i] = column.nulls()[rows[from + i]];
                }
                return nulls;
            }

            @Override
            public boolean hasStrings() {
                return column.heap() != null;
            }

            @Override
            public int fewStrings() {
                return few == null ? 0 : few.count();
            }

            @Override
            public long locate(long word) {
                return few == null ? word : few.locate((int) word);
            }

            @Override
            public StoredBytes heap() {
                return new StoredBytes(column.heap());
            }
        };
    }
}
