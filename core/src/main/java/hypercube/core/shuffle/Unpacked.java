package hypercube.core.shuffle;

import hypercube.core.join.Index;
import hypercube.core.join.Join;
import hypercube.core.tile.Block;
import hypercube.core.tile.BlockReader;
import hypercube.core.tile.Rows;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Blocks as the join reads them. The first thread to need their rows or an index makes it for all. */
final class Unpacked implements Join.Input {
    private final List<Block> blocks;
    private final Cargo cargo;
    private final Map<Object, Index> indexes = new HashMap<>();
    private Rows rows;

    Unpacked(List<Block> blocks, Cargo cargo) {
        this.blocks = blocks;
        this.cargo = cargo;
    }

    @Override
    public synchronized Rows rows() {
        if (rows == null) {
            rows = BlockReader.read(blocks, cargo.columns(), cargo.atoms());
        }
        return rows;
    }

    @Override
    public synchronized Index index(Object identity, Supplier<Index> build) {
        return indexes.computeIfAbsent(identity, missing -> build.get());
    }
}
