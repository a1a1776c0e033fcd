package hypercube.store.version;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.store.disk.StoreDisk;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.Optional;

/**
 * Puts versions together from their manifests and those that they build on, and remembers the recent ones. Versions share
 * the tables that they have in common, so many of them take memory only in proportion to their changes.
 */
final class VersionCache {
    /** The tables that the remembered manifests may list in all. Each takes some 300 bytes. */
    private static final int MOST_LISTED = 50_000;

    /** A version and its ancestors must fit, however many tables they have. */
    private static final int HEAVIEST = MOST_LISTED / 16;

    /** @param changes its manifest, unless that lists every table and so would only repeat the version */
    private record Known(LoadVersion version, Optional<VersionManifest> changes) {
        VersionManifest manifest() {
            return changes.orElseGet(() -> VersionManifest.whole(version));
        }

        int weight() {
            return Math.min(
                    HEAVIEST,
                    2
                            + changes.<Map<?, ?>>map(VersionManifest::tables)
                                    .orElse(version.tables())
                                    .size());
        }
    }

    private final ManifestFiles files;
    private final Cache<Long, Known> known = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(MOST_LISTED)
            .<Long, Known>weigher((number, version) -> version.weight())
            .build();
    private volatile TableMap lastRead = TableMap.EMPTY;

    VersionCache(StoreDisk disk) {
        this.files = new ManifestFiles(disk);
    }

    ManifestFiles files() {
        return files;
    }

    /** It does not ask the disk. */
    Optional<LoadVersion> remembered(long number) {
        return Optional.ofNullable(known.getIfPresent(number)).map(Known::version);
    }

    /** Enough to know a version's load and key, without any other manifest. Empty if it was given up. */
    Optional<VersionManifest> manifest(long number) throws IOException {
        Known version = known.getIfPresent(number);
        return version == null ? files.read(number) : Optional.of(version.manifest());
    }

    LoadVersion version(long number) throws IOException {
        try {
            return version(number, true);
        } catch (CodedException failure) {
            requireDamage(failure);
            return fromWholeCopy(number).orElseThrow(() -> failure);
        }
    }

    /** The shortest manifest that the earlier versions allow. If they cannot be read, it needs none of them. */
    VersionManifest describe(LoadVersion version) throws IOException {
        long base = VersionManifest.baseOf(version.number());
        if (base == 0 || VersionManifest.hasFewTables(version)) {
            return VersionManifest.whole(version);
        }
        try {
            return VersionManifest.since(version(base, false), version(version.number() - 1), version);
        } catch (CodedException failure) {
            requireDamage(failure);
            return VersionManifest.whole(version);
        }
    }

    private LoadVersion version(long number, boolean mayUsePredecessor) throws IOException {
        Optional<LoadVersion> remembered = remembered(number);
        if (remembered.isPresent()) {
            return remembered.get();
        }
        VersionManifest manifest = files.read(number)
                .orElseThrow(() -> files.corrupt(VersionHistory.manifestOf(number), ManifestFiles.GIVEN_UP, ""));
        return remember(manifest, tablesBefore(manifest, mayUsePredecessor));
    }

    private LoadVersion remember(VersionManifest manifest, TableMap earlier) {
        LoadVersion version = manifest.appliedTo(earlier);
        known.put(version.number(), new Known(version, Optional.of(manifest).filter(any -> manifest.delta() != null)));
        lastRead = TableMap.of(version.tables());
        return version;
    }

    /** The slow way, for when both chains are broken: back to the last whole manifest or copy, and on from there one by one. */
    private Optional<LoadVersion> fromWholeCopy(long number) throws IOException {
        Deque<VersionManifest> manifests = new ArrayDeque<>();
        while (manifests.isEmpty() || manifests.peek().delta() != null) {
            Optional<VersionManifest> earlier = manifest(number - manifests.size());
            if (earlier.isEmpty()) {
                return Optional.empty();
            }
            manifests.push(files.wholeCopyOf(earlier.get()).orElse(earlier.get()));
        }
        LoadVersion version = remember(manifests.pop(), lastRead);
        for (VersionManifest next : manifests) {
            if (!next.appliesTo(version)) {
                return Optional.empty();
            }
            version = remember(next, TableMap.of(version.tables()));
        }
        return Optional.of(version);
    }

    private TableMap tablesBefore(VersionManifest manifest, boolean mayUsePredecessor) throws IOException {
        long predecessor = manifest.version() - 1;
        Optional<LoadVersion> nearest = remembered(predecessor).filter(manifest::appliesTo);
        if (nearest.isPresent()) {
            return TableMap.of(nearest.get().tables());
        } else if (manifest.delta() == null) {
            return lastRead;
        }
        try {
            return tablesFor(manifest, manifest.delta().base());
        } catch (CodedException failure) {
            requireDamage(failure);
            if (!mayUsePredecessor) {
                throw failure;
            }
            return tablesFor(manifest, predecessor);
        }
    }

    private TableMap tablesFor(VersionManifest manifest, long number) throws IOException {
        LoadVersion earlier = version(number, false);
        if (!manifest.appliesTo(earlier)) {
            throw files.corrupt(
                    VersionHistory.manifestOf(number),
                    "not the one that version " + manifest.version() + " builds on",
                    "");
        }
        return TableMap.of(earlier.tables());
    }

    private static void requireDamage(CodedException failure) {
        if (failure.code() != ErrorCode.CORRUPT_STORE) {
            throw failure;
        }
    }
}
