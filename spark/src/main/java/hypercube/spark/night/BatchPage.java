package hypercube.spark.night;

import com.fasterxml.jackson.databind.JsonNode;

/** Draws a batch for its users. Any thread may add a report. */
public interface BatchPage {
    /** @param report the fields of the query's {@code _report.json} */
    void add(String query, JsonNode report);

    /** @param night anything that is written as the fields of {@code night.json} */
    String html(String title, Object night);
}
