package hypercube.core.reduce;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.layout.KeyedShard;
import hypercube.core.tile.ColumnarRows;
import hypercube.core.tile.RangeFilter;
import hypercube.core.tile.RowSets;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class PredicateCacheTest {
    private static final int ROWS = 10_000;
    private static final List<String> MEMOS = Arrays.asList("settled", "failed", null);

    /** Times are 0, 1, 3, 4 and 5, so that 2 has an entry and no row. */
    private final List<List<Object>> rows = IntStream.range(0, ROWS)
            .mapToObj(row -> Arrays.<Object>asList(
                    (long) row, (long) row, 0L, 0L, List.of(0L, 1L, 3L, 4L, 5L).get(row % 5), 0.0, MEMOS.get(row % 3)))
            .toList();

    private final InMemoryMembers members =
            new InMemoryMembers(RandomLayout.of(List.of(new TestTable(rows, 1, -1, 1, ROWS)), 1), 1, new Random(0));
    private final KeyedShard shard = members.firstShard();
    private final AtomicInteger evaluations = new AtomicInteger();

    @AfterEach
    void close() {
        members.close();
    }

    @Test
    void evaluatesAPredicateOnceForEachCombinationOfValues() {
        BiPredicate<Long, String> test = (time, memo) -> memo == null ? time > 3 : memo.length() > 6 || time == 0;
        assertArrayEquals(passing(test), RowSets.rows(filter(List.of(), test).scan(shard, () -> {})));
        assertTrue(evaluations.get() <= 6 * 3, evaluations + " evaluations");
    }

    @Test
    void anErrorForAValueThatNoRowHasDoesNotMatter() {
        BiPredicate<Long, String> test = (time, memo) -> 6 / (time - 2) > 2;
        assertArrayEquals(passing(test), RowSets.rows(filter(List.of(), test).scan(shard, () -> {})));
    }

    @Test
    void anErrorMattersOnlyForARowThatReachesThePredicate() {
        BiPredicate<Long, String> test = (time, memo) -> 6 / time > 1;
        var guarded = filter(List.of(new RangeFilter(TestTable.TIME, 1, 9)), test);
        assertArrayEquals(
                passing((time, memo) -> time > 0 && test.test(time, memo)),
                RowSets.rows(guarded.scan(shard, () -> {})));
        assertThrows(ArithmeticException.class, () -> filter(List.of(), test).scan(shard, () -> {}));
    }

    /** The key is the row's number, so the shard has the table's order. */
    private int[] passing(BiPredicate<Long, String> test) {
        return IntStream.range(0, ROWS)
                .filter(row -> test.test((Long) rows.get(row).get(TestTable.TIME), MEMOS.get(row % 3)))
                .toArray();
    }

    private RelationFilter filter(List<RangeFilter> ranges, BiPredicate<Long, String> test) {
        var predicate = new RowPredicate() {
            @Override
            public long id() {
                return 1;
            }

            @Override
            public int[] columns() {
                return new int[] {TestTable.TIME, TestTable.MEMO};
            }

            @Override
            public Function<ColumnarRows, IntPredicate> compile() {
                return some -> row -> {
                    evaluations.incrementAndGet();
                    return test.test(some.words(0)[row], (String) TestTable.decode(some.columns()[1], row, false));
                };
            }
        };
        return new RelationFilter(
                new ReductionPlan.Relation(0, ROWS, ranges, List.of(predicate), ReductionPlan.Relation.ANY_COPY),
                new PredicateCache(new ShardFacts(1 << 20)));
    }
}
