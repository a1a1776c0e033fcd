package hypercube.cli.client;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import com.fasterxml.jackson.databind.node.ObjectNode;
import hypercube.gateway.BackgroundThreads;
import hypercube.gateway.Json;
import hypercube.gateway.result.ResultParts;
import hypercube.store.disk.FolderSync;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.spark.sql.Row;

/**
 * A folder on this machine. A small result comes back with the query's answer, so it costs no second round trip; the
 * parts of a large one are fetched side by side. Only this process publishes, so a gateway that was given up on
 * cannot publish behind its back.
 *
 * @param root the command's {@code --out}, which is this folder or a night's folder above it
 */
public record LocalResultFolder(Path path, Path root) implements ResultDestination {
    private static final int PARTS_AT_ONCE = 4;

    public LocalResultFolder(Path path) {
        this(path, path);
    }

    @Override
    public LocalResultFolder resolve(String relativePath) {
        return new LocalResultFolder(path.resolve(relativePath), root);
    }

    @Override
    public ObjectNode publish(GatewaySession gateway, QueryRequest query, Consumer<ObjectNode> review) {
        try (var staging = StagingFolder.of(path, root)) {
            Row answer = gateway.call("run", query.arguments()).get(0);
            var report = Json.read(answer.getAs("report"), ObjectNode.class);
            gather(gateway, report, answer.getAs("parquet"), staging);
            review.accept(report);
            staging.publishWith(report);
            return report;
        }
    }

    /** Publishes the result of a query that has run, given its report and its first file. */
    public void publish(GatewaySession gateway, ObjectNode report, byte[] head) {
        try (var staging = StagingFolder.of(path, root)) {
            gather(gateway, report, head, staging);
            staging.publishWith(report);
        }
    }

    /** Publishes the rows of one result below this folder again, under another name and with this report. */
    public void publishCopy(String original, String copy, ObjectNode report) {
        try (var draft = StagingFolder.of(path.resolve(copy), root)) {
            for (int part = 0; part <= report.path("parts").asInt(); part++) {
                draft.copyIn(path.resolve(original).resolve(ResultParts.name(report, part)));
            }
            draft.publishWith(report);
        }
    }

    @Override
    public Optional<String> read(FailoverSession gateways, String file) {
        return read(file);
    }

    public Optional<String> read(String file) {
        try {
            return Files.isRegularFile(path.resolve(file))
                    ? Optional.of(Files.readString(path.resolve(file)))
                    : Optional.empty();
        } catch (IOException unreadable) {
            throw new UncheckedIOException(unreadable);
        }
    }

    /** Replaces a small file in the folder, atomically and durably. */
    public void write(String file, String text) {
        try {
            Path target = path.resolve(file);
            if (!target.getParent().equals(path)) {
                Files.createDirectories(target.getParent());
            }
            var next = Files.writeString(target.resolveSibling("." + target.getFileName() + ".next"), text);
            StagingFolder.sync(next);
            Files.move(next, target, ATOMIC_MOVE);
            FolderSync.upwardsFrom(target.getParent());
        } catch (IOException unwritable) {
            throw new UncheckedIOException(unwritable);
        }
    }

    @Override
    public String toString() {
        return path.toString();
    }

    private static void gather(GatewaySession gateway, ObjectNode report, byte[] head, StagingFolder staging) {
        staging.append(ResultParts.name(report, 0), head);
        String id = report.get("id").asText();
        int parts = report.path("parts").asInt();
        if (parts == 0) {
            return;
        }
        try {
            BackgroundThreads.forEach(IntStream.range(0, parts).boxed().toList(), PARTS_AT_ONCE, part -> {
                for (long offset = 0; ; ) {
                    var arguments = Map.of("id", id, "part", part, "offset", offset);
                    byte[] bytes = gateway.call("fetch", arguments).get(0).getAs("bytes");
                    if (bytes.length == 0) {
                        return;
                    }
                    staging.append(ResultParts.name(report, part + 1), bytes);
                    offset += bytes.length;
                }
            });
        } finally {
            BackgroundThreads.run(() -> gateway.call("release", Map.of("id", id)))
                    .exceptionally(leftToExpire -> null)
                    .join();
        }
    }
}
