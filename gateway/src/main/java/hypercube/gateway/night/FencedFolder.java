package hypercube.gateway.night;

import com.fasterxml.jackson.databind.node.ObjectNode;
import hypercube.gateway.GatewayFiles;
import hypercube.gateway.Json;
import hypercube.gateway.result.ParquetResult;
import hypercube.gateway.result.ResultPublisher;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.hadoop.fs.Path;

/** A night's folder that the cluster writes. Its log and its results appear only through an {@link EpochFence}. */
final class FencedFolder implements ResultFolder {
    private static final int MAX_FILE_BYTES = 256 << 20;

    private final Path root;
    private final Function<String, Path> guard;
    private volatile EpochFence fence;

    /** @param guard gives the place that a URL names, if the night's user may use it */
    FencedFolder(Path root, Function<String, Path> guard) {
        this.root = root;
        this.guard = guard;
    }

    @Override
    public void claim() throws IOException {
        fence = EpochFence.claim(root);
    }

    @Override
    public Map<String, String> read(List<String> files) throws IOException {
        var texts = new HashMap<String, String>();
        for (String file : files) {
            try {
                texts.put(
                        file,
                        new String(
                                GatewayFiles.read(new Path(root + "/" + file), 0, MAX_FILE_BYTES),
                                StandardCharsets.UTF_8));
            } catch (FileNotFoundException absent) {
                // It is left out.
            }
        }
        return texts;
    }

    @Override
    public void replace(String file, String text) throws IOException {
        var draft = new Path(root, "." + UUID.randomUUID());
        try {
            GatewayFiles.write(draft, text.getBytes(StandardCharsets.UTF_8));
            fence.overwrite(draft, new Path(root, file));
        } catch (IOException | RuntimeException failed) {
            GatewayFiles.of(draft).delete(draft, false);
            throw failed;
        }
    }

    @Override
    public void publishCopy(String original, String copy, ObjectNode report) throws IOException {
        Path target = placeOf(copy);
        report.put("out", target.toString());
        try (var publisher = new ResultPublisher(target, fence::publish)) {
            publisher.publishCopy(placeOf(original), report.path("parts").asInt(), Json.write(report));
        }
    }

    @Override
    public ResultDraft draft(String name, String runId) throws IOException {
        Path target = placeOf(name);
        var publisher = new ResultPublisher(target, fence::publish);
        return new ResultDraft() {
            @Override
            public Path scratch() {
                return publisher.scratch();
            }

            @Override
            public Optional<String> url() {
                return Optional.of(target.toString());
            }

            @Override
            public CompletableFuture<?> publish(ParquetResult result, String report) throws IOException {
                publisher.publish(result, report);
                return CompletableFuture.completedFuture(null);
            }

            @Override
            public void close() {
                publisher.close();
            }
        };
    }

    @Override
    public String toString() {
        return root.toString();
    }

    private Path placeOf(String name) {
        return guard.apply(root + "/" + name);
    }
}
