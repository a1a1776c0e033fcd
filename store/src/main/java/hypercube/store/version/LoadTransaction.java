package hypercube.store.version;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.store.disk.StoreDisk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A load under way. It writes its files to {@code data/ID}, and publishes by renaming a manifest out of {@code
 * drafts/ID}. That second folder is its right to publish: once it is deleted, by the load or by anyone who takes the load
 * for dead, the outcome is final. So a wrong guess about a slow load can fail it, but never lose what it acknowledged.
 */
public final class LoadTransaction implements AutoCloseable {
    public static final String DATA = "data";
    private static final String DRAFTS = "drafts";
    private static final String LOADING = "loading-";
    private static final String BORROWS = "borrows-";
    private static final String AFTER = "after-";
    private static final Logger LOG = LoggerFactory.getLogger(LoadTransaction.class);

    private final StoreDisk disk;
    private final VersionHistory history;
    private final WriterFence fence;
    private final String id = UUID.randomUUID().toString();
    private final Leases.Lease lease;
    private final PublishTurn turn;
    private boolean mayBePublished;

    public LoadTransaction(StoreDisk disk, VersionHistory history, Leases leases) throws IOException {
        this(disk, history, leases, new WriterFence(disk));
    }

    public LoadTransaction(StoreDisk disk, VersionHistory history, Leases leases, WriterFence fence)
            throws IOException {
        fence.requireNoSuccessor();
        this.disk = disk;
        this.fence = fence;
        this.history = history;
        this.turn = new PublishTurn(leases, id);
        this.lease = leases.take(LOADING + id);
        try {
            String start = draftOf(id) + "/" + AFTER + history.newestSeen();
            for (String folder : List.of(VersionHistory.VERSIONS, start, folder())) {
                disk.makeFolder(folder);
            }
        } catch (IOException failure) {
            lease.close();
            throw failure;
        }
    }

    /** The loads that have begun and not ended, alive or not. */
    public static Set<String> open(StoreDisk disk) throws IOException {
        Set<String> ids = new HashSet<>();
        disk.list(DRAFTS).forEach(entry -> ids.add(entry.name()));
        return ids;
    }

    static String draftOf(String id) {
        return DRAFTS + "/" + id;
    }

    /** No open transaction will try to publish this version or an earlier one. One that does not say so may try any. */
    static long oldestStart(StoreDisk disk) throws IOException {
        long oldest = Long.MAX_VALUE;
        for (String id : open(disk)) {
            Optional<Long> start = disk.list(draftOf(id)).stream()
                    .filter(entry -> entry.name().startsWith(AFTER))
                    .map(entry -> Long.valueOf(entry.name().substring(AFTER.length())))
                    .findAny();
            if (start.isPresent() || disk.exists(draftOf(id))) {
                oldest = Math.min(oldest, start.orElse(0L));
            }
        }
        return oldest;
    }

    /** Ends the loads whose leases have lapsed, and says whether there were any. */
    public static boolean fenceDead(StoreDisk disk, Leases leases) throws IOException {
        Set<String> dead = open(disk);
        if (!dead.isEmpty()) {
            Set<String> claimed = leases.subjects();
            dead.removeIf(id -> claimed.contains(LOADING + id));
        }
        for (String id : dead) {
            disk.delete(draftOf(id));
        }
        return !dead.isEmpty();
    }

    /** The older versions whose files an open transaction may yet publish again. */
    public static List<LoadVersion> borrowed(StoreDisk disk, VersionHistory history) throws IOException {
        List<LoadVersion> versions = new ArrayList<>();
        for (String id : open(disk)) {
            for (StoreDisk.Entry entry : disk.list(draftOf(id))) {
                if (entry.name().startsWith(BORROWS)) {
                    versions.add(history.manifest(Long.parseLong(entry.name().substring(BORROWS.length()))));
                }
            }
        }
        return versions;
    }

    /**
     * Keeps a version's files for as long as this transaction may publish, and fails if it has expired. A pin would not
     * do, since it can lapse while the right to publish does not.
     */
    public void borrowFrom(long version) throws IOException {
        disk.write(draftOf(id) + "/" + BORROWS + version, new byte[0]);
        history.readable(version);
    }

    /** A folder that lasts for as long as its right to publish. */
    public String makeDraftFolder() throws IOException {
        String folder = draftOf(id) + "/files";
        disk.makeFolder(folder);
        return folder;
    }

    /** It ends with the transaction. */
    public PublishTurn turn() {
        return turn;
    }

    public String id() {
        return id;
    }

    /** Where this load's files go. */
    public String folder() {
        return DATA + "/" + id;
    }

    /**
     * Returns true once the version is durable, and false if another load took its number first. After an IOException it
     * is certain that the version is not published and never will be. The number must have been
     * {@linkplain VersionHistory#announce announced}.
     */
    public boolean publish(LoadVersion version) throws IOException {
        String manifest = draftOf(id) + "/" + fence.draftNameOf(version.number());
        byte[] bytes = history.manifestFor(version).encode();
        disk.sync(folder());
        disk.write(manifest, bytes);
        fence.requireNoSuccessor();
        mayBePublished = true;
        try {
            if (disk.renameIfAbsent(manifest, VersionHistory.manifestOf(version.number()))) {
                disk.sync(VersionHistory.VERSIONS);
                return true;
            }
            // A retried rename can collide with its own first attempt.
            return won(version.number());
        } catch (IOException | RuntimeException failure) {
            if (wonAfterAll(version.number(), failure)) {
                return true;
            }
            throw failure;
        }
    }

    /** A rename that reports failure may have happened, or may still. Fence it off, then look. */
    private boolean wonAfterAll(long number, Exception failure) {
        try {
            disk.delete(draftOf(id));
            return history.latest() >= number && won(number);
        } catch (IOException | RuntimeException stillFailing) {
            failure.addSuppressed(stillFailing);
            throw new CodedException(
                    ErrorCode.OUTCOME_UNKNOWN,
                    "The store failed while version %d was being published (%s)."
                            .formatted(
                                    number,
                                    failure.toString().lines().findFirst().orElse("")),
                    failure);
        }
    }

    /** Only a rival's manifest lets this load delete its files. If it merely finds none, it leaves them to the collector. */
    private boolean won(long number) throws IOException {
        mayBePublished = history.manifest(number).load().equals(id);
        if (mayBePublished) {
            disk.sync(VersionHistory.VERSIONS);
        }
        return mayBePublished;
    }

    /** Removes what is certainly not needed. Whatever stays is collected later. */
    @Override
    public void close() {
        turn.close();
        try (lease) {
            if (!mayBePublished) {
                disk.delete(folder());
            }
            disk.delete(draftOf(id));
        } catch (IOException | RuntimeException failure) {
            LOG.warn("Cannot tidy up after the load {}", id, failure);
        }
    }
}
