package hypercube.core.tile;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import java.util.Comparator;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RadixSorterTest {
    @Test
    void agreesWithAStableSortHoweverTheWordsCluster() {
        for (int seed = 0; seed < 100; seed++) {
            var random = new Random(seed * 7919L);
            int size = random.nextInt(2 << random.nextInt(14));
            long[] keys = clustered(random, size);
            long[] times = clustered(random, size);
            var sorter = new RadixSorter(size);
            sorter.sortBy(times, null);
            sorter.sortBy(keys, null);
            var expected = IntStream.range(0, size)
                    .boxed()
                    .sorted(Comparator.<Integer>comparingLong(row -> keys[row]).thenComparingLong(row -> times[row]));
            assertArrayEquals(expected.mapToInt(row -> row).toArray(), sorter.order(), "seed " + seed);
        }
    }

    private static long[] clustered(Random random, int size) {
        long[] centres = random.longs(1 + random.nextInt(4)).toArray();
        int shift = random.nextInt(64);
        return LongStream.generate(() ->
                        centres[random.nextInt(centres.length)] + (random.nextLong() >> random.nextInt(shift, 64)))
                .limit(size)
                .toArray();
    }
}
