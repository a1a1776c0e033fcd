package hypercube.store.table;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.store.disk.FileChecksum;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FileListPlannerTest {
    private final List<SnapshotContents.File> files = new ArrayList<>();
    private List<FileList> lists = List.of();
    private int names;

    @Test
    void appendsWriteFewEntriesAndLeaveFewLists() {
        long written = 0;
        for (int append = 0; append < 5000; append++) {
            files.add(newFile());
            written += publish();
            assertTrue(lists.size() <= 14, () -> lists.size() + " lists");
        }
        assertTrue(written < 7 * files.size(), written + " entries");
    }

    @Test
    void theListsHaveJustTheFilesAfterAnyChange() {
        var random = new Random(1);
        for (int change = 0; change < 2000; change++) {
            for (int added = random.nextInt(1 << random.nextInt(change % 100 == 0 ? 14 : 4)); added > 0; added--) {
                files.add(newFile());
            }
            if (!files.isEmpty() && random.nextInt(3) == 0) {
                int from = random.nextInt(files.size());
                files.set(from / 2, files.get(from / 2).with(FileChecksum.UNKNOWN, change));
                files.subList(from, Math.min(files.size(), from + random.nextInt(40)))
                        .clear();
            }
            publish();
            assertEquals(
                    files, lists.stream().flatMap(list -> list.files().stream()).toList());
        }
    }

    /** Returns how many entries it wrote. */
    private int publish() {
        var runs = FileListPlanner.runsOf(files, lists);
        lists = runs.stream()
                .map(run -> run.existing()
                        .orElseGet(() -> new FileList(
                                "list",
                                0,
                                FileChecksum.UNKNOWN,
                                List.copyOf(files.subList(run.from(), run.to())),
                                true)))
                .toList();
        return runs.stream()
                .filter(run -> run.existing().isEmpty())
                .mapToInt(FileListPlanner.Run::size)
                .sum();
    }

    private SnapshotContents.File newFile() {
        return new SnapshotContents.File(
                "file" + names++, 1, 1, List.of(4L), new ColumnBounds(Map.of()), FileChecksum.UNKNOWN, 1);
    }
}
