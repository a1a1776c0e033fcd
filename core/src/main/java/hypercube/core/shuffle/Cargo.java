package hypercube.core.shuffle;

import hypercube.core.join.Index;
import hypercube.core.query.Query;
import hypercube.core.route.Routing;
import hypercube.core.tile.Block;
import hypercube.core.tile.BlockReader;
import hypercube.core.tile.BlockWriter;
import hypercube.core.tile.Picker;
import hypercube.core.tile.Rows;
import java.io.Serializable;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * What the tiles of an atom's lane hold: all that a cell needs to know of the routing.
 *
 * @param indexBytes for a row in the indexes of all the lane's atoms
 * @param ownIndexBytes for a row in this atom's index alone
 */
public record Cargo(long atoms, int[] columns, long indexBytes, long ownIndexBytes) implements Serializable {
    public static List<Cargo> byAtom(Query query, Routing routing) {
        return IntStream.range(0, query.size())
                .mapToObj(atom -> routing.lanes().stream()
                        .filter(lane -> Query.has(lane.atoms(), atom))
                        .map(lane -> new Cargo(
                                lane.atoms(),
                                lane.columns(),
                                Index.rowBytes(query, lane.atoms()),
                                Index.rowBytes(query, 1L << atom)))
                        .findFirst()
                        .orElseThrow())
                .toList();
    }

    /** One block with the rows of several, all of one tile. */
    byte[] repack(List<Block> blocks) {
        Rows rows = BlockReader.read(blocks, columns, atoms);
        long[] masks = rows.masks() != null
                ? rows.masks()
                : LongStream.generate(() -> atoms).limit(rows.size()).toArray();
        int[] all = IntStream.range(0, rows.size()).toArray();
        return new BlockWriter().write(blocks.get(0).header().tile(), rows, columns, all, masks, 0, all.length);
    }

    /** The memory that rows take once they are picked and indexed for this atom alone. */
    long pickedBytes(Picker picker) {
        return picker.size() * (Long.BYTES * columns.length + ownIndexBytes) + 2 * picker.heapBytes();
    }

    /** The memory that blocks take once they are unpacked and indexed. */
    long unpackedBytes(List<Block> blocks) {
        long rowBytes = (long) Long.BYTES * columns.length + indexBytes;
        return blocks.stream()
                .mapToLong(block ->
                        block.header().rows() * rowBytes + block.header().heapBytes())
                .sum();
    }
}
