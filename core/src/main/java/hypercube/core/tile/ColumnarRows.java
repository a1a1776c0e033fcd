package hypercube.core.tile;

import java.io.Serializable;
import java.util.stream.IntStream;

/** Rows of one source, by column. A column that nothing needs is null. */
public final class ColumnarRows implements Serializable {
    private static final long serialVersionUID = 1;

    private final int size;
    private final WordColumn[] columns;
    private final long[] masks;
    private final long[] weights;

    public ColumnarRows(int size, WordColumn[] columns) {
        this(size, columns, null, null);
    }

    /**
     * @param masks the atoms that each row serves, or null if it serves all
     * @param weights how many equal rows each stands for, or null if just itself
     */
    public ColumnarRows(int size, WordColumn[] columns, long[] masks, long[] weights) {
        this.size = size;
        this.columns = columns;
        this.masks = masks;
        this.weights = weights;
    }

    public int size() {
        return size;
    }

    public WordColumn[] columns() {
        return columns;
    }

    public long[] words(int column) {
        return columns[column].words();
    }

    public long[] masks() {
        return masks;
    }

    public long[] weights() {
        return weights;
    }

    public long weight(int row) {
        return weights == null ? 1 : weights[row];
    }

    /** The sum of the rows' hashes, so it depends neither on their order nor on how they are cut into chunks. */
    public long digest() {
        int[] all = IntStream.range(0, columns.length).toArray();
        long digest = 0;
        for (int row = 0; row < size; row++) {
            digest += hash(all, row);
        }
        return digest;
    }

    /** Depends on the row's values alone, so it is the same on every attempt. */
    public long hash(int[] over, int row) {
        long hash = 0;
        for (int column : over) {
            hash = WordHash.route(hash + columns[column].digest(row));
        }
        return hash;
    }
}
