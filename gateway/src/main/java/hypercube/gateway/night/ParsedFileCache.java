package hypercube.gateway.night;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import hypercube.gateway.GatewayFiles;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.Optional;
import org.apache.commons.io.function.IOSupplier;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;

/** What has been read from files that each query of a night may need, for as long as a file keeps its time and length. */
final class ParsedFileCache<T> {
    private record State(Path file, long modified, long bytes) {}

    private final Cache<State, T> parsed;

    ParsedFileCache(long mostFileBytes) {
        parsed = CacheBuilder.newBuilder()
                .concurrencyLevel(1)
                .maximumWeight(mostFileBytes)
                .<State, T>weigher((state, value) -> (int) Math.min(state.bytes, mostFileBytes / 8))
                .build();
    }

    /** Empty if there is no such file. */
    Optional<T> get(Path file, IOSupplier<T> read) throws IOException {
        try {
            FileStatus status = GatewayFiles.status(file);
            var state = new State(file, status.getModificationTime(), status.getLen());
            T value = parsed.getIfPresent(state);
            if (value == null) {
                value = read.get();
                parsed.put(state, value);
            }
            return Optional.of(value);
        } catch (FileNotFoundException absent) {
            return Optional.empty();
        }
    }
}
