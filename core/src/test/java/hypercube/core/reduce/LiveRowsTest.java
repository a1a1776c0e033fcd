package hypercube.core.reduce;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import hypercube.core.exchange.ByteWriter;
import hypercube.core.tile.RowSets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Lists and bitmaps both behave as a sorted map from rows to masks. */
class LiveRowsTest {
    @Test
    void setsOfEveryDensityAgreeWithASortedMap() {
        for (int seed = 0; seed < 600; seed++) {
            var random = new Random(seed * 0x9E3779B97F4A7C15L);
            int size = RandomLayout.pick(random, 1, 64, 700, 2048, 30_000);
            boolean hasMasks = random.nextBoolean();
            var known = draw(random, size, hasMasks && random.nextBoolean());
            var told = draw(random, size, hasMasks);
            known.keySet().stream().filter(row -> random.nextInt(4) == 0).forEach(row -> told.putIfAbsent(row, -1L));
            var live = built(known, size, known.values().stream().anyMatch(mask -> mask != -1), random);
            check(known, live, size, random);

            var shuffled = new ArrayList<>(told.keySet());
            Collections.shuffle(shuffled, random);
            long[] masks = hasMasks ? masksOf(shuffled, told) : null;
            check(told, LiveRows.of(size, rowsOf(shuffled), masks, told.size()), size, random);

            told.replaceAll((row, mask) -> mask & known.getOrDefault(row, 0L));
            told.values().removeIf(mask -> mask == 0);
            check(told, live.intersect(rowsOf(shuffled), masks), size, random);
        }
    }

    @Test
    void aListIsSortedInAShardOfAnySize() {
        for (int size : new int[] {1 << 22, (1 << 22) + 1, 1 << 30}) {
            int[] rows = new Random(size).ints(0, size).distinct().limit(5000).toArray();
            assertArrayEquals(
                    Arrays.stream(rows).sorted().toArray(),
                    LiveRows.of(size, rows, null, 5000).rows());
        }
    }

    private static TreeMap<Integer, Long> draw(Random random, int size, boolean hasMasks) {
        double density = RandomLayout.pick(random, 0.0, 0.001, 0.01, 1 / 64.0, 0.03, 0.5);
        int span = random.nextBoolean() ? size : 1 + size / 40;
        var rows = new TreeMap<Integer, Long>();
        random.ints((long) (density * size), size - span, size)
                .forEach(row -> rows.put(row, hasMasks ? random.nextLong(1, 8) : -1));
        return rows;
    }

    private static LiveRows built(TreeMap<Integer, Long> rows, int size, boolean hasMasks, Random random) {
        var builder = new LiveRows.Builder(size, hasMasks);
        var all = List.copyOf(rows.keySet());
        for (int from = 0, to; from < all.size(); from = to) {
            to = Math.min(all.size(), from + random.nextInt(50));
            builder.add(rowsOf(all.subList(from, to)), masksOf(all.subList(from, to), rows), to - from);
        }
        return builder.build();
    }

    private static void check(TreeMap<Integer, Long> expected, LiveRows live, int size, Random random) {
        assertArrayEquals(rowsOf(expected.keySet()), live.rows());
        assertArrayEquals(rowsOf(expected.keySet()), RowSetCodec.decode(live.encode()));
        expected.forEach((row, mask) -> assertEquals(mask, live.masks == null ? -1 : live.masks[live.rank(row)]));
        long[] bits = RowSets.none(size);
        expected.keySet().forEach(row -> RowSets.add(bits, row));
        for (int trial = 0; trial < 10; trial++) {
            int from = random.nextInt(size);
            int to = random.nextInt(from, size + 1);
            int[] within = rowsOf(expected.subMap(from, to).keySet());
            int[] appended = new int[size];
            assertArrayEquals(within, Arrays.copyOf(appended, live.append(from, to, appended, 0)));
            assertEquals(within.length == 0 ? to : within[0], live.next(from, to));
            var fromBitmap = new ByteWriter();
            var written = new ByteWriter();
            int[] before = live.countsBelow(new int[] {from / 64, to / 64});
            assertEquals(expected.headMap(from / 64 * 64).size(), before[0]);
            assertEquals(expected.headMap(to / 64 * 64).size(), before[1]);
            RowSetCodec.write(bits, from / 64, to / 64, before[1] - before[0], fromBitmap);
            live.write(from / 64, to / 64, before[0], before[1], written);
            assertArrayEquals(fromBitmap.toArray(), written.toArray());
        }
    }

    private static int[] rowsOf(Collection<Integer> rows) {
        return rows.stream().mapToInt(row -> row).toArray();
    }

    private static long[] masksOf(List<Integer> rows, Map<Integer, Long> masks) {
        return rows.stream().mapToLong(masks::get).toArray();
    }
}
