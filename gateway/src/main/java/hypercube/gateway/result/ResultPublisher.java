package hypercube.gateway.result;

import com.fasterxml.jackson.databind.JsonNode;
import hypercube.gateway.GatewayFiles;
import hypercube.gateway.Json;
import hypercube.store.error.CodedException;
import hypercube.store.error.ErrorCode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.hadoop.fs.FileAlreadyExistsException;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;

/**
 * A result's folder, which appears whole or not at all.
 *
 * <p>It is put together in a hidden folder beside it and then renamed. Tasks never write into what is renamed, so one
 * that wakes up late cannot add to a published result.
 */
public final class ResultPublisher implements AutoCloseable {
    private static final String REPORT = "_report.json";
    private static final int MAX_REPORT_BYTES = 64 << 20;

    private final Path target;
    private final Path drafts;
    private final Path mine;
    private final Path draft;
    private boolean published;

    public ResultPublisher(Path target) throws IOException {
        if (target.isRoot() || GatewayFiles.of(target).exists(target)) {
            throw taken(target);
        }
        for (Path folder = target; folder != null; folder = folder.getParent()) {
            if (folder.getName().matches("(?s)\\..+\\.drafts")) {
                throw new CodedException(
                        ErrorCode.BAD_OPTION,
                        "The name %s is kept for another result's drafts, which get deleted. Choose another."
                                .formatted(folder.getName()));
            }
        }
        this.target = target;
        this.drafts = new Path(target.getParent(), "." + target.getName() + ".drafts");
        this.mine = new Path(drafts, UUID.randomUUID().toString());
        this.draft = new Path(mine, "result");
    }

    public Path scratch() {
        return new Path(mine, "attempts");
    }

    public void publish(ParquetResult result, String report) throws IOException {
        GatewayFiles.write(part(draft, 0), result.head());
        for (int i = 0; i < result.parts().size(); i++) {
            GatewayFiles.rename(result.parts().get(i), part(draft, i + 1));
        }
        publishDraft(report, report);
    }

    /** Publishes the rows of a published result again. It fails unless its first file and {@code parts} more are all of it. */
    public void publishCopy(Path original, int parts, String report) throws IOException {
        for (int i = 0; i <= parts; i++) {
            GatewayFiles.copy(part(original, i), part(draft, i));
        }
        byte[] originalReport = GatewayFiles.read(new Path(original, REPORT), 0, MAX_REPORT_BYTES);
        publishDraft(report, new String(originalReport, StandardCharsets.UTF_8));
    }

    /** Once the target exists no other staging folder can win, so those that crashed gateways left behind go too. */
    @Override
    public void close() {
        try {
            GatewayFiles.of(drafts).delete(published ? drafts : mine, true);
            GatewayFiles.of(drafts).delete(drafts, false);
        } catch (IOException anotherDraftIsThere) {
            // Whoever publishes the target removes what is left.
        }
    }

    /** @param reportOfTheRun tells which files the draft must have */
    private void publishDraft(String report, String reportOfTheRun) throws IOException {
        GatewayFiles.write(new Path(draft, REPORT), report.getBytes(StandardCharsets.UTF_8));
        ResultParts.requireWhole(
                Json.read(reportOfTheRun, JsonNode.class),
                Stream.of(GatewayFiles.of(draft)
                                .listStatus(draft, file -> !file.getName().equals(REPORT)))
                        .collect(Collectors.toMap(file -> file.getPath().getName(), FileStatus::getLen)));
        GatewayFiles.syncFolders(draft);
        try {
            GatewayFiles.rename(draft, target);
        } catch (FileAlreadyExistsException e) {
            throw taken(target);
        }
        published = true;
        GatewayFiles.syncFolders(target);
    }

    private static Path part(Path folder, int index) {
        return new Path(folder, ResultParts.name(index));
    }

    private static CodedException taken(Path target) {
        return new CodedException(ErrorCode.OUTPUT_EXISTS, target + " already exists. Choose another, or remove it.");
    }
}
