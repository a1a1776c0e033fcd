package hypercube.gateway.result;

import hypercube.gateway.GatewayFiles;
import hypercube.store.error.CodedException;
import hypercube.store.error.ErrorCode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.UUID;
import org.apache.hadoop.fs.FileAlreadyExistsException;
import org.apache.hadoop.fs.Path;

/**
 * A result's folder, which appears whole or not at all.
 *
 * <p>It is put together in a hidden folder beside it and then renamed. Tasks never write into what is renamed, so one
 * that wakes up late cannot add to a published result.
 */
public final class ResultPublisher implements AutoCloseable {
    private final Path target;
    private final Path drafts;
    private final Path mine;
    private final Path draft;
    private boolean published;

    public ResultPublisher(Path target) throws IOException {
        if (target.isRoot() || GatewayFiles.of(target).exists(target)) {
            throw taken(target);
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
        publishDraft(report);
    }

    /** Publishes the rows of a published result again. It fails unless that has its first file and {@code parts} more. */
    public void publishCopy(Path original, int parts, String report) throws IOException {
        for (int i = 0; i <= parts; i++) {
            GatewayFiles.copy(part(original, i), part(draft, i));
        }
        publishDraft(report);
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

    private void publishDraft(String report) throws IOException {
        GatewayFiles.write(new Path(draft, "_report.json"), report.getBytes(StandardCharsets.UTF_8));
        try {
            GatewayFiles.rename(draft, target);
        } catch (FileAlreadyExistsException e) {
            throw taken(target);
        }
        published = true;
    }

    private static Path part(Path folder, int index) {
        return new Path(folder, "part-%05d.parquet".formatted(index));
    }

    private static CodedException taken(Path target) {
        return new CodedException(ErrorCode.OUTPUT_EXISTS, target + " already exists. Choose another, or remove it.");
    }
}
