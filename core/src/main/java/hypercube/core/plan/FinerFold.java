package hypercube.core.plan;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Uses the workers that a fold leaves idle. A fold's cells grow with the cube of its share or faster, as from 22 to 42 for
 * the triangle. So this takes a larger share than the workers have room for, and gives each of them several cells.
 *
 * <p>The busiest worker then gets fewer rows and less work, and all together get more rows. See
 * journal/decisions/rounding-a-fold.md.
 */
final class FinerFold {
    /** A grid is even enough if its busiest cell has at most this many times an even share of the points. */
    private static final double EVEN_ENOUGH = 1.15;

    /** Each point looks at all the rows of its tiles, so a share twice as large looks at each row twice as often. */
    private static final int MOST_TIMES_THE_SHARE = 2;

    /** Without it, a ring of five would ship 1.7 times the rows, to take a sixth off the busiest worker's. */
    private static final double MOST_TIMES_THE_ROWS = 4.0 / 3;

    /** Keeps the search within a few tenths of a second. */
    private static final int MOST_POINTS = 11_000;

    private FinerFold() {}

    /** The packing that gains the most over the first fold among these grids, if that is uneven and any gains at all. */
    static Optional<ShareAssignment> ofFirstFold(List<ShareAssignment> grids, int workers) {
        return grids.stream()
                .filter(grid -> grid.scheme().core() != 0)
                .findFirst()
                .flatMap(fold -> of(fold, workers));
    }

    private static Optional<ShareAssignment> of(ShareAssignment coarse, int workers) {
        GridScheme scheme = coarse.scheme();
        if (coarse.shares()[0] == 1 || coarse.mostPoints() * workers <= EVEN_ENOUGH) {
            return Optional.empty();
        }
        int share = coarse.shares()[0];
        int room = (int) (workers / (coarse.cells() / scheme.cells(0, share)));
        return IntStream.rangeClosed(share + 1, MOST_TIMES_THE_SHARE * share)
                .filter(finer -> Math.pow(finer, scheme.width(0)) <= MOST_POINTS)
                .mapToObj(finer -> packings(coarse, finer, room))
                .flatMap(List::stream)
                .filter(packed -> packed.load() * ShareSearch.TIE < coarse.load() && cost(packed) < cost(coarse))
                .filter(packed -> packed.rows() <= MOST_TIMES_THE_ROWS * coarse.rows())
                .min(Comparator.comparingDouble(FinerFold::cost));
    }

    /** A percent more of all rows must buy a percent of the busiest worker's time, half of which goes by its rows. */
    private static double cost(ShareAssignment shares) {
        return Math.sqrt(shares.load() * shares.mostPoints()) * shares.rows();
    }

    /** For each limit on a worker's points, lowers that on its tiles until the cells no longer fit. */
    private static List<ShareAssignment> packings(ShareAssignment coarse, int share, int room) {
        GridScheme scheme = coarse.scheme();
        ShareSearch.stopIfInterrupted();
        int[] shares = coarse.shares().clone();
        shares[0] = share;
        int core = scheme.groupOf(Long.numberOfTrailingZeros(scheme.core()));
        double tileRows = new ShareAssignment(coarse.statistics(), scheme, shares).tileRows(core);
        int evenPoints = (int) (EVEN_ENOUGH * Math.pow(share, scheme.width(0)) / room);
        var packer = new FoldPacker(scheme.cellsByCoreTiles(share));
        List<ShareAssignment> found = new ArrayList<>();
        for (int points : new int[] {evenPoints, evenPoints + scheme.width(0)}) {
            IntStream.iterate((int) (coarse.load(core) / tileRows), tiles -> tiles - 1)
                    .mapToObj(tiles -> packer.pack(new FoldPacker.Limits(tiles, points), room))
                    .takeWhile(Optional::isPresent)
                    .map(cells -> scheme.packedAs(share, cells.orElseThrow()))
                    .forEach(packed -> found.add(new ShareAssignment(coarse.statistics(), packed, shares)));
        }
        return found;
    }
}
