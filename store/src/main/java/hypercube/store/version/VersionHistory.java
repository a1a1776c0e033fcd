package hypercube.store.version;

import static java.nio.charset.StandardCharsets.US_ASCII;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.store.disk.DiskChecksums;
import hypercube.store.disk.StoreDisk;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.commons.collections4.map.LRUMap;
import org.apache.commons.lang3.Strings;
import org.apache.hadoop.fs.ChecksumException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The published versions: {@code versions/N} is the manifest of N, and {@code expired/N} says that its data may be
 * gone. The store never changes or deletes a manifest. So it can be cached, its key is remembered, and a load that slept
 * through newer versions can never take the number of an expired one. Only an operator who restores a backup does, which
 * shows in the newest manifest's time.
 *
 * <p>A missing manifest does not show that its version never was. So {@code versions/N.published} witnesses that N was
 * published, and {@code expired/N} that N + 1 was. The empty store counts as version 0, whose mark outlives the loss of
 * all that is in {@code versions}. A version with a witness and no manifest is CORRUPT_STORE to whoever needs it.
 * An operator gives up an expired version's manifest, and with it its key, by writing {@value #GIVEN_UP} in its place.
 *
 * <p>Manifests add up for ever, so a process lists them only at its first look. A load leaves {@code attempts/N} before it
 * tries to publish N, and deletes only lower ones. The highest attempt therefore says how far a later look must go.
 */
public final class VersionHistory {
    public static final String VERSIONS = "versions";
    public static final String EXPIRED = "expired";
    public static final String ATTEMPTS = "attempts";
    public static final String KEYS = "keys";

    /** Exists while a restore puts files and marks of expiry in place, ahead of their versions. */
    public static final String RESTORING = EXPIRED + "/restoring";

    private static final String PUBLISHED = ".published";
    private static final String GIVEN_UP = "given up";
    private static final Pattern NUMBER = Pattern.compile("[0-9]{1,18}");
    private static final int CACHED_MANIFESTS = 16384;

    /** Beyond so many, listing the versions is quicker than asking for each. */
    private static final int MOST_PROBED = 64;

    private static final Logger LOG = LoggerFactory.getLogger(VersionHistory.class);

    private final StoreDisk disk;
    private final Map<Long, LoadVersion> manifests = Collections.synchronizedMap(new LRUMap<>(CACHED_MANIFESTS));
    private final Map<String, Long> numbers = new ConcurrentHashMap<>();
    private final AtomicReference<SeenManifest> newestSeen = new AtomicReference<>(SeenManifest.NONE);
    private final AtomicLong restores = new AtomicLong();

    private volatile KeyIndex keys;

    private record SeenManifest(long number, Optional<Instant> modified) {
        static final SeenManifest NONE = new SeenManifest(0, Optional.empty());
    }

    public VersionHistory(StoreDisk disk) {
        this.disk = disk;
        this.keys = new KeyIndex(disk, this::unlessGivenUp);
    }

    /** The latest version's number, or 0. Costs four calls to the disk unless a load was published since the last call. */
    public long latest() throws IOException {
        disk.catchUp(VERSIONS);
        long seen = newestStillThere();
        return seen == 0 || disk.exists(manifestOf(seen + 1)) || disk.exists(witnessOf(seen + 1))
                ? searchBeyond(seen)
                : seen;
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
        return numbersAmong(namesIn(ATTEMPTS)).stream().reduce(0L, Math::max);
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
        for (long earlier : numbersAmong(namesIn(ATTEMPTS))) {
            if (earlier < number) {
                disk.delete(ATTEMPTS + "/" + earlier);
            }
        }
    }

