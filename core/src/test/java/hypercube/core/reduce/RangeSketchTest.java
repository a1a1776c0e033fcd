package hypercube.core.reduce;

import static hypercube.core.reduce.RandomLayout.pick;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.layout.KeyedShard;
import hypercube.core.layout.OrderLags;
import hypercube.core.layout.PackedColumn;
import hypercube.core.tile.RangeFilter;
import hypercube.core.tile.RowSets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RangeSketchTest {
    @Test
    void keepsExactlyTheRowsInTheRangeBeforeAndAfterItIsMade() {
        for (long seed = 0; seed < 300; seed++) {
            var random = new Random(seed * 0x9E3779B97F4A7C15L);
            LongSupplier words = pick(
                    random,
                    random::nextLong,
                    () -> random.nextInt(3),
                    () -> random.nextInt(-500, 500),
                    () -> (long) Math.exp(30 * random.nextDouble()),
                    () -> pick(random, Long.MIN_VALUE, Long.MAX_VALUE, 0L, -1L));
            double nulls = pick(random, 0.0, 0.1, 1.0);
            List<Long> values = Stream.generate(() -> random.nextDouble() < nulls ? null : (Long) words.getAsLong())
                    .limit(pick(random, 1, 63, 64, 65, 1000, 5000))
                    .toList();
            check(values, words, random);
        }
    }

    private static void check(List<Long> values, LongSupplier words, Random random) {
        var rows = TestTable.encode(
                values.stream().map(value -> Arrays.asList((Object) value)).toList());
        var shard = new KeyedShard(
                rows.size(), List.of(PackedColumn.of(rows.columns()[0])), null, Map.of(), OrderLags.NONE);
        var facts = new ShardFacts(1 << 20);
        for (int scan = 0; scan < 5 * RangeSketch.SCANS_WORTH_MAKING; scan++) {
            long low = random.nextInt(5) == 0 ? Long.MIN_VALUE : words.getAsLong();
            long high = random.nextInt(5) == 0 ? Long.MAX_VALUE : words.getAsLong();
            long[] bits = RowSets.keep(RowSets.all(rows.size()), row -> random.nextInt(9) > 0);
            long[] expected = RowSets.keep(
                    bits, row -> values.get(row) != null && low <= values.get(row) && values.get(row) <= high);
            RangeSketch.keep(facts, shard, new RangeFilter(0, low, high), bits);
            assertArrayEquals(expected, bits);
        }
        assertTrue(facts.bytes() > values.size(), "no sketch was made");
    }
}
