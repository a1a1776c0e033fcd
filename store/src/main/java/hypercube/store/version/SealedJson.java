package hypercube.store.version;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import hypercube.core.files.JsonMappers;
import java.io.IOException;
import java.util.Arrays;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.apache.commons.lang3.ArrayUtils;

/** A record as a file: one line with the format and a checksum, then JSON. */
record SealedJson(int format) {
    static final SealedJson FIRST = new SealedJson(1);

    /** That of manifests which list only changes, and of packs. */
    static final SealedJson SECOND = new SealedJson(2);

    private static final int LAST_WITH_ONE_DIGIT = 9;
    private static final ObjectMapper JSON = JsonMappers.create()
            .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);
    private static final int HEADER_BYTES = FIRST.header(new byte[0]).length;

    /** Whether the file is sound, but of a format that this build does not know. */
    static boolean isOfLaterFormat(byte[] file) {
        for (int format = SECOND.format + 1; format <= LAST_WITH_ONE_DIGIT; format++) {
            if (new SealedJson(format).bodyOf(file).isPresent()) {
                return true;
            }
        }
        return false;
    }

    byte[] write(Record fields) throws IOException {
        return seal(JSON.writerWithDefaultPrettyPrinter().writeValueAsBytes(fields));
    }

    /** Nothing if the bytes are damaged, or have another format or other fields. */
    <T> Optional<T> read(byte[] file, Class<T> type) {
        return bodyOf(file).map(body -> {
            try {
                return JSON.readValue(body, type);
            } catch (IOException malformed) {
                return null;
            }
        });
    }

    byte[] seal(byte[] body) {
        return ArrayUtils.addAll(header(body), body);
    }

    private Optional<byte[]> bodyOf(byte[] file) {
        byte[] body = ArrayUtils.subarray(file, HEADER_BYTES, file.length);
        return Optional.of(body).filter(any -> Arrays.equals(file, seal(body)));
    }

    private byte[] header(byte[] body) {
        CRC32C checksum = new CRC32C();
        checksum.update(body);
        return ("hypercube manifest " + format + " crc32c %08x\n".formatted(checksum.getValue())).getBytes(US_ASCII);
    }
}
