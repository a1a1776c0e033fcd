package hypercube.cli.client;

import com.fasterxml.jackson.databind.node.ObjectNode;
import hypercube.gateway.Json;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** A folder that the cluster writes and publishes. No row passes through this machine. */
public record ClusterFolder(String url) implements Destination {
    @Override
    public ClusterFolder resolve(String relativePath) {
        return new ClusterFolder(url + "/" + relativePath);
    }

    @Override
    public ObjectNode publish(Gateway gateway, Query query, Consumer<ObjectNode> review) {
        var answer = gateway.call("run", query.with("out", url).arguments()).get(0);
        var report = Json.read(answer.getAs("report"), ObjectNode.class);
        review.accept(report);
        return report;
    }

    @Override
    public Optional<String> read(Gateways gateways, String file) {
        var text = gateways.withFailover(gateway -> gateway.call("recall", Map.of("url", resolve(file).url)));
        return Optional.ofNullable(text.get(0).getString(0));
    }

    @Override
    public void write(Gateways gateways, String file, String text) {
        gateways.withFailover(gateway -> gateway.call("save", Map.of("url", resolve(file).url, "text", text)));
    }

    @Override
    public String toString() {
        return url;
    }
}
