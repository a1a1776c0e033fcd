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

/** The work of a round that no attempt has yet taken, by the tiles that it needs. */
final class FetchGroupQueue {
    private final GridPlan plan;
    private final TileTotals totals;
    private final List<FetchGroup> all = new ArrayList<>();
    private final long[] cellRows;
    /** Lots with slices waiting and nobody at work there, the largest first. Somebody must fetch each. */
    private final NavigableSet<FetchGroup> unattended = new TreeSet<>(
            Comparator.comparingLong((FetchGroup lot) -> -lot.rows()).thenComparingInt(lot -> lot.id));
    /** The other lots with slices waiting. */
    private final Set<FetchGroup> attended = new LinkedHashSet<>();

    private long owedRows;

    FetchGroupQueue(GridPlan plan, TileTotals totals, int slicesPerCell) {
        this.plan = plan;
        this.totals = totals;
        this.cellRows = new long[plan.grid().cells().size()];
        for (int index = 0; index < cellRows.length; index++) {
            Cell cell = plan.grid().cells().get(index).productive(totals.rows().values());
            List<Cell> pieces = plan.piecewise() ? refine(cell) : List.of(cell);
            if (cell.regions().isEmpty() || pieces.isEmpty()) {
                continue;
            }
            FetchGroup lot = add(index, cell);
            cellRows[index] = lot.rows();
            // Each slice of a cell that does not fit reads its tiles again, so there are no more than need be.
            List<PartRange> slices = PartRange.ALL.divide(plan.siftings() > 0 ? plan.siftings() : slicesPerCell);
            for (Cell piece : pieces) {
                slices.forEach(parts -> lot.waiting.add(new Slice(piece, parts, pieces.size() > 1)));
            }
            review(lot);
        }
    }

    FetchGroup get(int id) {
        return all.get(id);
    }

    long[] cellRows() {
        return cellRows;
    }

    int slices() {
        return all.stream().mapToInt(lot -> lot.waiting.size()).sum();
    }

    /** The most rows that one of so many executors need get, however the lots before each were dealt. */
    long largestShare(int executors) {
        long largest = 0;
        long dealt = 0;
        int count = 0;
        for (FetchGroup lot : unattended) {
            largest = Math.max(largest, lot.rows() + (count++ < executors ? 0 : dealt / executors));
            dealt += lot.rows();
        }
        return largest;
    }

    Set<FetchGroup> unattended() {
        return unattended;
    }

    Set<FetchGroup> attended() {
        return attended;
    }

    /** What fetching all the unattended lots will cost. */
    long owedRows() {
        return owedRows;
    }

    /** Call after any change to a lot's waiting slices or workers. */
    void review(FetchGroup lot) {
        owedRows -= unattended.remove(lot) ? lot.rows() : 0;
        attended.remove(lot);
        if (!lot.waiting.isEmpty()) {
            (lot.workers == 0 ? unattended : attended).add(lot);
            owedRows += lot.workers == 0 ? lot.rows() : 0;
        }
    }

    /**
     * Moves a lot's waiting slices to smaller lots that each fetch a part of its tiles, and together at most
     * {@code extraRows} beyond what is owed. Whoever works in it keeps one part. Returns how many parts there are.
     *
     * @param takers executors, each of so many {@code cores}
     */
    int cut(FetchGroup lot, long extraRows, int takers, int cores) {
        Map<Cell, List<PartRange>> pieces = waitingPieces(lot);
        int staying = lot.workers > 0 ? 1 : 0;
        long owed = staying > 0 ? 0 : lot.rows();
        List<List<Slice>> shares = FetchGroupSplit.quickestFirst(pieces.size(), takers)
                .map(cut -> cut.of(pieces))
                .filter(some -> rows(some.stream().skip(staying)) - owed <= extraRows)
                .findFirst()
                .orElse(List.of());
        if (shares.size() < 2) {
            return 1;
        }
        lot.waiting.clear();
        for (int at = 0; at < shares.size(); at++) {
            FetchGroup part = at < staying ? lot : add(lot.cell, union(shares.get(at)));
            fill(part, shares.get(at), cores);
            review(part);
        }
        review(lot);
        return shares.size();
    }

    /** What the last so many waiting slices of a lot need. */
    long tailRows(FetchGroup lot, int count) {
        return rows(Stream.of(tail(lot, count)));
    }

    /** Moves those slices to a lot of their own. */
    FetchGroup splitOff(FetchGroup lot, int count) {
        List<Slice> tail = tail(lot, count);
        FetchGroup part = add(lot.cell, union(tail));
        part.waiting.addAll(tail);
        tail.forEach(slice -> lot.waiting.removeLast());
        review(lot);
        review(part);
        return part;
    }

    private static List<Slice> tail(FetchGroup lot, int count) {
        return lot.waiting.stream().skip(lot.waiting.size() - count).toList();
    }

    /** Every core gets a slice, and no slice needs more memory than was planned. */
    private void fill(FetchGroup lot, List<Slice> share, int cores) {
        boolean piecewise =
                lot.fetched || share.stream().map(Slice::cell).distinct().count() > 1;
        for (Slice slice : share) {
            int forMemory =
                    (plan.siftings() * (slice.parts().to() - slice.parts().from()) - 1) / PartRange.COUNT + 1;
            slice.parts()
                    .divide(Math.max(forMemory, (cores - 1) / share.size() + 1))
                    .forEach(parts -> lot.waiting.add(new Slice(slice.cell(), parts, piecewise)));
        }
    }

    private long rows(Stream<List<Slice>> shares) {
        return shares.mapToLong(share -> totals.rows().sum(union(share).tiles()))
                .sum();
    }

    private Map<Cell, List<PartRange>> waitingPieces(FetchGroup lot) {
        Map<Cell, List<PartRange>> waiting = new LinkedHashMap<>();
        lot.waiting.stream()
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

    private List<Cell> refine(Cell cell) {
        return plan.grid().refine(cell).stream()
                .map(piece -> piece.productive(totals.rows().values()))
                .filter(piece -> !piece.regions().isEmpty())
                .toList();
    }

    private FetchGroup add(int index, Cell cell) {
        var lot = new FetchGroup(all.size(), index, FetchManifest.of(cell, totals));
        all.add(lot);
        return lot;
    }
}
