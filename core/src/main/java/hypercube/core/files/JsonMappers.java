package hypercube.core.files;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.Version;
import com.fasterxml.jackson.databind.ObjectMapper;

/**
 * The one source of JSON mappers, so that whatever one writes, any other can read. Jackson's defaults limit the length of a
 * string or a name only when it is read. Nesting has the same limit both ways.
 */
public final class JsonMappers {
    /** For a string or a name. The size of a request is limited where it arrives. */
    public static final int MOST_CHARACTERS = Integer.MAX_VALUE;

    /** HDFS's daemons bring a Jackson from before 2.15, which has no limits and no way to set them. */
    private static final Version FIRST_WITH_BOTH_LIMITS =
            new Version(2, 16, 0, null, "com.fasterxml.jackson.core", "jackson-core");

    private JsonMappers() {}

    public static ObjectMapper create() {
        var factory = new JsonFactory();
        if (factory.version().compareTo(FIRST_WITH_BOTH_LIMITS) >= 0) {
            factory.setStreamReadConstraints(StreamReadConstraints.builder()
                    .maxStringLength(MOST_CHARACTERS)
                    .maxNameLength(MOST_CHARACTERS)
                    .build());
        }
        return new ObjectMapper(factory);
    }
}
