package hypercube.gateway.page;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import hypercube.gateway.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.IOUtils;

/**
 * A night as one HTML file that needs nothing else: its data as JSON, and the scripts that draw it. Any thread may add
 * a query's report; only what the page shows is kept of it.
 */
public final class ReportPage {
    /** Shared by all heat maps, which keeps the page of 2,000 queries on 2,000 workers to some megabytes. */
    private static final int MOST_SQUARES = 1_000_000;

    private static final List<String> SCRIPTS =
            List.of("draw", "night", "timeline", "estimates", "graph", "heat", "query", "page");

    private final int squaresPerMap;
    private final Map<String, JsonNode> reports = new ConcurrentHashMap<>();

    public ReportPage(int queries) {
        this.squaresPerMap = Math.max(64, MOST_SQUARES / 2 / Math.max(1, queries));
    }

    /** @param report the fields of a {@code _report.json} */
    public void add(String query, JsonNode report) {
        ObjectNode kept = JsonNodeFactory.instance.objectNode();
        Stream.of("estimated_rows", "shuffled_rows", "textbook_rows", "fallbacks", "blocks", "copied_from")
                .forEach(field -> kept.set(field, report.get(field)));
        ArrayNode ledgers = kept.putArray("ledgers");
        for (JsonNode ledger : report.path("ledgers")) {
            ObjectNode copy = ledgers.addObject().setAll((ObjectNode) ledger);
            Stream.of("cell_rows", "cell_millis").forEach(field -> copy.set(field, heatOf(ledger.path(field))));
        }
        reports.put(query, kept);
    }

    /** @param night anything that is written as the fields of {@code night.json} */
    public String html(String title, Object night) {
        ObjectNode data = Json.tree(night).put("title", title);
        data.path("queries")
                .forEach(query -> ((ObjectNode) query)
                        .set("report", reports.get(query.path("name").asText())));
        return resource("page.html")
                .replace("{{style}}", resource("page.css"))
                .replace(
                        "{{scripts}}",
                        SCRIPTS.stream().map(name -> resource(name + ".js")).collect(Collectors.joining("\n")))
                // With no "<" in it, nothing in the data can end its script element.
                .replace("{{night}}", data.toString().replace("<", "\\u003c"));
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

    private static String resource(String name) {
        try {
            return IOUtils.toString(ReportPage.class.getResource(name), UTF_8);
        } catch (IOException missingFromTheJar) {
            throw new UncheckedIOException(missingFromTheJar);
        }
    }
}
