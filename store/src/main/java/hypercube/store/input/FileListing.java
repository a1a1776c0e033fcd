package hypercube.store.input;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.core.files.PartlyListedWrites;
import hypercube.spark.fixes.WriteMarker;
import hypercube.store.disk.ConfirmedReads;
import hypercube.store.disk.LocationParser;
import hypercube.store.disk.ParallelIo;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.io.function.IOFunction;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.GlobExpander;
import org.apache.hadoop.fs.GlobPattern;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.util.functional.RemoteIterators;

/**
 * The files that a path stands for: itself, those that its wildcards match, or all below it whose names start with
 * neither a dot nor an underscore. Nothing else decides which files a load has, in the store or in a client that uploads.
 *
 * @param base the last folder of the path that exists as it is written; {@code column=value} folders below it add columns
 */
public record FileListing(FileSystem system, Path base, List<FileStatus> files) {
    private static final Pattern INNERMOST_BRACES = Pattern.compile("(?<!\\\\)\\{((?:\\\\.|[^{}\\\\])*)}");
    private static final Pattern COMMA_AND_ALTERNATIVE = Pattern.compile(",((?:\\\\.|\\[[^]]*]|[^,])*)");

    /** A glob's first character, escaped or not, or else its leading brackets unless they are negated. */
    private static final Pattern SPELLED_START = Pattern.compile("\\[(?![!^])(?:\\\\.|[^]])*]|\\\\?.");

    /** A short read of a remote file mostly waits for round trips. */
    private static final int REMOTE_FILES_AT_ONCE = 64;

    /** What a client that has uploaded a listing expects the store to find. */
    public record Size(long files, long bytes) {
        @Override
        public String toString() {
            return String.format(Locale.ROOT, "%,d files of %,d bytes", files, bytes);
        }
    }

    /** Refuses a path that has no files, or one that cannot be read. */
    public static FileListing of(String location, Configuration hadoop) {
        try {
            Path path = new Path(location);
            FileSystem system = LocationParser.fileSystemOf(path, hadoop);
            if (isLocal(system) && location.contains("..")) {
                path = LocationParser.onDisk(location);
            }
            Path qualified = system.makeQualified(path);
            return ConfirmedReads.readLatest(system, qualified, () -> listWholeWrites(location, system, qualified));
        } catch (IllegalArgumentException | FileNotFoundException bad) {
            throw new CodedException(
                    ErrorCode.FILE_NOT_FOUND, "Cannot find '%s': %s".formatted(location, bad.getMessage()), bad);
        } catch (IOException failure) {
            throw ReadErrorClassifier.file(location, failure);
        }
    }

