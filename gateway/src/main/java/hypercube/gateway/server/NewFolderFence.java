package hypercube.gateway.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import hypercube.spark.fixes.StagedWrites;
import hypercube.store.disk.StoreDisk;
import hypercube.store.version.WriterFence;
import java.io.IOException;
import java.util.UUID;
import org.apache.hadoop.fs.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a deposed gateway's {@code df.write} from making its new folder appear once a successor serves.
 *
 * <p>The write notes its draft in the store, completes the draft, and then looks for a successor. A successor claims its
 * epoch, and then discards each noted draft. So of the two at least one sees the other.
 */
public final class NewFolderFence {
    private static final Logger LOG = LoggerFactory.getLogger(NewFolderFence.class);
    private static final String END = "\n";

    private final StoreDisk disk;
    private final String notes;

    /** @param group names the gateways which succeed each other */
    public NewFolderFence(StoreDisk disk, String group) {
        this.disk = disk;
        this.notes = WriterFence.EPOCHS + "/drafts-of-" + group;
    }

    /** Closing the result takes the note back, and never fails, since the write may have been saved by then. */
    public AutoCloseable note(Path draft) {
        String note = notes + "/" + UUID.randomUUID();
        try {
            disk.makeFolder(notes);
            disk.write(note, (draft + END).getBytes(UTF_8));
        } catch (IOException failure) {
            throw disk.unavailable(failure);
        }
        return () -> {
            try {
                disk.delete(note);
            } catch (IOException leftToASuccessor) {
                LOG.warn("Cannot delete {}: {}", note, leftToASuccessor.toString());
            }
        };
    }

    /** Call it after claiming the epoch. A draft on another disk that is out of reach does not hold the takeover up. */
    public void discardNotedDrafts() throws IOException {
        for (StoreDisk.Entry entry : disk.list(notes)) {
            String note = notes + "/" + entry.name();
            try {
                String draft = new String(disk.read(note), UTF_8);
                // The writer of an unfinished note has yet to look for a successor.
                if (draft.endsWith(END)) {
                    StagedWrites.discardDraft(
                            new Path(draft.substring(0, draft.length() - END.length())), disk.hadoop());
                }
            } catch (IOException | RuntimeException failure) {
                LOG.warn("Cannot discard the draft that {} names: {}", note, failure.toString());
            }
            disk.delete(note);
        }
    }
}
