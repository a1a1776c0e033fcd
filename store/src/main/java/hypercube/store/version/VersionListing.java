package hypercube.store.version;

import hypercube.store.disk.StoreDisk;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.lang3.Strings;

/**
 * What the folders {@code expired} and {@code versions} held. They are listed in that order, so that each witness is looked
 * at before what it speaks of, and a load which goes on meanwhile never looks lost.
 *
 * @param marks the versions that are marked as expired
 * @param manifests the versions whose manifests have files of their own
 */
record VersionListing(
        boolean isRestoring,
        NavigableSet<Long> marks,
        NavigableSet<Long> manifests,
        NavigableSet<Long> witnesses,
        NavigableSet<Long> wholeCopies,
        Set<ManifestPack> packs) {
    private static final Pattern NUMBER = Pattern.compile("[0-9]{1,18}");

    static VersionListing of(StoreDisk disk) throws IOException {
        List<String> expired = namesIn(disk, VersionHistory.EXPIRED);
        List<String> published = namesIn(disk, VersionHistory.VERSIONS);
        return new VersionListing(
                expired.stream().anyMatch(name -> VersionHistory.RESTORING.equals(VersionHistory.EXPIRED + "/" + name)),
                numbersAmong(expired.stream()),
                numbersAmong(published.stream()),
                numbersBefore(VersionHistory.PUBLISHED, published),
                numbersBefore(WholeCopies.SUFFIX, published),
                published.stream()
                        .filter(name -> name.contains("-"))
                        .flatMap(name -> ManifestPack.named(VersionHistory.VERSIONS + "/" + name).stream())
                        .collect(Collectors.toCollection(HashSet::new)));
    }

    static List<String> namesIn(StoreDisk disk, String folder) throws IOException {
        return disk.list(folder).stream().map(StoreDisk.Entry::name).toList();
    }

    static NavigableSet<Long> numbersAmong(Stream<String> names) {
        return names.filter(NUMBER.asMatchPredicate())
                .map(Long::valueOf)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private static NavigableSet<Long> numbersBefore(String suffix, List<String> names) {
        return numbersAmong(
                names.stream().filter(name -> name.endsWith(suffix)).map(name -> Strings.CS.removeEnd(name, suffix)));
    }

    /** The largest of the packs that have the version. */
    Optional<ManifestPack> packOf(long number) {
        return ManifestPack.around(number).stream().filter(packs::contains).reduce((smaller, larger) -> larger);
    }

    /** The newest version of which there is any trace, or 0. A restore's marks are ahead of their versions. */
    long newest() {
        Stream<Long> expired = Stream.concat(
                isRestoring ? Stream.empty() : marks.stream(), packs.stream().map(ManifestPack::last));
        return Stream.of(manifests.stream(), witnesses.stream(), expired.map(number -> number + 1))
                .flatMap(numbers -> numbers)
                .reduce(0L, Math::max);
    }
}
