package hypercube.spark.night;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Finds the results in a batch's folder, and answers a query by copying that of an equal one.
 *
 * <p>A result's own report says which plan it answers, and is read again before each copy. So a result of an earlier
 * coordinator serves as well as a new one, and one that was made with other settings, or has been removed, does not.
 */
final class PublishedResults {
    static final String COPIED_FROM = "copied_from";
    private static final String DIGEST = "plan_digest";

    private final BatchFolder folder;
    private final Map<String, String> namesByDigest = new ConcurrentHashMap<>();

    PublishedResults(BatchFolder folder) {
        this.folder = folder;
    }

    /** The reports of those of the queries that have a result, by name. */
    Map<String, ObjectNode> reportsOf(List<String> names) throws IOException {
        var texts = folder.read(names.stream().map(PublishedResults::reportFile).toList());
        var reports = new HashMap<String, ObjectNode>();
        for (String name : names) {
            Optional.ofNullable(texts.get(reportFile(name))).ifPresent(text -> reports.put(name, parse(text)));
        }
        return reports;
    }

    /** Learns of a result that has been published. */
    void add(String name, JsonNode report) {
        if (report.hasNonNull(DIGEST)) {
            namesByDigest.merge(
                    report.get(DIGEST).asText(), name, (known, added) -> report.has(COPIED_FROM) ? known : added);
        }
    }

    /** The query whose result could be copied for this one. */
    Optional<String> originalOf(CheckedQuery query) {
        return query.digest().map(namesByDigest::get);
    }

    /** Has the query's next attempt run the query itself. */
    void distrust(CheckedQuery query, String original) {
        namesByDigest.remove(query.digest().orElseThrow(), original);
    }

    /** Publishes a copy as the run {@code id}, and returns its report. */
    ObjectNode copy(String original, CheckedQuery query, String id) throws IOException {
        ObjectNode report = reportsOf(List.of(original)).get(original);
        if (report == null
                || !query.digest().orElseThrow().equals(report.path(DIGEST).asText())) {
            throw new CodedException(
                    ErrorCode.FAILED, "The result of %s is no longer there to be copied.".formatted(original));
        }
        // The estimate and the ledger stay, since they tell how the rows were found. The copy cost the engine nothing.
        report.put("id", id).put(COPIED_FROM, original);
        report.put("physical_rows", 0).put("other_rows", 0).put("network_bytes", 0);
        report.put("queued_seconds", 0);
        report.putArray("seconds").add(0);
        folder.publishCopy(original, query.name(), report);
        return report;
    }

    private static String reportFile(String name) {
        return name + "/" + BatchFolder.REPORT;
    }

    /** A damaged report answers no query, which fails the one in whose place it lies. */
    private static ObjectNode parse(String text) {
        try {
            return BatchJson.read(text, ObjectNode.class);
        } catch (IOException damaged) {
            return JsonNodeFactory.instance.objectNode();
        }
    }
}
