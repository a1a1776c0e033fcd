package hypercube.core.layout;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The folder is one that was there before, as when an operator names it. */
class ShardFolderTest {
    private static final String OLD = "0".repeat(32);
    private static final String LATEST = "f".repeat(32);

    @TempDir
    Path root;

    @Test
    void itsFilesAreTheirOwnersAloneInAFolderThatEverybodyMayRead() throws IOException {
        Files.setPosixFilePermissions(root, PosixFilePermissions.fromString("rwxr-xr-x"));
        new ShardFolder(root).describe(LATEST, new byte[] {1});
        assertEquals(
                PosixFilePermissions.fromString("rw-------"),
                Files.getPosixFilePermissions(root.resolve(LATEST + ".description")));
    }

    /** A named pipe without a writer cannot be opened. */
    @Test
    void aDiskThatHangsHasNoFiles() throws Exception {
        Path pipe = root.resolve(OLD + ".description");
        assertEquals(0, new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor());
        var folder = new ShardFolder(root, Duration.ofMillis(50));
        folder.describe(LATEST, new byte[] {1});
        assertEquals(Optional.empty(), folder.description(OLD));
        assertEquals(Optional.empty(), folder.description(LATEST));
        Files.newOutputStream(pipe).close();
    }

    @Test
    void itDeletesOlderTablesWithTheirDraftsAndNothingOfAnybodyElse() throws IOException {
        var kept = Set.of(OLD + ".jpg", OLD + ".1of2.0.txt", LATEST + ".1of2.0", LATEST + ".description");
        var older = Set.of(OLD + ".1of2.0", OLD + ".description", OLD + ".0of2.1." + UUID.randomUUID() + ".draft");
        for (var names : Set.of(kept, older)) {
            for (String name : names) {
                Files.createFile(root.resolve(name));
            }
        }
        new ShardFolder(root).keepOnly(Set.of(LATEST));
        assertEquals(kept, Set.of(root.toFile().list()));
    }
}
