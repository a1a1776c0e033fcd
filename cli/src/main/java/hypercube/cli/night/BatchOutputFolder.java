package hypercube.cli.night;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import hypercube.cli.client.FailoverSession;
import hypercube.cli.client.LocalResultFolder;
import hypercube.cli.client.ResultDestination;
import hypercube.cli.client.StagingFolder;
import hypercube.gateway.Json;
import hypercube.store.error.CodedException;
import hypercube.store.error.ErrorCode;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** A night's --out: new, empty, or one in which a night was begun. On this machine, one process has it at a time. */
final class BatchOutputFolder implements Closeable {
    private static final String LOCK = ".lock";
    private static final String PAGE = "night.html";

    private final ResultDestination out;
    private final FailoverSession gateways;
    private FileChannel lock;

    BatchOutputFolder(ResultDestination out, FailoverSession gateways) {
        this.out = out;
        this.gateways = gateways;
    }

    /** The night that was begun here, if any was. Changes nothing. */
    Optional<BatchSummary> earlier() throws IOException {
        var text = out.read(gateways, BatchSummary.FILE);
        if (text.isEmpty() && out instanceof LocalResultFolder folder && holdsAnything(folder.path())) {
            throw new CodedException(
                    ErrorCode.OUTPUT_EXISTS, out + " already exists, and is not a night's. Choose another --out.");
        }
        try {
            return text.map(json -> Json.read(json, BatchSummary.class));
        } catch (UncheckedIOException malformed) {
            throw new CodedException(
                    ErrorCode.CORRUPT_FILE,
                    "%s is damaged. Choose another --out.".formatted(out.resolve(BatchSummary.FILE)));
        }
    }

    /** Makes the folder if need be, and clears away what a killed client left half-written. */
    void claim() throws IOException {
        if (out instanceof LocalResultFolder folder) {
            lock = FileChannel.open(Files.createDirectories(folder.path()).resolve(LOCK), CREATE, WRITE);
            if (lock.tryLock() == null) {
                throw new CodedException(ErrorCode.LIMIT_REACHED, "Another night is running in " + out + ".");
            }
            StagingFolder.sweep(folder.path());
        }
    }

    /**
     * Writes the first night.json, unless there is one, and returns the night that the folder now belongs to. Of nights that
     * begin together, all get the same answer. The folder must have been claimed.
     */
    BatchSummary begin(BatchSummary proposed) throws IOException {
        out.writeIfAbsent(gateways, BatchSummary.FILE, Json.write(proposed));
        return earlier()
                .orElseThrow(() -> new CodedException(ErrorCode.FAILED, out + " was removed as the night began."));
    }

    synchronized void save(BatchSummary summary) {
        out.write(gateways, BatchSummary.FILE, Json.write(summary));
    }

    void savePage(String html) {
        out.write(gateways, PAGE, html);
    }

    @Override
    public void close() throws IOException {
        if (lock != null) {
            lock.close();
        }
    }

    private static boolean holdsAnything(Path path) throws IOException {
        if (!Files.isDirectory(path)) {
            return Files.exists(path);
        }
        try (var children = Files.list(path)) {
            return children.anyMatch(child -> !child.toFile().isHidden());
        }
    }
}
