package hypercube.store.table;

import hypercube.store.disk.FileChecksum;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/**
 * A snapshot's metadata as it is on the disk.
 *
 * @param name that of its metadata file, whose bytes are {@code json}
 * @param lists the Avro files that list its data files
 */
record StoredSnapshot(
        String name, byte[] json, boolean isSealed, Map<String, FileChecksum> lists, SnapshotContents contents) {
    boolean hasAllChecksums() {
        return isSealed
                && contents.files().stream().allMatch(file -> file.checksum().isKnown());
    }

    /** The metadata file, sealed with those of the given checksums that are its data files'. */
    byte[] sealedWith(Map<String, FileChecksum> known) throws IOException {
        Map<String, FileChecksum> checksums = new HashMap<>(lists);
        contents.files().forEach(file -> checksums.computeIfAbsent(file.name(), known::get));
        return SnapshotSeal.add(name, json, checksums);
    }
}
