package hypercube.cluster.daemon;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** Makes files survive a power loss, where the program that wrote them has not. */
public final class FileSync {
    private FileSync() {}

    public static void one(Path fileOrFolder) throws IOException {
        try (var channel = FileChannel.open(fileOrFolder)) {
            channel.force(true);
        }
    }

    /** The folder, all below it, and its name. */
    static void tree(Path folder) throws IOException {
        try (var paths = Files.walk(folder)) {
            for (var path : paths.toList()) {
                one(path);
            }
        }
        one(folder.getParent());
    }
}
