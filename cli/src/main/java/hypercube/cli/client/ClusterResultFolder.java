package hypercube.cli.client;

import com.fasterxml.jackson.databind.node.ObjectNode;
import hypercube.gateway.Json;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** A folder that the cluster writes and publishes. No row passes through this machine. */
public record ClusterResultFolder(String url) implements ResultDestination {
    @Override
    public ClusterResultFolder resolve(String relativePath) {
        return new ClusterResultFolder(url + "/" + relativePath);
    }

    @Override
    public ObjectNode publish(GatewaySession gateway, QueryRequest query, Consumer<ObjectNode> review) {
        var answer = gateway.call("run", query.with("out", url).arguments()).get(0);
        var report = Json.read(answer.getAs("report"), ObjectNode.class);
        review.accept(report);
        return report;
    }

    @Override
    public Optional<String> read(FailoverSession gateways, String file) {
        var text = gateways.withFailover(gateway -> gateway.call("recall", Map.of("url", resolve(file).url)));
        return Optional.ofNullable(text.get(0).getString(0));
    }

    @Override
    public String toString() {
        return url;
    }
}
