package hypercube.core.plan;

import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class SizeOnlyPlannerTest {
    private static final String TRIANGLE = "transfers(a,b) transfers(b,c) transfers(c,a)";
    private static final int MOST_WORKERS = 2000;
    private static final Map<String, Double> ROWS =
            Map.of("t", 6e9, "u", 6e9, "v", 6e9, "w", 6e9, "x", 6e9, "accounts", 3e8, "devices", 9e8, "watchlist", 1e4);

    /** A join of the named tables, of which the i-th holds the i-th list of variables. */
    record Join(List<String> names, List<List<Integer>> variables) {
        static Join of(List<String> names, int size, IntFunction<List<Integer>> variables) {
            return new Join(
                    names.subList(0, size),
                    IntStream.range(0, size).mapToObj(variables).toList());
        }

        Map<String, Object> plan(int workers) {
            var rows = new HashMap<>(ROWS);
            rows.keySet().retainAll(names);
            return SizeOnlyPlanner.of(toString(), rows, workers).fields();
        }

        double[] textbook() {
            return Textbook.rowsPerCell(
                    IntStream.range(0, names.size())
                            .mapToObj(i -> new Textbook.Table(variables.get(i), ROWS.get(names.get(i))))
                            .toList(),
                    MOST_WORKERS);
        }

        @Override
        public String toString() {
            return IntStream.range(0, names.size())
                    .mapToObj(i -> names.get(i)
                            + variables.get(i).stream().map(each -> "v" + each).collect(joining(",", "(", ")")))
                    .collect(joining(" "));
        }
    }

    /** Rings, chains and stars; of distinct tables and of one; of equal sizes and of unequal. */
    static Stream<Join> joins() {
        List<Join> joins = new ArrayList<>();
        for (var names : List.of(
                List.of("t", "u", "v", "w", "x"),
                List.of("t", "t", "t", "t", "t"),
                List.of("t", "accounts", "devices", "u", "watchlist"),
                List.of("t", "t", "devices", "t", "accounts"))) {
            for (int size : List.of(3, 4, 5)) {
                joins.add(Join.of(names, size, i -> List.of(i, (i + 1) % size)));
                joins.add(Join.of(names, size - 1, i -> List.of(i, i + 1)));
            }
            joins.add(Join.of(names, 3, i -> List.of(0, i + 1)));
            joins.add(Join.of(names, 4, i -> i == 0 ? List.of(0, 1, 2) : List.of(i - 1)));
        }
        return joins.stream();
    }

    @Test
    void noWorseThanTheTextbookAtSomeWorkerCounts() {
        joins().parallel().forEach(join -> compare(join, IntStream.of(1, 2, 7, 64, 250, 1999)));
    }

    @Tag("slow")
    @ParameterizedTest
    @MethodSource("joins")
    void noWorseThanTheTextbookAtAnyWorkerCount(Join join) {
        compare(join, IntStream.rangeClosed(1, MOST_WORKERS).parallel());
    }

    @Test
    void theTriangleOfDistinctTablesIdlesTwentyWorkers() {
        Map<String, Object> plan =
                Join.of(List.of("t", "u", "v"), 3, i -> List.of(i, (i + 1) % 3)).plan(2000);
        var shares = ((Map<?, ?>) plan.get("shares")).values().stream().sorted();
        assertEquals(List.of(11, 12, 15), shares.toList());
        assertEquals(20L, plan.get("idle_workers"));
        assertEquals(3 * 6e9 / Math.pow(2000, 2 / 3.0), (long) plan.get("fractional_worker_rows"), 1);
    }

    @Test
    void theFoldedTriangleMakesEighteenCopies() {
        Map<String, Object> plan =
                SizeOnlyPlanner.of(TRIANGLE, Map.of("transfers", 6e9), 2000).fields();
        assertEquals(Map.of("transfers", 18.0), plan.get("copies"));
        assertEquals(1956L, plan.get("cells"));
        assertEquals(38 * 6_000_000_000L, plan.get("textbook_rows"));
    }

    @Test
    void sixtyFourTablesArePlanned() {
        String ring = IntStream.range(0, 64)
                .mapToObj(i -> "t(v%d,v%d)".formatted(i, (i + 1) % 64))
                .collect(joining(" "));
        assertTrue(
                (long) SizeOnlyPlanner.of(ring, Map.of("t", 6e9), 2000).fields().get("cells") <= 2000);
        assertThrows(IllegalArgumentException.class, () -> SizeOnlyPlanner.of(ring + " t(a)", Map.of("t", 6e9), 2000));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "transfers", "transfers()", "transfers(a,b", "transfers(a) and more", "other(a)"})
    void aJoinThatCannotBeReadIsRefused(String atoms) {
        assertThrows(IllegalArgumentException.class, () -> SizeOnlyPlanner.of(atoms, Map.of("transfers", 1.0), 10));
    }

    private static void compare(Join join, IntStream workerCounts) {
        double[] textbook = join.textbook();
        workerCounts.forEach(workers -> {
            Map<String, Object> plan = join.plan(workers);
            long busiest = (long) plan.get("estimated_worker_rows_max");
            long cells = (long) plan.get("cells");
            String what = "%s at %d workers: %s, against %.0f".formatted(join, workers, plan, textbook[workers]);
            assertTrue(busiest <= Math.rint(textbook[workers]), what);
            assertTrue(cells <= workers && (busiest + 1) * cells >= (long) plan.get("estimated_rows"), what);
            assertTrue((long) plan.get("fractional_worker_rows") <= textbook[workers] * (1 + 1e-6), what);
        });
    }
}
