package hypercube.store;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.core.files.JsonMappers;
import hypercube.store.disk.DiskChecksums;
import hypercube.store.disk.FileChecksum;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * What a result's report records of its files, as a snapshot does of a table's.
 *
 * @param run the id of the run that made the result
 * @param parts by their names in the result's folder. The reports of earlier builds have no checksums
 */
public record ResultReport(String run, long rows, List<DiskChecksums.Recorded> parts) {
    public static final String FILE = "_report.json";
    public static final String LENGTHS = "part_bytes";
    public static final String CHECKSUMS = "part_checksums";

    private static final ObjectMapper JSON = JsonMappers.create();

    public static String partName(int index, String extension) {
        return "part-%05d.%s".formatted(index, extension);
    }

    /** A file's entry in {@value #CHECKSUMS}. */
    public static List<Long> entryOf(FileChecksum checksum) {
        return List.of(checksum.crc32(), checksum.crc32c());
    }

    /** Unknown if the report has none for that file. */
    public static FileChecksum checksumIn(JsonNode report, int index) {
        JsonNode entry = report.path(CHECKSUMS).path(index);
        return entry.isMissingNode()
                ? FileChecksum.UNKNOWN
                : new FileChecksum(entry.path(0).asLong(), entry.path(1).asLong(), null, false);
    }

    /**
     * Reads the report of a named night's result. It has no checksum of its own, so it must agree with itself on how many
     * files there are.
     *
     * @param folder the result's, for the message of a failure
     */
    public static ResultReport parse(byte[] text, String folder) {
        JsonNode report;
        try {
            report = JSON.readTree(text);
        } catch (IOException malformed) {
            throw damaged(folder, "its report cannot be read");
        }
        var parts = new ArrayList<DiskChecksums.Recorded>();
        for (JsonNode length : report.path(LENGTHS)) {
            int index = parts.size();
            parts.add(
                    new DiskChecksums.Recorded(partName(index, "parquet"), length.asLong(), checksumIn(report, index)));
        }
        if (parts.size() != report.path("parts").asLong() + 1
                || report.has(CHECKSUMS) && report.get(CHECKSUMS).size() != parts.size()) {
            throw damaged(folder, "its report does not name all of its files");
        }
        return new ResultReport(
                report.path("id").asText(), report.path("result_rows").asLong(), List.copyOf(parts));
    }

    public static CodedException damaged(String folder, String how) {
        return new CodedException(
                ErrorCode.CORRUPT_STORE,
                "The result in %s is damaged: %s. Put its files back, or drop its night.".formatted(folder, how));
    }
}
