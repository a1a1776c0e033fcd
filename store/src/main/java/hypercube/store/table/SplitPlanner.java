package hypercube.store.table;

import java.util.ArrayList;
import java.util.List;

/** Cuts a table's files into tasks of equal size, at row groups, so that every wave of tasks fills the cores. */
public final class SplitPlanner {
    /** Less than this is not worth a task. */
    private static final long LEAST_TASK_BYTES = 1 << 20;

    /** With several tasks a core, several survivors share what a lost machine had read. They are worth it from this size. */
    private static final int WAVES = 4;

    private static final long AMPLE_TASK_BYTES = 8 << 20;

    /** With fewer row groups than this, tasks could not be made even. */
    private static final int AMPLE_TASK_GROUPS = 10;

    /** What opening a file costs, as bytes that could have been read instead. */
    private static final long OPEN_BYTES = 1 << 16;

    /** Whole row groups of one file. */
    public record RowGroupRange(SnapshotContents.File file, long start, long end) {}

    private SplitPlanner() {}

    /** The ranges of each task. Together they cover every row group once. */
    public static List<List<RowGroupRange>> of(List<SnapshotContents.File> files, int cores, long mostTaskBytes) {
        double total =
                files.stream().mapToLong(file -> file.bytes() + OPEN_BYTES).sum();
        double groups =
                files.stream().mapToLong(file -> file.rowGroups().size()).sum();
        double ample = Math.floor(Math.min(total / AMPLE_TASK_BYTES, groups / AMPLE_TASK_GROUPS) / cores);
        double waves = Math.max(Math.ceil(total / cores / mostTaskBytes), Math.min(WAVES, ample));
        double taskBytes =
                total / Math.min(waves * cores, Math.ceil(total / Math.min(LEAST_TASK_BYTES, mostTaskBytes)));

        // Lay the files end to end; a row group goes to the task in which its middle falls.
        List<List<RowGroupRange>> tasks = new ArrayList<>();
        long before = 0;
        long lastTask = -1;
        for (SnapshotContents.File file : files) {
            before += OPEN_BYTES;
            List<Long> starts = file.rowGroups();
            for (int group = 0; group < starts.size(); group++) {
                long start = starts.get(group);
                long end = group + 1 < starts.size() ? starts.get(group + 1) : file.bytes();
                long task = (long) ((before + (start + end) / 2) / taskBytes);
                if (task != lastTask) {
                    tasks.add(new ArrayList<>());
                    lastTask = task;
                }
                extend(tasks.get(tasks.size() - 1), new RowGroupRange(file, start, end));
            }
            before += file.bytes();
        }
        return tasks;
    }

    private static void extend(List<RowGroupRange> task, RowGroupRange next) {
        int last = task.size() - 1;
        if (last >= 0 && task.get(last).file() == next.file()) {
            task.set(last, new RowGroupRange(next.file(), task.get(last).start(), next.end()));
        } else {
            task.add(next);
        }
    }
}
