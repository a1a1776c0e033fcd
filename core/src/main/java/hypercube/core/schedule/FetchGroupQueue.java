package hypercube.core.schedule;

import hypercube.core.join.PartRange;
import hypercube.core.plan.GridPlan;
import hypercube.core.route.Cell;
import hypercube.core.shuffle.FetchManifest;
import hypercube.core.shuffle.Slice;
import hypercube.core.shuffle.TileTotals;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The slices of a round that no attempt has taken yet, grouped by the tiles that they need. */
final class FetchGroupQueue {
    /** A piece gets a slice for every so many mean pieces that it holds. */
    private static final int HEAVY_PIECE = 2;

    private final GridPlan plan;
    private final TileTotals totals;
    private final List<FetchGroup> all = new ArrayList<>();
    private final long[] cellRows;
    /** The groups that have waiting slices and no attempt at work, the largest first. Each has yet to be fetched. */
    private final NavigableSet<FetchGroup> unattended = new TreeSet<>(
            Comparator.comparingLong((FetchGroup group) -> -group.rows()).thenComparingInt(group -> group.id));
    /** The other groups with slices waiting. */
    private final Set<FetchGroup> attended = new LinkedHashSet<>();

    private long owedRows;

    /** @param cores of one executor */
    FetchGroupQueue(GridPlan plan, TileTotals totals, int slicesPerCell, int cores) {
        this.plan = plan;
        this.totals = totals;
        this.cellRows = new long[plan.grid().cells().size()];
        List<Cell> cells = plan.grid().cells().stream()
                .map(cell -> cell.productive(totals.rows().values()))
                .toList();
        List<List<Cell>> piecesByCell = cells.stream().map(this::piecesOf).toList();
        double meanRows = piecesByCell.stream()
                .flatMap(List::stream)
                .mapToLong(this::rows)
                .average()
                .orElse(0);
        for (int index = 0; index < cellRows.length; index++) {
            Cell cell = cells.get(index);
            List<Cell> pieces = piecesByCell.get(index);
            if (cell.regions().isEmpty() || pieces.isEmpty()) {
                continue;
            }
            FetchGroup group = add(index, cell);
            cellRows[index] = group.rows();
            for (Cell piece : pieces) {
                int slices = plan.outOfCoreSlices() > 0 ? slicesForMemory(piece, meanRows, cores) : slicesPerCell;
                PartRange.ALL
                        .divide(slices)
                        .forEach(parts -> group.waiting.add(new Slice(piece, parts, pieces.size() > 1)));
            }
            review(group);
        }
    }

    FetchGroup get(int id) {
        return all.get(id);
    }

    boolean outgrowsMemory() {
        return plan.outOfCoreSlices() > 0;
    }

    long[] cellRows() {
        return cellRows;
    }

    int slices() {
        return all.stream().mapToInt(group -> group.waiting.size()).sum();
    }

    /** The most rows that one of so many executors gets, if each group goes to the executor that has the fewest. */
    long largestShare(int executors) {
        long largest = 0;
        long assigned = 0;
        int count = 0;
        for (FetchGroup group : unattended) {
            largest = Math.max(largest, group.rows() + (count++ < executors ? 0 : assigned / executors));
            assigned += group.rows();
        }
        return largest;
    }

    Set<FetchGroup> unattended() {
        return unattended;
    }

    Set<FetchGroup> attended() {
        return attended;
    }

    /** What fetching all the unattended groups will cost. */
    long owedRows() {
        return owedRows;
    }

    /** Call after any change to a group's waiting slices or attempts. */
    void review(FetchGroup group) {
        owedRows -= unattended.remove(group) ? group.rows() : 0;
        attended.remove(group);
        if (!group.waiting.isEmpty()) {
            (group.attempts == 0 ? unattended : attended).add(group);
            owedRows += group.attempts == 0 ? group.rows() : 0;
        }
    }

    /**
     * Moves a group's waiting slices to smaller groups that each fetch a part of its tiles, and that together fetch at
     * most {@code extraRows} more rows. Attempts at work in the group keep one part. Returns the number of parts.
     *
     * @param takers how many executors may take a part, each with so many {@code cores}
     */
    int cut(FetchGroup group, long extraRows, int takers, int cores) {
        Map<Cell, List<PartRange>> pieces = waitingPieces(group);
        int staying = group.attempts > 0 ? 1 : 0;
        long owed = staying > 0 ? 0 : group.rows();
        List<List<Slice>> shares = FetchGroupSplit.quickestFirst(pieces.size(), takers)
                .map(cut -> cut.of(pieces))
                .filter(some -> rows(some.stream().skip(staying)) - owed <= extraRows)
                .findFirst()
                .orElse(List.of());
        if (shares.size() < 2) {
            return 1;
        }
        group.waiting.clear();
        for (int at = 0; at < shares.size(); at++) {
            FetchGroup part = at < staying ? group : add(group.cell, union(shares.get(at)));
            fill(part, shares.get(at), cores);
            review(part);
        }
        review(group);
        return shares.size();
    }

