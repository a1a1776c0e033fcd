package hypercube.cluster.spec;

import hypercube.core.error.CodedException;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.InvalidPathException;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Pattern;

/** The lines of a cluster file that nobody has taken yet. What is left at the end is a mistake. */
final class ClusterFileEntries {
    private static final Pattern SIZE = Pattern.compile("(\\d{1,6})([mg])", Pattern.CASE_INSENSITIVE);
    private static final int LEAST_HEAP_MEBIBYTES = 512;

    private final TreeMap<String, String> untaken = new TreeMap<>();

    ClusterFileEntries(String text) {
        var properties = new Properties();
        try {
            properties.load(new StringReader(text));
        } catch (IOException | IllegalArgumentException malformed) {
            throw ClusterUsageException.of("%s", malformed.getMessage());
        }
        properties.forEach((key, value) -> untaken.put((String) key, ((String) value).strip()));
    }

    /** Takes one entry. If its value is refused, the complaint names the key. */
    <T> Optional<T> take(String key, Function<String, T> parse) {
        try {
            return Optional.ofNullable(untaken.remove(key)).map(parse);
        } catch (CodedException wrong) {
            throw ClusterUsageException.of("%s: %s", key, wrong.reason());
        } catch (InvalidPathException wrong) {
            throw ClusterUsageException.of("%s: %s", key, wrong.getMessage());
        }
    }

    Map<String, String> takeAll(String prefix) {
        var range = untaken.subMap(prefix, prefix + Character.MAX_VALUE);
        var taken = Map.copyOf(range);
        range.clear();
        return taken;
    }

    void requireAllTaken() {
        if (!untaken.isEmpty()) {
            throw ClusterUsageException.of(
                    "there is no setting '%s'; docs/operating/cluster.md lists them", untaken.firstKey());
        }
    }

    static Function<String, Integer> between(int least, int most) {
        return text -> {
            if (!text.matches("\\d{1,9}") || Integer.parseInt(text) < least || Integer.parseInt(text) > most) {
                throw ClusterUsageException.of("'%s' is not a whole number from %d to %d", text, least, most);
            }
            return Integer.parseInt(text);
        };
    }

    static boolean truth(String text) {
        if (!text.equals("true") && !text.equals("false")) {
            throw ClusterUsageException.of("'%s' is neither true nor false", text);
        }
        return text.equals("true");
    }

    static int heapMebibytes(String text) {
        var size = SIZE.matcher(text);
        int mebibytes = size.matches()
                ? Integer.parseInt(size.group(1)) * (size.group(2).equalsIgnoreCase("g") ? 1024 : 1)
                : 0;
        if (mebibytes < LEAST_HEAP_MEBIBYTES) {
            throw ClusterUsageException.of("'%s' is not a size of at least 512m, such as 2500m or 24g", text);
        }
        return mebibytes;
    }
}
