package hypercube.gateway.night;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * How a result was made, which decides what it may be compared with.
 *
 * @param parameters the names of those that it was swept over
 * @param values a digest of theirs; null without a sweep, or if it is not known
 * @param since the version after which it has only the new tuples; null for a whole answer
 */
@JsonIgnoreProperties(ignoreUnknown = true)
public record ResultOrigin(String night, long version, List<String> parameters, String values, Long since) {
    /** The report's field for {@link #parameters}. */
    public static final String SWEPT = "swept_parameters";

    /** The report's field for {@link #values}. */
    public static final String SWEPT_VALUES = "swept_values_digest";

    /** That of the whole answer of a night to come, without a sweep. */
    static final ResultOrigin NEXT_NIGHT = new ResultOrigin("", Long.MAX_VALUE, List.of(), null, null);

    /** The same for a night that may have only the new tuples, and so may follow any result that is no sweep. */
    public static final ResultOrigin ANY_UNSWEPT = new ResultOrigin("", Long.MAX_VALUE, List.of(), null, 0L);

    static ResultOrigin of(String night, JsonNode report) {
        var parameters = new ArrayList<String>();
        report.path(SWEPT).forEach(name -> parameters.add(name.asText()));
        Long since = report.hasNonNull("since") ? report.get("since").asLong() : null;
        return new ResultOrigin(
                night,
                report.path("version").asLong(),
                List.copyOf(parameters),
                report.path(SWEPT_VALUES).textValue(),
                since);
    }

    /** For a result whose report cannot be read. It may precede any other, and so is never passed over for its kind. */
    static ResultOrigin unknownIn(NamedNight night) throws IOException {
        return new ResultOrigin(night.name(), NightVersion.of(night).number(), List.of(), null, null);
    }

    public ResultOrigin atVersion(long other) {
        return new ResultOrigin(night, other, parameters, values, since);
    }

    public ResultOrigin withAnyValues() {
        return new ResultOrigin(night, version, parameters, null, since);
    }

    /** Whether both are known to be sweeps over different values. One then lacks rows for some of the other's. */
    public boolean hasOtherValuesThan(ResultOrigin other) {
        return values != null && other.values != null && !values.equals(other.values);
    }

    /** A sweep would hide a later plain night's alerts, and the new tuples alone would make its old ones new. */
    boolean mayPrecede(ResultOrigin later) {
        return (parameters.isEmpty() || parameters.equals(later.parameters) && !hasOtherValuesThan(later))
                && (since == null || later.since != null);
    }

    /** Whether it tries other parameters or an older version than the result that it is compared with. */
    public boolean isBackTestOf(ResultOrigin earlier) {
        return !parameters.equals(earlier.parameters) || version < earlier.version;
    }
}
