package hypercube.cluster.daemon;

import static org.junit.jupiter.api.Assertions.assertEquals;

import hypercube.cluster.report.ReplicaPosition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JournalDirectoryTest {
    @TempDir
    Path folder;

    @Test
    void anEmptyDiskHasNoReplicaUntilItIsAdopted() throws IOException {
        var disk = new JournalDirectory(folder.resolve("journal"));
        assertEquals(Optional.empty(), disk.replica());
        disk.adopt("clusterID=x");
        assertEquals(Optional.of(new ReplicaPosition(0, 0, 0, 0, "clusterID=x")), disk.replica());
    }

    @Test
    void progressIgnoresSpaceAllocatedAheadAndStopsAtAGap() throws IOException {
        var disk = new JournalDirectory(folder.resolve("journal"));
        disk.adopt("clusterID=x");
        var current = disk.folder().resolve("current");
        Files.writeString(current.resolve("last-writer-epoch"), "3\n");
        Files.createFile(current.resolve("edits_%019d-%019d".formatted(1, 4)));
        Files.createFile(current.resolve("edits_inprogress_%019d".formatted(5)));
        Files.createFile(current.resolve("edits_%019d-%019d".formatted(10, 11)));
        var open = new byte[1 << 20];
        Arrays.fill(open, (byte) 0xFF);
        open[70_000] = 0;
        Files.write(current.resolve("edits_inprogress_%019d".formatted(12)), open);
        assertEquals(Optional.of(new ReplicaPosition(3, 12, 70_001, 10, "clusterID=x")), disk.replica());
    }
}
