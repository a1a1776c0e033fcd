package hypercube.store.version;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.store.disk.FileChecksum;
import hypercube.store.disk.StoreDisk;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The published versions: {@code versions/N} is the manifest of N, and {@code expired/N} says that its data may be
 * gone. Both give way to a {@link ManifestPack} in the end. The store never changes or forgets a version. So it can be
 * cached, its key is remembered, and its number is never taken again. Only an operator who restores a backup does that,
 * which shows in the newest manifest's time.
 *
 * <p>A missing manifest does not show that its version never was. So {@code versions/N.published} witnesses that N was
 * published, and the expiry of N that N + 1 was. The empty store counts as version 0, whose mark outlives the loss of
 * all that is in {@code versions}. A version with a witness and no manifest is CORRUPT_STORE to whoever needs it.
 *
 * <p>There may be many manifests, so a process lists them only at its first look. A load leaves {@code attempts/N} before it
 * tries to publish N, and deletes only lower ones. The highest attempt therefore says how far a later look must go.
 */
public final class VersionHistory {
    public static final String VERSIONS = "versions";
    public static final String EXPIRED = "expired";
    public static final String ATTEMPTS = "attempts";
    public static final String KEYS = "keys";

    /** Exists while a restore puts files and marks of expiry in place, ahead of their versions. */
    public static final String RESTORING = EXPIRED + "/restoring";

    static final String PUBLISHED = ".published";

    /** Beyond so many, listing the versions is quicker than asking for each. */
    private static final int MOST_PROBED = 64;

    private static final Logger LOG = LoggerFactory.getLogger(VersionHistory.class);

    private final StoreDisk disk;
    private final Map<String, Long> numbers = new ConcurrentHashMap<>();
    private final AtomicReference<SeenManifest> newestSeen = new AtomicReference<>(SeenManifest.NONE);
    private final AtomicLong restores = new AtomicLong();

    private volatile VersionCache versions;
    private volatile KeyIndex keys;

    private record SeenManifest(long number, Optional<Instant> modified) {
        static final SeenManifest NONE = new SeenManifest(0, Optional.empty());
    }

    public VersionHistory(StoreDisk disk) {
        this.disk = disk;
        this.versions = new VersionCache(disk);
        this.keys = new KeyIndex(disk, versions::manifest);
    }

    /** The latest version's number, or 0. Costs four calls to the disk unless a load was published since the last call. */
    public long latest() throws IOException {
        disk.catchUp(VERSIONS);
        long seen = newestSeen.get().number();
        // In this order, since a version's successor is packed away without a trace only after the version itself.
        boolean isLatest = seen > 0
                && !disk.exists(manifestOf(seen + 1))
                && !disk.exists(witnessOf(seen + 1))
                && newestStillThere() == seen;
        return isLatest ? seen : searchBeyond(newestStillThere());
    }

    /** A version that has been published, or 0. It does not ask the disk. */
    long newestSeen() {
        return newestSeen.get().number();
    }

    /** Like {@link #latest}, but sees past any gap, at the cost of a listing. Whoever publishes or deletes needs this. */
    public long latestByListing() throws IOException {
        disk.catchUp(VERSIONS);
        return searchBeyond(newestStillThere());
    }

    private long searchBeyond(long seen) throws IOException {
        long latest = Math.max(seen, newestWitnessedBeyond(seen));
        if (latest > seen) {
            disk.catchUp(VERSIONS); // Nobody may read a version that a crash could still take back.
            var found = new SeenManifest(latest, disk.modified(manifestOf(latest)));
            newestSeen.updateAndGet(known -> known.number() > found.number() ? known : found);
        }
        return latest;
    }

    /** The attempts are not believed if they are missing, or if a version lies just beyond them, as an earlier build's may. */
    private long newestWitnessedBeyond(long seen) throws IOException {
        long attempted = seen == 0 ? 0 : highestAttempt();
        if (seen == 0 || attempted < seen || attempted > seen + MOST_PROBED || isWitnessed(attempted + 1)) {
            return newestWitnessed();
        }
        long number = attempted;
        while (number > seen && !isWitnessed(number)) {
            number--;
        }
        return number;
    }

    private long highestAttempt() throws IOException {
        return attempts().stream().reduce(0L, Math::max);
    }

    private Set<Long> attempts() throws IOException {
        return VersionListing.numbersAmong(VersionListing.namesIn(disk, ATTEMPTS).stream());
    }

    private boolean isWitnessed(long number) throws IOException {
        return disk.exists(manifestOf(number))
                || disk.exists(witnessOf(number))
                || hasExpired(number - 1) && !disk.exists(RESTORING);
    }

    /** Must precede an attempt to publish the version. */
    public void announce(long number) throws IOException {
        try {
            disk.touch(ATTEMPTS + "/" + number);
        } catch (IOException failure) {
            // On HDFS, a rival may have replaced or deleted the file before it was closed. Its own attempt then serves.
            if (highestAttempt() < number) {
                throw failure;
            }
        }
        for (long earlier : attempts()) {
            if (earlier < number) {
                disk.delete(ATTEMPTS + "/" + earlier);
            }
        }
    }

