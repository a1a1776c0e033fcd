package hypercube.store;

import hypercube.store.disk.StoreDisk;
import hypercube.store.table.SnapshotContents;
import hypercube.store.table.TableTraits;
import hypercube.store.version.Leases;
import hypercube.store.version.LoadTransaction;
import hypercube.store.version.LoadVersion;
import hypercube.store.version.Snapshot;
import hypercube.store.version.VersionHistory;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.sql.types.StructType;

/** A store that has only views, whose versions need no Spark and so are quickly made. */
record ViewStore(StoreDisk disk) {
    /** Nothing lapses while a test runs. */
    static final Duration TERM = Duration.ofDays(1);

    static final RetentionPolicy ONLY_THE_LATEST = new RetentionPolicy(1, Duration.ZERO);

    static ViewStore in(Path folder) {
        return new ViewStore(StoreDisk.at(folder.toString(), new Configuration()));
    }

    static Receipt define(Store store, String view, Optional<String> key) {
        return store.change(
                TableName.parse(view),
                new PublishConditions(key, Optional.empty()),
                (draft, base) -> draft.create(
                        new StructType(),
                        TableTraits.ofView("SELECT "
                                + base.map(pin -> pin.version().number() + 1).orElse(1L))));
    }

    static LoadVersion define(Store store, String view) {
        return define(store, view, Optional.empty()).version();
    }

    Store newProcess() {
        return new Store(disk, TERM);
    }

    Store newProcess(Interrupted test) {
        return new Store(Interrupted.disk(disk, test), TERM);
    }

    /** Publishes a first version with these views. */
    LoadVersion beginWith(List<String> views) throws IOException {
        Store store = newProcess();
        try (var load = new LoadTransaction(disk, new VersionHistory(disk), new Leases(disk, TERM))) {
            var tables = new TreeMap<String, Snapshot>();
            var view = new SnapshotContents(new StructType(), List.of(), TableTraits.ofView("SELECT 1"));
            for (String name : views) {
                tables.put(name, store.snapshots().write(load.folder(), view, Optional.empty()));
            }
            load.publish(new LoadVersion(1, load.id(), Instant.EPOCH, Optional.empty(), tables));
        }
        return store.latest().orElseThrow();
    }
}
