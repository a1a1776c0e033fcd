package hypercube.gateway.night;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import hypercube.core.error.CodedException;
import hypercube.core.files.JsonMappers;
import hypercube.gateway.GatewayFiles;
import hypercube.store.Store;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import org.apache.hadoop.fs.Path;

/**
 * The version that a named night reads. It never changes, and stands at the start of a log that may have megabytes.
 *
 * @param load the id of the load that made it; null in the logs of earlier builds
 */
record NightVersion(long number, String load) {
    private static final int MOST_KEPT = 100_000;
    private static final NightVersion UNKNOWN = new NightVersion(BatchContext.NO_VERSION, null);
    private static final JsonFactory JSON = JsonMappers.create().getFactory();
    private static final Cache<Path, NightVersion> BY_FOLDER =
            CacheBuilder.newBuilder().maximumSize(MOST_KEPT).build();

    /** A night without a readable log has version 0, like one of an empty store. */
    static NightVersion of(NamedNight night) throws IOException {
        NightVersion version = BY_FOLDER.getIfPresent(night.folder());
        if (version == null) {
            var log = new Path(night.folder(), BatchSummary.FILE);
            try (InputStream text = GatewayFiles.of(log).open(log);
                    JsonParser fields = JSON.createParser(text)) {
                version = read(fields);
            } catch (FileNotFoundException | JsonProcessingException unreadable) {
                return UNKNOWN;
            }
            BY_FOLDER.put(night.folder(), version);
        }
        return version;
    }

    boolean isKnown() {
        return number != BatchContext.NO_VERSION;
    }

    /** A store that was restored to an older version gives the later numbers to other loads. */
    boolean isUndoneIn(Store store) {
        try {
            return store.latest().filter(latest -> latest.number() >= number).isEmpty()
                    || load != null && !load.equals(store.manifest(number).load());
        } catch (CodedException unknown) {
            return false;
        }
    }

    private static NightVersion read(JsonParser fields) throws IOException {
        Long number = null;
        String load = null;
        fields.nextToken();
        while ((number == null || load == null) && fields.nextFieldName() != null) {
            fields.nextToken();
            switch (fields.currentName()) {
                case "version" -> number = fields.getValueAsLong();
                case "load" -> load = fields.getValueAsString();
                default -> fields.skipChildren();
            }
        }
        return number == null ? UNKNOWN : new NightVersion(number, load);
    }
}