    private long newestWitnessed() throws IOException {
        VersionListing listing = VersionListing.of(disk);
        long newest = listing.newest();
        if (listing.isRestoring()) {
            return newest;
        }
        // A listing can miss both a manifest that is packed meanwhile and the newer ones. The attempts spare chasing a
        // feed.
        while (newest > 0 && isWitnessed(newest + 1)) {
            long attempted = highestAttempt();
            if (attempted > newest + 1 && isWitnessed(attempted - 1)) {
                return isWitnessed(attempted) ? attempted : attempted - 1;
            }
            newest++;
        }
        // A load makes the folder of the versions before that of its files.
        return newest == 0 && !disk.list(LoadTransaction.DATA).isEmpty() && !disk.exists(VERSIONS) ? 1 : newest;
    }

    /** Leaves the witnesses of a version whose manifest is durable. It stays published if that fails. */
    public void witness(long number) {
        try {
            if (!disk.exists(witnessOf(number))) {
                disk.touch(witnessOf(number));
                disk.sync(VERSIONS);
            }
            if (!disk.exists(markOf(0))) {
                expire(0);
            }
        } catch (IOException | RuntimeException failure) {
            LOG.warn("Cannot mark version {} as published; the next load or expiry will", number, failure);
        }
    }

    /**
     * The newest version that has been seen. If a backup has been restored since, all is forgotten, and it is 0. A manifest
     * that has been packed looks the same.
     */
    private long newestStillThere() throws IOException {
        SeenManifest seen = newestSeen.get();
        if (seen.number() == 0
                || seen.modified().isPresent() && seen.modified().equals(disk.modified(manifestOf(seen.number())))) {
            return seen.number();
        }
        versions = new VersionCache(disk);
        keys = new KeyIndex(disk, versions::manifest);
        restores.incrementAndGet();
        newestSeen.compareAndSet(seen, SeenManifest.NONE);
        return 0;
    }

    /**
     * Whether a restore is under way, or was killed. While it copies, each attempt has a mark of its own, whose name begins
     * with {@value #RESTORING}. One that fails can so take its mark back without harm to a rival.
     */
    public boolean isBeingRestored() throws IOException {
        return VersionListing.namesIn(disk, EXPIRED).stream()
                .anyMatch(name -> (EXPIRED + "/" + name).startsWith(RESTORING));
    }

    /** Grows whenever a restore is noticed. It does not ask the disk. */
    public long restoresSeen() {
        return restores.get();
    }

    /** False if this version was read before a backup was restored. Costs one call to the disk. */
    boolean remembers(LoadVersion version) throws IOException {
        newestStillThere();
        return versions.remembered(version.number()).equals(Optional.of(version));
    }

    public Optional<LoadVersion> latestVersion() throws IOException {
        long latest = latest();
        return latest == 0 ? Optional.empty() : Optional.of(manifest(latest));
    }

    /** A version that has not expired. */
    public LoadVersion readable(long number) throws IOException {
        if (number < 1 || (number > newestStillThere() && number > latestByListing())) {
            long latest = latest();
            String instead = latest == 0 ? "nothing has been loaded yet" : "the latest is " + latest;
            throw new CodedException(
                    ErrorCode.UNKNOWN_VERSION, "There is no version %d; %s.".formatted(number, instead));
        }
        if (hasExpired(number) && number < latestByListing()) {
            throw new CodedException(
                    ErrorCode.UNKNOWN_VERSION, "Version %d has expired; the latest is %d.".formatted(number, latest()));
        }
        return manifest(number);
    }

    /** The versions that have not expired, oldest first. */
    public List<LoadVersion> readable() throws IOException {
        // In this order, the list holds at least the version that was the latest when it was made.
        VersionListing listing = VersionListing.of(disk);
        long latest = latestByListing();
        List<LoadVersion> readable = new ArrayList<>();
        for (long number = 1; number <= latest; number++) {
            boolean isExpired = listing.marks().contains(number)
                    || listing.packOf(number).isPresent()
                    || !listing.manifests().contains(number) && hasExpired(number);
            if (number == latest || !isExpired) {
                readable.add(manifest(number));
            }
        }
        return readable;
    }

    /** The version, expired or not, that was published with this key. */
    public Optional<LoadVersion> withKey(String key) throws IOException {
        return withKey(key, false);
    }

    /** The same for a key that was made up after {@link #beginRecentKeys}. It reads no manifest from before that. */
    public Optional<LoadVersion> withRecentKey(String key) throws IOException {
        return withKey(key, true);
    }

    /** A restore undoes this, so that recent keys too are looked for in all versions. */
    public void beginRecentKeys() throws IOException {
        KeyIndex current = keys;
        current.recentKeysComeAfter(latestByListing());
    }

