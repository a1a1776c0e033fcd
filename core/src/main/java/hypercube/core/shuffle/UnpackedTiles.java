package hypercube.core.shuffle;

import hypercube.core.join.LocalJoin;
import hypercube.core.join.TrieIndex;
import hypercube.core.query.JoinQuery;
import hypercube.core.tile.ColumnarRows;
import hypercube.core.tile.ParallelLoop;
import hypercube.core.tile.TileBlock;
import hypercube.core.tile.TileBlockReader;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;

/** Blocks as the join reads them. The first thread to need their rows or an index makes it for all. */
final class UnpackedTiles implements LocalJoin.AtomInput {
    private final Function<ParallelLoop, ColumnarRows> source;
    private final long atoms;
    private final Map<Object, TrieIndex[]> indexes = new ConcurrentHashMap<>();
    private ColumnarRows rows;

    UnpackedTiles(List<TileBlock> blocks, TileSchema schema) {
        this.source = cores -> TileBlockReader.read(blocks, schema.columns(), schema.atoms(), cores);
        this.atoms = schema.atoms();
    }

    /** Rows that were picked for one atom. */
    UnpackedTiles(ColumnarRows rows, int atom) {
        this.source = cores -> rows;
        this.atoms = 1L << atom;
    }

    @Override
    public synchronized ColumnarRows rows(ParallelLoop cores) {
        if (rows == null) {
            rows = source.apply(cores);
        }
        return rows;
    }

    @Override
    public boolean isSharedWith(int atom) {
        return JoinQuery.has(atoms, atom);
    }

    @Override
    public TrieIndex index(Object identity, Supplier<TrieIndex> build) {
        TrieIndex[] slot = indexes.computeIfAbsent(identity, missing -> new TrieIndex[1]);
        synchronized (slot) {
            slot[0] = slot[0] == null ? build.get() : slot[0];
            return slot[0];
        }
    }
}
