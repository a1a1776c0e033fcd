package hypercube.store.version;

import com.google.common.base.Preconditions;
import java.io.IOException;
import java.time.Instant;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * A version as it is stored. The components' names are part of the format.
 *
 * <p>Among many tables, a manifest lists only those that differ from its {@linkplain #baseOf base} or from its predecessor,
 * so it can be applied to either. Even versions have even bases, and odd ones odd. The loss of one manifest therefore
 * costs no other version: whatever builds on it has a predecessor that does not.
 *
 * @param key null if it has none
 * @param delta null if the tables are all that the version has
 */
record VersionManifest(
        long version, String load, long publishedMillis, String key, SortedMap<String, Snapshot> tables, Delta delta) {
    /** So many tables fit into one block of a disk, and are always listed whole. */
    private static final int FEW_TABLES = 32;

    /** @param loads those of the base and the predecessor, so that it is never applied to another history's version */
    record Delta(long base, List<String> loads, SortedSet<String> dropped) {
        Delta {
            loads = List.copyOf(loads);
            dropped = new TreeSet<>(dropped);
        }
    }

    /** The first format, which every build reads. */
    private record Whole(
            long version, String load, long publishedMillis, String key, SortedMap<String, Snapshot> tables) {}

    VersionManifest {
        Preconditions.checkArgument(version > 0 && load != null && tables != null && !tables.containsValue(null));
        Preconditions.checkArgument(delta == null || delta.base > 0 && delta.base < version);
    }

    static VersionManifest whole(LoadVersion version) {
        return of(version, new TreeMap<>(version.tables()), null);
    }

    /** It is whole if half of the tables have changed. */
    static VersionManifest since(LoadVersion base, LoadVersion predecessor, LoadVersion version) {
        SortedMap<String, Snapshot> changed = new TreeMap<>();
        SortedSet<String> dropped = new TreeSet<>();
        for (LoadVersion earlier : List.of(base, predecessor)) {
            version.tables().forEach((name, snapshot) -> {
                if (!snapshot.equals(earlier.tables().get(name))) {
                    changed.put(name, snapshot);
                }
            });
            earlier.tables().keySet().stream()
                    .filter(name -> !version.tables().containsKey(name))
                    .forEach(dropped::add);
        }
        return 2 * (changed.size() + dropped.size()) < version.tables().size()
                ? of(version, changed, new Delta(base.number(), List.of(base.load(), predecessor.load()), dropped))
                : whole(version);
    }

    static boolean hasFewTables(LoadVersion version) {
        return version.tables().size() <= FEW_TABLES;
    }

    /**
     * The number without its lowest bit that is set, other than the last; 1 and 2 have no base, which is 0. So a version has
     * no more ancestors than its number has bits, and each change is listed about as many times.
     */
    static long baseOf(long number) {
        long parity = number % 2;
        long even = number - parity;
        long rest = even - Long.lowestOneBit(even);
        return number <= 2 ? 0 : rest == 0 ? 2 - parity : rest + parity;
    }

    /** The versions whose manifests these need, or would if one were lost. */
    static Set<Long> ancestorsOf(Collection<LoadVersion> versions) {
        Set<Long> numbers = new HashSet<>();
        for (LoadVersion version : versions) {
            for (long start :
                    hasFewTables(version) ? List.<Long>of() : List.of(version.number(), version.number() - 1)) {
                long number = start;
                while (number > 0 && numbers.add(number)) {
                    number = baseOf(number);
                }
            }
        }
        return numbers;
    }

    /** Nothing if the bytes are damaged in any way. */
    static Optional<VersionManifest> decode(byte[] file) {
        try {
            return SealedJson.FIRST
                    .read(file, Whole.class)
                    .map(whole -> new VersionManifest(
                            whole.version, whole.load, whole.publishedMillis, whole.key, whole.tables, null))
                    .or(() -> SealedJson.SECOND.read(file, VersionManifest.class));
        } catch (IllegalArgumentException malformed) {
            return Optional.empty();
        }
    }

    byte[] encode() throws IOException {
        return delta == null
                ? SealedJson.FIRST.write(new Whole(version, load, publishedMillis, key, tables))
                : SealedJson.SECOND.write(this);
    }

    boolean appliesTo(LoadVersion earlier) {
        return delta == null || delta.loads.contains(earlier.load());
    }

    /** @param earlier the tables of a version that it {@link #appliesTo}; a whole manifest only shares memory with them */
    LoadVersion appliedTo(TableMap earlier) {
        return new LoadVersion(
                version,
                load,
                Instant.ofEpochMilli(publishedMillis),
                Optional.ofNullable(key),
                delta == null ? earlier.changedTo(tables) : earlier.with(tables, delta.dropped));
    }

    private static VersionManifest of(LoadVersion version, SortedMap<String, Snapshot> tables, Delta delta) {
        return new VersionManifest(
                version.number(),
                version.load(),
                version.publishedAt().toEpochMilli(),
                version.key().orElse(null),
                tables,
                delta);
    }
}
