package hypercube.store.table;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import hypercube.core.files.JsonMappers;
import hypercube.store.disk.FileChecksum;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.TreeMap;
import org.apache.iceberg.TableProperties;

/**
 * Two properties in a snapshot's metadata file: the checksum of every other file that the snapshot needs, unless a {@link
 * FileList} has it, and that of the metadata file itself. No row can be read without this file, so the checksums cannot be lost while the rows are read.
 */
final class SnapshotSeal {
    private static final String FILES = "hypercube.file-checksums";
    private static final String OWN = "hypercube.metadata-crc32c";

    private static final ObjectMapper JSON = JsonMappers.create();

    private SnapshotSeal() {}

    /**
     * The metadata with these checksums in place of any that it had. It also forbids Iceberg's upkeep to delete files, which
     * would take a snapshot for the only owner of its folder and its files.
     */
    static byte[] add(String name, byte[] metadata, Map<String, FileChecksum> files) throws IOException {
        JsonNode tree = JSON.readTree(metadata);
        var properties = tree.withObjectProperty("properties");
        properties.put(TableProperties.GC_ENABLED, "false");
        properties.put(FILES, JSON.writeValueAsString(new TreeMap<>(files))).put(OWN, "");
        properties.put(OWN, checksum(name, new String(JSON.writeValueAsBytes(tree), ISO_8859_1)));
        byte[] sealed = JSON.writeValueAsBytes(tree);
        if (!read(name, sealed).equals(files)) {
            throw new IllegalStateException("The seal of %s does not read back".formatted(name));
        }
        return sealed;
    }

    /** The checksums by the files' names, or none if there is no seal. Damage is a {@link RuntimeException}. */
    static Map<String, FileChecksum> read(String name, byte[] metadata) {
        try {
            JsonNode properties = JSON.readTree(metadata).required("properties");
            if (!properties.has(FILES) && !properties.has(OWN)) {
                return Map.of();
            }
            String own = properties.path(OWN).asText();
            if (!own.equals(checksum(name, new String(metadata, ISO_8859_1).replace(field(own), field(""))))) {
                throw new IllegalStateException("it fails its checksum");
            }
            return JSON.readValue(properties.path(FILES).asText(), new TypeReference<>() {});
        } catch (IOException malformed) {
            throw new UncheckedIOException("it is cut short, or is not JSON", malformed);
        }
    }

    private static String field(String checksum) {
        return "\"%s\":\"%s\"".formatted(OWN, checksum);
    }

    /**
     * It covers the name too, so that one snapshot's file cannot pass for another's.
     *
     * @param blanked the file with an empty checksum, as one character for each byte
     */
    private static String checksum(String name, String blanked) {
        return FileChecksum.of((name + blanked).getBytes(ISO_8859_1)).crc32c().toString();
    }
}
