package hypercube.core.shuffle;

import hypercube.core.join.TrieIndex;
import hypercube.core.query.JoinQuery;
import hypercube.core.route.TileRouting;
import hypercube.core.tile.ColumnarRows;
import hypercube.core.tile.RowGatherer;
import hypercube.core.tile.TileBlock;
import hypercube.core.tile.TileBlockReader;
import hypercube.core.tile.TileBlockWriter;
import java.io.Serializable;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * What the tiles of an atom's routing group hold: all that a cell needs to know of the routing.
 *
 * @param indexBytes for a row in the indexes of all the routing group's atoms
 * @param ownIndexBytes for a row in this atom's index alone
 */
public record TileSchema(long atoms, int[] columns, long indexBytes, long ownIndexBytes) implements Serializable {
    public static List<TileSchema> byAtom(JoinQuery query, TileRouting routing) {
        return IntStream.range(0, query.size())
                .mapToObj(atom -> routing.groups().stream()
                        .filter(group -> JoinQuery.has(group.atoms(), atom))
                        .map(group -> new TileSchema(
                                group.atoms(),
                                group.columns(),
                                TrieIndex.rowBytes(query, group.atoms()),
                                TrieIndex.rowBytes(query, 1L << atom)))
                        .findFirst()
                        .orElseThrow())
                .toList();
    }

    /** One block with the rows of several, all of one tile. */
    byte[] repack(List<TileBlock> blocks) {
        ColumnarRows rows = TileBlockReader.read(blocks, columns, atoms);
        long[] masks = rows.masks() != null
                ? rows.masks()
                : LongStream.generate(() -> atoms).limit(rows.size()).toArray();
        int[] all = IntStream.range(0, rows.size()).toArray();
        return new TileBlockWriter().write(blocks.get(0).header().tile(), rows, columns, all, masks, 0, all.length);
    }

    /** One block with rows that were picked for an atom. */
    byte[] pack(ColumnarRows rows, int atom) {
        long[] masks = LongStream.generate(() -> 1L << atom).limit(rows.size()).toArray();
        int[] all = IntStream.range(0, rows.size()).toArray();
        return new TileBlockWriter().write(0, rows, columns, all, masks, 0, all.length);
    }

    /** What all the rows of the blocks would take if they were picked. */
    long pickedBytes(List<TileBlock> blocks) {
        long rowBytes = Long.BYTES * columns.length + ownIndexBytes;
        return blocks.stream()
                .mapToLong(block ->
                        block.header().rows() * rowBytes + 2L * block.header().heapBytes())
                .sum();
    }

    /** The memory that rows take once they are picked and indexed for this atom alone. */
    long pickedBytes(RowGatherer gatherer) {
        return gatherer.size() * (Long.BYTES * columns.length + ownIndexBytes) + 2 * gatherer.heapBytes();
    }

    /** The memory that blocks take once they are unpacked and indexed. */
    long unpackedBytes(List<TileBlock> blocks) {
        long rowBytes = (long) Long.BYTES * columns.length + indexBytes;
        return blocks.stream()
                .mapToLong(block ->
                        block.header().rows() * rowBytes + block.header().heapBytes())
                .sum();
    }
}
