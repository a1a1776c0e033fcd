package hypercube.gateway.result;

import static java.nio.charset.StandardCharsets.UTF_8;

import hypercube.gateway.GatewayFiles;
import hypercube.gateway.Json;
import hypercube.spark.fixes.WriteMarker;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;

/**
 * Moves a whole draft to its result's folder in an object store, which writes one object atomically but renames no folder.
 *
 * <p>A conditional write chooses one draft for the folder. Whoever comes by then copies that draft, so a publisher that
 * dies is completed by the next, and one that wakes up late writes only the same bytes again. The first file is
 * unreadable until all the others are there, and the report comes last. Any text is valid CSV, so a marker fails those readers.
 */
final class ObjectStoreCommit {
    private static final String CHOICE = "_draft.json";
    private static final String MARKER = WriteMarker.PREFIX + "result.csv.gz";
    private static final String PLACEHOLDER = "This result is incomplete. It is whole once it has a _report.json.\n";

    record Choice(String draft, List<String> parts) {}

    private final Path target;
    private final FileSystem store;

    ObjectStoreCommit(Path target) throws IOException {
        this.target = target;
        this.store = GatewayFiles.of(target);
    }

    /**
     * False if another draft was chosen, which has then been published instead.
     *
     * @param parts the names of the draft's files of rows, beginning with the first, which fits in memory
     */
    boolean publish(Path draft, Collection<String> parts) throws IOException {
        var mine = new Choice(draft.toString(), List.copyOf(parts));
        GatewayFiles.createIfAbsent(new Path(target, CHOICE), Json.write(mine));
        return complete().equals(mine);
    }

    /** Completes the folder if a publisher has left it half done. */
    void recover() throws IOException {
        if (store.exists(new Path(target, CHOICE))) {
            complete();
        }
    }

    private Choice complete() throws IOException {
        var chosen = Json.read(new String(whole(new Path(target, CHOICE)), UTF_8), Choice.class);
        try {
            if (!isComplete()) {
                move(new Path(chosen.draft()), chosen.parts());
            }
        } catch (IOException failure) {
            // Whoever is done first deletes the draft.
            if (!isComplete()) {
                throw failure;
            }
        }
        // A publisher that wakes up late may have put it there again.
        removeMarker(chosen.parts());
        return chosen;
    }

    private void move(Path draft, List<String> parts) throws IOException {
        byte[] report = whole(new Path(draft, ResultPublisher.REPORT));
        if (needsMarker(parts)) {
            GatewayFiles.createIfAbsent(new Path(target, MARKER), PLACEHOLDER);
        }
        if (parts.size() > 1) {
            GatewayFiles.createIfAbsent(new Path(target, parts.get(0)), PLACEHOLDER);
        }
        for (String part : parts.subList(1, parts.size())) {
            moveOnce(new Path(draft, part), new Path(target, part));
        }
        GatewayFiles.put(new Path(target, parts.get(0)), whole(new Path(draft, parts.get(0))), true);
        removeMarker(parts);
        GatewayFiles.put(new Path(target, ResultPublisher.REPORT), report, true);
    }

    private static boolean needsMarker(List<String> parts) {
        return parts.size() > 1 && !parts.get(0).endsWith(".parquet");
    }

    private void removeMarker(List<String> parts) throws IOException {
        if (needsMarker(parts)) {
            store.delete(new Path(target, MARKER), false);
        }
    }

    private void moveOnce(Path part, Path place) throws IOException {
        try {
            if (!store.rename(part, place)) {
                throw new IOException("Could not move %s to %s.".formatted(part, place));
            }
        } catch (IOException failure) {
            if (!store.exists(place)) {
                throw failure;
            }
        }
    }

    private boolean isComplete() throws IOException {
        return store.exists(new Path(target, ResultPublisher.REPORT));
    }

    private static byte[] whole(Path file) throws IOException {
        return GatewayFiles.read(file, 0, Integer.MAX_VALUE);
    }
}
