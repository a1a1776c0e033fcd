package hypercube.core.layout;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class KeyDegreesTest {
    private static final double ANY = Double.POSITIVE_INFINITY;

    /** The middle rows join by two keys, and the tuples by the third's other key, each counted in buckets of its own. */
    @Test
    void noChainOrStarHasMoreTuplesThanItsBound() {
        for (int seed = 0; seed < 2000; seed++) {
            var random = new Random(seed);
            int rows = 1 + random.nextInt(200);
            long[] first = keys(random, rows);
            long[] sources = keys(random, rows);
            long[] targets = keys(random, rows);
            long[] third = keys(random, rows);
            long[] more = keys(random, rows / 2);
            boolean isOuter = random.nextBoolean();
            var ofFirst = tally(first);
            var ofThird = tally(
                    LongStream.concat(Arrays.stream(third), Arrays.stream(more)).toArray());
            double star = 0;
            Map<Long, Double> bySource = new HashMap<>();
            for (int row = 0; row < rows; row++) {
                double onwards = Math.max(isOuter ? 1 : 0, ofThird.getOrDefault(targets[row], 0L));
                star += ofFirst.getOrDefault(sources[row], 0L) * onwards;
                bySource.merge(sources[row], onwards, Double::sum);
            }

            var onwards =
                    Fanout.of(degrees(random, targets), degrees(random, third).plus(degrees(random, more)));
            onwards = isOuter ? onwards.atLeastOne() : onwards;
            var back = Fanout.of(degrees(random, sources), degrees(random, first));
            var tails = degrees(random, sources).and(degrees(random, sources)).times(onwards);
            assertTrue(star <= back.times(onwards).tuplesOf(rows), "from the middle, seed " + seed);
            assertTrue(star <= Fanout.of(degrees(random, first), tails).tuplesOf(rows), "from the end, seed " + seed);
            assertTrue(bySource.values().stream().allMatch(own -> own <= tails.largest()), "seed " + seed);
        }
    }

    @Test
    void aHubCountsOnlyForTheRowsThatMeetIt() {
        long[] hub = LongStream.range(0, 1000).map(row -> row < 900 ? -1 : row).toArray();
        long[] others = LongStream.range(950, 1000).toArray();
        assertEquals(
                50, Fanout.of(degrees(others, 1 << 16), degrees(hub, 1 << 16)).tuplesOf(50));
        others[0] = -1;
        assertEquals(
                949, Fanout.of(degrees(others, 1 << 16), degrees(hub, 1 << 16)).tuplesOf(50));
    }

    @Test
    void noRowsStayNoneBesideAnyNumber() {
        var any = KeyDegrees.atMost(ANY, ANY);
        assertEquals(0, Fanout.of(any, KeyDegrees.atMost(0, 0)).tuplesOf(ANY));
        assertEquals(0, Fanout.of(any, any).tuplesOf(0));
        assertEquals(ANY, any.times(Fanout.of(any, KeyDegrees.atMost(ANY, 1))).largest());
    }

    private static long[] keys(Random random, int rows) {
        int values = 1 + random.nextInt(100);
        long hub = random.nextInt(values);
        double skew = random.nextDouble();
        return LongStream.generate(() -> random.nextDouble() < skew ? hub : random.nextInt(values))
                .limit(rows)
                .toArray();
    }

    private static Map<Long, Long> tally(long[] keys) {
        var tally = new HashMap<Long, Long>();
        Arrays.stream(keys).forEach(key -> tally.merge(key, 1L, Long::sum));
        return tally;
    }

    private static KeyDegrees degrees(Random random, long[] keys) {
        return degrees(keys, 1 << random.nextInt(9));
    }

    private static KeyDegrees degrees(long[] keys, int buckets) {
        long[] rows = new long[buckets];
        long[] largest = new long[buckets];
        tally(keys).forEach((key, degree) -> {
            int bucket = KeyDegrees.bucketOf(key, buckets);
            rows[bucket] += degree;
            largest[bucket] = Math.max(largest[bucket], degree);
        });
        return KeyDegrees.counted(rows, largest);
    }
}
