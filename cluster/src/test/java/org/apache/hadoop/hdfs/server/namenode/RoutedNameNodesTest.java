package org.apache.hadoop.hdfs.server.namenode;

import static org.apache.hadoop.hdfs.InProcessHdfs.ANY_PORT;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.store.disk.StoreDisk;
import java.io.IOException;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.ha.HAServiceProtocol.HAServiceState;
import org.apache.hadoop.hdfs.HdfsConfiguration;
import org.apache.hadoop.hdfs.InProcessHdfs;
import org.apache.hadoop.hdfs.server.federation.resolver.NamenodeStatusReport;
import org.apache.hadoop.hdfs.server.federation.router.Router;
import org.apache.hadoop.hdfs.server.federation.store.driver.impl.StateStoreFileImpl;
import org.apache.hadoop.hdfs.server.namenode.ha.ConfiguredFailoverProxyProvider;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A store behind one of HDFS's routers, whose NameNodes nothing fences. */
@Tag("slow")
class RoutedNameNodesTest extends NameNodePair {
    private final Router router = new Router();

    @Override
    NameNode startNameNode(Configuration settings) throws IOException {
        return new NameNode(settings);
    }

    /** The router does not poll the NameNodes, so that the test decides what it has last heard of them. */
    @BeforeEach
    void startRouter() {
        String prefix = "dfs.federation.router.";
        Configuration settings = settings("second");
        for (String service : List.of("admin", "http", "metrics", "heartbeat", "namenode.heartbeat", "safemode")) {
            settings.setBoolean(prefix + service + ".enable", false);
        }
        settings.set(prefix + "rpc-address", ANY_PORT);
        settings.set(prefix + "rpc-bind-host", "127.0.0.1");
        settings.set(prefix + "default.nameserviceId", "pair");
        settings.set(prefix + "store.driver.class", StateStoreFileImpl.class.getName());
        settings.set(
                prefix + "store.driver.file.directory", folder.resolve("router").toString());
        router.init(settings);
        router.start();
    }

    /** The router would go on at the deposed NameNode if the second stepped down, and its client would not notice. */
    @Test
    void nothingIsReadThroughARouterUntilItsHdfsIsDeclaredFenced() throws Exception {
        deposeTheFirstAndMake("/old/new");
        reportThatOnlyTheSecondAnswers();
        String byAddress = "hdfs://127.0.0.1:" + router.getRpcServerAddress().getPort();
        for (String hdfs : List.of("hdfs://routers", byAddress)) {
            assertRefusedUntilDeclared(hdfs, behindTheRouter(), "a router");
        }

        FileSystem.closeAll();
        Configuration declared = behindTheRouter();
        declared.setBoolean("hypercube.hdfs.fenced.routers", true);
        StoreDisk disk = StoreDisk.at("hdfs://routers/", declared);
        disk.catchUp("old");
        assertEquals(1, disk.list("old").size());
    }

    private void reportThatOnlyTheSecondAnswers() throws Exception {
        NamenodeStatusReport leader = reportOf("second", second);
        leader.setNamespaceInfo(second.getRpcServer().versionRequest());
        leader.setHAServiceState(HAServiceState.ACTIVE);
        var resolver = router.getNamenodeResolver();
        InProcessHdfs.await("the router's state store", PATIENCE, router.getStateStore()::isDriverReady);
        assertTrue(resolver.registerNamenode(leader) && resolver.registerNamenode(reportOf("first", first)));
        InProcessHdfs.await("the router to know both", PATIENCE, () -> {
            router.getStateStore().refreshCaches(true);
            var known = resolver.getNamenodesForNameserviceId("pair", false);
            return known != null && known.size() == 2;
        });
    }

    private static NamenodeStatusReport reportOf(String name, NameNode namenode) {
        String address = "127.0.0.1:" + namenode.getNameNodeAddress().getPort();
        return new NamenodeStatusReport("pair", name, address, address, address, "http", address);
    }

    private Configuration behindTheRouter() {
        var settings = new HdfsConfiguration();
        settings.set("dfs.nameservices", "routers");
        settings.set("dfs.ha.namenodes.routers", "only");
        settings.set(
                "dfs.namenode.rpc-address.routers.only",
                "127.0.0.1:" + router.getRpcServerAddress().getPort());
        settings.set("dfs.client.failover.proxy.provider.routers", ConfiguredFailoverProxyProvider.class.getName());
        return settings;
    }

    @AfterEach
    void stopRouter() throws IOException {
        FileSystem.closeAll();
        router.stop();
    }
}
