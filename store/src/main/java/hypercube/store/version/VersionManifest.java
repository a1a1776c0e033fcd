package hypercube.store.version;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import hypercube.core.files.JsonMappers;
import java.io.IOException;
import java.time.Instant;
import java.util.Arrays;
import java.util.Optional;
import java.util.SortedMap;
import java.util.zip.CRC32C;
import org.apache.commons.lang3.ArrayUtils;

/** A version as a file: one line with the format and a checksum, then JSON. */
final class VersionManifest {
    private static final ObjectMapper JSON = JsonMappers.create()
            .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);
    private static final int HEADER_BYTES = header(new byte[0]).length;

    private record Fields(
            long version, String load, long publishedMillis, String key, SortedMap<String, Snapshot> tables) {}

    private VersionManifest() {}

    static byte[] encode(LoadVersion version) throws IOException {
        Fields fields = new Fields(
                version.number(),
                version.load(),
                version.publishedAt().toEpochMilli(),
                version.key().orElse(null),
                version.tables());
        return writeSealed(fields);
    }

    /** The version, or nothing if the bytes are damaged in any way. */
    static Optional<LoadVersion> decode(byte[] manifest) {
        return readSealed(manifest, Fields.class)
                .filter(fields -> fields.version > 0 && fields.load != null)
                .filter(fields -> fields.tables != null && !fields.tables.containsValue(null))
                .map(fields -> new LoadVersion(
                        fields.version,
                        fields.load,
                        Instant.ofEpochMilli(fields.publishedMillis),
                        Optional.ofNullable(fields.key),
                        fields.tables));
    }

    static byte[] writeSealed(Record fields) throws IOException {
        return seal(JSON.writerWithDefaultPrettyPrinter().writeValueAsBytes(fields));
    }

    /** Nothing if the bytes are damaged, or have other fields. */
    static <T> Optional<T> readSealed(byte[] file, Class<T> type) {
        byte[] body = ArrayUtils.subarray(file, HEADER_BYTES, file.length);
        if (!Arrays.equals(file, seal(body))) {
            return Optional.empty();
        }
        try {
            return Optional.ofNullable(JSON.readValue(body, type));
        } catch (IOException malformed) {
            return Optional.empty();
        }
    }

    static byte[] seal(byte[] body) {
        return ArrayUtils.addAll(header(body), body);
    }

    private static byte[] header(byte[] body) {
        CRC32C checksum = new CRC32C();
        checksum.update(body);
        return "hypercube manifest 1 crc32c %08x\n"
                .formatted(checksum.getValue())
                .getBytes(US_ASCII);
    }
}
