package hypercube.gateway.night;

import com.fasterxml.jackson.databind.JsonNode;

/**
 * What a result is computed from: its query's analysed plan, and the states of the tables that it reads. A report records
 * it, and a resumed night keeps the result only if the query still has the same.
 *
 * @param followsFromText whether the query's text and the night's version and pins settle all of it. A view, a function or
 *     a variable can change while those do not
 */
public record Provenance(String digest, boolean followsFromText) {
    public static final String FIELD = "provenance";

    /** That of a query over a source which does not tell its state, such as JDBC. It matches no result. */
    public static final Provenance UNKNOWN = new Provenance("unknown", false);

    /** For a result whose text and settings are the query's. Earlier builds recorded only those. */
    boolean matches(JsonNode report) {
        return report.has(FIELD)
                ? !equals(UNKNOWN) && digest.equals(report.get(FIELD).asText())
                : followsFromText;
    }
}
