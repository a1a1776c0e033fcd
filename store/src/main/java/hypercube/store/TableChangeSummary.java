package hypercube.store;

import com.google.common.collect.Sets;
import hypercube.store.table.SnapshotContents;
import java.util.Optional;
import java.util.Set;

/** What a statement did to its table. One that does not exist has no rows and no files. */
public record TableChangeSummary(TableName table, long rowsBefore, long rows, int filesRemoved, int filesAdded) {
    static TableChangeSummary of(TableName table, Optional<SnapshotContents> before, Optional<SnapshotContents> after) {
        Set<String> old = before.map(SnapshotContents::fileNames).orElse(Set.of());
        Set<String> now = after.map(SnapshotContents::fileNames).orElse(Set.of());
        return new TableChangeSummary(
                table,
                before.map(SnapshotContents::rows).orElse(0L),
                after.map(SnapshotContents::rows).orElse(0L),
                Sets.difference(old, now).size(),
                Sets.difference(now, old).size());
    }
}
