package hypercube.cluster.daemon;

import com.fasterxml.jackson.databind.ObjectMapper;
import hypercube.core.files.JsonMappers;
import java.io.IOException;

/**
 * After one failed write, a NameNode gives up its folder until it restarts. It goes on serving, but makes no checkpoint and
 * has no image for a NameNode whose disk is empty. HDFS's own {@code name.dir.restore} would first empty the folder.
 */
enum NameFolderState {
    IN_USE,
    /** It could not start again now, so it is left to serve. */
    NEEDS_ROOM,
    NEEDS_RESTART;

    private static final ObjectMapper JSON = JsonMappers.create();

    /** Enough for its log of edits, which grows in steps of a megabyte. */
    private static final long SPARE_BYTES = 16 << 20;

    /**
     * @param statuses its bean's {@code NameDirStatuses}
     * @param imageBytes a restart may copy an image of about this size, and save another
     */
    static NameFolderState of(String statuses, long freeBytes, long imageBytes) throws IOException {
        if (JSON.readTree(statuses).path("failed").isEmpty()) {
            return IN_USE;
        }
        return freeBytes < 2 * imageBytes + SPARE_BYTES ? NEEDS_ROOM : NEEDS_RESTART;
    }
}
