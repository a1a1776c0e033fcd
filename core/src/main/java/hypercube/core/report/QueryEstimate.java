package hypercube.core.report;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToLongFunction;

/**
 * What a query will shuffle for its joins, known before a row moves.
 *
 * @param blocks those whose own figures are known so far
 * @param fallbacks each join that is left to Spark, and why
 * @param scans none unless the query has been reduced
 * @param bound for the whole query, unless these blocks are all that will move rows for its joins
 * @param afterJoins the rows that feed no join, such as those of a last grouping or sort
 * @param graphRounds the most rounds that questions about a graph may take
 */
public record QueryEstimate(
        List<JoinEstimate> blocks,
        List<String> fallbacks,
        List<ScanEstimate> scans,
        Optional<Bound> bound,
        Bound afterJoins,
        int graphRounds) {

    /** @param forecast the likely figure, which promises nothing */
    public record Bound(long rows, long forecast) {
        public static final Bound ZERO = new Bound(0, 0);

        /** Either figure may be infinite. */
        public static Bound of(double rows, double forecast) {
            return new Bound(capped(rows), capped(Math.min(rows, forecast)));
        }
    }
    /** No query could move this many rows, and the figures of thousands of queries can still be added up. */
    private static final long MOST_ROWS = 1_000_000_000_000_000L;

    private static final int TELLING_RATIO = 10;

    public QueryEstimate(List<JoinEstimate> blocks, List<String> fallbacks, List<ScanEstimate> scans) {
        this(blocks, fallbacks, scans, Optional.empty(), Bound.ZERO);
    }

    public QueryEstimate(
            List<JoinEstimate> blocks,
            List<String> fallbacks,
            List<ScanEstimate> scans,
            Optional<Bound> bound,
            Bound afterJoins) {
        this(blocks, fallbacks, scans, bound, afterJoins, 0);
    }

    public QueryEstimate withGraphRounds(int most) {
        return new QueryEstimate(blocks, fallbacks, scans, bound, afterJoins, most);
    }

    /** A bound as it is told. It may be infinite. */
    public static long capped(double rows) {
        return (long) Math.min(MOST_ROWS, Math.ceil(rows));
    }

    /** The query's one figure, which does not change once it has been told. */
    public long rows() {
        return bound.map(Bound::rows).orElse(blockRows());
    }

    public long forecastRows() {
        return bound.map(Bound::forecast).orElse(blockRows());
    }

    /** A bound. */
    public long rowsAfterJoins() {
        return afterJoins.rows();
    }

    public boolean isBound() {
        return bound.isPresent();
    }

    public long blockRows() {
        return sum(JoinEstimate::rows);
    }

    /** The figures under the names that JSON output gives them. */
    public Map<String, Object> fields() {
        var largest = blocks.stream().max(Comparator.comparingLong(JoinEstimate::rows));
        var fields = new LinkedHashMap<String, Object>();
        fields.put("cells", largest.map(JoinEstimate::cells).orElse(0));
        fields.put("shares", largest.map(JoinEstimate::shares).orElse(Map.of()));
        fields.put("estimated_rows", rows());
        fields.put("is_bound", isBound());
        fields.put("forecast_rows", forecastRows());
        fields.put("most_rows_after_joins", rowsAfterJoins());
        fields.put("most_graph_rounds", graphRounds);
        fields.put("estimated_worker_rows_max", sum(JoinEstimate::workerRowsMax));
        fields.put("textbook_rows", sum(JoinEstimate::textbookRows));
        fields.put("survey_bytes", sum(JoinEstimate::surveyBytes));
        fields.put("survey_passes", sum(JoinEstimate::surveyPasses));
        fields.put("fallbacks", fallbacks);
        // Scripts read this to learn whether an estimate is the whole query's, as it now always is.
        fields.put("left_out", List.of());
        fields.put("scans", scans.stream().map(ScanEstimate::fields).toList());
        fields.put("blocks", blocks.stream().map(JoinEstimate::fields).toList());
        return fields;
    }

    /**
     * The plan in an analyst's words. Each block and each remark is a paragraph, so that a client that follows a growing
     * estimate can print only the new ones. The query's figure comes before its blocks'.
     */
    public String text() {
        var paragraphs = new ArrayList<String>();
        if (!scans.isEmpty()) {
            paragraphs.add(ScanEstimate.text(scans));
        }
        if (isBound()) {
            paragraphs.add(("Estimate in all: at most %,d rows shuffled\n" + "  - This is an upper bound, since %s.\n")
                            .formatted(
                                    rows(),
                                    graphRounds > 0
                                            ? "a question about a graph takes up to %d rounds, and it covers them all"
                                                    .formatted(graphRounds)
                                            : "a join reads rows that must be computed first, or is left to Spark")
                    + (2 * forecastRows() < rows() ? "  - About %,d are likely.\n".formatted(forecastRows()) : ""));
        } else if (blocks.size() > 1) {
            paragraphs.add(
                    "Estimate in all: %,d rows shuffled, by %d blocks of joins\n".formatted(rows(), blocks.size()));
        }
        blocks.forEach(block -> paragraphs.add(block.text()));
        // A smaller figure is within the slack of the joins' own, and one far above its forecast tells a reader
        // nothing.
        if (2 * rowsAfterJoins() > rows() && rowsAfterJoins() <= TELLING_RATIO * afterJoins.forecast()) {
            paragraphs.add("After the joins: at most %,d more rows move to be grouped, sorted or gathered\n"
                    .formatted(rowsAfterJoins()));
        }
        fallbacks.forEach(join -> paragraphs.add("Left to Spark: " + join + "\n"));
        return paragraphs.isEmpty() ? "The query has no join.\n" : String.join("\n", paragraphs);
    }

    private long sum(ToLongFunction<JoinEstimate> figure) {
        return blocks.stream().mapToLong(figure).sum();
    }
}
