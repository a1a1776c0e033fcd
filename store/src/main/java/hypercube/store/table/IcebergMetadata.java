package hypercube.store.table;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.shaded.com.fasterxml.jackson.core.JsonFactory;
import org.apache.iceberg.shaded.com.fasterxml.jackson.core.StreamReadConstraints;
import org.apache.iceberg.shaded.com.fasterxml.jackson.databind.ObjectMapper;

/** Parses a metadata file without Iceberg's limit on a string, since our properties grow with a table's files. */
final class IcebergMetadata {
    private static final ObjectMapper JSON = new ObjectMapper(JsonFactory.builder()
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxStringLength(Integer.MAX_VALUE)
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