    private Optional<LoadVersion> withKey(String key, boolean isRecent) throws IOException {
        long latest = latest();
        Optional<Long> number = keys.find(key, isRecent, latest);
        if (number.isEmpty()) {
            return Optional.empty();
        }
        LoadVersion found = manifest(number.get());
        disk.sync(VERSIONS); // Its own load may have died just before doing so.
        witness(found.number());
        return Optional.of(found);
    }

    /** The number of the version, expired or not, that a load has published. */
    public long numberOf(String load) throws IOException {
        Long known = numbers.get(load);
        if (known != null) {
            return known;
        }
        List<Long> givenUp = new ArrayList<>();
        for (long number = latest(); number > 0; number--) {
            Optional<VersionManifest> version = versions.manifest(number);
            if (version.isEmpty()) {
                givenUp.add(number);
            } else {
                numbers.put(version.get().load(), number);
                if (version.get().load().equals(load)) {
                    return number;
                }
            }
        }
        if (givenUp.size() == 1) {
            return givenUp.get(0);
        }
        String cause = givenUp.isEmpty()
                ? ""
                : " It is one of the versions %s, which were given up. Restore their manifests, or make the table again with CREATE OR REPLACE TABLE."
                        .formatted(givenUp);
        throw new CodedException(
                ErrorCode.CORRUPT_STORE,
                "No version has the load %s, whose files are in use.%s".formatted(load, cause));
    }

    /** Any version that is known to have been published. */
    public LoadVersion manifest(long number) throws IOException {
        return versions.version(number);
    }

    /** The manifest for the next version. It builds on none whose own file is gone. */
    VersionManifest manifestFor(LoadVersion next) throws IOException {
        VersionManifest manifest = versions.describe(next);
        return manifest.delta() == null
                        || disk.exists(manifestOf(manifest.delta().base()))
                ? manifest
                : VersionManifest.whole(next);
    }

    /** What a pack keeps of a version, whose own file may list every table. Empty if it was given up. */
    Optional<VersionManifest> shortestManifest(long number) throws IOException {
        Optional<VersionManifest> stored = versions.manifest(number);
        return stored.isPresent() && stored.get().delta() == null
                ? Optional.of(versions.describe(manifest(number)))
                : stored;
    }

    /** Whether the version's manifest lists only changes, and has no sound {@linkplain WholeCopies whole copy}. */
    boolean lacksWholeCopy(long number) throws IOException {
        ManifestFiles files = versions.files();
        Optional<VersionManifest> changes = files.read(number).filter(manifest -> manifest.delta() != null);
        return changes.isPresent() && files.wholeCopyOf(changes.get()).isEmpty();
    }

    byte[] storedPack(ManifestPack pack) throws IOException {
        return versions.files().stored(pack);
    }

    /**
     * The files in {@code versions} that a copy needs, each read from the disk now and verified.
     *
     * @param readable those that can be read in the copy, oldest first
     */
    public SortedMap<String, FileChecksum> filesFor(List<LoadVersion> readable) throws IOException {
        long latest = readable.get(readable.size() - 1).number();
        VersionListing listing = VersionListing.of(disk);
        Set<Long> ancestors = VersionManifest.ancestorsOf(readable);
        SortedMap<String, FileChecksum> files = new TreeMap<>();
        for (long number = 1; number <= latest; number++) {
            Optional<ManifestPack> pack = listing.packOf(number).filter(any -> any.last() < latest);
            if (pack.isPresent() && pack.get().first() == number) {
                files.put(pack.get().file(), FileChecksum.of(storedPack(pack.get())));
            }
            if (pack.isEmpty()
                    || ancestors.contains(number) && listing.manifests().contains(number)) {
                files.put(manifestOf(number), FileChecksum.of(versions.files().stored(number)));
            }
        }
        // What this process remembers must not hide that the files no longer make up a version.
        var fromDisk = new VersionCache(disk);
        Set<Long> copies = new TreeSet<>();
        for (LoadVersion version : readable) {
            fromDisk.version(version.number());
            Optional.ofNullable(listing.wholeCopies().floor(version.number())).ifPresent(copies::add);
        }
        for (long number : copies) {
            Optional<VersionManifest> manifest = fromDisk.manifest(number);
            if (manifest.isPresent()
                    && fromDisk.files().wholeCopyOf(manifest.get()).isPresent()) {
                files.put(WholeCopies.fileOf(number), FileChecksum.of(disk.read(WholeCopies.fileOf(number))));
            }
        }
        return files;
    }

    private boolean hasExpired(long number) throws IOException {
        return versions.files().hasExpired(number);
    }

    void expire(long number) throws IOException {
        disk.makeFolder(EXPIRED);
        disk.touch(markOf(number));
        disk.sync(EXPIRED);
    }

    public static String manifestOf(long number) {
        return VERSIONS + "/" + number;
    }

    public static String witnessOf(long number) {
        return manifestOf(number) + PUBLISHED;
    }

    static String markOf(long number) {
        return EXPIRED + "/" + number;
    }
}
