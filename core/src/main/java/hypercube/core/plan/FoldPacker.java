package hypercube.core.plan;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Packs the small cells of a fine fold onto fewer workers. A worker takes one cell after another, each time the one that
 * needs the fewest tiles beyond those that it has.
 */
final class FoldPacker {
    /** What one worker may get. Only the tiles of the fold's core count, since those of side tables follow them. */
    record Limits(int coreTiles, int points) {}

    private final List<FoldedCell> small;
    /** By small cell, the numbers of its core's tiles. */
    private final int[][] needs;
    /** By tile, the small cells that need it. */
    private final List<List<Integer>> readers = new ArrayList<>();

    FoldPacker(Map<TileSet, FoldedCell> byCoreTiles) {
        this.small = List.copyOf(byCoreTiles.values());
        this.needs = new int[small.size()][];
        Map<Integer, Integer> numbers = new HashMap<>();
        int cell = 0;
        for (TileSet set : byCoreTiles.keySet()) {
            needs[cell] = new int[set.tiles().length];
            for (int i = 0; i < needs[cell].length; i++) {
                needs[cell][i] = numbers.computeIfAbsent(set.tiles()[i], tile -> {
                    readers.add(new ArrayList<>());
                    return readers.size() - 1;
                });
                readers.get(needs[cell][i]).add(cell);
            }
            cell++;
        }
    }

    /** Empty if it takes more workers than there are. */
    Optional<List<FoldedCell>> pack(Limits limits, int workers) {
        var open = new BitSet();
        open.set(0, small.size());
        int[] held = new int[small.size()];
        List<FoldedCell> packed = new ArrayList<>();
        while (!open.isEmpty() && packed.size() < workers) {
            packed.add(new Worker(limits, open, held).fill());
        }
        return open.isEmpty() ? Optional.of(packed) : Optional.empty();
    }

    private final class Worker {
        private final Limits limits;
        private final BitSet open;
        /** By small cell, how many of its tiles this worker has. */
        private final int[] held;

        private final List<Integer> neighbours = new ArrayList<>();
        /** By tile, how many of this worker's small cells need it. */
        private final int[] uses = new int[readers.size()];

        private FoldedCell cell = new FoldedCell();
        private int tileCount;

        Worker(Limits limits, BitSet open, int[] held) {
            this.limits = limits;
            this.open = open;
            this.held = held;
        }

        FoldedCell fill() {
            for (int next = choose(); next >= 0; next = choose()) {
                take(next);
            }
            neighbours.forEach(neighbour -> held[neighbour] = 0);
            return cell;
        }

        private int choose() {
            int best = fits(open.nextSetBit(0)) ? open.nextSetBit(0) : -1;
            for (int neighbour : neighbours) {
                if (fits(neighbour) && (best < 0 || isBetter(neighbour, best))) {
                    best = neighbour;
                }
            }
            return best;
        }

        /** Building on the least used tiles makes a block of cells, which needs fewer tiles than a column of them. */
        private boolean isBetter(int one, int other) {
            if (lacking(one) != lacking(other)) {
                return lacking(one) < lacking(other);
            }
            return uses(one) != uses(other) ? uses(one) < uses(other) : one < other;
        }

        private int uses(int candidate) {
            int sum = 0;
            for (int tile : needs[candidate]) {
                sum += uses[tile];
            }
            return sum;
        }

        private boolean fits(int candidate) {
            return candidate >= 0
                    && open.get(candidate)
                    && tileCount + lacking(candidate) <= limits.coreTiles
                    && cell.points().size() + small.get(candidate).points().size() <= limits.points;
        }

        private int lacking(int candidate) {
            return needs[candidate].length - held[candidate];
        }

        private void take(int taken) {
            open.clear(taken);
            cell = cell.and(small.get(taken));
            for (int tile : needs[taken]) {
                if (uses[tile]++ == 0) {
                    tileCount++;
                    for (int reader : readers.get(tile)) {
                        if (open.get(reader) && held[reader]++ == 0) {
                            neighbours.add(reader);
                        }
                    }
                }
            }
        }
    }
}
