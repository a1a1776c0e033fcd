package hypercube.cluster.config;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShuffleFolderTest {
    private static final long GIB = 1L << 30;

    @Test
    void onlyASmallDataDiskIsLeftAndOnlyForAMuchLargerDisk() {
        assertTrue(ShuffleFolder.isBetter("ext4", 100 * GIB, 8 * GIB));
        assertFalse(ShuffleFolder.isBetter("ext4", 8 * GIB, 8 * GIB));
        assertFalse(ShuffleFolder.isBetter("tmpfs", 100 * GIB, 8 * GIB));
        assertFalse(ShuffleFolder.isBetter("ext4", 4000 * GIB, 1000 * GIB));
    }

    @Test
    void eachMachineHasAPrivateFolderThatIsNoLink(@TempDir Path parent) throws IOException {
        Path machine = Path.of("/data/m1");
        Path folder = ShuffleFolder.ownFolder(parent, machine);
        assertEquals("rwx------", PosixFilePermissions.toString(Files.getPosixFilePermissions(folder)));
        assertEquals(folder, ShuffleFolder.ownFolder(parent, machine));
        assertNotEquals(folder, ShuffleFolder.ownFolder(parent, Path.of("/data/m2")));

        Files.delete(folder);
        Files.createSymbolicLink(folder, parent);
        assertThrows(IOException.class, () -> ShuffleFolder.ownFolder(parent, machine));
    }
}
