package hypercube.core.schedule;

import hypercube.core.join.PartRange;
import hypercube.core.route.Cell;
import hypercube.core.shuffle.Slice;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One way to split a fetch group among executors. Its pieces are ordered so that neighbours have tiles in common, and
 * each executor's share is a consecutive stretch of them. The finer the cut, the more often a tile is fetched.
 *
 * @param step stretches end at multiples of this many parts: between pieces, or also inside them
 */
record FetchGroupSplit(int pieces, int shares, int step) {
    /** About what it costs to begin a piece, however few of its parts are joined, as a fraction of the whole. */
    private static final double OVERHEAD = 0.4;

    /** All ways to make two shares or more, ordered by how soon {@code takers} executors would finish them. */
    static Stream<FetchGroupSplit> quickestFirst(int pieces, int takers) {
        return IntStream.iterate(pieces, count -> count > 1, count -> fewer(count, takers))
                .boxed()
                .flatMap(count -> Stream.of(
                        new FetchGroupSplit(pieces, count, PartRange.COUNT), new FetchGroupSplit(pieces, count, 1)))
                .sorted(Comparator.comparingDouble(cut -> cut.time(takers)));
    }

    /** The slices of each share. */
    List<List<Slice>> of(Map<Cell, List<PartRange>> waiting) {
        List<Cell> line = List.copyOf(waiting.keySet());
        List<List<Slice>> all = new ArrayList<>();
        for (int share = 0; share < shares; share++) {
            List<Slice> slices = new ArrayList<>();
            for (int piece = firstPiece(share); piece <= lastPiece(share); piece++) {
                for (PartRange parts : waiting.get(line.get(piece))) {
                    int from = Math.max(parts.from(), start(share) - piece * PartRange.COUNT);
                    int to = Math.min(parts.to(), start(share + 1) - piece * PartRange.COUNT);
                    if (from < to) {
                        slices.add(new Slice(line.get(piece), new PartRange(from, to), true));
                    }
                }
            }
            all.add(slices);
        }
        return all.stream().filter(slices -> !slices.isEmpty()).toList();
    }

    private static int fewer(int count, int takers) {
        return count > 2 * takers ? 2 * takers : count > takers ? takers : count - 1 - count / 8;
    }

    /** The time until all shares are done, in units of the time for one piece. */
    private double time(int takers) {
        double longest = IntStream.range(0, shares)
                .mapToDouble(share -> OVERHEAD * (lastPiece(share) - firstPiece(share) + 1)
                        + (1 - OVERHEAD) * (start(share + 1) - start(share)) / PartRange.COUNT)
                .max()
                .orElseThrow();
        return Math.ceil((double) shares / takers) * longest;
    }

    private int start(int share) {
        return (int) ((long) share * pieces * PartRange.COUNT / shares / step * step);
    }

    private int firstPiece(int share) {
        return start(share) / PartRange.COUNT;
    }

    private int lastPiece(int share) {
        return (start(share + 1) - 1) / PartRange.COUNT;
    }
}
