package hypercube.core.tile;

import hypercube.core.query.JoinQuery;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Rows of one source where they lie, and for each atom that reads it, which of them pass its filters. */
public final class InputChunk {
    private static final int PROBE_ROWS = 2048;
    private static final double WORTH_COMBINING = 0.9;

    private final ColumnarRows rows;
    private final long[][] live;
    private final long[] statedRows;

    /**
     * @param live by atom; null for the atoms of other sources
     * @param statedRows by atom, the rows that pass the filters that the query itself states
     */
    public InputChunk(ColumnarRows rows, long[][] live, long[] statedRows) {
        this.rows = rows;
        this.live = live;
        this.statedRows = statedRows;
    }

    public ColumnarRows rows() {
        return rows;
    }

    public long[] live(int atom) {
        return live[atom];
    }

    public long statedRows(int atom) {
        return statedRows[atom];
    }

    public InputChunk narrowed(int atom, long[] bits) {
        long[][] changed = live.clone();
        changed[atom] = bits;
        return new InputChunk(rows, changed, statedRows);
    }

    /** The rows that serve any of these atoms. */
    public long[] union(long atoms) {
        return Arrays.stream(JoinQuery.members(atoms))
                .mapToObj(this::live)
                .reduce(RowSets::or)
                .orElseThrow();
    }

    /** Which of these atoms the row serves. */
    public long mask(long atoms, int row) {
        long mask = 0;
        for (; atoms != 0; atoms &= atoms - 1) {
            int atom = Long.numberOfTrailingZeros(atoms);
            mask |= (live[atom][row >>> 6] >>> row & 1) << atom;
        }
        return mask;
    }

    /** A stretch of the rows. The one that begins the chunk counts the stated rows of all. */
    public InputChunk slice(int from, int to) {
        if (to - from == rows.size()) {
            return this;
        }
        InputChunk part = gather(IntStream.range(from, to).toArray(), to - from, null);
        return from == 0 ? part : new InputChunk(part.rows, part.live, new long[statedRows.length]);
    }

    /** Drops the rows that serve no atom, if that is worth a copy. */
    public InputChunk compacted() {
        int[] used = RowSets.rows(union(atoms()));
        return used.length < rows.size() / 2 ? gather(used, used.length, null) : this;
    }

    /** Also keeps equal rows once with a count, if many are equal. The result depends on where chunks begin. */
    public InputChunk combined() {
        int[] used = RowSets.rows(union(atoms()));
        int[] probe = Arrays.copyOf(used, Math.min(used.length, PROBE_ROWS));
        if (combine(atoms(), probe, new long[probe.length]) >= WORTH_COMBINING * probe.length) {
            return compacted();
        }
        long[] weights = new long[used.length];
        int distinct = combine(atoms(), used, weights);
        return gather(used, distinct, Arrays.copyOf(weights, distinct));
    }

    private long atoms() {
        return JoinQuery.setOf(IntStream.range(0, live.length).filter(atom -> live[atom] != null));
    }

    /** Moves the first of each set of equal rows to the front, and counts the sets. */
    private int combine(long atoms, int[] used, long[] weights) {
        int[] columns = IntStream.range(0, rows.columns().length)
                .filter(column -> rows.columns()[column] != null)
                .toArray();
        int[] table = new int[4 * Integer.highestOneBit(used.length | 1)];
        int distinct = 0;
        for (int row : used) {
            int at = WordHash.slot(rows.hash(columns, row), table.length);
            while (table[at] != 0 && !same(atoms, columns, used[table[at] - 1], row)) {
                at = at + 1 & table.length - 1;
            }
            if (table[at] == 0) {
                used[distinct++] = row;
                table[at] = distinct;
            }
            weights[table[at] - 1]++;
        }
        return distinct;
    }

    private boolean same(long atoms, int[] columns, int row, int other) {
        for (int column : columns) {
            if (!rows.columns()[column].same(row, other)) {
                return false;
            }
        }
        return mask(atoms, row) == mask(atoms, other);
    }

    private InputChunk gather(int[] kept, int count, long[] weights) {
        WordColumn[] columns = Arrays.stream(rows.columns())
                .map(column -> column == null ? null : column.gather(kept, count))
                .toArray(WordColumn[]::new);
        long[][] gathered = Arrays.stream(live)
                .map(bits -> bits == null ? null : RowSets.keep(RowSets.all(count), i -> RowSets.has(bits, kept[i])))
                .toArray(long[][]::new);
        return new InputChunk(new ColumnarRows(count, columns, null, weights), gathered, statedRows);
    }
}
