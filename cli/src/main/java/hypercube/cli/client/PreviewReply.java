package hypercube.cli.client;

import com.fasterxml.jackson.databind.node.ObjectNode;
import hypercube.cli.terminal.ResultTable;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.Json;
import hypercube.gateway.query.TrackedQuery;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;

/** The first rows of a query that ran to its end, and the report that counts all of them. */
public record PreviewReply(ResultTable table, ObjectNode report) {
    private static final int ROWS_FOR_EYES = 1000;
    private static final int MOST_ROWS = 100_000;

    /** Unless a limit is given, a table shows only the first rows, and a program gets all rows or a failure. */
    public static PreviewReply of(
            GatewaySession gateway, QueryRequest query, ResultTable.OutputFormat format, Optional<Integer> limit) {
        if (limit.isPresent() || format == ResultTable.OutputFormat.TABLE) {
            return of(gateway, query, limit.orElse(ROWS_FOR_EYES));
        }
        var preview = of(gateway, query, MOST_ROWS);
        if (preview.isCut()) {
            throw new CodedException(
                    ErrorCode.BAD_OPTION,
                    "The result has %,d rows, and at most %,d can be printed. Write it with `query --out`."
                            .formatted(preview.report.get("result_rows").asLong(), MOST_ROWS));
        }
        return preview;
    }

    public static PreviewReply of(GatewaySession gateway, QueryRequest query, int mostRows) {
        var rows = gateway.call(
                "show", query.with("max_rows", mostRows).with("printable", true).arguments());
        var report = gateway.report(query.id());
        var columns = Json.read(report.get("columns").toString(), String[].class);
        return new PreviewReply(ResultTable.of(List.of(columns), rows), report);
    }

    /** The report's notes, and one line on how the query went. */
    public static String summary(ObjectNode report) {
        long rows = report.path("result_rows").asLong();
        var seconds = new StringJoiner(", ");
        report.path("seconds").forEach(run -> seconds.add("%.2f".formatted(run.asDouble())));
        var text = "%,d %s in %s s".formatted(rows, rows == 1 ? "row" : "rows", seconds);
        if (report.hasNonNull("version")) {
            text += ", from version " + report.get("version");
        }
        if (report.path("shuffle_rounds").asInt() > 0) {
            text += "; shuffled %,d rows (estimate %,d)"
                    .formatted(
                            report.path("shuffled_rows").asLong(),
                            report.path("estimated_rows").asLong());
        }
        var lines = new StringJoiner("\n");
        report.path(TrackedQuery.NOTES).forEach(note -> lines.add(note.asText()));
        return lines.add(text + ".").toString();
    }

    public String summary() {
        return summary(report)
                + (isCut()
                        ? " Only the first %,d are shown."
                                .formatted(table.rows().size())
                        : "");
    }

    private boolean isCut() {
        return table.rows().size() < report.path("result_rows").asLong();
    }
}
