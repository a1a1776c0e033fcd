package hypercube.cluster.daemon;

import hypercube.cluster.report.LogSegment;
import hypercube.cluster.report.ReplicaPosition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Does for a journal's files what HDFS's syncer does not, whether or not the journal runs. A file is set aside or
 * replaced only once an intact, finished copy of its segment is synced to the same disk.
 */
final class JournalRepair {
    /** Another journal's disk. */
    interface Source {
        List<LogSegment> segments() throws IOException;

        void copy(LogSegment segment, Path target) throws IOException;
    }

    private final JournalDirectory disk;
    /** Each file is read once, so a new instance is needed whenever the disk may have been changed. */
    private final Set<LogSegment> intact = new HashSet<>();

    JournalRepair(JournalDirectory disk) {
        this.disk = disk;
    }

    /**
     * A journal that lags does not sync what it writes, so a power loss can tear its finished segments. Those before a
     * gap in the log do not count yet: an old disk may bring back one of which the others have purged their copies.
     */
    List<LogSegment> damaged() throws IOException {
        long since = disk.replica().map(ReplicaPosition::unbrokenSince).orElse(0L);
        return allDamaged().stream().filter(segment -> segment.first() >= since).toList();
    }

    private List<LogSegment> allDamaged() throws IOException {
        var finished = disk.finishedSegments();
        intact.retainAll(new HashSet<>(finished));
        var damaged = new ArrayList<LogSegment>();
        for (var segment : finished) {
            try {
                if (!isIntact(segment)) {
                    damaged.add(segment);
                }
            } catch (NoSuchFileException purged) {
                // The NameNode needs it no more.
            }
        }
        return damaged;
    }

    /**
     * A journal that misses the end of a segment keeps its open copy, and the syncer puts the finished one beside it.
     * With two files for a segment it serves neither. So the open one gets the name that HDFS gives to stale files,
     * which it deletes along with the finished one.
     */
    void setStaleAside() throws IOException {
        var open = disk.openSegments();
        for (var segment : disk.finishedSegments()) {
            try {
                if (open.contains(segment.first()) && isIntact(segment)) {
                    syncWithName(disk.file(segment));
                    var stale = disk.openFile(segment.first());
                    Files.move(
                            stale,
                            stale.resolveSibling(stale.getFileName() + ".stale"),
                            StandardCopyOption.ATOMIC_MOVE);
                }
            } catch (NoSuchFileException gone) {
                // The journal has just finished or purged that very file.
            }
        }
    }

    /**
     * Copies the segments that are damaged here, or missing before the newest. The end of the log is left to the
     * NameNode's recovery, which alone may decide it.
     */
    void copyFrom(Source source) throws IOException {
        long newest = disk.replica().map(ReplicaPosition::segment).orElse(0L);
        var own = disk.finishedSegments();
        var damaged = allDamaged();
        for (var segment : source.segments()) {
            boolean missing = !intact.contains(segment)
                    && segment.last() < newest
                    && own.stream().noneMatch(segment::overlaps);
            if (missing || damaged.contains(segment)) {
                var copy = disk.folder().resolve("segment.copy");
                source.copy(segment, copy);
                if (SegmentChecksums.hold(copy, segment)) {
                    FileSync.one(copy);
                    Files.move(copy, disk.file(segment), StandardCopyOption.ATOMIC_MOVE);
                    syncWithName(disk.file(segment));
                }
            }
        }
    }

    private boolean isIntact(LogSegment segment) throws NoSuchFileException {
        try {
            if (!intact.contains(segment) && SegmentChecksums.hold(disk.file(segment), segment)) {
                intact.add(segment);
            }
        } catch (NoSuchFileException purged) {
            throw purged;
        } catch (IOException badSector) {
            return false;
        }
        return intact.contains(segment);
    }

    private static void syncWithName(Path file) throws IOException {
        FileSync.one(file);
        FileSync.one(file.getParent());
    }
}
