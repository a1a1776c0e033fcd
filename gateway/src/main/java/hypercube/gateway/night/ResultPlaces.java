package hypercube.gateway.night;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.GatewayFiles;
import hypercube.gateway.result.ResultPublisher;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Keeps a night's results out of one another, since whoever reads a result's folder would get the rows of both. */
record ResultPlaces(NavigableSet<String> names) {
    private static final Pattern NO_PLAIN_PATH = Pattern.compile("(^|/)\\.{0,2}(/|\\z)|^("
            + Pattern.quote(EpochFence.FOLDER) + "|" + Pattern.quote(ExpiredResults.FILE) + ")(/|\\z)");

    /** Whether a name leads to a place below the night's folder where nothing but a published result can have a report. */
    static boolean canHoldResult(String name) {
        return !NO_PLAIN_PATH.matcher(name).find()
                && GatewayFiles.canName(name)
                && Stream.of(name.split("/")).noneMatch(ResultPublisher::holdsDrafts);
    }

    /** The places in which a published result matters to the night. */
    Set<String> withFoldersAbove() {
        return names.stream()
                .filter(name -> !NO_PLAIN_PATH.matcher(name).find())
                .flatMap(name -> Stream.concat(Stream.of(name), foldersAbove(name).stream()))
                .collect(Collectors.toSet());
    }

    /**
     * Fails if the result that is to be made would hold another query's, or would lie in one that is published.
     *
     * @param results the published ones among {@link #withFoldersAbove}
     */
    void requireOwnFolder(String name, Set<String> results) {
        if (NO_PLAIN_PATH.matcher(name).find()) {
            throw new CodedException(
                    ErrorCode.BAD_OPTION, "No result can be named '%s'. Rename the query.".formatted(name));
        }
        String inside = names.higher(name + "/");
        if (inside != null && inside.startsWith(name + "/")) {
            throw new CodedException(
                    ErrorCode.BAD_OPTION,
                    "Its result's folder would also hold that of %s.sql. Rename one of them.".formatted(inside));
        }
        for (String above : foldersAbove(name)) {
            if (results.contains(above)) {
                throw new CodedException(
                        ErrorCode.BAD_OPTION,
                        "Its result would lie inside that of %s.sql. Rename the query's folder.".formatted(above));
            }
        }
    }

    private static List<String> foldersAbove(String name) {
        return IntStream.range(0, name.length())
                .filter(end -> name.charAt(end) == '/')
                .mapToObj(end -> name.substring(0, end))
                .toList();
    }
}
