package hypercube.store.table;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Groups of a table's small files, each with new files that hold the same rows with the same versions. Files never change,
 * so a group can be swapped for its copy in any later snapshot that still has all of the group.
 */
public record Compaction(List<List<SnapshotContents.File>> groups, List<List<SnapshotContents.File>> copies) {
    /** A group that cannot take one more small file gives a file that is not small, so a repeat finds little to do. */
    private static final long SMALL_BYTES = 32 << 20;

    private static final long GROUP_BYTES = 3 * SMALL_BYTES;
    private static final int FEW_PARTS = RollingFileWriter.MOST_PARTS / 2;
    private static final int GROUP_FILES = 1024;

    public static Compaction of(SnapshotContents table, FileCopier copier, DataFileWriter writer) throws IOException {
        List<List<SnapshotContents.File>> groups = groupsOf(table.files());
        return new Compaction(groups, copier.copy(groups, table.schema(), writer));
    }

    /** @param table has the columns that the files were copied with. A group that has lost a file stays as it is */
    public SnapshotContents applyTo(SnapshotContents table) {
        Set<String> present = table.fileNames();
        Set<String> removed = new HashSet<>();
        List<SnapshotContents.File> added = new ArrayList<>();
        for (int at = 0; at < groups.size(); at++) {
            List<String> names =
                    groups.get(at).stream().map(SnapshotContents.File::name).toList();
            if (present.containsAll(names)) {
                removed.addAll(names);
                added.addAll(copies.get(at));
            }
        }
        return table.without(removed).followedBy(added);
    }

    /** Files of neighbouring versions go together, so that deleting the oldest rows rewrites few others. */
    static List<List<SnapshotContents.File>> groupsOf(List<SnapshotContents.File> files) {
        List<SnapshotContents.File> small = files.stream()
                .filter(file -> file.bytes() < SMALL_BYTES && file.parts().size() <= FEW_PARTS)
                .sorted(Comparator.comparingLong(SnapshotContents.File::version))
                .toList();
        List<List<SnapshotContents.File>> groups = new ArrayList<>();
        Set<Long> versions = new HashSet<>();
        long bytes = 0;
        int first = 0;
        for (int at = 0; at < small.size(); at++) {
            List<Long> own =
                    small.get(at).slices().stream().map(FileSlice::version).toList();
            versions.addAll(own);
            bytes += small.get(at).bytes();
            if (bytes > GROUP_BYTES || versions.size() > RollingFileWriter.MOST_PARTS || at - first == GROUP_FILES) {
                groups.add(small.subList(first, at));
                first = at;
                versions = new HashSet<>(own);
                bytes = small.get(at).bytes();
            }
        }
        groups.add(small.subList(first, small.size()));
        return groups.stream().filter(group -> group.size() > 1).toList();
    }
}