    /** Each witness is looked at before what it speaks of, so that a load which goes on meanwhile never looks lost. */
    private long newestWitnessed() throws IOException {
        List<String> expired = namesIn(EXPIRED);
        List<String> published = namesIn(VERSIONS).stream()
                .map(name -> Strings.CS.removeEnd(name, PUBLISHED))
                .toList();
        long newest = numbersAmong(published).stream().reduce(0L, Math::max);
        if (expired.stream().anyMatch(name -> RESTORING.equals(EXPIRED + "/" + name))) {
            return newest;
        }
        newest = numbersAmong(expired).stream().map(number -> number + 1).reduce(newest, Math::max);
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
            if (!disk.exists(EXPIRED + "/0")) {
                expire(0);
            }
        } catch (IOException | RuntimeException failure) {
            LOG.warn("Cannot mark version {} as published; the next load or expiry will", number, failure);
        }
    }

    /** The newest version that has been seen. If a backup has been restored since, all is forgotten, and it is 0. */
    private long newestStillThere() throws IOException {
        SeenManifest seen = newestSeen.get();
        if (seen.number() == 0
                || seen.modified().isPresent() && seen.modified().equals(disk.modified(manifestOf(seen.number())))) {
            return seen.number();
        }
        manifests.clear();
        keys = new KeyIndex(disk, this::unlessGivenUp);
        restores.incrementAndGet();
        newestSeen.compareAndSet(seen, SeenManifest.NONE);
        return 0;
    }

    /**
     * Whether a restore is under way, or was killed. While it copies, each attempt has a mark of its own, whose name begins
     * with {@value #RESTORING}. One that fails can so take its mark back without harm to a rival.
     */
    public boolean isBeingRestored() throws IOException {
        return namesIn(EXPIRED).stream().anyMatch(name -> (EXPIRED + "/" + name).startsWith(RESTORING));
    }

    /** Grows whenever a restore is noticed. It does not ask the disk. */
    public long restoresSeen() {
        return restores.get();
    }

    /** False if this version was read before a backup was restored. Costs one call to the disk. */
    boolean remembers(LoadVersion version) throws IOException {
        newestStillThere();
        return version.equals(manifests.get(version.number()));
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
        Set<Long> expired = numbersAmong(namesIn(EXPIRED));
        long latest = latestByListing();
        manifests.keySet().removeIf(expired::contains);
        List<LoadVersion> versions = new ArrayList<>();
        for (long number = 1; number <= latest; number++) {
            if (number == latest || !expired.contains(number)) {
                versions.add(manifest(number));
            }
        }
        return versions;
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
        Optional<LoadVersion> found = keys.find(key, isRecent, latest);
        if (found.isPresent()) {
            disk.sync(VERSIONS); // Its own load may have died just before doing so.
            witness(found.get().number());
        }
        return found;
    }

    /** The number of the version, expired or not, that a load has published. */
    public long numberOf(String load) throws IOException {
        Long known = numbers.get(load);
        if (known != null) {
            return known;
        }
        List<Long> givenUp = new ArrayList<>();
        for (long number = latest(); number > 0; number--) {
            Optional<LoadVersion> version = unlessGivenUp(number);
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
        return unlessGivenUp(number).orElseThrow(() -> corrupt(number, GIVEN_UP, ""));
    }

    /** Like {@link #manifest}, but empty if the version has expired and an operator has given its manifest up. */
    private Optional<LoadVersion> unlessGivenUp(long number) throws IOException {
        LoadVersion known = manifests.get(number);
        if (known != null) {
            return Optional.of(known);
        }
        Optional<LoadVersion> found = decode(number, read(number));
        found.ifPresent(version -> manifests.put(number, version));
        return found;
    }

    /** The bytes of such a version's manifest as they are on the disk now, verified. */
    public byte[] storedManifest(long number) throws IOException {
        byte[] bytes = read(number);
        decode(number, bytes);
        return bytes;
    }

    /** A manifest's own checksum outranks a checksum file, which may be that of a lost manifest of the same number. */
    private byte[] readDespiteChecksumFile(String manifest) throws IOException {
        try {
            return disk.read(manifest);
        } catch (ChecksumException mismatch) {
            try (InputStream in = DiskChecksums.of(disk).open(manifest)) {
                return in.readAllBytes();
            }
        }
    }

    private byte[] read(long number) throws IOException {
        try {
            return readDespiteChecksumFile(manifestOf(number));
        } catch (ChecksumException damage) {
            throw unreadable(number, "damaged");
        } catch (FileNotFoundException unopened) {
            if (disk.exists(manifestOf(number))) {
                throw unopened;
            }
            throw unreadable(number, "lost");
        }
    }

    private Optional<LoadVersion> decode(long number, byte[] manifest) throws IOException {
        Optional<LoadVersion> version = VersionManifest.decode(manifest).filter(decoded -> decoded.number() == number);
        if (version.isPresent() || new String(manifest, US_ASCII).strip().equals(GIVEN_UP) && hasExpired(number)) {
            return version;
        }
        throw unreadable(number, "damaged");
    }

    private CodedException unreadable(long number, String how) throws IOException {
        String wayOut =
                " Its version has expired, so you may instead write the words '%s' in its place. A repeat of its load would then be saved again."
                        .formatted(GIVEN_UP);
        return corrupt(number, how, hasExpired(number) ? wayOut : "");
    }

    private CodedException corrupt(long number, String how, String wayOut) {
        return new CodedException(
                ErrorCode.CORRUPT_STORE,
                "%s is %s; restore it from a backup.%s".formatted(disk.path(manifestOf(number)), how, wayOut));
    }

    private boolean hasExpired(long number) throws IOException {
        return disk.exists(EXPIRED + "/" + number);
    }

    void expire(long number) throws IOException {
        disk.makeFolder(EXPIRED);
        disk.touch(EXPIRED + "/" + number);
        disk.sync(EXPIRED);
    }

    public static String manifestOf(long number) {
        return VERSIONS + "/" + number;
    }

    public static String witnessOf(long number) {
        return manifestOf(number) + PUBLISHED;
    }

    private List<String> namesIn(String folder) throws IOException {
        return disk.list(folder).stream().map(StoreDisk.Entry::name).toList();
    }

    private static Set<Long> numbersAmong(List<String> names) {
        return names.stream()
                .filter(NUMBER.asMatchPredicate())
                .map(Long::valueOf)
                .collect(Collectors.toSet());
    }
}
