package hypercube.core.tile;

import java.util.Arrays;

/** Collects the rows that are picked from block after block. */
public final class RowGatherer extends BlockCursor {
    private final WordColumnBuilder[] builders;
    private WordColumnBuilder weights;
    private int size;

    public RowGatherer(int[] columns) {
        super(columns);
        this.builders = new WordColumnBuilder[columns.length];
        Arrays.setAll(builders, column -> new WordColumnBuilder(0));
    }

    /** Adds the picked rows to those that it has. */
    public void take() {
        if (weights == null && header.weight() != header.rows()) {
            weights = new WordColumnBuilder(size);
            for (int row = 0; row < size; row++) {
                weights.add(1);
            }
        }
        if (weights != null) {
            weights.addAll(weights(), picked());
        }
        for (int place = 0; place < columns.length; place++) {
            if (hasNulls(columns[place]) || hasHeap(columns[place])) {
                takeOneByOne(columns[place], builders[place]);
            } else {
                builders[place].addAll(words(columns[place]), picked());
            }
        }
        size += picked();
    }

    /** How many rows it has taken. */
    public int size() {
        return size;
    }

    public long heapBytes() {
        long bytes = 0;
        for (WordColumnBuilder builder : builders) {
            bytes += builder.heapBytes();
        }
        return bytes;
    }

    /** The rows that it has taken. The gatherer must not be used afterwards. */
    public ColumnarRows rows() {
        var built = new WordColumn[Arrays.stream(columns).max().orElse(-1) + 1];
        for (int place = 0; place < columns.length; place++) {
            built[columns[place]] = builders[place].build();
            builders[place] = null;
        }
        return new ColumnarRows(
                size, built, null, weights == null ? null : weights.build().words());
    }

    private void takeOneByOne(int column, WordColumnBuilder builder) {
        long[] nulls = hasNulls(column) ? Arrays.copyOf(nulls(column), picked()) : null;
        long[] starts = hasHeap(column) ? Arrays.copyOf(startsInBlock(column), picked()) : null;
        long[] words = words(column);
        for (int i = 0; i < picked(); i++) {
            if (nulls != null && nulls[i] != 0) {
                builder.addNull();
            } else if (starts != null) {
                builder.add(in, (int) starts[i], (int) words[i]);
            } else {
                builder.add(words[i]);
            }
        }
    }
}
