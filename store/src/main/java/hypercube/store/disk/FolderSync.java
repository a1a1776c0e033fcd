package hypercube.store.disk;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** Makes the names in a local folder, and the way to that folder, outlast a power cut. */
public final class FolderSync {
    private FolderSync() {}

    /** Any folder above may be new, and made by another thread. None is new beyond a mount or a folder closed to us. */
    public static void upwardsFrom(Path folder) throws IOException {
        Path next = folder.toRealPath();
        Object device = deviceOf(next);
        while (next != null && Files.isWritable(next) && Files.isReadable(next) && device.equals(deviceOf(next))) {
            try (var channel = FileChannel.open(next)) {
                channel.force(true);
            }
            next = next.getParent();
        }
    }

    private static Object deviceOf(Path folder) throws IOException {
        return Files.getAttribute(folder, "unix:dev");
    }
}
