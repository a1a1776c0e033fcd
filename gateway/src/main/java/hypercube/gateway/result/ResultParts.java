package hypercube.gateway.result;

import com.fasterxml.jackson.databind.JsonNode;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.store.ResultReport;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;

/** The files of a result's folder. Its report gives the length of each, as its writer counted it. */
public final class ResultParts {
    public static final String LENGTHS = ResultReport.LENGTHS;

    private ResultParts() {}

    public static String name(JsonNode report, int index) {
        return ResultReport.partName(index, ResultFormat.in(report).extension());
    }

    /**
     * Fails unless a draft has exactly the files that the report describes.
     *
     * @param found the length of each file in the draft, by its name
     */
    public static void requireWhole(JsonNode report, Map<String, Long> found) {
        var expected = new TreeMap<String, Long>();
        report.path(LENGTHS).forEach(length -> expected.put(name(report, expected.size()), length.asLong()));
        var names = new TreeSet<>(expected.keySet());
        names.addAll(found.keySet());
        for (String name : names) {
            if (!Objects.equals(expected.get(name), found.get(name))) {
                throw new CodedException(
                        ErrorCode.FAILED,
                        "The result is damaged, so it was not published: %s is %s, and should be %s. Run the query again."
                                .formatted(name, describe(found.get(name)), describe(expected.get(name))));
            }
        }
    }

    private static String describe(Long bytes) {
        return bytes == null ? "absent" : "%,d bytes long".formatted(bytes);
    }
}
