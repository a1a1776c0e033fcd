package hypercube.cluster.daemon;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.cluster.report.LogSegment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.server.namenode.EditLogFileOutputStream;
import org.apache.hadoop.hdfs.server.namenode.FSEditLogOp;
import org.apache.hadoop.hdfs.server.namenode.FSEditLogOpCodes;
import org.apache.hadoop.hdfs.server.namenode.FileJournalManager;
import org.apache.hadoop.hdfs.server.namenode.NameNodeLayoutVersion;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** HDFS's own classes write the segments here, and say whether a journal could serve them. */
class JournalRepairTest {
    private static final LogSegment FIRST = new LogSegment(1, 4);
    private static final LogSegment SECOND = new LogSegment(5, 9);
    private static final LogSegment THIRD = new LogSegment(10, 11);

    private record LocalSource(JournalDirectory disk) implements JournalRepair.Source {
        @Override
        public List<LogSegment> segments() throws IOException {
            return disk.finishedSegments();
        }

        @Override
        public void copy(LogSegment segment, Path target) throws IOException {
            Files.copy(disk.file(segment), target, StandardCopyOption.REPLACE_EXISTING);
        }
    }

    private JournalDirectory disk;
    private JournalDirectory other;
    private JournalRepair repair;

    @BeforeEach
    void format(@TempDir Path folder) throws IOException {
        disk = new JournalDirectory(folder.resolve("own"));
        other = new JournalDirectory(folder.resolve("other"));
        disk.adopt("clusterID=x");
        other.adopt("clusterID=x");
        repair = new JournalRepair(disk);
    }

    @Test
    void anOpenCopyMakesWayForTheFinishedOne() throws IOException {
        write(disk.openFile(1), 1, 2);
        finish(disk, FIRST);
        write(disk.openFile(5), 5, 6);
        repair.setStaleAside();
        assertEquals(4, served(1).getLastTxId());
        assertTrue(served(5).isInProgress());
    }

    @Test
    void anOpenCopyStaysUnlessAnIntactFinishedOneIsBesideIt() throws IOException {
        write(disk.openFile(1), 1, 4);
        write(disk.openFile(5), 5, 9);
        write(disk.file(SECOND), 5, 6);
        finish(disk, THIRD);
        repair.setStaleAside();
        assertEquals(Set.of(1L, 5L), Set.copyOf(disk.openSegments()));
        assertEquals(List.of(SECOND), repair.damaged());
    }

    @Test
    void everyCutAndEveryChangedByteOfAnEditIsDamage() throws IOException {
        finish(disk, FIRST);
        var file = disk.file(FIRST);
        var bytes = Files.readAllBytes(file);
        assertTrue(SegmentChecksums.hold(file, FIRST));
        for (int i = 0; i < bytes.length; i++) {
            assertFalse(SegmentChecksums.hold(Files.write(file, Arrays.copyOf(bytes, i)), FIRST), "cut at " + i);
        }
        for (int i = Integer.BYTES; i < bytes.length; i++) {
            var changed = bytes.clone();
            changed[i] ^= (byte) 0x80;
            assertFalse(SegmentChecksums.hold(Files.write(file, changed), FIRST), "changed at " + i);
        }
    }

    @Test
    void aDamagedSegmentIsReplacedOnlyByAnIntactOne() throws IOException {
        write(disk.file(FIRST), 1, 3);
        var torn = Files.readAllBytes(disk.file(FIRST));
        write(other.file(FIRST), 1, 2);
        repair.copyFrom(new LocalSource(other));
        assertArrayEquals(torn, Files.readAllBytes(disk.file(FIRST)));

        finish(other, FIRST);
        repair.copyFrom(new LocalSource(other));
        assertEquals(List.of(), repair.damaged());
    }

    @Test
    void aSegmentThatCannotBeReadIsReplacedToo() throws IOException {
        Files.createSymbolicLink(disk.file(FIRST), other.folder()); // Each read fails, as on a bad sector.
        write(disk.openFile(1), 1, 2);
        repair.setStaleAside();
        assertEquals(List.of(1L), disk.openSegments());
        assertEquals(List.of(FIRST), repair.damaged());

        finish(other, FIRST);
        repair.copyFrom(new LocalSource(other));
        assertEquals(List.of(), repair.damaged());
    }

    @Test
    void aTornSegmentBeforeAGapCountsOnlyOnceTheGapIsFilled() throws IOException {
        write(disk.file(FIRST), 1, 3);
        finish(disk, THIRD);
        assertEquals(List.of(), repair.damaged());
        finish(disk, SECOND);
        assertEquals(List.of(FIRST), repair.damaged());
    }

    @Test
    void gapsAreFilledButTheEndOfTheLogIsLeftAlone() throws IOException {
        write(disk.openFile(5), 5, 5);
        write(disk.openFile(10), 10, 10);
        for (var segment : List.of(FIRST, SECOND, THIRD)) {
            finish(other, segment);
        }
        repair.copyFrom(new LocalSource(other));
        repair.setStaleAside();
        assertEquals(1, disk.replica().orElseThrow().unbrokenSince());
        assertEquals(9, served(5).getLastTxId());
        assertTrue(served(10).isInProgress());
    }

    @Test
    void aSegmentOfAnotherHistoryIsNotCopied() throws IOException {
        finish(disk, FIRST);
        finish(disk, THIRD);
        finish(other, new LogSegment(1, 6));
        repair.copyFrom(new LocalSource(other));
        assertEquals(Set.of(FIRST, THIRD), Set.copyOf(disk.finishedSegments()));
    }

    private FileJournalManager.EditLogFile served(long first) throws IOException {
        return FileJournalManager.getLogFile(disk.openFile(first).getParent().toFile(), first);
    }

    private static void finish(JournalDirectory journal, LogSegment segment) throws IOException {
        write(journal.file(segment), segment.first(), segment.last());
    }

    private static void write(Path file, long first, long last) throws IOException {
        try (var out = new EditLogFileOutputStream(new Configuration(false), file.toFile(), 1024)) {
            out.create(NameNodeLayoutVersion.CURRENT_LAYOUT_VERSION);
            for (long transaction = first; transaction <= last; transaction++) {
                FSEditLogOp edit = new FSEditLogOp.OpInstanceCache().get(FSEditLogOpCodes.OP_ALLOCATE_BLOCK_ID);
                edit.setTransactionId(transaction);
                out.write(edit);
            }
            out.setReadyToFlush();
            out.flush();
        }
    }
}