    /** One for each of a table's paths. They are refused together if a write was published between two of them. */
    public static List<FileListing> ofAll(List<String> locations, Configuration hadoop) {
        Supplier<List<FileListing>> lister =
                () -> locations.stream().map(location -> of(location, hadoop)).toList();
        List<FileListing> listings = lister.get();
        try {
            if (listings.size() > 1) {
                requireWhole(pathsIn(listings), () -> pathsIn(lister.get()), String.join(", ", locations));
            }
            return listings;
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    public Size size() {
        return new Size(
                files.size(), files.stream().mapToLong(FileStatus::getLen).sum());
    }

    /** The path of a file from the base on. */
    public String nameOf(FileStatus file) {
        return below(base, file.getPath());
    }

    /** Called once the files have been read: one that has changed since it was listed may have been read in part. */
    public void requireUnchanged() {
        Map<Path, FileStatus> relisted = relistCrowdedFolders();
        readEach(listed -> {
            FileStatus now = relisted.containsKey(listed.getPath())
                    ? relisted.get(listed.getPath())
                    : ConfirmedReads.read(system, base, () -> system.getFileStatus(listed.getPath()));
            if (now.getLen() != listed.getLen() || now.getModificationTime() != listed.getModificationTime()) {
                throw ReadErrorClassifier.changed(listed.getPath());
            }
            return now;
        });
    }

    /** One call to a remote disk then answers for a thousand files. It leaves out a folder that cannot be listed. */
    private Map<Path, FileStatus> relistCrowdedFolders() {
        Map<Path, FileStatus> found = new HashMap<>();
        var counts = files.stream().collect(groupingBy(file -> file.getPath().getParent(), counting()));
        counts.forEach((folder, count) -> {
            if (!isLocal(system) && count > REMOTE_FILES_AT_ONCE) {
                try {
                    for (FileStatus file : ConfirmedReads.read(system, base, () -> system.listStatus(folder))) {
                        found.put(file.getPath(), file);
                    }
                } catch (IOException leftToEachFile) {
                    // The failure is then reported with the name of a file.
                }
            }
        });
        return found;
    }

    /** Reads a little of each file. If several are bad, the first in the listing's order is reported. */
    <T> List<T> readEach(IOFunction<FileStatus, T> reader) {
        try {
            return ParallelIo.map(files, readsAtOnce(), file -> {
                try {
                    return reader.apply(file);
                } catch (IOException failure) {
                    throw ReadErrorClassifier.file(file.getPath(), failure);
                }
            });
        } catch (IOException interrupted) {
            throw new UncheckedIOException(interrupted);
        }
    }

    int readsAtOnce() {
        return isLocal(system) ? Runtime.getRuntime().availableProcessors() : REMOTE_FILES_AT_ONCE;
    }

    private static FileListing listWholeWrites(String location, FileSystem system, Path path) throws IOException {
        FileListing listing = list(location, system, path);
        requireWhole(listing.paths(), () -> list(location, system, path).paths(), location);
        return listing;
    }

    private static void requireWhole(List<String> listed, PartlyListedWrites.Lister again, String location)
            throws IOException {
        Optional<String> missing = PartlyListedWrites.missingFile(listed, again);
        if (missing.isPresent()) {
            throw new CodedException(
                    ErrorCode.TABLE_CHANGED,
                    "A write published %s while %s was listed. Load it again.".formatted(missing.get(), location));
        }
    }

    private static List<String> pathsIn(List<FileListing> listings) {
        return listings.stream().flatMap(listing -> listing.paths().stream()).toList();
    }

    private List<String> paths() {
        return files.stream().map(file -> file.getPath().toString()).toList();
    }

    private static FileListing list(String location, FileSystem system, Path path) throws IOException {
        Path existing = path;
        while (!existing.isRoot() && !system.exists(existing)) {
            existing = existing.getParent();
        }
        FileStatus start = system.getFileStatus(existing);
        SortedSet<FileStatus> matches = new TreeSet<>();
        if (existing.equals(path)) {
            matches.add(start);
        } else {
            for (String pattern : GlobExpander.expand(below(existing, path))) {
                matches.addAll(matching(system, start, pattern));
            }
        }
        if (matches.isEmpty()) {
            throw new CodedException(ErrorCode.FILE_NOT_FOUND, location + " does not exist.");
        }
        Set<FileStatus> files = new LinkedHashSet<>();
        for (FileStatus match : matches) {
            collect(system, match, files);
        }
        if (files.isEmpty()) {
            throw new CodedException(ErrorCode.FILE_NOT_FOUND, location + " holds no Parquet or CSV files.");
        }
        Path base = start.isDirectory() ? existing : existing.getParent();
        FileListing listing = new FileListing(system, base, List.copyOf(files));
        if (isLocal(system)) {
            LocalFolderReader.requireEachReadableOnce(listing);
        }
        TableFormatLogs.requireNoneAbove(listing);
        return listing;
    }

    /** Hadoop's wildcards, one name at a time. Hadoop's own search would pass over whatever it cannot examine. */
    private static List<FileStatus> matching(FileSystem system, FileStatus start, String pattern) throws IOException {
        List<FileStatus> matches = List.of(start);
        for (String part : pattern.split("/+")) {
            GlobPattern glob = globOf(part);
            Predicate<String> wanted =
                    name -> glob.matches(name) && (!glob.hasWildcard() || isVisible(name) || asksForHidden(part, name));
            // A wildcard that leaves a write's marker out may still match a part of that write.
            Predicate<String> isMarker = name -> glob.hasWildcard() && name.startsWith(WriteMarker.PREFIX);
            List<FileStatus> next = new ArrayList<>();
            for (FileStatus match : matches) {
                if (match.isDirectory()) {
                    List<FileStatus> found = entries(system, match.getPath(), wanted.or(isMarker));
                    boolean choosesFiles = found.stream()
                            .anyMatch(entry -> entry.isFile()
                                    && wanted.test(entry.getPath().getName()));
                    found.stream()
                            .filter(entry ->
                                    choosesFiles || wanted.test(entry.getPath().getName()))
                            .forEach(next::add);
                }
            }
            matches = next;
        }
        return matches;
    }

    /** As in a shell, a hidden name is matched by an alternative that spells out its first character. */
    private static boolean asksForHidden(String glob, String name) {
        Matcher braces = INNERMOST_BRACES.matcher(glob);
        if (!braces.find()) {
            Matcher start = SPELLED_START.matcher(glob);
            return start.lookingAt()
                    && start.group().contains(name.substring(0, 1))
                    && new GlobPattern(glob).matches(name);
        }
        return COMMA_AND_ALTERNATIVE
                .matcher("," + braces.group(1))
                .results()
                .map(alternative -> alternative.group(1))
                .anyMatch(choice ->
                        asksForHidden(glob.substring(0, braces.start()) + choice + glob.substring(braces.end()), name));
    }

    private static GlobPattern globOf(String name) throws FileNotFoundException {
        try {
            return new GlobPattern(name);
        } catch (RuntimeException malformed) { // Hadoop hides the class of this exception.
            throw new FileNotFoundException("'%s' is neither a name there nor a valid wildcard.".formatted(name));
        }
    }

    private static void collect(FileSystem system, FileStatus entry, Set<FileStatus> files) throws IOException {
        if (entry.getPath().getName().startsWith(WriteMarker.PREFIX)) {
            throw new CodedException(
                    ErrorCode.UNSUPPORTED_INPUT,
                    "%s shows that a write is changing that folder, or crashed while it did. Load it once a write there has succeeded."
                            .formatted(entry.getPath()));
        } else if (entry.isDirectory()) {
            for (FileStatus child : new TreeSet<>(entries(system, entry.getPath(), FileListing::isVisible))) {
                collect(system, child, files);
            }
        } else if (entry.getPath().getName().endsWith("._COPYING_")) {
            throw new CodedException(ErrorCode.UNSUPPORTED_INPUT, entry.getPath() + " is still being copied.");
        } else {
            files.add(entry);
        }
    }

    static List<FileStatus> entries(FileSystem system, Path folder, Predicate<String> wanted) throws IOException {
        if (isLocal(system)) {
            return LocalFolderReader.entries(system, folder, wanted);
        }
        return RemoteIterators.<FileStatus>toList(RemoteIterators.filteringRemoteIterator(
                RemoteIterators.typeCastingRemoteIterator(system.listLocatedStatus(folder)),
                (FileStatus entry) -> wanted.test(entry.getPath().getName())));
    }

    private static String below(Path folder, Path path) {
        return path.toUri()
                .getPath()
                .substring(folder.toUri().getPath().length())
                .replaceFirst("^/", "");
    }

    static boolean isLocal(FileSystem system) {
        return system.getUri().getScheme().equals("file");
    }

    private static boolean isVisible(String name) {
        return !name.startsWith(".") && (!name.startsWith("_") || name.contains("="));
    }
}
