package hypercube.core.report;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * What a query will shuffle, known before a row moves.
 *
 * @param fallbacks each join that is left to Spark, and why
 * @param leftOut what these figures do not cover, such as a block whose input has yet to be computed
 * @param scans none unless the query has been reduced
 */
public record QueryEstimate(
        List<JoinEstimate> blocks, List<String> fallbacks, List<String> leftOut, List<ScanEstimate> scans) {
    public QueryEstimate(List<JoinEstimate> blocks, List<String> fallbacks, List<String> leftOut) {
        this(blocks, fallbacks, leftOut, List.of());
    }

    public long rows() {
        return sum(JoinEstimate::rows);
    }

    /** The figures under the names that JSON output gives them. */
    public Map<String, Object> fields() {
        var largest = blocks.stream().max(Comparator.comparingLong(JoinEstimate::rows));
        var fields = new LinkedHashMap<String, Object>();
        fields.put("cells", largest.map(JoinEstimate::cells).orElse(0));
        fields.put("shares", largest.map(JoinEstimate::shares).orElse(Map.of()));
        fields.put("estimated_rows", rows());
        fields.put("estimated_worker_rows_max", sum(JoinEstimate::workerRowsMax));
        fields.put("textbook_rows", sum(JoinEstimate::textbookRows));
        fields.put("survey_bytes", sum(JoinEstimate::surveyBytes));
        fields.put("survey_passes", sum(JoinEstimate::surveyPasses));
        fields.put("fallbacks", fallbacks);
        fields.put("left_out", leftOut);
        fields.put("scans", scans.stream().map(ScanEstimate::fields).toList());
        fields.put("blocks", blocks.stream().map(JoinEstimate::fields).toList());
        return fields;
    }

    /**
     * The plan in an analyst's words. Each block and each remark is a paragraph, so that a client that follows a growing
     * estimate can print only the new ones. Several blocks are followed by their total.
     */
    public String text() {
        var paragraphs = new ArrayList<String>();
        if (!scans.isEmpty()) {
            paragraphs.add(ScanEstimate.text(scans));
        }
        blocks.forEach(block -> paragraphs.add(block.text()));
        if (blocks.size() > 1) {
            paragraphs.add(
                    "Estimate in all: %,d rows shuffled, by %d blocks of joins\n".formatted(rows(), blocks.size()));
        }
        fallbacks.forEach(join -> paragraphs.add("Left to Spark: " + join + "\n"));
        leftOut.forEach(part -> paragraphs.add("Not in this estimate: " + part + "\n"));
        return paragraphs.isEmpty() ? "The query has no join.\n" : String.join("\n", paragraphs);
    }

    private long sum(ToLongFunction<JoinEstimate> figure) {
        return blocks.stream().mapToLong(figure).sum();
    }
}
