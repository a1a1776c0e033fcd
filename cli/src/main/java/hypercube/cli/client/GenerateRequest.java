package hypercube.cli.client;

import hypercube.store.disk.LocationParser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import org.apache.commons.io.FileUtils;

/** A request for the reference tables, as {@code out/TABLE/*.parquet}. */
public record GenerateRequest(long transfers, long seed, String out) {
    /** Returns each table's rows. A plain path is written by this process, whatever cluster there is. */
    public SortedMap<String, Long> run(FailoverSession gateways, ProgressWatcher watcher) throws IOException {
        if (LocationParser.isUrl(out)) {
            return write(out, gateways.current(), watcher);
        }
        var url = "file:" + LocationParser.absolute(Path.of(out));
        if (gateways.isEmbedded()) {
            return write(url, gateways.current(), watcher);
        }
        var unusedHome = Files.createTempDirectory("hypercube-");
        try {
            return write(url, GatewaySession.embedded(unusedHome), watcher);
        } finally {
            FileUtils.deleteQuietly(unusedHome.toFile());
        }
    }

    private SortedMap<String, Long> write(String url, GatewaySession gateway, ProgressWatcher watcher) {
        var id = UUID.randomUUID().toString();
        var arguments = Map.of("transfers", transfers, "seed", seed, "out", url, "id", id);
        var answer = watcher.follow(gateway, id, () -> gateway.call("generate", arguments));
        return new TreeMap<>(answer.get(0).<String, Long>getJavaMap(0));
    }
}
