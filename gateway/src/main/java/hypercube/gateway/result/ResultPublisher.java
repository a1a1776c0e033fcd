package hypercube.gateway.result;

import com.fasterxml.jackson.databind.JsonNode;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.GatewayFiles;
import hypercube.gateway.Json;
import hypercube.store.ResultReport;
import hypercube.store.disk.FileChecksum;
import hypercube.store.disk.LocationParser;
import hypercube.store.disk.ParallelIo;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.hadoop.fs.FileAlreadyExistsException;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;

/**
 * A result's folder, which appears whole or not at all.
 *
 * <p>It is put together in a hidden folder beside it and then renamed. Tasks never write into what is renamed, so one
 * that wakes up late cannot add to a published result. In an object store, an {@link ObjectStoreCommit} stands for the rename.
 */
public final class ResultPublisher implements AutoCloseable {
    static final String REPORT = ResultReport.FILE;
    private static final int MAX_REPORT_BYTES = 64 << 20;

    private final Path target;
    private final Path drafts;
    private final Path mine;
    private final Path draft;
    private final LastRename lastRename;
    private boolean published;

    /** In an object store the draft may have been chosen although publishing failed, and the next publisher then needs it. */
    private boolean isInDoubt;

    /** Gives the whole draft its name, as {@link GatewayFiles#rename} does. */
    public interface LastRename {
        void rename(Path draft, Path target) throws IOException;
    }

    public ResultPublisher(Path target) throws IOException {
        this(target, GatewayFiles::rename);
    }

    public ResultPublisher(Path target, LastRename lastRename) throws IOException {
        if (target.isRoot() || GatewayFiles.exists(target)) {
            if (LocationParser.isObjectStore(target)) {
                new ObjectStoreCommit(target).recover();
            }
            throw taken(target);
        }
        for (Path folder = target; folder != null; folder = folder.getParent()) {
            if (holdsDrafts(folder.getName())) {
                throw new CodedException(
                        ErrorCode.BAD_OPTION,
                        "The name %s is kept for another result's drafts, which get deleted. Choose another."
                                .formatted(folder.getName()));
            }
        }
        this.target = target;
        this.lastRename = lastRename;
        // As a text, a name with a colon would be parsed as a URL.
        this.drafts = new Path(target.getParent(), new Path(null, null, "." + target.getName() + ".drafts"));
        this.mine = new Path(drafts, UUID.randomUUID().toString());
        this.draft = new Path(mine, "result");
    }

    /** Whether a folder of this name is where results are put together. */
    public static boolean holdsDrafts(String name) {
        return name.matches("(?s)\\..+\\.drafts");
    }

    public Path scratch() {
        return new Path(mine, "attempts");
    }

    public void publish(ResultFiles result, String report) throws IOException {
        JsonNode described = Json.read(report, JsonNode.class);
        GatewayFiles.write(part(draft, described, 0), result.head());
        ParallelIo.forEach(
                IntStream.range(0, result.parts().size()).boxed().toList(),
                ResultFiles.FILES_AT_ONCE,
                i -> GatewayFiles.rename(result.parts().get(i), part(draft, described, i + 1)));
        publishDraft(report, described);
    }

    /** Publishes the rows of a published result again. It fails unless its first file and {@code parts} more are all of it. */
    public void publishCopy(Path original, int parts, String report, Runnable requireRoom) throws IOException {
        byte[] originalReport = GatewayFiles.read(new Path(original, REPORT), 0, MAX_REPORT_BYTES);
        JsonNode described = Json.read(new String(originalReport, StandardCharsets.UTF_8), JsonNode.class);
        ParallelIo.forEach(IntStream.rangeClosed(0, parts).boxed().toList(), ResultFiles.FILES_AT_ONCE, i -> {
            FileChecksum recorded = ResultReport.checksumIn(described, i);
            FileChecksum copied =
                    GatewayFiles.copy(part(original, described, i), part(draft, described, i), requireRoom);
            if (recorded.isKnown() && !copied.confirms(recorded)) {
                throw new CodedException(
                        ErrorCode.FAILED,
                        "The result is damaged, so it was not published: %s fails its checksum. Run the query again."
                                .formatted(part(original, described, i)));
            }
        });
        publishDraft(report, described);
    }

    /** Once the target exists no other staging folder can win, so those that crashed gateways left behind go too. */
    @Override
    public void close() {
        if (isInDoubt) {
            return;
        }
        try {
            GatewayFiles.delete(published ? drafts : mine, true);
            GatewayFiles.delete(drafts, false);
        } catch (IOException anotherDraftIsThere) {
            // Whoever publishes the target removes what is left.
        }
    }

    /** @param reportOfTheRun tells which files the draft must have */
    private void publishDraft(String report, JsonNode reportOfTheRun) throws IOException {
        GatewayFiles.write(new Path(draft, REPORT), report.getBytes(StandardCharsets.UTF_8));
        Map<String, Long> found = Stream.of(
                        GatewayFiles.list(draft, file -> !file.getName().equals(REPORT)))
                .collect(Collectors.toMap(file -> file.getPath().getName(), FileStatus::getLen));
        ResultParts.requireWhole(reportOfTheRun, found);
        if (LocationParser.isObjectStore(target)) {
            commit(new TreeSet<>(found.keySet()));
            return;
        }
        GatewayFiles.syncFolders(draft);
        try {
            lastRename.rename(draft, target);
        } catch (FileAlreadyExistsException e) {
            throw taken(target);
        }
        published = true;
        GatewayFiles.syncFolders(target);
    }

    private void commit(SortedSet<String> parts) throws IOException {
        isInDoubt = true;
        boolean isChosen = new ObjectStoreCommit(target).publish(draft, parts);
        isInDoubt = false;
        published = true;
        if (!isChosen) {
            throw taken(target);
        }
    }

    private static Path part(Path folder, JsonNode report, int index) {
        return new Path(folder, ResultParts.name(report, index));
    }

    private static CodedException taken(Path target) {
        return new CodedException(ErrorCode.OUTPUT_EXISTS, target + " already exists. Choose another, or remove it.");
    }
}
