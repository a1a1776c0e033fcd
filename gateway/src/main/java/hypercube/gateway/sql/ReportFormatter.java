package hypercube.gateway.sql;

import hypercube.core.report.JoinEstimate;
import hypercube.core.report.JoinReport;
import hypercube.core.report.QueryReport;
import hypercube.gateway.query.TrackedQuery;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;

/** Formats a query's report for an analyst: what happened, beside the estimate. */
final class ReportFormatter {
    private static final String ROW = "  %-22s %,17d %,17d %8s%n";

    private ReportFormatter() {}

    static String of(TrackedQuery query) {
        var text = new StringBuilder(of(query.report()));
        query.failure().ifPresent(why -> text.append("Failed: " + why.message() + "\n"));
        query.fact("result_rows")
                .ifPresent(rows -> text.append("Result: %,d rows".formatted((Long) rows))
                        .append(query.fact("version")
                                .map(number -> " of version " + number)
                                .orElse(""))
                        .append(" in %.2f s%n".formatted(query.elapsed().toMillis() / 1e3)));
        return text + notesOn(query);
    }

    static String notesOn(TrackedQuery query) {
        return query.fact(TrackedQuery.NOTES).stream()
                .flatMap(notes -> ((List<?>) notes).stream())
                .map(note -> note + "\n")
                .collect(Collectors.joining());
    }

    static String of(QueryReport report) {
        var text = new StringBuilder(String.join("", report.reduction().paragraphs()));
        text.append(report.estimate().text());
        List<JoinEstimate> planned = report.estimate().blocks();
        for (int i = 0; i < Math.min(planned.size(), report.blocks().size()); i++) {
            String title = planned.size() == 1 ? "What happened" : "What happened, join " + (i + 1);
            text.append("%-24s %17s %17s %8s%n".formatted(title, "estimated", "actual", "ratio"));
            text.append(block(planned.get(i), report.blocks().get(i)));
        }
        if (report.otherRows() > 0) {
            text.append("Spark moved %,d more rows outside the cube.%n".formatted(report.otherRows()));
        }
        return text.toString();
    }

    private static String block(JoinEstimate plan, JoinReport measured) {
        var text = new StringBuilder();
        text.append(beside("rows shuffled", plan.rows(), measured.rows()));
        text.append(beside("to the busiest cell", plan.workerRowsMax(), ranked(measured.cellRows(), 1)));
        text.append("  Rows of a cell: " + spread(measured.cellRows()) + "\n");
        text.append("  Milliseconds of a cell: " + spread(measured.cellMillis()) + "\n");
        text.append(measured.phaseMillis().entrySet().stream()
                .map(phase -> "%s %.2f s".formatted(phase.getKey(), phase.getValue() / 1e3))
                .collect(Collectors.joining(
                        ", ", "  Time: ", "; %.1f MB shuffled%n".formatted(measured.bytes() / 1e6))));
        measured.events()
                .forEach(event ->
                        text.append("  %s  %s%n".formatted(Instant.ofEpochMilli(event.epochMillis()), event.what())));
        return text.toString();
    }

    private static String beside(String what, long estimated, long actual) {
        return ROW.formatted(
                what, estimated, actual, estimated == 0 ? "" : "%.2fx".formatted((double) actual / estimated));
    }

    private static String spread(List<Long> values) {
        return "least %,d, median %,d, most %,d".formatted(ranked(values, 0), ranked(values, 0.5), ranked(values, 1));
    }

    private static long ranked(List<Long> values, double quantile) {
        return values.stream()
                .sorted()
                .skip((long) (quantile * Math.max(0, values.size() - 1)))
                .findFirst()
                .orElse(0L);
    }
}
