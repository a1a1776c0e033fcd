package hypercube.cli.client;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StagingFolderTest {
    @TempDir
    Path folder;

    @Test
    void theNewFoldersAboveAResultAreSynced() throws IOException {
        Path events = folder.resolve("syncs.jfr");
        try (var recording = new Recording();
                var staging = StagingFolder.of(folder.resolve("a/b/c"), folder)) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            staging.publish();
            recording.dump(events);
        }
        var synced = RecordingFile.readAllEvents(events).stream()
                .map(event -> event.getString("path"))
                .toList();
        for (Path above : List.of(folder.resolve("a/b"), folder.resolve("a"), folder)) {
            assertTrue(synced.contains(above.toString()), above + " is not among " + synced);
        }
    }

    @Test
    void anUnpublishedDraftLeavesNothingNotEvenParents() {
        try (var staging = StagingFolder.of(folder.resolve("a/b"), folder)) {
            staging.append("rows", new byte[1]);
        }
        assertArrayEquals(new String[0], folder.toFile().list());
    }

    /** The disk has no inode to spare, so that even a folder cannot be made. Needs the right to mount. */
    @Test
    void aFullDiskIsNoBadOption() throws Exception {
        assumeTrue(run("mount", "-t", "tmpfs", "-o", "nr_inodes=1", "tmpfs", folder.toString()) == 0);
        try {
            var full = assertThrows(CodedException.class, () -> StagingFolder.of(folder.resolve("out"), folder));
            assertEquals(ErrorCode.DISK_FULL, full.code());
        } finally {
            assertEquals(0, run("umount", folder.toString()));
        }
    }

    @Test
    void anEmptyFolderIsReplaced() throws IOException {
        var target = Files.createDirectory(folder.resolve("empty"));
        try (var staging = StagingFolder.of(target, folder)) {
            staging.append("rows", new byte[1]);
            staging.publish();
        }
        assertArrayEquals(new String[] {"rows"}, target.toFile().list());
    }

    @Test
    void ofTwoDraftsForOneTargetOnlyTheFirstIsPublished() {
        var target = folder.resolve("a/b");
        try (var first = StagingFolder.of(target, folder);
                var second = StagingFolder.of(target, folder)) {
            first.append("first", new byte[1]);
            second.append("second", new byte[1]);
            first.publish();
            assertEquals(
                    ErrorCode.OUTPUT_EXISTS,
                    assertThrows(CodedException.class, second::publish).code());
        }
        assertArrayEquals(new String[] {"first"}, target.toFile().list());
    }

    private static int run(String... command) throws IOException, InterruptedException {
        return new ProcessBuilder(command).start().waitFor();
    }
}
