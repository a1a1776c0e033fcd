package hypercube.cluster.local;

import static java.nio.file.StandardOpenOption.CREATE_NEW;

import hypercube.cluster.spec.ClusterFile;
import hypercube.cluster.spec.ClusterUsageException;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.store.Store;
import hypercube.store.disk.FolderSync;
import hypercube.store.disk.StoreDisk;
import hypercube.store.version.VersionHistory;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.UUID;
import java.util.function.Consumer;
import org.apache.commons.lang3.ArrayUtils;
import org.apache.hadoop.conf.Configuration;

/**
 * The store that commands use while their home has no cluster. A new cluster takes its versions over, in steps that may be
 * repeated after a crash: {@code store} is renamed {@code store.moving}, copied, and then kept as {@code store.embedded}.
 * No gateway starts in between.
 */
record EmbeddedStore(Path home) {
    boolean isMoving() {
        return Files.exists(moving());
    }

    /** Fails while the versions are in neither store, where a load would start its table anew. */
    void requireNotMoving() {
        if (isMoving()) {
            throw new CodedException(
                    ErrorCode.CLUSTER_NOT_READY,
                    "The versions in %s have yet to be copied into this home's cluster. Run `hypercube cluster up`, or wait for it."
                            .formatted(moving()));
        }
    }

    /**
     * Sets the folder aside, with loads or without, and puts a file in its place. A process that still has the store open
     * can publish nothing from the rename on: see {@link StoreDisk#MOVING_SUFFIX}. Until the file is there it can make the
     * folder again, as for a lease, so that is repeated.
     */
    void retire() throws IOException {
        while (!Files.isRegularFile(store())) {
            if (Files.exists(store(), LinkOption.NOFOLLOW_LINKS)) {
                setAside();
            }
            try {
                Files.writeString(
                        store(),
                        "This home's cluster has taken the store over. See docs/operating/cluster.md.\n",
                        CREATE_NEW);
            } catch (FileAlreadyExistsException madeAgain) {
                // The next round sets it aside.
            }
        }
        FolderSync.upwardsFrom(home);
    }

    private void setAside() throws IOException {
        if (Files.exists(kept()) || isMoving() && hasLoads()) {
            throw ClusterUsageException.of(
                    "%s is in the way of %s; move it elsewhere", Files.exists(kept()) ? kept() : moving(), store());
        }
        Files.move(store(), isMoving() ? moving().resolve("late-" + UUID.randomUUID()) : moving());
    }

    /** Copies what {@link #retire} has set aside. Loads that it has left alone get a note. */
    void copyInto(String url, Configuration hadoop, Consumer<String> notes) throws IOException {
        if (isMoving()) {
            notes.accept("Copying the embedded store into the cluster.");
            long latest = restore(Store.at(url, hadoop));
            Files.move(moving(), kept());
            FolderSync.upwardsFrom(home);
            String versions = latest == 0 ? "" : ", up to version " + latest;
            notes.accept("The cluster has taken the embedded store over%s. The old files are in %s."
                    .formatted(versions, kept()));
        } else if (hasLoads()) {
            notes.accept(
                    "The embedded store in %s has loads that the cluster does not use. To read them, move that folder into another --home."
                            .formatted(store()));
        }
    }

    private long restore(Store cluster) {
        try {
            return cluster.takeOver(moving().toString());
        } catch (CodedException failure) {
            throw new CodedException(
                    failure.code(),
                    "%s Run `hypercube cluster up` again, or move %s elsewhere to do without its versions."
                            .formatted(failure.reason(), moving()),
                    failure);
        }
    }

    private boolean hasLoads() {
        return ArrayUtils.isNotEmpty(
                store().resolve(VersionHistory.VERSIONS).toFile().list());
    }

    private Path store() {
        return home.toAbsolutePath().resolve("store");
    }

    private Path moving() {
        return ClusterFile.storeToTakeOver(home);
    }

    private Path kept() {
        return store().resolveSibling("store.embedded");
    }
}
