package hypercube.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import hypercube.store.disk.StoreDisk;
import hypercube.store.version.LoadTransaction;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The hidden folders in which backups are put together, beside their destinations.
 *
 * <p>A draft that seems abandoned may have a living writer, which would make its folders again. So a draft is renamed
 * before it is deleted, and a writer publishes only a draft that still has the file that it wrote first.
 *
 * @param destination the name of the backup's folder in {@code parent}
 */
record BackupDrafts(StoreDisk parent, String destination) {
    /** The first file of a draft. It has the id of the request, and stays in the backup. */
    static final String REQUEST = "request";

    private static final Logger LOG = LoggerFactory.getLogger(BackupDrafts.class);
    private static final Pattern NAME =
            Pattern.compile("\\.(.+)\\.\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}\\.partial");
    private static final Duration LONGEST_PAUSE = Duration.ofDays(1);

    String newName() {
        return "./.%s.%s.partial".formatted(destination, UUID.randomUUID());
    }

    /** Makes a draft, and removes the earlier ones for this destination, and those for any other that have long been idle. */
    void begin(String draft, String requestId) throws IOException {
        // Listing first keeps two rivals from removing each other's drafts.
        List<StoreDisk.Entry> earlier = parent.list(".");
        parent.makeFolder(draft);
        Instant idleSince = parent.modified(draft).orElse(Instant.EPOCH).minus(LONGEST_PAUSE);
        parent.write(draft + "/" + REQUEST, requestId.getBytes(UTF_8));
        for (StoreDisk.Entry entry : earlier) {
            Matcher name = NAME.matcher(entry.name());
            String other = "./" + entry.name();
            try {
                if (name.matches()
                        && (name.group(1).equals(destination) && isIntact(other) || isIdle(entry, idleSince))) {
                    String doomed = newName();
                    parent.renameFolder(other, doomed);
                    parent.delete(doomed);
                }
            } catch (IOException failure) {
                LOG.warn("The unfinished backup {} could not be removed: {}", entry.name(), failure.toString());
            }
        }
    }

    /** Whether nobody has removed the draft since it was begun. */
    boolean isIntact(String draft) throws IOException {
        return parent.exists(draft + "/" + REQUEST);
    }

    private boolean isIdle(StoreDisk.Entry draft, Instant since) throws IOException {
        String folder = "./" + draft.name();
        return Stream.of(List.of(draft), parent.list(folder), parent.list(folder + "/" + LoadTransaction.DATA))
                .flatMap(List::stream)
                .allMatch(entry -> entry.modified().isBefore(since));
    }
}
