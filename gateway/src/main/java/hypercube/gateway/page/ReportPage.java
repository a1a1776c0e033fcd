package hypercube.gateway.page;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Iterables;
import hypercube.gateway.Json;
import hypercube.gateway.result.RingNetwork;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * A night as one HTML file that needs nothing else: its data as JSON, and the scripts that draw it. Any thread may add
 * a query's report; only what the page shows is kept of it.
 */
public final class ReportPage {
    /** Shared by all heat maps, which keeps the page of 2,000 queries on 2,000 workers to some megabytes. */
    private static final int MOST_SQUARES = 1_000_000;

    /** Likewise for the networks. */
    private static final int MOST_ROUTES = 10_000;

    private static final List<String> SCRIPTS =
            List.of("draw", "night", "timeline", "estimates", "graph", "heat", "network", "query", "page");

    private final int squaresPerMap;
    private final int routesPerNetwork;
    private final Map<String, JsonNode> reports = new ConcurrentHashMap<>();

    public ReportPage(int queries) {
        this.squaresPerMap = Math.max(64, MOST_SQUARES / 2 / Math.max(1, queries));
        this.routesPerNetwork = Math.max(1, MOST_ROUTES / Math.max(1, queries));
    }

    /** @param report the fields of a {@code _report.json} */
    public void add(String query, JsonNode report) {
        ObjectNode kept = JsonNodeFactory.instance.objectNode();
        Stream.of(
                        "estimated_rows",
                        "shuffled_rows",
                        "textbook_rows",
                        "fallbacks",
                        "blocks",
                        "copied_from",
                        "since",
                        "notes")
                .forEach(field -> kept.set(field, report.get(field)));
        ArrayNode ledgers = kept.putArray("ledgers");
        for (JsonNode ledger : report.path("ledgers")) {
            ObjectNode copy = ledgers.addObject().setAll((ObjectNode) ledger);
            Stream.of("cell_rows", "cell_millis").forEach(field -> copy.set(field, heatOf(ledger.path(field))));
        }
        if (report.get(RingNetwork.FIELD) instanceof ObjectNode network) {
            ArrayNode routes = kept.putObject(RingNetwork.FIELD)
                    .<ObjectNode>setAll(network)
                    .putArray("routes");
            Iterables.limit(network.path("routes"), routesPerNetwork).forEach(routes::add);
        }
        reports.put(query, kept);
    }

    /** @param night anything that is written as the fields of {@code night.json} */
    public String html(String title, Object night) {
        ObjectNode data = Json.tree(night).put("title", title);
        data.path("queries")
                .forEach(query -> ((ObjectNode) query)
                        .set("report", reports.get(query.path("name").asText())));
        return PageTemplate.fill(
                data, SCRIPTS, reports.values().stream().anyMatch(kept -> kept.has(RingNetwork.FIELD)));
    }

    /** Too many cells are shown in groups, each as its busiest, so that no hot cell is averaged away. */
    private JsonNode heatOf(JsonNode cells) {
        int group = Math.max(1, (cells.size() + squaresPerMap - 1) / squaresPerMap);
        long[] peaks = new long[(cells.size() + group - 1) / group];
        long total = 0;
        for (int cell = 0; cell < cells.size(); cell++) {
            peaks[cell / group] = Math.max(peaks[cell / group], cells.get(cell).asLong());
            total += cells.get(cell).asLong();
        }
        return Json.tree(Map.of("cells", cells.size(), "total", total, "group", group, "peaks", peaks));
    }
}
