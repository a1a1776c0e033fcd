package hypercube.cli.client;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import com.fasterxml.jackson.databind.node.ObjectNode;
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
            staging.append(ResultParts.name(0), answer.getAs("parquet"));
            fetchParts(gateway, query.id(), report.path("parts").asInt(), staging);
            review.accept(report);
            staging.publishWith(report);
            return report;
        }
    }

    @Override
    public ObjectNode publishCopy(GatewaySession gateway, String original, String copy, ObjectNode report) {
        try (var draft = StagingFolder.of(path.resolve(copy), root)) {
            for (int part = 0; part <= report.path("parts").asInt(); part++) {
                draft.copyIn(path.resolve(original).resolve(ResultParts.name(part)));
            }
            draft.publishWith(report);
            return report;
        }
    }

    @Override
    public Optional<String> read(FailoverSession gateways, String file) {
        try {
            return Files.isRegularFile(path.resolve(file))
                    ? Optional.of(Files.readString(path.resolve(file)))
                    : Optional.empty();
        } catch (IOException unreadable) {
            throw new UncheckedIOException(unreadable);
        }
    }

    @Override
    public void write(FailoverSession gateways, String file, String text) {
        try {
            var next = Files.writeString(path.resolve("." + file + ".next"), text);
            StagingFolder.sync(next);
            Files.move(next, path.resolve(file), ATOMIC_MOVE);
            FolderSync.upwardsFrom(path);
        } catch (IOException unwritable) {
            throw new UncheckedIOException(unwritable);
        }
    }

    @Override
    public void writeIfAbsent(FailoverSession gateways, String file, String text) {
        if (!Files.exists(path.resolve(file))) {
            write(gateways, file, text);
        }
    }

    @Override
    public String toString() {
        return path.toString();
    }

    private static void fetchParts(GatewaySession gateway, String id, int parts, StagingFolder staging) {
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
                    staging.append(ResultParts.name(part + 1), bytes);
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
