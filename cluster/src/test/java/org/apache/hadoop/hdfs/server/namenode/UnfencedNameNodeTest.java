package org.apache.hadoop.hdfs.server.namenode;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.error.CodedException;
import hypercube.store.disk.StoreDisk;
import hypercube.store.input.FileListing;
import java.io.IOException;
import java.security.PrivilegedAction;
import java.security.PrivilegedExceptionAction;
import java.util.List;
import java.util.concurrent.Callable;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.HdfsConfiguration;
import org.apache.hadoop.hdfs.protocol.HdfsConstants.SafeModeAction;
import org.apache.hadoop.hdfs.server.namenode.ha.IPFailoverProxyProvider;
import org.apache.hadoop.security.UserGroupInformation;
import org.apache.hadoop.util.ExitUtil;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A store on HDFS's own NameNodes, which nothing fences. */
@Tag("slow")
class UnfencedNameNodeTest extends NameNodePair {
    @Override
    NameNode startNameNode(Configuration settings) throws IOException {
        return new NameNode(settings);
    }

    @Test
    void aStoreThatHasCaughtUpDoesNotFallBackOnADeposedNameNode() throws IOException {
        deposeTheFirstAndMake("/old/new");
        StoreDisk disk = StoreDisk.at("hdfs://pair/", beginningAt("second,first"));
        disk.catchUp("old");
        assertEquals(1, disk.list("old").size());

        second.transitionToStandby();
        try {
            assertEquals(1, disk.list("old").size(), "the new file is still listed");
        } catch (IOException noLeader) {
            endTheFirst();
            second.transitionToActive();
            assertEquals(1, disk.list("old").size());
        }
    }

    @Test
    void aStoreThatTheDeposedNameNodeNeverKnewIsNotEmpty() throws Exception {
        deposeTheFirstAndMake("/store/versions/1");
        assertFindsTheNewFile(UserGroupInformation.getCurrentUser(), "store/versions");
    }

    @Test
    void aUserWhoMayOnlyReadTheStoreCatchesUpInAnotherFolder() throws Exception {
        client.mkdirs("/tmp", null, true);
        client.setPermission("/tmp", new FsPermission("1777"));
        deposeTheFirstAndMake("/old/new");
        assertFindsTheNewFile(UserGroupInformation.createRemoteUser("reader"), "old");
    }

    @ParameterizedTest
    @ValueSource(strings = {"leads", "is silent", "has stepped down"})
    void oneWhoMayWriteNowhereIsRefusedWhileTheSuccessor(String state) throws Exception {
        deposeTheFirstAndMake("/old/new");
        switch (state) {
            case "is silent" -> ((NameNodeRpcServer) second.getRpcServer()).stop();
            case "has stepped down" -> second.transitionToStandby();
            default -> {}
        }
        for (String hdfs : List.of("hdfs://pair", addressOfTheFirst())) {
            UserGroupInformation.createRemoteUser("reader").doAs((PrivilegedAction<Void>) () -> {
                assertRefusedUntilDeclared(hdfs, beginningAt("first,second"), "may write neither");
                return null;
            });
        }
    }

    @Test
    void suchAUserReadsAnHdfsThatIsDeclaredFenced() throws Exception {
        deposeTheFirstAndMake("/old/new");
        first.getNamesystem().getEditLog().abortCurrentLogSegment();
        first.transitionToStandby();
        Configuration settings = beginningAt("first,second");
        settings.setBoolean("hypercube.hdfs.fenced.pair", true);
        StoreDisk disk = StoreDisk.at("hdfs://pair/", settings);
        PrivilegedExceptionAction<Integer> count = () -> {
            disk.catchUp("old");
            return disk.list("old").size();
        };
        assertEquals(1, UserGroupInformation.createRemoteUser("reader").doAs(count));
    }

    @Test
    void aClientThatFollowsAMovingAddressIsRefused() {
        Configuration settings = new HdfsConfiguration();
        settings.setClass("dfs.client.failover.proxy.provider.127.0.0.1", IPFailoverProxyProvider.class, Object.class);
        assertRefusedUntilDeclared(addressOfTheFirst(), settings, "may change NameNode unnoticed");
    }

