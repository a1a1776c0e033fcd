package hypercube.cluster.local;

import hypercube.cluster.spec.ClusterUsageException;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.store.Inventory;
import hypercube.store.Store;
import hypercube.store.disk.FolderSync;
import hypercube.store.version.VersionHistory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.apache.commons.lang3.ArrayUtils;
import org.apache.hadoop.conf.Configuration;

/**
 * The store that commands use while their home has no cluster. A new cluster takes its versions over, in steps that may be
 * repeated after a crash: {@code store} is renamed {@code store.moving}, copied, and then kept as {@code store.embedded}.
 */
record EmbeddedStore(Path home) {
    /** Fails while the versions are in neither store, where a load would start its table anew. */
    void requireNotMoving() {
        if (Files.exists(moving())) {
            throw new CodedException(
                    ErrorCode.CLUSTER_NOT_READY,
                    "The versions in %s have yet to be copied into this home's cluster. Run `hypercube cluster up`, or wait for it."
                            .formatted(moving()));
        }
    }

    /** A file takes the folder's place, so that a shell which is still open fails, and does not begin another store. */
    void retire() throws IOException {
        if (hasLoads()) {
            if (Files.exists(kept())) {
                throw ClusterUsageException.of("%s is in the way of %s; move it elsewhere", kept(), store());
            }
            Files.move(store(), moving());
        }
        if (Files.exists(moving()) && !Files.exists(store())) {
            Files.writeString(store(), "This home's cluster has taken the store over. See docs/operating.md.\n");
            FolderSync.upwardsFrom(home);
        }
    }

    /** Copies what {@link #retire} has set aside. Loads that it has left alone get a note. */
    void copyInto(String url, Configuration hadoop, Consumer<String> notes) throws IOException {
        if (Files.exists(moving())) {
            notes.accept("Copying the embedded store into the cluster.");
            Inventory copied = restore(Store.at(url, hadoop));
            Files.move(moving(), kept());
            FolderSync.upwardsFrom(home);
            notes.accept("The cluster has the embedded store's versions, up to %d. The old files are in %s."
                    .formatted(copied.latest(), kept()));
        } else if (hasLoads()) {
            notes.accept(
                    "The embedded store in %s has loads that the cluster does not use. To read them, move that folder into another --home."
                            .formatted(store()));
        }
    }

    private Inventory restore(Store cluster) {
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
        return store().resolveSibling("store.moving");
    }

    private Path kept() {
        return store().resolveSibling("store.embedded");
    }
}
