package hypercube.gateway.night;

import hypercube.gateway.Json;
import hypercube.gateway.access.SessionSettingsGuard;
import hypercube.gateway.result.ResultFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * All that decides the answer of a night's query, besides its text and its {@link Provenance}. A result that was made in
 * another context is not this night's.
 *
 * @param load the id of the load that made the version, which tells it from another store's version of that number
 * @param settings those that the command gave
 * @param sessionSettings gives the other settings that a query's text takes from its session
 * @param pairwise like {@code reduce}, this changes no answer, and is only recorded
 */
public record BatchContext(
        long version,
        String load,
        String timeZone,
        Map<String, String> settings,
        Function<String, Map<String, String>> sessionSettings,
        boolean pairwise,
        boolean reduce) {
    /** The version of a night that began on an empty store, and so reads only other tables. */
    public static final long NO_VERSION = 0;

    /**
     * Spark SQL's settings and the format may change any result, a parameter only that of a text which may name it, and the
     * others only that of a text which has variables.
     */
    String textFor(String sql) {
        var deciding = new TreeMap<>(settings);
        deciding.keySet()
                .removeIf(key -> !key.startsWith("spark.sql.")
                        && !key.equals(ResultFormat.SETTING)
                        && !(key.startsWith(SessionSettingsGuard.PARAMETER) && sql.contains(":"))
                        && !sql.contains("${"));
        deciding.putAll(sessionSettings.apply(sql));
        return Json.write(List.of(load, timeZone, deciding));
    }
}
