package hypercube.store.version;

import static java.nio.charset.StandardCharsets.US_ASCII;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.store.disk.DiskChecksums;
import hypercube.store.disk.StoreDisk;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import org.apache.commons.collections4.map.LRUMap;
import org.apache.hadoop.fs.ChecksumException;

/**
 * Reads and verifies manifests, in their own files or in packs. One that is missing or damaged is CORRUPT_STORE. An operator
 * gives up an expired version's manifest or a pack, and with it the keys, by writing {@value #GIVEN_UP} in its place.
 */
final class ManifestFiles {
    static final String GIVEN_UP = "given up";

    private static final int CACHED_PACKS = 4;

    private final StoreDisk disk;
    private final Map<ManifestPack, Map<Long, VersionManifest>> packs =
            Collections.synchronizedMap(new LRUMap<>(CACHED_PACKS));

    ManifestFiles(StoreDisk disk) {
        this.disk = disk;
    }

    /** The manifest of a version that is known to have been published. Empty if it was given up. */
    Optional<VersionManifest> read(long number) throws IOException {
        for (ManifestPack pack : ManifestPack.around(number)) {
            VersionManifest cached = packs.getOrDefault(pack, Map.of()).get(number);
            if (cached != null) {
                return Optional.of(cached);
            }
        }
        Optional<byte[]> own = bytesOf(VersionHistory.manifestOf(number));
        Optional<VersionManifest> sound = own.flatMap(bytes -> decode(number, bytes));
        if (sound.isPresent()) {
            return sound;
        }
        for (ManifestPack pack : ManifestPack.around(number)) {
            Optional<byte[]> bytes = bytesOf(pack.file());
            if (bytes.isPresent()) {
                Map<Long, VersionManifest> manifests = decode(pack, bytes.get());
                packs.put(pack, manifests);
                return Optional.ofNullable(manifests.get(number));
            }
        }
        requireGivenUp(number, own);
        return Optional.empty();
    }

    /** The bytes of a manifest's own file as they are on the disk now, verified. */
    byte[] stored(long number) throws IOException {
        Optional<byte[]> own = bytesOf(VersionHistory.manifestOf(number));
        if (own.flatMap(bytes -> decode(number, bytes)).isEmpty()) {
            requireGivenUp(number, own);
        }
        return own.orElseThrow();
    }

    /** The same of a pack. */
    byte[] stored(ManifestPack pack) throws IOException {
        byte[] bytes = bytesOf(pack.file()).orElseThrow(() -> corrupt(pack.file(), "lost", ""));
        decode(pack, bytes);
        return bytes;
    }

    /** A version's {@linkplain WholeCopies whole copy}, unless it has none that is sound. */
    Optional<VersionManifest> wholeCopyOf(VersionManifest manifest) throws IOException {
        return bytesOf(WholeCopies.fileOf(manifest.version()))
                .flatMap(bytes -> decode(manifest.version(), bytes))
                .filter(copy -> copy.delta() == null && copy.load().equals(manifest.load()));
    }

    /** The mark is looked for first, since it is deleted only once a pack has the version. */
    boolean hasExpired(long number) throws IOException {
        if (disk.exists(VersionHistory.markOf(number))) {
            return true;
        }
        for (ManifestPack pack : ManifestPack.around(number)) {
            if (disk.exists(pack.file())) {
                return true;
            }
        }
        return false;
    }

    CodedException corrupt(String file, String how, String wayOut) {
        return new CodedException(
                ErrorCode.CORRUPT_STORE,
                "%s is %s; restore it from a backup.%s".formatted(disk.path(file), how, wayOut));
    }

    private void requireGivenUp(long number, Optional<byte[]> bytes) throws IOException {
        String file = VersionHistory.manifestOf(number);
        if (bytes.filter(SealedJson::isOfLaterFormat).isPresent()) {
            throw new CodedException(
                    ErrorCode.CORRUPT_STORE,
                    "%s has the format of a later build of hypercube. Use that build.".formatted(disk.path(file)));
        }
        String how = bytes.isEmpty() ? "lost" : "damaged";
        if (!hasExpired(number)) {
            throw corrupt(file, how, "");
        } else if (bytes.filter(ManifestFiles::saysGivenUp).isEmpty()) {
            throw corrupt(file, how, wayOut("Its version has", "its load"));
        }
    }

    private Map<Long, VersionManifest> decode(ManifestPack pack, byte[] bytes) {
        return saysGivenUp(bytes)
                ? Map.of()
                : pack.decode(bytes)
                        .orElseThrow(() ->
                                corrupt(pack.file(), "damaged", wayOut("Its versions have", "one of their loads")));
    }

    private static Optional<VersionManifest> decode(long number, byte[] bytes) {
        return VersionManifest.decode(bytes).filter(manifest -> manifest.version() == number);
    }

    private static boolean saysGivenUp(byte[] bytes) {
        return new String(bytes, US_ASCII).strip().equals(GIVEN_UP);
    }

    private static String wayOut(String subject, String load) {
        return " %s expired, so you may instead write the words '%s' in its place. A repeat of %s would then be saved again."
                .formatted(subject, GIVEN_UP, load);
    }

    /** Empty if the file is missing. One whose bytes the disk refuses to give has none, and so is damaged. */
    private Optional<byte[]> bytesOf(String file) throws IOException {
        try {
            return Optional.of(readDespiteChecksumFile(file));
        } catch (ChecksumException damage) {
            return Optional.of(new byte[0]);
        } catch (FileNotFoundException unopened) {
            // A pack may have appeared just now.
            return disk.exists(file) ? Optional.of(readDespiteChecksumFile(file)) : Optional.empty();
        } catch (IOException failure) {
            if (disk.exists(file)) {
                throw failure;
            }
            return Optional.empty(); // It was packed and deleted while it was being read.
        }
    }

    /** A manifest's own checksum outranks a checksum file, which may be that of a lost manifest of the same number. */
    private byte[] readDespiteChecksumFile(String file) throws IOException {
        try {
            return disk.read(file);
        } catch (ChecksumException mismatch) {
            if (disk.isHdfs()) {
                throw mismatch; // It has no checksum files.
            }
            try (InputStream in = DiskChecksums.of(disk).open(file)) {
                return in.readAllBytes();
            }
        }
    }
}
