package hypercube.gateway.page;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import hypercube.gateway.Json;
import hypercube.gateway.query.TrackedQuery;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.apache.commons.lang3.StringUtils;

/** Tells what a gateway has been running as if it were a night, so that the night's page can show it. */
public final class RecentQueries {
    private static final int MOST_SQL_CHARACTERS = 4000;

    private RecentQueries() {}

    /** @param queries in the order of their arrival */
    public static String html(List<TrackedQuery> queries) {
        long startMillis = (queries.isEmpty() ? Instant.now() : queries.get(0).arrived()).toEpochMilli();
        ObjectNode night = Json.tree(Map.of("started_epoch_millis", startMillis, "seconds", 0));
        ArrayNode entries = night.putArray("queries");
        ReportPage page = new ReportPage(queries.size());
        for (TrackedQuery query : queries) {
            ObjectNode report = Json.tree(query.fields(query.state()));
            long arrivedMillis = query.arrived().toEpochMilli();
            double seconds = query.elapsed().toMillis() / 1e3;
            double endSeconds = (arrivedMillis - startMillis) / 1e3 + seconds;
            String name = "%s: %s %d"
                    .formatted(query.request().group(), query.request().action(), entries.size() + 1);
            page.add(name, report);

            ObjectNode run = report.objectNode()
                    .put("started_epoch_millis", arrivedMillis)
                    .put("seconds", seconds);
            List.of("estimated_rows", "shuffled_rows", "other_rows")
                    .forEach(field -> run.set(field, report.get(field)));
            ObjectNode entry = entries.addObject()
                    .put("name", name)
                    .put("sql", StringUtils.abbreviate(query.request().text(), MOST_SQL_CHARACTERS))
                    .put("completion_seconds", endSeconds);
            entry.setAll(report.deepCopy().retain("status", "result_rows", "error"));
            entry.putArray("runs").add(run);

            night.put("seconds", Math.max(night.get("seconds").asDouble(), endSeconds));
            query.deadline().ifPresent(deadline -> night.put("deadline_epoch_millis", deadline.toEpochMilli()));
        }
        return page.html("This gateway's latest queries", night);
    }
}
