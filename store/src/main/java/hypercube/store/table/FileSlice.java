package hypercube.store.table;

import java.util.ArrayList;
import java.util.List;

/**
 * Adjacent row groups of a file, from one index up to another.
 *
 * @param version the one that added their rows, for {@link SnapshotMetadata#versionOf}
 */
public record FileSlice(
        SnapshotContents.File file, long version, long rows, int fromGroup, int toGroup, ColumnBounds bounds) {
    /** Joins the slices that follow each other in a file, for a reader that does not ask for versions. */
    public static List<FileSlice> joined(List<FileSlice> slices) {
        List<FileSlice> joined = new ArrayList<>();
        for (FileSlice next : slices) {
            FileSlice last = joined.isEmpty() ? null : joined.get(joined.size() - 1);
            if (last != null && last.file == next.file && last.toGroup == next.fromGroup) {
                joined.set(
                        joined.size() - 1,
                        new FileSlice(
                                next.file,
                                next.file.version(),
                                last.rows + next.rows,
                                last.fromGroup,
                                next.toGroup,
                                next.file.bounds()));
            } else {
                joined.add(next);
            }
        }
        return joined;
    }

    /** The offset of each of its row groups. */
    List<Long> rowGroups() {
        return file.rowGroups().subList(fromGroup, toGroup);
    }

    long start() {
        return fromGroup == 0 ? 0 : file.rowGroups().get(fromGroup);
    }

    long end() {
        return toGroup < file.rowGroups().size() ? file.rowGroups().get(toGroup) : file.bytes();
    }
}
