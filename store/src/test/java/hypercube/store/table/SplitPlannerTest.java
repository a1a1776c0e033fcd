package hypercube.store.table;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.store.disk.FileChecksum;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SplitPlannerTest {
    @Test
    void everyRowGroupIsReadOnce() {
        Random random = new Random(1);
        for (int round = 0; round < 500; round++) {
            List<SnapshotContents.File> files = IntStream.range(0, random.nextInt(20))
                    .mapToObj(
                            index -> file(index, 1 + random.nextInt(30), 10 + random.nextInt(1 << random.nextInt(24))))
                    .toList();
            List<String> read = new ArrayList<>();
            for (var task : SplitPlanner.of(
                    files.stream().flatMap(file -> file.slices().stream()).toList(),
                    1 + random.nextInt(100),
                    1 + random.nextInt(1 << 27))) {
                task.forEach(range -> range.file().rowGroups().stream()
                        .filter(start -> range.start() <= start && start < range.end())
                        .forEach(start -> read.add(range.file().name() + "@" + start)));
            }
            assertEquals(
                    files.stream()
                            .flatMap(file -> file.rowGroups().stream().map(start -> file.name() + "@" + start))
                            .toList(),
                    read);
        }
    }

    /** The sizes that loads of 6 million, 60 million and 6 billion transfers have. */
    @ParameterizedTest
    @CsvSource({"6, 50, 550000, 32", "15, 20, 5400000, 32", "1400, 17, 7000000, 2000", "1400, 17, 7000000, 64"})
    void tasksFillTheCoresEvenly(int files, int rowGroups, long groupBytes, int cores) {
        var tasks = SplitPlanner.of(
                IntStream.range(0, files)
                        .mapToObj(index ->
                                file(index, rowGroups, groupBytes).slices().get(0))
                        .toList(),
                cores,
                128 << 20);
        var bytes = tasks.stream()
                .mapToLong(task -> task.stream()
                        .mapToLong(range -> range.end() - range.start())
                        .sum())
                .summaryStatistics();
        assertEquals(0, tasks.size() % cores);
        assertTrue(bytes.getMax() < 1.1 * bytes.getAverage(), bytes::toString);
    }

    private static SnapshotContents.File file(int index, int rowGroups, long groupBytes) {
        List<Long> starts = LongStream.range(0, rowGroups)
                .map(group -> 4 + group * groupBytes)
                .boxed()
                .toList();
        return new SnapshotContents.File(
                "file" + index,
                rowGroups,
                rowGroups * groupBytes + 100,
                starts,
                new ColumnBounds(Map.of()),
                FileChecksum.UNKNOWN,
                1);
    }
}
