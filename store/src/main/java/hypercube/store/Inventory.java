package hypercube.store;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.store.disk.DiskChecksums;
import hypercube.store.disk.FileChecksum;
import hypercube.store.disk.ParallelIo;
import hypercube.store.disk.StoreDisk;
import hypercube.store.table.SnapshotMetadata;
import hypercube.store.version.LoadVersion;
import hypercube.store.version.ManifestPack;
import hypercube.store.version.Snapshot;
import hypercube.store.version.VersionHistory;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.function.IOFunction;
import org.apache.commons.io.output.TeeOutputStream;
import org.apache.hadoop.fs.ChecksumException;

/**
 * What a copy of a store consists of. It has the manifests of all versions up to its latest, since those remember the
 * keys and the numbers, and the files of the versions that can be read in it.
 *
 * @param absent the versions that are copied without their files, and so have expired in the copy, unless a pack says so
 * @param files each with the checksum that its copy must have
 * @param nights by the folder of each named night, what it held when the backup began
 */
public record Inventory(
        long latest, List<Long> absent, SortedMap<String, FileChecksum> files, SortedMap<String, NightListing> nights) {
    private static final Pattern NAME =
            Pattern.compile("versions/[0-9]+(-[0-9]+\\.gz|\\.whole)?|data/[\\w-]+/[\\w-][\\w.-]*");
    private static final int FILES_AT_ONCE = 8;

    public Inventory {
        files.keySet().forEach(Inventory::requireStoredFile);
        nights.forEach((night, listing) -> listing.names().forEach(name -> requireStoredFile(night + "/" + name)));
    }

    /** @param versions oldest first; nothing may expire them meanwhile */
    static Inventory of(List<LoadVersion> versions, VersionHistory history, SnapshotMetadata snapshots)
            throws IOException {
        SortedMap<String, FileChecksum> files = new TreeMap<>();
        var collector = snapshots.checksumCollector(files);
        Set<Snapshot> seen = new HashSet<>();
        for (LoadVersion version : versions) {
            for (var table : version.tables().entrySet()) {
                try {
                    if (seen.add(table.getValue())) {
                        collector.accept(table.getValue());
                    }
                } catch (CodedException damage) {
                    throw unreadable(table.getKey(), version, damage, "nothing was copied");
                }
            }
        }
        long latest = versions.get(versions.size() - 1).number();
        files.putAll(history.filesFor(versions));
        Set<Long> present = versions.stream().map(LoadVersion::number).collect(Collectors.toSet());
        List<Long> absent = unpacked(latest, files)
                .filter(number -> !present.contains(number))
                .toList();
        return new Inventory(latest, absent, files, new TreeMap<>());
    }

    /** The versions that none of the packs among the files has. */
    private static Stream<Long> unpacked(long latest, SortedMap<String, FileChecksum> files) {
        RangeSet<Long> packed = TreeRangeSet.create();
        files.keySet().stream()
                .flatMap(name -> ManifestPack.named(name).stream())
                .forEach(pack -> packed.add(Range.closed(pack.first(), pack.last())));
        return LongStream.rangeClosed(1, latest).boxed().filter(number -> !packed.contains(number));
    }

    /** Names the table whose snapshot is damaged, and the ways out. */
    static CodedException unreadable(String table, LoadVersion version, Exception damage, String consequence) {
        return new CodedException(
                ErrorCode.CORRUPT_STORE,
                "%s cannot be read in version %d, so %s. Put its file back, or drop it and expire the versions that have it. %s"
                        .formatted(
                                table,
                                version.number(),
                                consequence,
                                damage instanceof CodedException coded ? coded.reason() : damage.getMessage()),
                damage);
    }

    Inventory with(SortedMap<String, NightListing> listed) {
        return new Inventory(latest, absent, files, listed);
    }

    public static String requireStoredFile(String name) {
        if (!NAME.matcher(name).matches() && !NightArchives.FILE.matcher(name).matches()) {
            throw new CodedException(ErrorCode.BAD_OPTION, "'%s' is not the name of a store's file.".formatted(name));
        }
        return name;
    }

    /** How many versions can be read in the copy. */
    public long versions() {
        return unpacked(latest, files).count() - absent.size();
    }

    /**
     * Copies every file durably, and fails unless it has its checksum.
     *
     * @param place gives each file's name on the target
     */
    void copy(IOFunction<String, InputStream> source, StoreDisk target, UnaryOperator<String> place)
            throws IOException {
        List<String> folders = files.keySet().stream()
                .map(place)
                .map(name -> name.substring(0, name.lastIndexOf('/')))
                .distinct()
                .toList();
        ParallelIo.forEach(folders, FILES_AT_ONCE, target::makeFolder);
        ParallelIo.forEach(List.copyOf(files.keySet()), FILES_AT_ONCE, name -> {
            var copied = new FileChecksum.Sink();
            try (InputStream in = source.apply(name);
                    OutputStream out = new TeeOutputStream(target.create(place.apply(name)), copied)) {
                IOUtils.copyLarge(in, out, new byte[1 << 20]);
            }
            if (!copied.checksum().confirms(files.get(name))) {
                throw new CodedException(
                        ErrorCode.CORRUPT_STORE,
                        "The file %s fails its checksum, so nothing was copied.".formatted(name));
            }
        });
        target.touch(place.apply(VersionHistory.witnessOf(latest)));
        ParallelIo.forEach(folders, FILES_AT_ONCE, target::sync);
    }

    /** Whether a store has just these versions, with every file sound. It reads them all. */
    boolean isHeldBy(StoreDisk store, VersionHistory history) throws IOException {
        List<Long> readable =
                history.readable().stream().map(LoadVersion::number).toList();
        List<Long> present = unpacked(latest, files).collect(Collectors.toList());
        present.removeAll(Set.copyOf(absent));
        DiskChecksums checksums = DiskChecksums.of(store);
        try {
            return readable.equals(present)
                    && !ParallelIo.map(
                                    List.copyOf(files.keySet()),
                                    FILES_AT_ONCE,
                                    name -> checksums.read(name).confirms(files.get(name)))
                            .contains(false);
        } catch (FileNotFoundException | ChecksumException damage) {
            return false;
        }
    }

    void markAbsent(StoreDisk target, String folder) throws IOException {
        target.makeFolder(folder);
        ParallelIo.forEach(absent, FILES_AT_ONCE, number -> target.touch(folder + "/" + number));
        target.touch(folder + "/0");
        target.sync(folder);
    }
}
