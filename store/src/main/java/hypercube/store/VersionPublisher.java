package hypercube.store;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.store.disk.StoreDisk;
import hypercube.store.table.SnapshotContents;
import hypercube.store.table.SnapshotMetadata;
import hypercube.store.version.Leases;
import hypercube.store.version.LoadTransaction;
import hypercube.store.version.LoadVersion;
import hypercube.store.version.PublishQueue;
import hypercube.store.version.PublishTurn;
import hypercube.store.version.Snapshot;
import hypercube.store.version.VersionHistory;
import hypercube.store.version.VersionPin;
import hypercube.store.version.VersionPins;
import hypercube.store.version.WriterFence;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** Publishes a transaction on top of the latest version. One that loses the race for a number builds on the winner. */
record VersionPublisher(
        StoreDisk disk,
        VersionHistory history,
        Leases leases,
        VersionPins pins,
        SnapshotMetadata snapshots,
        WriterFence fence,
        PublishQueue queue) {
    private static final int MOST_RACES_LOST = 1000;
    private static final int RACES_BEFORE_A_TURN = 2;

    /** A writer that has claimed the next number holds the others up for so many times its last attempt, at most. */
    private static final int ATTEMPTS_IN_A_TURN = 3;

    interface Revision {
        /**
         * Changes the latest version's tables into those of the next.
         *
         * @return false if it cannot be applied to these tables
         */
        boolean applyTo(Map<String, Snapshot> tables, long nextNumber) throws IOException;
    }

    LoadTransaction begin() throws IOException {
        return new LoadTransaction(disk, history, leases, fence);
    }

    /** The receipt of an earlier request with the same key. If there is none, the expected version must be the latest. */
    Optional<Receipt> check(PublishConditions conditions) throws IOException {
        return check(conditions, history.latestByListing());
    }

    /**
     * Empty if the revision cannot be applied to the latest version.
     *
     * @param changed the tables for which it waits its turn
     */
    Optional<Receipt> publish(
            LoadTransaction transaction, Set<String> changed, PublishConditions conditions, Revision revision)
            throws IOException {
        int lost = 0;
        Duration lastAttempt = Duration.ZERO;
        while (true) {
            transaction.turn().giveWay(changed);
            Closeable inProcess = queue.enter();
            try (inProcess;
                    var forNumber = new PublishTurn(leases, transaction.id())) {
                while (!transaction.turn().mustGiveWay(changed)) {
                    if (lost < RACES_BEFORE_A_TURN) {
                        forNumber.giveWay(PublishTurn.NEXT_NUMBER);
                    } else {
                        forNumber.claim(PublishTurn.NEXT_NUMBER, lastAttempt.multipliedBy(ATTEMPTS_IN_A_TURN));
                    }
                    long began = System.nanoTime();
                    Attempt attempt = attempt(transaction, conditions, revision);
                    if (!attempt.hasLostRace()) {
                        return attempt.receipt();
                    } else if (++lost == MOST_RACES_LOST) {
                        throw new CodedException(
                                ErrorCode.LIMIT_REACHED, "Too many loads are racing; try again later.");
                    }
                    lastAttempt = Duration.ofNanos(System.nanoTime() - began);
                }
            }
        }
    }

    /** @param receipt empty if the race was lost, or the revision could not be applied */
    private record Attempt(boolean hasLostRace, Optional<Receipt> receipt) {}

    private Attempt attempt(LoadTransaction transaction, PublishConditions conditions, Revision revision)
            throws IOException {
        history.latestByListing();
        try (VersionPin base = pins.pinLatest().orElse(null)) {
            long latest = base == null ? 0 : base.version().number();
            Optional<Receipt> repeated = check(conditions, latest);
            if (repeated.isPresent()) {
                return new Attempt(false, repeated);
            }
            if (latest == 0 && history.isBeingRestored() && history.latest() == 0) {
                throw new CodedException(
                        ErrorCode.STORAGE_UNAVAILABLE,
                        "A restore of this store has not finished. Wait for it, or run it again.");
            }
            SortedMap<String, Snapshot> tables =
                    new TreeMap<>(base == null ? Map.of() : base.version().tables());
            history.announce(latest + 1);
            if (!revision.applyTo(tables, latest + 1)) {
                return new Attempt(false, Optional.empty());
            }
            Instant now = Instant.now().truncatedTo(ChronoUnit.MILLIS);
            LoadVersion version = new LoadVersion(latest + 1, transaction.id(), now, conditions.key(), tables);
            if (!transaction.publish(version)) {
                return new Attempt(true, Optional.empty());
            }
            history.witness(version.number());
            return new Attempt(false, Optional.of(new Receipt(version, false)));
        }
    }

    /**
     * Writes a table's metadata for the version that is about to be published.
     *
     * @param predecessor the table's snapshot among those that the {@link Revision} was given, if it builds on that
     */
    Snapshot write(LoadTransaction transaction, SnapshotContents table, Optional<Snapshot> predecessor, long number)
            throws IOException {
        return snapshots.write(transaction.folder(), table.publishedAs(transaction.id(), number), predecessor);
    }

    /** The key is looked up after the latest version, so a repeat is never taken for a conflict with itself. */
    private Optional<Receipt> check(PublishConditions conditions, long latest) throws IOException {
        Optional<LoadVersion> earlier = Optional.empty();
        if (conditions.key().isPresent()) {
            String key = conditions.key().get();
            earlier = conditions.isKeyRecent() ? history.withRecentKey(key) : history.withKey(key);
        }
        if (earlier.isEmpty()) {
            conditions.requireLatest(latest);
        }
        return earlier.map(version -> new Receipt(version, true));
    }
}
