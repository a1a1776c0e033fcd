package hypercube.store.version;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import java.io.IOException;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import org.apache.commons.collections4.map.LRUMap;

/**
 * Tells a table from an earlier one of the same name, by the versions between them that lack the name. Manifests outlast
 * their versions, so expiry changes no answer. Each is read about once for a name, however often that is asked for.
 */
public final class TableLifetimes {
    private static final int REMEMBERED_NAMES = 10_000;

    /**
     * Versions that all have a name.
     *
     * @param lastLoad tells this history from one that a restore has replaced
     */
    private record Span(long first, long last, String lastLoad) {}

    private final VersionHistory history;
    private final Map<String, Span> spans = Collections.synchronizedMap(new LRUMap<>(REMEMBERED_NAMES));

    public TableLifetimes(VersionHistory history) {
        this.history = history;
    }

    /** Whether all versions from the one to the other have the name. A manifest that is lost or given up proves nothing. */
    public boolean hasLasted(String name, LoadVersion from, LoadVersion to) throws IOException {
        Span known = spans.get(name);
        long first = to.number() + 1;
        while (first > from.number()) {
            Optional<LoadVersion> before =
                    manifest(first - 1).filter(version -> version.tables().containsKey(name));
            if (before.isEmpty()) {
                break;
            }
            boolean isKnown = known != null
                    && known.last == first - 1
                    && known.lastLoad.equals(before.get().load());
            first = isKnown ? known.first : first - 1;
        }
        if (first <= to.number()) {
            spans.put(name, new Span(first, to.number(), to.load()));
        }
        return first <= from.number();
    }

    private Optional<LoadVersion> manifest(long number) throws IOException {
        try {
            return Optional.of(history.manifest(number));
        } catch (CodedException failure) {
            if (failure.code() != ErrorCode.CORRUPT_STORE) {
                throw failure;
            }
            return Optional.empty();
        }
    }
}
