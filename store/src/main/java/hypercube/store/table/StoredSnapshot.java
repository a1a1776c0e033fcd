package hypercube.store.table;

import hypercube.store.disk.FileChecksum;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A snapshot's metadata as it is on the disk.
 *
 * @param name that of its metadata file, whose bytes are {@code json}
 * @param isGuarded whether it forbids Iceberg's upkeep to delete files
 * @param avroFiles the checksums of its lists, and of the list of those
 */
record StoredSnapshot(
        String name,
        byte[] json,
        boolean isSealed,
        boolean isGuarded,
        Map<String, FileChecksum> avroFiles,
        List<FileList> lists,
        SnapshotContents contents) {
    boolean hasAllChecksums() {
        return isSealed
                && contents.files().stream().allMatch(file -> file.checksum().isKnown());
    }

    /** The metadata file, sealed with those of the given checksums that are its data files', and that its lists lack. */
    byte[] sealedWith(Map<String, FileChecksum> known) throws IOException {
        Map<String, FileChecksum> checksums = new HashMap<>(avroFiles);
        for (FileList list : lists) {
            for (SnapshotContents.File file : list.files()) {
                FileChecksum checksum = known.getOrDefault(file.name(), file.checksum());
                if (!checksum.equals(file.checksum())) {
                    checksums.put(file.name(), checksum);
                }
            }
        }
        return SnapshotSeal.add(name, json, checksums);
    }

    /** Every file that the snapshot needs, its metadata included. */
    Map<String, FileChecksum> checksums() {
        Map<String, FileChecksum> files = new HashMap<>(avroFiles);
        files.put(name, FileChecksum.of(json));
        contents.files().forEach(file -> files.put(file.name(), file.checksum()));
        return files;
    }
}
