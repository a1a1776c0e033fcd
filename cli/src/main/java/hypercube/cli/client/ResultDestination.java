package hypercube.cli.client;

import com.fasterxml.jackson.databind.node.ObjectNode;
import hypercube.gateway.Json;
import hypercube.store.disk.LocationParser;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Consumer;

/** The folder that {@code --out} names. A plain path is on this machine; a URL is written by the cluster. */
public sealed interface ResultDestination permits LocalResultFolder, ClusterResultFolder {
    String REPORT = "_report.json";

    static ResultDestination of(String out) {
        if (!LocationParser.isUrl(out)) {
            return new LocalResultFolder(Path.of(out));
        }
        // The gateway would refuse it too, but only after the runs of --repeat.
        LocationParser.result(out);
        return new ClusterResultFolder(out.replaceAll("/+$", ""));
    }

    ResultDestination resolve(String relativePath);

    /**
     * Runs the query, and makes the folder appear whole, with the result and its report, or not at all.
     *
     * @param review sees the report once the rows are written, and may add to it
     * @throws hypercube.core.error.CodedException OUTPUT_EXISTS if the folder is there already
     */
    ObjectNode publish(GatewaySession gateway, QueryRequest query, Consumer<ObjectNode> review);

    /** The report of the result that has been published here, if one has. */
    default Optional<ObjectNode> report(FailoverSession gateways) {
        return read(gateways, REPORT).map(text -> Json.read(text, ObjectNode.class));
    }

    /** The text of a small file in the folder, if there is one. */
    Optional<String> read(FailoverSession gateways, String file);
}
