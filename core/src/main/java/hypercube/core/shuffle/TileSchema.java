package hypercube.core.shuffle;

import hypercube.core.query.JoinQuery;
import hypercube.core.route.TileRouting;
import hypercube.core.tile.ColumnarRows;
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
 * @param keys how many this atom has
 */
public record TileSchema(long atoms, int[] columns, int keys) implements Serializable {
    public static List<TileSchema> byAtom(JoinQuery query, TileRouting routing) {
        return IntStream.range(0, query.size())
                .mapToObj(atom -> routing.groups().stream()
                        .filter(group -> JoinQuery.has(group.atoms(), atom))
                        .map(group -> new TileSchema(
                                group.atoms(),
                                group.columns(),
                                query.atom(atom).keys().size()))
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
}