    /** The rows that the last {@code count} waiting slices of a group need. */
    long tailRows(FetchGroup group, int count) {
        return rows(Stream.of(tail(group, count)));
    }

    /** Moves the last {@code count} waiting slices to a group of their own. */
    FetchGroup splitOff(FetchGroup group, int count) {
        List<Slice> tail = tail(group, count);
        FetchGroup part = add(group.cell, union(tail));
        part.waiting.addAll(tail);
        tail.forEach(slice -> group.waiting.removeLast());
        review(group);
        review(part);
        return part;
    }

    private static List<Slice> tail(FetchGroup group, int count) {
        return group.waiting.stream().skip(group.waiting.size() - count).toList();
    }

    /** Every core gets a slice, and no slice needs more memory than was planned. */
    private void fill(FetchGroup group, List<Slice> share, int cores) {
        boolean piecewise =
                group.fetched || share.stream().map(Slice::cell).distinct().count() > 1;
        for (Slice slice : share) {
            int forMemory = (plan.outOfCoreSlices()
                                            * (slice.parts().to()
                                                    - slice.parts().from())
                                    - 1)
                            / PartRange.COUNT
                    + 1;
            slice.parts()
                    .divide(Math.max(forMemory, (cores - 1) / share.size() + 1))
                    .forEach(parts -> group.waiting.add(new Slice(slice.cell(), parts, piecewise)));
        }
    }

    private long rows(Stream<List<Slice>> shares) {
        return shares.mapToLong(share -> rows(union(share))).sum();
    }

    private Map<Cell, List<PartRange>> waitingPieces(FetchGroup group) {
        Map<Cell, List<PartRange>> waiting = new LinkedHashMap<>();
        group.waiting.stream()
                .sorted(Comparator.comparingInt(slice -> slice.parts().from()))
                .forEach(
                        slice -> join(waiting.computeIfAbsent(slice.cell(), cell -> new ArrayList<>()), slice.parts()));
        Map<Cell, List<PartRange>> pieces = new LinkedHashMap<>();
        waiting.forEach((cell, parts) -> refine(cell).forEach(piece -> pieces.put(piece, parts)));
        return pieces;
    }

    private static Cell union(List<Slice> slices) {
        return new Cell(slices.stream()
                .flatMap(slice -> slice.cell().regions().stream())
                .distinct()
                .toList());
    }

    private static void join(List<PartRange> runs, PartRange next) {
        int last = runs.size() - 1;
        if (last >= 0 && runs.get(last).to() == next.from()) {
            runs.set(last, new PartRange(runs.get(last).from(), next.to()));
        } else {
            runs.add(next);
        }
    }

    /**
     * Each slice that is joined out of core reads its tiles again, so there are no more than need be. But refinement
     * leaves a heavy key's rows in one piece, and the other cores must not wait while one joins it.
     */
    private int slicesForMemory(Cell piece, double meanRows, int cores) {
        return Math.max(plan.outOfCoreSlices(), (int) Math.min(cores, rows(piece) / (HEAVY_PIECE * meanRows)));
    }

    private long rows(Cell cell) {
        return totals.rows().sum(cell.tiles());
    }

    /** What is in memory at one time. */
    private List<Cell> piecesOf(Cell cell) {
        List<Cell> pieces = plan.piecewise() ? refine(cell) : List.of(cell);
        if (!plan.isRegionByRegion()) {
            return pieces;
        }
        return pieces.stream()
                .flatMap(piece -> piece.regions().stream())
                .map(region -> new Cell(List.of(region)))
                .toList();
    }

    private List<Cell> refine(Cell cell) {
        return plan.grid().refine(cell).stream()
                .map(piece -> piece.productive(totals.rows().values()))
                .filter(piece -> !piece.regions().isEmpty())
                .toList();
    }

    private FetchGroup add(int index, Cell cell) {
        var group = new FetchGroup(all.size(), index, FetchManifest.of(cell, totals));
        all.add(group);
        return group;
    }
}
