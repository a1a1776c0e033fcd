package hypercube.core.files;

import java.io.IOException;
import java.util.Collection;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Finds out whether a listing has only some files of one of Spark's writes. That happens when the write publishes after
 * one folder was listed and before the next, so that the listing meets none of its markers.
 */
public final class PartlyListedWrites {
    /** Spark names each file after its task and its write. */
    private static final Pattern WRITE_IN_NAME = Pattern.compile("/part-\\d+-([0-9a-f-]{36})[^/]*$");

    /** Lists the same folders in the same way. */
    public interface Lister {
        Collection<String> paths() throws IOException;
    }

    private PartlyListedWrites() {}

    /**
     * A write that shows in the first listing had all its files in place by then, so a second listing has them all.
     *
     * @param listed the paths that a listing has found
     * @param listAgain is called only if Spark wrote one of them
     * @return a file of a listed write that is missing from {@code listed}
     */
    public static Optional<String> missingFile(Collection<String> listed, Lister listAgain) throws IOException {
        Set<String> writes =
                listed.stream().flatMap(path -> writeOf(path).stream()).collect(Collectors.toSet());
        if (writes.isEmpty()) {
            return Optional.empty();
        }
        Set<String> known = new HashSet<>(listed);
        return listAgain.paths().stream()
                .filter(path -> !known.contains(path)
                        && writeOf(path).filter(writes::contains).isPresent())
                .findFirst();
    }

    private static Optional<String> writeOf(String path) {
        Matcher name = WRITE_IN_NAME.matcher(path);
        return name.find() ? Optional.of(name.group(1)) : Optional.empty();
    }
}