    @Test
    void aLoadThroughAMountTableIsRefusedUntilThatIsDeclaredFenced() throws Exception {
        client.create("/old/monday.csv", false).close();
        Configuration settings = beginningAt("first,second");
        settings.set("fs.viewfs.mounttable.site.link./in", "hdfs://pair/old");
        settings.setBoolean("fs.viewfs.impl.disable.cache", true);
        String refusal = assertThrows(CodedException.class, () -> FileListing.of("viewfs://site/in/*.csv", settings))
                .getMessage();
        assertTrue(refusal.contains("hypercube.hdfs.fenced.site=true"), refusal);
        settings.setBoolean("hypercube.hdfs.fenced.site", true);
        assertEquals(
                1, FileListing.of("viewfs://site/in/*.csv", settings).files().size());
    }

    @Test
    void aDeposedNameNodeThatAUrlNamesListsNoInput() throws Exception {
        client.create("/old/monday.csv", false).close();
        deposeTheFirstAndMake("/old/new");
        assertThrows(
                CodedException.class, () -> FileListing.of(addressOfTheFirst() + "/old/*", new HdfsConfiguration()));
        endTheFirst();
    }

    @Test
    void aLoadFindsAllOfItsInput() throws Exception {
        client.create("/old/monday.csv", false).close();
        deposeTheFirstAndMake("/new");
        try (var other = new DFSClient(second.getNameNodeAddress(), settings("second"))) {
            other.create("/old/tuesday.csv", false).close();
        }
        FileListing input =
                repeatedIfTheFirstExits(() -> FileListing.of("hdfs://pair/old/*.csv", beginningAt("first,second")));
        assertEquals(2, input.files().size());
    }

    @Test
    void aLoadThatSafeModeRefusesNamesASettingThatWorks() throws Exception {
        client.create("/old/monday.csv", false).close();
        client.setSafeMode(SafeModeAction.SAFEMODE_ENTER);
        Configuration settings = beginningAt("first,second");
        String refusal = assertThrows(RuntimeException.class, () -> FileListing.of("hdfs://pair/old/*.csv", settings))
                .getMessage();
        assertTrue(refusal.contains("safe mode") && refusal.contains("hypercube.hdfs.fenced.pair=true"), refusal);

        FileSystem.closeAll();
        settings.setBoolean("hypercube.hdfs.fenced.pair", true);
        assertEquals(
                1, FileListing.of("hdfs://pair/old/*.csv", settings).files().size());
    }

    private String addressOfTheFirst() {
        return "hdfs://127.0.0.1:" + first.getNameNodeAddress().getPort();
    }

    private void assertFindsTheNewFile(UserGroupInformation user, String folder) throws Exception {
        StoreDisk disk = StoreDisk.at("hdfs://pair/", beginningAt("first,second"));
        PrivilegedExceptionAction<Integer> count = () -> {
            disk.catchUp(folder);
            return disk.list(folder).size();
        };
        assertEquals(1, repeatedIfTheFirstExits(() -> user.doAs(count)), "the new file is listed");
    }

    private <T> T repeatedIfTheFirstExits(Callable<T> request) throws Exception {
        try {
            return request.call();
        } catch (IOException | RuntimeException failure) {
            endTheFirst();
            return request.call();
        }
    }

    /** A NameNode whose write the journals refuse ends its process. In a test's process that only fails the call. */
    private void endTheFirst() {
        assertTrue(ExitUtil.terminateCalled(), "the deposed NameNode has tried to exit");
        ((NameNodeRpcServer) first.getRpcServer()).stop();
    }

    private Configuration beginningAt(String namenodes) {
        Configuration settings = settings("second");
        settings.set("dfs.ha.namenodes.pair", namenodes);
        settings.setBoolean("dfs.client.failover.random.order", false);
        return settings;
    }

    @AfterEach
    void forgetTheClients() throws IOException {
        FileSystem.closeAll();
    }
}
