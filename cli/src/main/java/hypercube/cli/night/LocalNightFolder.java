package hypercube.cli.night;

import com.fasterxml.jackson.databind.node.ObjectNode;
import hypercube.cli.client.GatewaySession;
import hypercube.cli.client.LocalResultFolder;
import hypercube.cli.client.ResultDestination;
import hypercube.cli.client.StagingFolder;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.CodedFailure;
import hypercube.gateway.Json;
import hypercube.gateway.night.BatchSummary;
import hypercube.gateway.night.FolderRequest;
import hypercube.gateway.night.ResultCopier;
import hypercube.store.disk.LocationParser;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** A night's --out on this machine: new, empty, or one in which a night was begun. One process has it at a time. */
final class LocalNightFolder implements AutoCloseable {
    private final LocalResultFolder out;
    private NightLock lock;

    LocalNightFolder(LocalResultFolder out) throws IOException {
        this.out = out;
        if (!Files.isRegularFile(out.path().resolve(BatchSummary.FILE)) && holdsAnything(out.path())) {
            throw new CodedException(
                    ErrorCode.OUTPUT_EXISTS, out + " already exists, and is not a night's. Choose another --out.");
        }
    }

    /** Does what the night asks, and returns the reply's text, if it has one. */
    Optional<String> carryOut(FolderRequest request, GatewaySession gateway) throws IOException {
        switch (request.action()) {
            case READ -> {
                return out.read(inside(request.name()));
            }
            case FIND_RESULTS -> {
                return Optional.of(Json.write(Stream.of(Json.read(request.text(), String[].class))
                        .filter(name ->
                                new File(out.path().toFile(), inside(name) + "/" + ResultDestination.REPORT).isFile())
                        .toList()));
            }
            case CLAIM -> claim();
            case WRITE -> write(inside(request.name()), request.text());
            case PUBLISH ->
                out.resolve(inside(request.name()))
                        .publish(gateway, Json.read(request.text(), ObjectNode.class), request.bytes());
            case COPY -> {
                var report = Json.read(request.text(), ObjectNode.class);
                out.publishCopy(inside(report.get(ResultCopier.COPIED_FROM).asText()), inside(request.name()), report);
            }
        }
        return Optional.empty();
    }

    /** Ends the log, if this process has the folder, since no gateway can. */
    synchronized Optional<BatchSummary> stop(CodedFailure why) {
        return lock == null ? Optional.empty() : endLog(out, why);
    }

    /** The caller must have the folder's lock. Returns the log if it tells of a failure. */
    static Optional<BatchSummary> endLog(LocalResultFolder out, CodedFailure why) {
        Optional<BatchSummary> last = out.read(BatchSummary.FILE)
                .map(text -> Json.read(text, BatchSummary.class))
                .map(night -> night.isRunning() ? night.stopped(why) : night);
        last.ifPresent(night -> out.write(BatchSummary.FILE, Json.write(night)));
        return last.filter(night -> night.error() != null);
    }

    @Override
    public synchronized void close() throws IOException {
        if (lock != null) {
            lock.close();
        }
    }

    @Override
    public String toString() {
        return LocationParser.absolute(out.path()).toString();
    }

    /** Makes the folder if need be, and clears away what a killed client left half-written. */
    private synchronized void claim() throws IOException {
        if (lock != null) {
            return;
        }
        Files.createDirectories(out.path());
        lock = NightLock.take(out.path());
        StagingFolder.sweep(out.path());
    }

    private synchronized void write(String file, String text) {
        out.write(file, text);
    }

    /** A gateway gets no say over the rest of this machine. */
    private String inside(String name) {
        if (name.startsWith("/") || List.of(name.split("/")).contains("..")) {
            throw new CodedException(ErrorCode.FORBIDDEN, "%s is not inside %s.".formatted(name, out));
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
