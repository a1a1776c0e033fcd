package hypercube.gateway.night;

import com.fasterxml.jackson.databind.node.ObjectNode;
import hypercube.gateway.BackgroundThreads;
import hypercube.gateway.GatewayFiles;
import hypercube.store.disk.LocationParser;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.apache.hadoop.fs.Path;

/** A night's folder that the cluster writes. If it is fenced, its log and results appear only through an {@link EpochFence}. */
final class ClusterNightFolder implements NightFolder {
    private static final int MAX_FILE_BYTES = 256 << 20;
    private static final int LOOKS_AT_ONCE = 8;

    private final String url;
    private final Path root;
    private final boolean isFenced;
    private volatile Optional<EpochFence> fence = Optional.empty();

    /** @param url the place as its user named it */
    ClusterNightFolder(String url, String place, boolean isFenced) {
        this.url = url;
        this.root = new Path(place);
        this.isFenced = isFenced && !LocationParser.isObjectStore(root);
    }

    @Override
    public void claim() throws IOException {
        if (isFenced) {
            fence = Optional.of(EpochFence.claim(root));
        }
    }

    @Override
    public Optional<String> read(String file) throws IOException {
        try {
            return Optional.of(new String(GatewayFiles.read(pathOf(file), 0, MAX_FILE_BYTES), StandardCharsets.UTF_8));
        } catch (FileNotFoundException absent) {
            return Optional.empty();
        }
    }

    @Override
    public Set<String> resultsAmong(Set<String> names) throws IOException {
        Set<String> children = Stream.of(GatewayFiles.list(root))
                .map(child -> child.getPath().getName())
                .collect(Collectors.toSet());
        Set<String> results = ConcurrentHashMap.newKeySet();
        BackgroundThreads.forEach(List.copyOf(names), LOOKS_AT_ONCE, name -> {
            try {
                if (children.contains(StringUtils.substringBefore(name, '/'))
                        && GatewayFiles.exists(pathOf(name + "/" + REPORT))) {
                    results.add(name);
                }
            } catch (IOException | IllegalArgumentException unknown) {
                // The query meets this failure when it runs, and meets it alone. If its result is there, it finds it
                // then.
            }
        });
        return results;
    }

    @Override
    public void write(String file, String text) throws IOException {
        if (fence.isPresent()) {
            fence.get().replace(pathOf(file), text);
        } else {
            GatewayFiles.replace(pathOf(file), text);
        }
    }

    @Override
    public void writeIfAbsent(String file, String text) throws IOException {
        GatewayFiles.createIfAbsent(pathOf(file), text);
    }

    @Override
    public ObjectNode publish(String name, Function<Optional<BatchEngine.Target>, BatchEngine.Answer> run) {
        return run.apply(Optional.of(targetOf(name))).report();
    }

    @Override
    public void publishCopy(String original, String copy, ObjectNode report, BatchEngine engine) {
        engine.copyResult(
                targetOf(original).url(),
                targetOf(copy),
                report.put("out", targetOf(copy).url()));
    }

    @Override
    public String toString() {
        return url;
    }

    private Path pathOf(String name) {
        return new Path(root + "/" + name);
    }

    private BatchEngine.Target targetOf(String name) {
        return new BatchEngine.Target(
                url + "/" + name, fence.isPresent() ? fence.get()::publish : GatewayFiles::rename);
    }
}
