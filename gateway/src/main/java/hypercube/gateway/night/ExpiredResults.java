package hypercube.gateway.night;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.GatewayFiles;
import hypercube.gateway.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.hadoop.fs.Path;

/**
 * The results of the nights that have expired between a night and the kept one before it. The later night's folder has
 * this record, so that a comparison which needs one of them fails, and takes no other result or none in its place.
 *
 * @param byQuery the latest first. One that no comparison could choose is left out
 */
@JsonIgnoreProperties(ignoreUnknown = true)
record ExpiredResults(Map<String, List<ResultOrigin>> byQuery) {
    static final String FILE = "_expired.json";

    private static final long MOST_CACHED_BYTES = 16 << 20;
    private static final ExpiredResults NONE = new ExpiredResults(Map.of());
    private static final ParsedFileCache<ExpiredResults> READ = new ParsedFileCache<>(MOST_CACHED_BYTES);

    static ExpiredResults before(NamedNight night) throws IOException {
        var file = new Path(night.folder(), FILE);
        try {
            return READ.get(file, () -> {
                        byte[] text = GatewayFiles.read(file, 0, Integer.MAX_VALUE);
                        return Json.read(new String(text, StandardCharsets.UTF_8), ExpiredResults.class);
                    })
                    .orElse(NONE);
        } catch (UncheckedIOException malformed) {
            throw new CodedException(
                    ErrorCode.CORRUPT_STORE,
                    "%s is damaged. Name the nights to read, or drop the night %s.".formatted(file, night.name()));
        }
    }

    List<ResultOrigin> of(String query) {
        return byQuery.getOrDefault(query, List.of());
    }

    ExpiredResults followedBy(ExpiredResults older) {
        var all = new TreeMap<>(byQuery);
        older.byQuery.forEach((query, origins) -> {
            var merged = new ArrayList<>(of(query));
            for (ResultOrigin origin : origins) {
                if (merged.stream()
                        .noneMatch(later -> later.mayPrecede(origin) && later.version() >= origin.version())) {
                    merged.add(origin);
                }
            }
            all.put(query, merged);
        });
        return new ExpiredResults(all);
    }

    /** Adds these to the night's record, as older than those that it has. */
    void addTo(NamedNight night) throws IOException {
        if (!byQuery.isEmpty()) {
            GatewayFiles.replace(
                    new Path(night.folder(), FILE), Json.write(before(night).followedBy(this)));
        }
    }
}
