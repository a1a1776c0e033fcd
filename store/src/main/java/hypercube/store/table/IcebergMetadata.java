package hypercube.store.table;

import hypercube.core.files.JsonMappers;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.shaded.com.fasterxml.jackson.core.JsonFactory;
import org.apache.iceberg.shaded.com.fasterxml.jackson.core.StreamReadConstraints;
import org.apache.iceberg.shaded.com.fasterxml.jackson.databind.ObjectMapper;

/** Parses a metadata file with the limits of {@link JsonMappers}. Iceberg takes only the trees of its own copy of Jackson. */
final class IcebergMetadata {
    private static final ObjectMapper JSON = new ObjectMapper(JsonFactory.builder()
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxStringLength(JsonMappers.MOST_CHARACTERS)
                    .maxNameLength(JsonMappers.MOST_CHARACTERS)
                    .build())
            .build());

    private IcebergMetadata() {}

    /** Damage is a {@link RuntimeException}. */
    static TableMetadata parse(byte[] json) {
        try {
            return TableMetadataParser.fromJson(JSON.readTree(json));
        } catch (IOException malformed) {
            throw new UncheckedIOException(malformed);
        }
    }
}
