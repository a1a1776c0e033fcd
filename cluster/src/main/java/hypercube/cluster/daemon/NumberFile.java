package hypercube.cluster.daemon;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** A file that holds one number, as ZooKeeper and the journals keep their epochs. */
final class NumberFile {
    private NumberFile() {}

    /** A missing or garbled file gives 0, which ranks its owner behind everybody. */
    static long read(Path file) throws IOException {
        try {
            return Long.parseLong(Files.readString(file).strip());
        } catch (NoSuchFileException | NumberFormatException unusable) {
            return 0;
        }
    }
}
