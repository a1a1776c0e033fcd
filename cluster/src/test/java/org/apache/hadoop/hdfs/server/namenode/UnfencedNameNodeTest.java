package org.apache.hadoop.hdfs.server.namenode;

import static org.junit.jupiter.api.Assertions.assertEquals;

import hypercube.store.disk.StoreDisk;
import hypercube.testing.KnownIssue;
import java.io.IOException;
import org.apache.hadoop.conf.Configuration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A store on HDFS's own NameNodes, which nothing fences. */
@Tag("slow")
class UnfencedNameNodeTest extends NameNodePair {
    @Override
    NameNode startNameNode(Configuration settings) throws IOException {
        return new NameNode(settings);
    }

    @Test
    @KnownIssue(name = "foreign-hdfs-deposed-namenode", failsWith = "the new file is still listed")
    void aStoreThatHasCaughtUpDoesNotFallBackOnADeposedNameNode() throws IOException {
        deposeTheFirstAndMake("/old/new");
        Configuration settings = settings("second");
        settings.set("dfs.ha.namenodes.pair", "second,first");
        settings.setBoolean("dfs.client.failover.random.order", false);
        StoreDisk disk = StoreDisk.at("hdfs://pair/", settings);
        disk.catchUp("old");
        assertEquals(1, disk.list("old").size());

        second.transitionToStandby();
        try {
            assertEquals(1, disk.list("old").size(), "the new file is still listed");
        } catch (IOException noLeader) {
            second.transitionToActive();
            assertEquals(1, disk.list("old").size());
        }
    }
}
