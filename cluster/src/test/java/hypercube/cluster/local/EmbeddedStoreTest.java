package hypercube.cluster.local;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.error.CodedException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whatever a new cluster finds in its home, an open shell must be left with no folder to load into. */
class EmbeddedStoreTest {
    @TempDir
    Path home;

    @Test
    void aStoreThatHasNoFolderYetIsRetired() throws IOException {
        retire();
        new EmbeddedStore(home).requireNotMoving();
    }

    @Test
    void soIsOneWhoseFirstLoadIsUnderWay() throws IOException {
        write("store/drafts/first/1", "draft");
        retire();
        assertEquals("draft", Files.readString(home.resolve("store.moving/drafts/first/1")));
    }

    @Test
    void andOneWhoseFolderALeaseHasMadeAgain() throws IOException {
        write("store.moving/versions/1", "first");
        write("store/leases/reading-1", "");
        retire();
        retire();
        assertEquals("first", Files.readString(home.resolve("store.moving/versions/1")));
    }

    @Test
    void ofTwoStoresWithLoadsNeitherIsHidden() throws IOException {
        write("store.moving/versions/1", "first");
        write("store/versions/1", "second");
        assertThrows(CodedException.class, this::retire);
        assertEquals("second", Files.readString(home.resolve("store/versions/1")));
    }

    private void retire() throws IOException {
        new EmbeddedStore(home).retire();
        assertTrue(Files.isRegularFile(home.resolve("store")));
    }

    private void write(String name, String text) throws IOException {
        Files.createDirectories(home.resolve(name).getParent());
        Files.writeString(home.resolve(name), text);
    }
}
