package hypercube.cli.night;

import hypercube.cli.client.FailoverSession;
import hypercube.gateway.Json;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.spark.sql.Row;

/**
 * All that decides the answer of a night's query, besides its text. A result that was made in another context is not this
 * night's.
 *
 * @param load the id of the load that made the version, which tells it from another store's version of that number
 * @param settings those that the command gave
 */
record BatchContext(long version, String load, String timeZone, Map<String, String> settings) {
    static BatchContext of(long version, BatchOptions terms, FailoverSession gateways) {
        Row row = gateways.withFailover(gateway -> gateway.call("read_context", Map.of("version", version)))
                .get(0);
        return new BatchContext(version, row.getAs("load"), row.getAs("time_zone"), terms.settings());
    }

    /** Spark SQL's settings may change any answer. The others change only that of a text which has variables. */
    String textFor(String sql) {
        var deciding = new TreeMap<>(settings);
        deciding.keySet().removeIf(key -> !key.startsWith("spark.sql.") && !sql.contains("${"));
        return Json.write(List.of(load, timeZone, deciding));
    }
}
