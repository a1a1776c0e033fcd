package org.apache.hadoop.hdfs.server.namenode;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.store.disk.StoreDisk;
import hypercube.store.input.FileListing;
import java.io.IOException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.DFSClient;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * A gateway that trusts its NameNodes, as it does in our cluster, goes back to a deposed one for every call. It asks what a
 * query, a load and {@code expire} ask: for the latest version, the files of an input, and the files of a load.
 */
@Tag("slow")
class ReturningClientTest extends NameNodePair {
    private record Seen(boolean hasNewManifest, int versions, int inputFiles, int filesOfLoad) {}

    private boolean isStock;

    @Override
    NameNode startNameNode(Configuration settings) throws IOException {
        return isStock ? new NameNode(settings) : super.startNameNode(settings);
    }

    @Test
    void ourNameNodeHidesNothing() throws Exception {
        assertEquals(new Seen(true, 2, 2, 1), seenAfterALoadUnderTheSuccessor());
    }

    /** This shows that the fault strikes. */
    @Test
    void aStockNameNodeHidesAllOfIt() throws Exception {
        isStock = true;
        first = restart(first, settings("first"));
        first.transitionToActive();
        assertEquals(new Seen(false, 1, 1, 0), seenAfterALoadUnderTheSuccessor());
    }

    private Seen seenAfterALoadUnderTheSuccessor() throws IOException {
        client.mkdirs("/store/data/load", null, true);
        create(client, "/store/versions/1", "/in/a.csv");
        second.transitionToActive();
        try (var other = new DFSClient(second.getNameNodeAddress(), settings("second"))) {
            create(other, "/store/data/load/rows.parquet", "/store/versions/2", "/in/b.csv");
        }
        assertTrue(first.isActiveState(), "it does not know that it is deposed");

        // Without the cache each call has a new client, which begins at the first NameNode.
        Configuration returning = settings("first");
        returning.setBoolean("fs.hdfs.impl.disable.cache", true);
        returning.setBoolean("dfs.client.failover.random.order", false);
        returning.setBoolean(StoreDisk.NEVER_STALE_PREFIX + "pair", true);
        StoreDisk disk = StoreDisk.at("hdfs://pair/store", returning);
        return new Seen(
                disk.exists("versions/2"),
                disk.list("versions").size(),
                FileListing.of("hdfs://pair/in/*.csv", returning).files().size(),
                disk.list("data/load").size());
    }

    private static void create(DFSClient writer, String... files) throws IOException {
        for (String file : files) {
            writer.create(file, false).close();
        }
    }
}
