package hypercube.store.version;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.store.disk.StoreDisk;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;

/**
 * The published versions: {@code versions/N} is the manifest of N, and {@code expired/N} says that its data may be
 * gone. The store never changes or deletes a manifest. So it can be cached, its key is remembered, and a load that slept
 * through newer versions can never take the number of an expired one. Only an operator who restores a backup does, which
 * shows in the newest manifest's time.
 */
public final class VersionHistory {
    public static final String VERSIONS = "versions";
    public static final String EXPIRED = "expired";

    private final StoreDisk disk;
    private final Map<Long, LoadVersion> manifests = new ConcurrentHashMap<>();
    private final Map<String, Long> numbers = new ConcurrentHashMap<>();
    private final AtomicReference<SeenManifest> newestSeen = new AtomicReference<>(SeenManifest.NONE);

    private record SeenManifest(long number, Optional<Instant> modified) {
        static final SeenManifest NONE = new SeenManifest(0, Optional.empty());
    }

    public VersionHistory(StoreDisk disk) {
        this.disk = disk;
    }

    /** The latest version's number, or 0. Costs three calls to the disk unless a load was published since the last call. */
    public long latest() throws IOException {
        disk.catchUp(VERSIONS);
        long seen = newestStillThere();
        long latest = seen > 0 ? seen : numbersIn(VERSIONS).stream().reduce(0L, Math::max);
        while (disk.exists(manifestOf(latest + 1))) {
            latest++;
        }
        if (latest > seen) {
            disk.catchUp(VERSIONS); // Nobody may read a version that a crash could still take back.
            var found = new SeenManifest(latest, disk.modified(manifestOf(latest)));
            newestSeen.updateAndGet(known -> known.number() > found.number() ? known : found);
        }
        return latest;
    }

    /** The newest version that has been seen. If a backup has been restored since, all is forgotten, and it is 0. */
    private long newestStillThere() throws IOException {
        SeenManifest seen = newestSeen.get();
        if (seen.number() == 0
                || seen.modified().isPresent() && seen.modified().equals(disk.modified(manifestOf(seen.number())))) {
            return seen.number();
        }
        manifests.clear();
        newestSeen.compareAndSet(seen, SeenManifest.NONE);
        return 0;
    }

    /** False if this version was read before a backup was restored. It does not ask the disk. */
    boolean remembers(LoadVersion version) {
        return version.equals(manifests.get(version.number()));
    }

    public Optional<LoadVersion> latestVersion() throws IOException {
        long latest = latest();
        return latest == 0 ? Optional.empty() : Optional.of(manifest(latest));
    }

    /** A version that has not expired. */
    public LoadVersion readable(long number) throws IOException {
        if (number < 1 || (number > newestStillThere() && number > latest())) {
            long latest = latest();
            String instead = latest == 0 ? "nothing has been loaded yet" : "the latest is " + latest;
            throw new CodedException(
                    ErrorCode.UNKNOWN_VERSION, "There is no version %d; %s.".formatted(number, instead));
        }
        if (disk.exists(EXPIRED + "/" + number)) {
            throw new CodedException(
                    ErrorCode.UNKNOWN_VERSION, "Version %d has expired; the latest is %d.".formatted(number, latest()));
        }
        return manifest(number);
    }

    /** The versions that have not expired, oldest first. */
    public List<LoadVersion> readable() throws IOException {
        // In this order, the list holds at least the version that was the latest when it was made.
        Set<Long> expired = numbersIn(EXPIRED);
        long latest = latest();
        List<LoadVersion> versions = new ArrayList<>();
        for (long number = 1; number <= latest; number++) {
            if (!expired.contains(number)) {
                versions.add(manifest(number));
            }
        }
        return versions;
    }

    /** The version, expired or not, that was published with this key. */
    public Optional<LoadVersion> withKey(String key) throws IOException {
        for (long number = latest(); number > 0; number--) {
            if (manifest(number).key().equals(Optional.of(key))) {
                disk.sync(VERSIONS); // Its own load may have died just before doing so.
                return Optional.of(manifest(number));
            }
        }
        return Optional.empty();
    }

    /** The number of the version, expired or not, that a load has published. */
    public long numberOf(String load) throws IOException {
        Long known = numbers.get(load);
        if (known != null) {
            return known;
        }
        for (long number = latest(); number > 0; number--) {
            if (manifest(number).load().equals(load)) {
                return number;
            }
        }
        throw new CodedException(
                ErrorCode.CORRUPT_STORE, "No version has the load %s, whose files are in use.".formatted(load));
    }

    /** Any version that is known to have been published. */
    public LoadVersion manifest(long number) throws IOException {
        LoadVersion version = manifests.get(number);
        if (version == null) {
            version = VersionManifest.decode(disk.read(manifestOf(number)))
                    .filter(decoded -> decoded.number() == number)
                    .orElseThrow(() -> new CodedException(
                            ErrorCode.CORRUPT_STORE,
                            "%s is damaged; restore it from a backup.".formatted(disk.path(manifestOf(number)))));
            manifests.put(number, version);
            numbers.put(version.load(), number);
        }
        return version;
    }

    void expire(long number) throws IOException {
        disk.makeFolder(EXPIRED);
        disk.touch(EXPIRED + "/" + number);
        disk.sync(EXPIRED);
    }

    public static String manifestOf(long number) {
        return VERSIONS + "/" + number;
    }

    private Set<Long> numbersIn(String folder) throws IOException {
        return disk.list(folder).stream()
                .map(StoreDisk.Entry::name)
                .filter(name -> name.matches("[0-9]{1,18}"))
                .map(Long::valueOf)
                .collect(Collectors.toSet());
    }
}
