package hypercube.store.table;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Cuts a snapshot's files into {@link FileList}s, and keeps those of its predecessor that still hold. A list is merged with
 * the next unless it is twice as long, or the two would be too long together. So a snapshot has few lists, and appends write
 * a file's entry at most a dozen times, however many follow it.
 */
final class FileListPlanner {
    static final int MOST_FILES = 2048;

    /** The files from one index up to another, and the list that has just these if there is one. */
    record Run(int from, int to, Optional<FileList> existing) {
        int size() {
            return to - from;
        }
    }

    private FileListPlanner() {}

    /** The runs cover the files once, in their order. */
    static List<Run> runsOf(List<SnapshotContents.File> files, List<FileList> earlier) {
        Map<String, FileList> byFirstFile = new HashMap<>();
        earlier.stream()
                .filter(FileList::isShareable)
                .forEach(list -> byFirstFile.put(list.files().get(0).name(), list));
        List<Run> runs = new ArrayList<>();
        for (int from = 0; from < files.size(); ) {
            Run next = runFrom(from, files, byFirstFile);
            from = next.to();
            while (!runs.isEmpty() && areMerged(runs.get(runs.size() - 1), next)) {
                next = new Run(runs.remove(runs.size() - 1).from(), next.to(), Optional.empty());
            }
            runs.add(next);
        }
        return runs;
    }

    private static Run runFrom(int from, List<SnapshotContents.File> files, Map<String, FileList> byFirstFile) {
        FileList list = byFirstFile.get(files.get(from).name());
        int to =
                list == null ? from : Math.min(files.size(), from + list.files().size());
        if (list != null && list.files().equals(files.subList(from, to))) {
            return new Run(from, to, Optional.of(list));
        }
        to = from + 1;
        while (to < Math.min(files.size(), from + MOST_FILES)
                && !byFirstFile.containsKey(files.get(to).name())) {
            to++;
        }
        return new Run(from, to, Optional.empty());
    }

    private static boolean areMerged(Run first, Run second) {
        return first.size() < 2 * second.size() && first.size() + second.size() <= MOST_FILES;
    }
}
