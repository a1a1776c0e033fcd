package hypercube.core.shuffle;

import hypercube.core.join.Index;
import hypercube.core.join.Join;
import hypercube.core.query.Query;
import hypercube.core.tile.Block;
import hypercube.core.tile.BlockReader;
import hypercube.core.tile.Cores;
import hypercube.core.tile.Rows;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;

/** Blocks as the join reads them. The first thread to need their rows or an index makes it for all. */
final class Unpacked implements Join.Input {
    private final Function<Cores, Rows> source;
    private final long atoms;
    private final Map<Object, Index[]> indexes = new ConcurrentHashMap<>();
    private Rows rows;

    Unpacked(List<Block> blocks, Cargo cargo) {
        this.source = cores -> BlockReader.read(blocks, cargo.columns(), cargo.atoms(), cores);
        this.atoms = cargo.atoms();
    }

    /** Rows that were picked for one atom. */
    Unpacked(Rows rows, int atom) {
        this.source = cores -> rows;
        this.atoms = 1L << atom;
    }

    @Override
    public synchronized Rows rows(Cores cores) {
        if (rows == null) {
            rows = source.apply(cores);
        }
        return rows;
    }

    @Override
    public boolean isSharedWith(int atom) {
        return Query.has(atoms, atom);
    }

    @Override
    public Index index(Object identity, Supplier<Index> build) {
        Index[] slot = indexes.computeIfAbsent(identity, missing -> new Index[1]);
        synchronized (slot) {
            slot[0] = slot[0] == null ? build.get() : slot[0];
            return slot[0];
        }
    }
}
