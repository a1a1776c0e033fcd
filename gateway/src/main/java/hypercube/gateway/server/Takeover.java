package hypercube.gateway.server;

import com.google.common.util.concurrent.Uninterruptibles;
import hypercube.gateway.FencedFiles;
import hypercube.gateway.leadership.Election;
import hypercube.gateway.sql.RequestKeys;
import hypercube.spark.fixes.StagedWrites;
import hypercube.store.Store;
import hypercube.store.disk.StoreDisk;
import hypercube.store.version.WriterFence;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a gateway does between becoming active and serving: it fences its predecessors out of the store. So whatever a
 * client finds here, no earlier gateway adds a version or a folder to it later.
 */
final class Takeover {
    private static final Logger LOG = LoggerFactory.getLogger(Takeover.class);
    private static final Duration BETWEEN_TRIES = Duration.ofSeconds(1);

    private final Optional<Election> election;
    private volatile boolean isDone;

    /** @param election empty for a gateway that has no other beside it */
    Takeover(Optional<Election> election) {
        this.election = election;
    }

    boolean isDone() {
        return isDone;
    }

    /** Tries until the store answers, or until another gateway has taken over. */
    void carryOut(Store store, StoreDisk disk, long epoch) {
        while (true) {
            try {
                if (election.isEmpty() || claim(store.fence(), election.get(), epoch)) {
                    if (election.isPresent()) {
                        var fence = new NewFolderFence(disk, election.get().group());
                        fence.discardNotedDrafts();
                        StagedWrites.noteDrafts(fence::note);
                    }
                    StagedWrites.guardCommits(() -> {
                        Runnable note = RequestKeys.beforeFileCommit();
                        return () -> {
                            requireNoSuccessor(store);
                            note.run();
                        };
                    });
                    FencedFiles.guardBy(Optional.of(store.fence()));
                    store.beginServing();
                    isDone = true;
                }
                return;
            } catch (Exception unanswered) {
                LOG.warn("Cannot take the store over, and will try again: {}", unanswered.toString());
                Uninterruptibles.sleepUninterruptibly(BETWEEN_TRIES);
            }
        }
    }

    /** A write to files that has passed this check fails its folder's readers, until it commits or the next write undoes it. */
    private static void requireNoSuccessor(Store store) {
        store.onDisk(() -> {
            store.fence().requireNoSuccessor();
            return null;
        });
    }

    /** A higher epoch in the store is a successor's, or one that ZooKeeper has forgotten. Only ZooKeeper can tell which. */
    private static boolean claim(WriterFence fence, Election election, long elected) throws Exception {
        long highest = fence.highestEpoch(election.group());
        OptionalLong epoch = highest < elected ? OptionalLong.of(elected) : election.raiseEpochAbove(highest);
        if (epoch.isPresent()) {
            fence.claim(election.group(), epoch.getAsLong());
        }
        return epoch.isPresent();
    }
}
