package hypercube.store.version;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * One file in place of the manifests, witnesses and marks of 10, 100 or 1,000 versions that have all expired, such as
 * {@code versions/101-200.gz}. The sizes are fixed, so a version can be in only three packs.
 */
public record ManifestPack(long first, long last) {
    static final List<Integer> SIZES = List.of(10, 100, 1000);

    private static final Pattern FILE = Pattern.compile(VersionHistory.VERSIONS + "/([0-9]{1,18})-[0-9]{1,18}\\.gz");

    /** @param manifests all but those that were given up */
    private record Fields(long first, long last, List<VersionManifest> manifests) {
        Fields {
            manifests = List.copyOf(manifests);
        }
    }

    static ManifestPack of(long number, int size) {
        long first = number - (number - 1) % size;
        return new ManifestPack(first, first + size - 1);
    }

    /** The smallest comes first. A pack is deleted only once a larger has its versions, so a search in this order misses none. */
    static List<ManifestPack> around(long number) {
        return number < 1
                ? List.of()
                : SIZES.stream().map(size -> of(number, size)).toList();
    }

    /** Empty if the file is no pack. */
    public static Optional<ManifestPack> named(String file) {
        Matcher name = FILE.matcher(file);
        return name.matches()
                ? around(Long.parseLong(name.group(1))).stream()
                        .filter(pack -> pack.file().equals(file))
                        .findAny()
                : Optional.empty();
    }

    public long size() {
        return last - first + 1;
    }

    public String file() {
        return VersionHistory.VERSIONS + "/" + first + "-" + last + ".gz";
    }

    byte[] encode(List<VersionManifest> manifests) throws IOException {
        var bytes = new ByteArrayOutputStream();
        try (var out = new GZIPOutputStream(bytes)) {
            out.write(SealedJson.SECOND.write(new Fields(first, last, manifests)));
        }
        return bytes.toByteArray();
    }

    /** The manifests by their versions, or nothing if the bytes are damaged in any way. */
    Optional<Map<Long, VersionManifest>> decode(byte[] file) {
        try (var in = new GZIPInputStream(new ByteArrayInputStream(file))) {
            return SealedJson.SECOND
                    .read(in.readAllBytes(), Fields.class)
                    .filter(fields -> fields.first == first && fields.last == last)
                    .map(fields -> fields.manifests.stream()
                            .collect(Collectors.toMap(VersionManifest::version, manifest -> manifest)));
        } catch (IOException damaged) {
            return Optional.empty();
        }
    }
}
