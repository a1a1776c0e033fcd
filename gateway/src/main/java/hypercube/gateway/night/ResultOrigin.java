package hypercube.gateway.night;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;

/**
 * How a result was made, which decides what it may be compared with.
 *
 * @param parameters the names of those that it was swept over
 * @param since the version after which it has only the new tuples; null for a whole answer
 */
@JsonIgnoreProperties(ignoreUnknown = true)
public record ResultOrigin(String night, long version, List<String> parameters, Long since) {
    /** The report's field for {@link #parameters}. */
    public static final String SWEPT = "swept_parameters";

    /** That of the whole answer of a night to come, without a sweep. */
    static final ResultOrigin NEXT_NIGHT = new ResultOrigin("", Long.MAX_VALUE, List.of(), null);

    /** The same for a night that may have only the new tuples, and so may follow any result that is no sweep. */
    public static final ResultOrigin ANY_UNSWEPT = new ResultOrigin("", Long.MAX_VALUE, List.of(), 0L);

    static ResultOrigin of(String night, JsonNode report) {
        var parameters = new ArrayList<String>();
        report.path(SWEPT).forEach(name -> parameters.add(name.asText()));
        Long since = report.hasNonNull("since") ? report.get("since").asLong() : null;
        return new ResultOrigin(night, report.path("version").asLong(), List.copyOf(parameters), since);
    }

    /** A sweep would hide a later plain night's alerts, and the new tuples alone would make its old ones new. */
    boolean mayPrecede(ResultOrigin later) {
        return (parameters.isEmpty() || parameters.equals(later.parameters)) && (since == null || later.since != null);
    }

    /** Whether it tries other parameters or an older version than the result that it is compared with. */
    public boolean isBackTestOf(ResultOrigin earlier) {
        return !parameters.equals(earlier.parameters) || version < earlier.version;
    }
}
