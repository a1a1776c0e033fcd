package hypercube.core.shuffle;

import hypercube.core.join.Index;
import hypercube.core.query.Query;
import hypercube.core.route.Routing;
import hypercube.core.tile.Block;
import java.io.Serializable;
import java.util.List;
import java.util.stream.IntStream;

/** What the tiles of one lane hold: all that a cell needs to know of the routing. */
public record Cargo(long atoms, int[] columns, long indexBytes) implements Serializable {
    public static List<Cargo> byAtom(Query query, Routing routing) {
        return IntStream.range(0, query.size())
                .mapToObj(atom -> routing.lanes().stream()
                        .filter(lane -> Query.has(lane.atoms(), atom))
                        .map(lane -> new Cargo(lane.atoms(), lane.columns(), Index.rowBytes(query, lane.atoms())))
                        .findFirst()
                        .orElseThrow())
                .toList();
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
