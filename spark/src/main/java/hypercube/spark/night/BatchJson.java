package hypercube.spark.night;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;

/** Reads and writes the log and the results' reports. */
final class BatchJson {
    private static final ObjectMapper MAPPER = new ObjectMapper();

    private BatchJson() {}

    static String write(Object value) throws IOException {
        return MAPPER.writeValueAsString(value);
    }

    static <T> T read(String text, Class<T> type) throws IOException {
        return MAPPER.readValue(text, type);
    }
}
