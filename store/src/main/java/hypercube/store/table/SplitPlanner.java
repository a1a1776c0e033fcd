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

    /** Whole row groups of one slice. */
    public record RowGroupRange(FileSlice slice, long start, long end) {
        public SnapshotContents.File file() {
            return slice.file();
        }
    }

    private SplitPlanner() {}

    /** The ranges of each task. Together they cover every row group once. */
    public static List<List<RowGroupRange>> of(List<FileSlice> slices, int cores, long mostTaskBytes) {
        double total = slices.stream()
                .mapToLong(slice -> slice.end() - slice.start() + OPEN_BYTES)
                .sum();
        double groups =
                slices.stream().mapToLong(slice -> slice.rowGroups().size()).sum();
        double ample = Math.floor(Math.min(total / AMPLE_TASK_BYTES, groups / AMPLE_TASK_GROUPS) / cores);
        double waves = Math.max(Math.ceil(total / cores / mostTaskBytes), Math.min(WAVES, ample));
        double taskBytes =
                total / Math.min(waves * cores, Math.ceil(total / Math.min(LEAST_TASK_BYTES, mostTaskBytes)));

        // Lay the slices end to end; a row group goes to the task in which its middle falls.
        List<List<RowGroupRange>> tasks = new ArrayList<>();
        long before = 0;
        long lastTask = -1;
        for (FileSlice slice : slices) {
            before += OPEN_BYTES - slice.start();
            List<Long> starts = slice.rowGroups();
            for (int group = 0; group < starts.size(); group++) {
                long start = starts.get(group);
                long end = group + 1 < starts.size() ? starts.get(group + 1) : slice.end();
                long task = (long) ((before + (start + end) / 2) / taskBytes);
                if (task != lastTask) {
                    tasks.add(new ArrayList<>());
                    lastTask = task;
                }
                extend(tasks.get(tasks.size() - 1), new RowGroupRange(slice, start, end));
            }
            before += slice.end();
        }
        return tasks;
    }

    private static void extend(List<RowGroupRange> task, RowGroupRange next) {
        int last = task.size() - 1;
        if (last >= 0 && task.get(last).slice() == next.slice()) {
            task.set(last, new RowGroupRange(next.slice(), task.get(last).start(), next.end()));
        } else {
            task.add(next);
        }
    }
}
