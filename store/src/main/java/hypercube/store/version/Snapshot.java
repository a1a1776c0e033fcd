package hypercube.store.version;

import java.util.UUID;
import java.util.regex.Pattern;

/**
 * A table's contents at one moment. They never change, so equal snapshots hold equal rows.
 *
 * @param metadata the Iceberg metadata file that lists them, relative to the store's folder
 */
public record Snapshot(String metadata, long rows) {
    private static final Pattern IN_A_LOAD = Pattern.compile("data/[\\w-]+/[\\w-]+\\.metadata\\.json");

    private static final String SHARED = "-shared.metadata.json";

    /** A new one in a load's folder. Its name tells whether it is shared, so that listing tables reads no metadata. */
    public static Snapshot in(String folder, long rows, boolean shared) {
        return new Snapshot(folder + "/" + UUID.randomUUID() + (shared ? SHARED : ".metadata.json"), rows);
    }

    public boolean sharedWithAll() {
        return metadata.endsWith(SHARED);
    }

    public Snapshot {
        if (!IN_A_LOAD.matcher(metadata).matches() || rows < 0) {
            throw new IllegalArgumentException("No snapshot has %d rows in %s".formatted(rows, metadata));
        }
    }
}
