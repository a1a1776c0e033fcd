package hypercube.core.shuffle;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.host.CellBuilder;
import hypercube.core.query.AtomColumn;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The local join has no cliffs. Its work is counted, in partial tuples and in tests of conditions. */
class InMemoryCellTest {
    private static final int FROM = 0;
    private static final int TO = 1;
    private static final int SENT = 2;
    private static final int RECEIVED = 3;
    private static final int CURRENCY = 4;

    private final Random random = new Random(1);

    @Test
    void closesARingBeforeItExpandsTheHopsThatDangleFromIt() {
        int accounts = 2000;
        var cell = new CellBuilder(false);
        List<AtomColumn[]> ring =
                ring(cell, 6, () -> cell.atom(true, drawn(3 * accounts, accounts), drawn(3 * accounts, accounts)));
        long alone = cell.run().partialTuples();
        for (AtomColumn[] hop : ring) {
            var tail = cell.atom(true, column(2 * accounts, row -> row / 2), drawn(2 * accounts, accounts));
            cell.equal(hop[FROM], tail[FROM]);
            cell.equal(tail[TO], cell.atom(true, column(accounts, row -> row))[0]);
        }
        var work = cell.run();
        assertAtMost(2 * alone + 20 * work.answer().tuples(), work.partialTuples());
    }

    @Test
    void lookupsDoNotKeepBoundsFromPruning() {
        var cell = new CellBuilder(true);
        List<AtomColumn[]> hops = reducedPaths(cell, 5000, 1);
        cell.equal(hops.get(5)[TO], hops.get(0)[FROM]);
        for (AtomColumn[] hop : hops) {
            var wallet = cell.atom(false, column(500, row -> row), column(500, row -> row / 2));
            cell.equal(hop[FROM], wallet[0]);
            cell.equal(wallet[1], cell.atom(false, column(250, row -> row))[0]);
            lookUpARate(cell, hop);
        }
        assertAtMost(2 * cell.rows(), cell.run().partialTuples());
    }

    @Test
    void aCurrencyThatAllHopsShareDoesNotMultiplyThem() {
        var cell = new CellBuilder(true);
        List<AtomColumn[]> hops = reducedPaths(cell, 5000, 1);
        for (AtomColumn[] hop : hops) {
            lookUpARate(cell, hop);
        }
        IntStream.range(1, 6).forEach(hop -> cell.equal(hops.get(hop - 1)[CURRENCY], hops.get(hop)[CURRENCY]));
        assertAtMost(4 * cell.rows(), cell.run().partialTuples());
    }

    @Test
    void testsALookedUpValueForEachRowAndNotForEachPath() {
        var cell = new CellBuilder(false);
        long[] tests = {0};
        for (AtomColumn[] hop : reducedPaths(cell, 300, 3)) {
            var rate = cell.atom(true, column(8, row -> row));
            cell.equal(hop[CURRENCY], rate[0]);
            cell.where(hop[SENT], rate[0], (sent, currency) -> ++tests[0] > 0);
        }
        assertTrue(cell.run().answer().tuples() > 40 * cell.rows());
        assertAtMost(4 * cell.rows(), tests[0]);
    }

    @Test
    void countsLongRingsWithoutListingThem() {
        for (boolean hashesKeys : new boolean[] {false, true}) {
            int accounts = 8;
            long[] from = column(accounts * accounts, row -> row / accounts);
            long[] to = column(accounts * accounts, row -> row % accounts);
            var cell = new CellBuilder(hashesKeys);
            ring(cell, 12, () -> cell.atom(false, from, to));
            var work = cell.run();
            assertEquals((long) Math.pow(accounts, 12), work.answer().tuples());
            assertAtMost(4L * 12 * from.length * accounts, work.partialTuples());
        }
    }

    @Test
    void aCountThatOverflowsIsAnError() {
        var cell = new CellBuilder(false);
        ring(cell, 24, () -> cell.atom(false, column(64, row -> row / 8), column(64, row -> row % 8)));
        assertThrows(ArithmeticException.class, cell::run);
    }

    /** Each atom is compared with all the others, so no two sets of them leave the same component. */
    @Test
    void ordersTheLargestAndDensestBlock() {
        var cell = new CellBuilder(true);
        List<AtomColumn[]> atoms = new ArrayList<>();
        for (int atom = 0; atom < 64; atom++) {
            var columns = cell.atom(true, column(50, row -> row));
            atoms.stream().limit(1).forEach(first -> cell.equal(first[0], columns[0]));
            atoms.stream().skip(atom / 2).limit(4).forEach(other -> cell.where(other[0], columns[0], (x, y) -> x == y));
            atoms.add(columns);
        }
        assertEquals(50, cell.run().answer().tuples());
    }

