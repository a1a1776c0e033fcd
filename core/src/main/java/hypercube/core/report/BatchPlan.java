package hypercube.core.report;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.SortedMap;
import java.util.stream.Collectors;

/**
 * How a batch of queries would be run, known before any of them is.
 *
 * @param whyNoLayout present if the layout is not
 * @param covers for each covering query, the names of the queries that start from it
 * @param equalQueries each group's names. Its first query is run, and the others copy the result
 * @param runaways by name, about how many tuples the queries may make that would then outlast all the others
 * @param seconds a rough forecast, if the joins are the engine's
 */
public record BatchPlan(
        Optional<Layout> layout,
        Optional<String> whyNoLayout,
        List<List<String>> covers,
        List<List<String>> equalQueries,
        List<Query> queries,
        SortedMap<String, Double> runaways,
        int cores,
        OptionalDouble seconds) {

    /**
     * @param isBuilt whether the executors hold it already
     * @param shortfall says what it leaves out for want of room, and how much would keep that
     */
    public record Layout(
            List<Table> tables, int shards, LayoutEstimate estimate, boolean isBuilt, Optional<String> shortfall) {
        Map<String, Object> fields() {
            var fields = estimate.fields();
            fields.put("shards", shards);
            fields.put("built", isBuilt);
            fields.put("tables", tables.stream().map(Table::fields).toList());
            shortfall.ifPresent(text -> fields.put("shortfall", text));
            return fields;
        }

        String text() {
            String state = isBuilt ? ", which is built already" : "";
            return "Layout in %,d shards%s: %s\n".formatted(shards, state, estimate.text())
                    + tables.stream().map(Table::text).collect(Collectors.joining())
                    + shortfall.map("Warning: %s\n"::formatted).orElse("");
        }
    }

    /** @param keys the columns of each copy's key */
    public record Table(String name, long rows, List<List<String>> keys, Optional<String> orderColumn) {
        Map<String, Object> fields() {
            var fields = new LinkedHashMap<String, Object>();
            fields.put("name", name);
            fields.put("rows", rows);
            fields.put("keys", keys);
            fields.put("order_column", orderColumn.orElse(null));
            return fields;
        }

        String text() {
            String copies = keys.stream()
                    .map(key -> "by (" + String.join(", ", key) + ")")
                    .collect(Collectors.joining(" and "));
            return "  %s, %,d rows: %s%s\n"
                    .formatted(
                            name,
                            rows,
                            copies,
                            orderColumn.map(", in the order of "::concat).orElse(""));
        }
    }

    /** A query that is reduced has ceilings, and its estimate is known only after its passes. Any other has an estimate. */
    public record Query(String name, Optional<ReductionFigures> ceilings, Optional<QueryEstimate> estimate) {
        public Query named(String other) {
            return new Query(other, ceilings, estimate);
        }

        Map<String, Object> fields() {
            var fields = new LinkedHashMap<String, Object>(Map.of("name", name));
            ceilings.ifPresent(most -> fields.put("ceilings", most.fields()));
            estimate.ifPresent(known -> fields.putAll(known.fields()));
            return fields;
        }

        String text() {
            String figures =
                    ceilings.map(most -> "at most " + most.text()).orElseGet(() -> describe(estimate.orElseThrow()));
            return "  %s: %s\n".formatted(name, figures);
        }

        private static String describe(QueryEstimate estimate) {
            var parts = new ArrayList<String>();
            if (estimate.isBound()) {
                parts.add("at most %,d rows shuffled".formatted(estimate.rows()));
            } else if (!estimate.blocks().isEmpty()) {
                parts.add("an estimated %,d rows shuffled".formatted(estimate.rows()));
            }
            if (!estimate.fallbacks().isEmpty()) {
                parts.add("joins that are left to Spark");
            }
            return parts.isEmpty() ? "no join" : String.join(", and ", parts);
        }
    }

    /** The plan under the names that JSON output gives it. */
    public Map<String, Object> fields() {
        var fields = new LinkedHashMap<String, Object>();
        fields.put("layout", layout.map(Layout::fields).orElse(null));
        whyNoLayout.ifPresent(reason -> fields.put("why_no_layout", reason));
        fields.put("covers", covers);
        fields.put("equal_queries", equalQueries);
        fields.put("queries", queries.stream().map(Query::fields).toList());
        fields.put("runaways", runaways);
        fields.put("cores", cores);
        fields.put("forecast_seconds", seconds.isPresent() ? seconds.getAsDouble() : null);
        return fields;
    }

    public String text() {
        var paragraphs = new ArrayList<String>();
        paragraphs.add(layout.map(Layout::text).orElseGet(() -> "No layout: " + whyNoLayout.orElseThrow() + ".\n"));
        paragraphs.add(groups("Covering queries, each with the queries that start from it", covers));
        paragraphs.add(groups("Equal queries, of which only the first runs", equalQueries));
        paragraphs.add(queries.stream().map(Query::text).collect(Collectors.joining("", "Queries:\n", "")));
        runaways.forEach(
                (name, tuples) -> paragraphs.add(("Warning: %s may run away. Nothing bounds its join at the most "
                                + "frequent keys, which make about %.0e tuples. The forecast leaves that out. Add a condition, "
                                + "or give --timeout.\n")
                        .formatted(name, tuples)));
        paragraphs.add(
                seconds.isPresent()
                        ? "Rough forecast: %,.0f s on %,d cores.\n".formatted(Math.ceil(seconds.getAsDouble()), cores)
                        : "There is no forecast for Spark's own joins.\n");
        return String.join("\n", paragraphs);
    }

    private static String groups(String title, List<List<String>> groups) {
        return groups.isEmpty()
                ? title + ": none\n"
                : groups.stream()
                        .map(names -> "  %,d: %s\n".formatted(names.size(), String.join(", ", names)))
                        .collect(Collectors.joining("", title + ":\n", ""));
    }
}
