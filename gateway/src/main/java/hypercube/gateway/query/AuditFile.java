package hypercube.gateway.query;

import hypercube.gateway.BackgroundThreads;
import hypercube.store.disk.FolderSync;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import org.apache.commons.lang3.exception.ExceptionUtils;

/** The audit log's file. It stays open when a thread that uses it is interrupted, as a cancelled query's is. */
final class AuditFile {
    private final Path file;
    private final OutputStream out;
    /** A pipe or a device has nothing to sync. */
    private final Optional<FileChannel> onDisk;

    /** A full disk or a loss of power may have left half a line, which the next must not go on from. */
    private boolean mayBeCut = true;

    AuditFile(Path file) throws IOException {
        this.file = file;
        Path folder = file.toAbsolutePath().getParent();
        Files.createDirectories(folder);
        out = Files.newOutputStream(file, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        if (Files.isRegularFile(file)) {
            onDisk = Optional.of(FileChannel.open(file, StandardOpenOption.WRITE));
            FolderSync.upwardsFrom(file.toRealPath().getParent());
        } else {
            onDisk = Optional.empty();
        }
    }

    private static boolean endsWithinALine(Path file) throws IOException {
        try (var in = Files.newInputStream(file)) {
            in.skipNBytes(Math.max(0, Files.size(file) - 1));
            int last = in.read();
            return last >= 0 && last != '\n';
        }
    }

    synchronized void append(byte[] line) {
        try {
            if (mayBeCut && onDisk.isPresent() && endsWithinALine(file)) {
                out.write('\n');
            }
            mayBeCut = true;
            out.write(line);
            mayBeCut = false;
        } catch (IOException e) {
            throw unwritable(e);
        }
    }

    /** Makes all lines so far outlast a loss of power. Another thread does that, since an interrupt closes a channel. */
    void sync() {
        try {
            onDisk.ifPresent(
                    channel -> BackgroundThreads.run(() -> force(channel)).join());
        } catch (CompletionException e) {
            throw ExceptionUtils.asRuntimeException(e.getCause());
        }
    }

    private static void force(FileChannel channel) {
        try {
            channel.force(false);
        } catch (IOException e) {
            throw unwritable(e);
        }
    }

    private static UncheckedIOException unwritable(IOException why) {
        return new UncheckedIOException("The audit log cannot be written: " + why.getMessage(), why);
    }
}