    /** {@code -Dtrials=100000} for a long run. Small batches make the merges' tables small too. */
    @Test
    void agreesWithBruteForceOnLongJoinsOfFewKeys() {
        for (int seed = 0; seed < Integer.getInteger("trials", 300); seed++) {
            CellBuilder cell = drawCell(new Random(seed * 7919L));
            int batchRows = 1 + seed % 5;
            assertEquals(
                    outcome(cell::bruteForce), outcome(() -> cell.run(batchRows).answer()), "seed " + seed);
        }
    }

    private static CellBuilder drawCell(Random random) {
        var cell = new CellBuilder(random.nextBoolean());
        int keys = 2 + random.nextInt(3);
        List<AtomColumn[]> atoms = new ArrayList<>();
        for (int atom = 0, size = 3 + random.nextInt(7); atom < size; atom++) {
            int rows = 1 + random.nextInt(3 * keys);
            var columns = cell.atom(
                    random.nextInt(5) == 0,
                    random.longs(rows, 0, keys).toArray(),
                    random.longs(rows, 0, keys).toArray(),
                    random.longs(rows, 0, 30).toArray());
            if (atom > 0) {
                AtomColumn[] before = atoms.get(random.nextInt(4) > 0 ? atom - 1 : random.nextInt(atom));
                AtomColumn[] other = random.nextBoolean() ? before : atoms.get(random.nextInt(atom));
                if (random.nextInt(12) > 0) {
                    cell.equal(before[TO], columns[FROM]);
                }
                switch (random.nextInt(10)) {
                    case 0, 1 -> cell.atMost(other[SENT], columns[SENT], 10);
                    case 2 -> cell.where(other[SENT], columns[SENT], (x, y) -> (x + y) % 5 > 0);
                    case 3 -> cell.where(other[SENT], columns[SENT], (x, y) -> 100 / (x + y - 50) != 3);
                    default -> {}
                }
            }
            atoms.add(columns);
        }
        if (random.nextBoolean()) {
            cell.equal(atoms.get(atoms.size() - 1)[TO], atoms.get(0)[FROM]);
        }
        return cell;
    }

    private static Object outcome(Supplier<CellBuilder.Answer> join) {
        try {
            return join.get();
        } catch (ArithmeticException error) {
            return "an error";
        }
    }

    private static List<AtomColumn[]> ring(CellBuilder cell, int length, Supplier<AtomColumn[]> hop) {
        List<AtomColumn[]> hops =
                IntStream.range(0, length).mapToObj(any -> hop.get()).toList();
        IntStream.range(0, length).forEach(at -> cell.equal(hops.get(at)[TO], hops.get((at + 1) % length)[FROM]));
        return hops;
    }

    /**
     * Six hops as a reduction leaves them: every row is on a path that is in time order, and one path in five returns.
     *
     * @param ways the rows that each hop of a path has
     */
    private List<AtomColumn[]> reducedPaths(CellBuilder cell, int paths, int ways) {
        long[] origins = drawn(paths, 500);
        long[] starts = drawn(paths, 1_000_000);
        long[] currencies = drawn(paths, 8);
        List<AtomColumn[]> hops = new ArrayList<>();
        long[] payees = origins;
        for (int hop = 0; hop < 6; hop++) {
            long[] from = payees;
            boolean isLast = hop == 5;
            long[] to = payees = column(paths, path -> isLast && path % 5 == 0 ? origins[path] : random.nextInt(500));
            long delay = 100 * hop;
            long[] sent = column(paths * ways, row -> starts[row % paths] + delay + random.nextInt(10));
            AtomColumn[] columns = cell.atom(
                    hop == 0 || isLast,
                    column(sent.length, row -> from[row % paths]),
                    column(sent.length, row -> to[row % paths]),
                    sent,
                    column(sent.length, row -> sent[row] + 10),
                    column(sent.length, row -> currencies[row % paths]));
            if (hop > 0) {
                AtomColumn[] before = hops.get(hop - 1);
                cell.equal(before[TO], columns[FROM]);
                cell.atMost(before[RECEIVED], columns[SENT], 0);
                cell.atMost(columns[SENT], before[RECEIVED], 1000);
            }
            hops.add(columns);
        }
        return hops;
    }

    private static void lookUpARate(CellBuilder cell, AtomColumn[] hop) {
        var rate = cell.atom(false, column(8, row -> row), column(8, row -> 3 * row));
        cell.equal(hop[CURRENCY], rate[0]);
        cell.where(hop[SENT], rate[1], (sent, value) -> (sent + value) % 10 > 0);
    }

    private long[] drawn(int rows, int values) {
        return random.longs(rows, 0, values).toArray();
    }

    private static long[] column(int rows, IntToLongFunction word) {
        return IntStream.range(0, rows).mapToLong(word).toArray();
    }

    private static void assertAtMost(long most, long work) {
        assertTrue(work <= most, "%,d is over %,d".formatted(work, most));
    }
}
