package hypercube.store.version;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.store.disk.StoreDisk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces the files of expired versions by {@link ManifestPack}s, so that no folder grows with the store's age. It may stop
 * anywhere, and is safe beside loads, backups and other packers. A file is deleted only if all of these hold:
 *
 * <ul>
 *   <li>A durable pack has its version, and has been read back.
 *   <li>No open transaction began before that version, so none can take its number when the name is free again.
 *   <li>No backup is under way, which may have listed the file.
 *   <li>No readable version builds on it, so that reading one takes no pack.
 * </ul>
 *
 * A manifest that stays keeps the witness of its successor, which is how {@link VersionHistory#latest} sees past it.
 */
public record ManifestPacker(StoreDisk disk, VersionHistory history, Leases leases, VersionPins pins) {
    private static final Logger LOG = LoggerFactory.getLogger(ManifestPacker.class);

    public void run() throws IOException {
        VersionListing listing = VersionListing.of(disk);
        if (listing.isRestoring()) {
            return;
        }
        for (int level = ManifestPack.SIZES.size() - 1; level >= 0; level--) {
            int size = ManifestPack.SIZES.get(level);
            long newest = listing.newest();
            for (long first = 1; first + size <= newest; first += size) {
                ManifestPack pack = ManifestPack.of(first, size);
                if (isDue(pack, listing) && write(pack)) {
                    listing.packs().add(pack);
                }
            }
        }
        if (!listing.packs().isEmpty()) {
            deletePacked(listing);
        }
    }

    private static boolean isDue(ManifestPack pack, VersionListing listing) {
        return listing.packOf(pack.first())
                        .filter(known -> known.size() >= pack.size())
                        .isEmpty()
                && LongStream.rangeClosed(pack.first(), pack.last())
                        .allMatch(number -> listing.marks().contains(number)
                                || listing.packOf(number).isPresent());
    }

    /** False if one of its manifests cannot be read. */
    private boolean write(ManifestPack pack) throws IOException {
        List<VersionManifest> manifests = new ArrayList<>();
        try {
            for (long number = pack.first(); number <= pack.last(); number++) {
                history.shortestManifest(number).ifPresent(manifests::add);
            }
        } catch (CodedException failure) {
            reportDamage(pack, failure);
            return false;
        }
        try (var transaction = new LoadTransaction(disk, history, leases)) {
            String draft = transaction.makeDraftFolder() + "/pack";
            disk.write(draft, pack.encode(manifests));
            // The folder may be full. This witness can be spared, since the number before a multiple of four is
            // nobody's base.
            disk.delete(VersionHistory.witnessOf(pack.last() - pack.last() % 4));
            disk.renameIfAbsent(draft, pack.file());
        }
        return true;
    }

    /** The packs were there before the transactions and backups are looked for, so any that begin later know of them. */
    private void deletePacked(VersionListing listing) throws IOException {
        disk.sync(VersionHistory.VERSIONS);
        disk.catchUp(VersionHistory.VERSIONS);
        var packed = new SoundPacks(listing, LoadTransaction.oldestStart(disk));
        if (pins.isBeingCopied()) {
            return;
        }
        Set<Long> ancestors = VersionManifest.ancestorsOf(history.readable());
        Set<Long> numbers = new TreeSet<>(listing.manifests());
        numbers.addAll(listing.witnesses());
        long staying = -1;
        for (long number : numbers) {
            boolean hasManifest = listing.manifests().contains(number);
            if (ancestors.contains(number) && hasManifest || !packed.have(number)) {
                staying = hasManifest ? number : staying;
                continue;
            }
            if (staying != number - 1) {
                disk.delete(VersionHistory.witnessOf(number));
            } else if (!listing.witnesses().contains(number)) {
                disk.touch(VersionHistory.witnessOf(number));
            }
            if (hasManifest) {
                disk.delete(VersionHistory.manifestOf(number));
            }
        }
        for (long number : listing.marks()) {
            if (packed.have(number)) {
                disk.delete(VersionHistory.markOf(number));
            }
        }
        for (ManifestPack pack : listing.packs()) {
            if (!listing.packOf(pack.first()).equals(Optional.of(pack)) && packed.have(pack.last())) {
                disk.delete(pack.file());
            }
        }
    }

    private static void reportDamage(ManifestPack pack, CodedException failure) {
        if (failure.code() != ErrorCode.CORRUPT_STORE) {
            throw failure;
        }
        LOG.warn("The versions {} to {} keep their files: {}", pack.first(), pack.last(), failure.reason());
    }

    /** Reads each pack back once. */
    private final class SoundPacks {
        private final VersionListing listing;
        private final long newest;
        private final Map<ManifestPack, Boolean> verdicts = new HashMap<>();

        /** @param newest no later version counts as packed */
        SoundPacks(VersionListing listing, long newest) {
            this.listing = listing;
            this.newest = newest;
        }

        boolean have(long number) throws IOException {
            Optional<ManifestPack> pack = listing.packOf(number).filter(any -> number <= newest);
            if (pack.isPresent() && !verdicts.containsKey(pack.get())) {
                verdicts.put(pack.get(), isSound(pack.get()));
            }
            return pack.isPresent() && verdicts.get(pack.get());
        }

        private boolean isSound(ManifestPack pack) throws IOException {
            try {
                history.storedPack(pack);
                return true;
            } catch (CodedException failure) {
                reportDamage(pack, failure);
                return false;
            }
        }
    }
}
