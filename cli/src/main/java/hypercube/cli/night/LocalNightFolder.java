package hypercube.cli.night;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import hypercube.cli.client.GatewaySession;
import hypercube.cli.client.LocalResultFolder;
import hypercube.cli.client.StagingFolder;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.CodedFailure;
import hypercube.gateway.Json;
import hypercube.gateway.night.FolderRequest;
import hypercube.spark.night.BatchError;
import hypercube.spark.night.BatchFolder;
import hypercube.spark.night.BatchSummary;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Optional;

/**
 * A night's --out on this machine: new, empty, or one in which a night was begun. One process has it at a time, and does
 * there what the night's gateway requests.
 */
final class LocalNightFolder implements Closeable {
    private static final String LOCK = ".lock";

    private final LocalResultFolder out;
    private FileChannel lock;
    private String lastLog;
    private boolean isFinished;

    LocalNightFolder(LocalResultFolder out) throws IOException {
        this.out = out;
        if (out.read(BatchFolder.LOG).isEmpty() && holdsAnything(out.path())) {
            throw new CodedException(
                    ErrorCode.OUTPUT_EXISTS, out + " already exists, and is not a night's. Choose another --out.");
        }
    }

    /** Never throws: a failure is the reply. */
    FolderRequest.Reply carryOut(FolderRequest request, GatewaySession gateway) {
        var texts = new HashMap<String, String>();
        try {
            switch (request.action()) {
                case CLAIM -> claim();
                case READ ->
                    request.sources().forEach(file -> out.read(inside(file)).ifPresent(text -> texts.put(file, text)));
                case REPLACE -> replace(inside(request.name()), request.text());
                case PUBLISH -> out.resolve(inside(request.name())).receive(gateway, request.parquet(), request.text());
                case COPY ->
                    out.resolve(inside(request.name()))
                            .copy(out.resolve(inside(request.sources().get(0))), request.text());
            }
            return new FolderRequest.Reply(request.number(), texts, null);
        } catch (IOException | RuntimeException thrown) {
            var failure = CodedFailure.of(thrown);
            return new FolderRequest.Reply(request.number(), null, new BatchError(failure.code(), failure.message()));
        }
    }

    /** Ends the log when no gateway can. Empty if the night never began. */
    synchronized Optional<BatchSummary> finish(BatchError why) {
        isFinished = true;
        var summary = Optional.ofNullable(lastLog)
                .map(log -> Json.read(log, BatchSummary.class).stoppedBy(why));
        summary.ifPresent(ended -> out.write(BatchFolder.LOG, Json.write(ended)));
        return summary;
    }

    @Override
    public synchronized void close() throws IOException {
        if (lock != null) {
            lock.close();
        }
    }

    /** Makes the folder if need be, and clears away what a killed client left half-written. */
    private synchronized void claim() throws IOException {
        if (lock == null) {
            var channel = FileChannel.open(Files.createDirectories(out.path()).resolve(LOCK), CREATE, WRITE);
            if (channel.tryLock() == null) {
                channel.close();
                throw new CodedException(ErrorCode.LIMIT_REACHED, "Another night is running in " + out + ".");
            }
            lock = channel;
            StagingFolder.sweep(out.path());
        }
    }

    private synchronized void replace(String file, String text) {
        if (!isFinished) {
            out.write(file, text);
            lastLog = file.equals(BatchFolder.LOG) ? text : lastLog;
        }
    }

    /** A gateway may reach nothing else on this machine. */
    private String inside(String name) {
        Path root = out.path().toAbsolutePath().normalize();
        if (!root.resolve(name).normalize().startsWith(root)) {
            throw new CodedException(ErrorCode.FORBIDDEN, "%s lies outside %s.".formatted(name, out));
        }
        return name;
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
