package org.apache.hadoop.hdfs.server.namenode;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.store.disk.StoreDisk;
import hypercube.store.input.FileListing;
import hypercube.testing.KnownIssue;
import java.io.IOException;
import java.security.PrivilegedAction;
import java.security.PrivilegedExceptionAction;
import java.util.List;
import java.util.concurrent.Callable;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.protocol.HdfsConstants.SafeModeAction;
import org.apache.hadoop.security.UserGroupInformation;
import org.apache.hadoop.util.ExitUtil;
import org.junit.jupiter.api.AfterEach;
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

    @Test
    void oneWhoMayWriteNowhereIsRefusedWhileTwoClaimToLead() throws Exception {
        deposeTheFirstAndMake("/old/new");
        assertReaderIsRefused("each claim to lead");

        first.getNamesystem().getEditLog().abortCurrentLogSegment();
        first.transitionToStandby();
        assertFindsTheNewFile(UserGroupInformation.createRemoteUser("reader"), "old");
    }

    @Test
    void andWhileASuccessorMayBeSilent() throws Exception {
        deposeTheFirstAndMake("/old/new");
        ((NameNodeRpcServer) second.getRpcServer()).stop();
        assertReaderIsRefused("does not tell whether it leads");
    }

    @Test
    void andWhileAStandbyTellsOfLaterChangesThanTheLeader() throws Exception {
        first = restart(first, tellingOfChanges("first"));
        second = restart(second, tellingOfChanges("second"));
        first.transitionToActive();
        first.getRpcServer().mkdirs("/old/earlier", FsPermission.getDirDefault(), true);
        assertFindsTheNewFile(UserGroupInformation.createRemoteUser("reader"), "old");

        second.transitionToActive();
        second.getRpcServer().mkdirs("/old/new", FsPermission.getDirDefault(), true);
        second.transitionToStandby();
        assertReaderIsRefused("has later changes");
    }

    private Configuration tellingOfChanges(String namenode) {
        Configuration settings = settings(namenode);
        settings.setBoolean("dfs.namenode.state.context.enabled", true);
        return settings;
    }

    private void assertReaderIsRefused(String reason) {
        Configuration settings = beginningAt("first,second");
        List<PrivilegedAction<Throwable>> reads = List.of(
                () -> assertThrows(
                        IOException.class,
                        () -> StoreDisk.at("hdfs://pair/", settings).list("old")),
                () -> assertThrows(RuntimeException.class, () -> FileListing.of("hdfs://pair/old/*.csv", settings)));
        for (PrivilegedAction<Throwable> read : reads) {
            String refusal =
                    UserGroupInformation.createRemoteUser("reader").doAs(read).getMessage();
            assertTrue(refusal.contains(reason), refusal);
        }
    }

    @Test
    @KnownIssue(name = "read-only-user-at-deposed-namenode", failsWith = "the new file is listed")
    void oneWhoMayWriteNowhereSeesTheWorkOfASuccessorThatHasSteppedDown() throws Exception {
        deposeTheFirstAndMake("/old/new");
        second.transitionToStandby();
        assertFindsTheNewFile(UserGroupInformation.createRemoteUser("reader"), "old");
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
    void aLoadThatSafeModeRefusesNamesAUrlThatWorks() throws Exception {
        client.create("/old/monday.csv", false).close();
        client.setSafeMode(SafeModeAction.SAFEMODE_ENTER);
        Configuration settings = beginningAt("first,second");
        String refusal = assertThrows(RuntimeException.class, () -> FileListing.of("hdfs://pair/old/*.csv", settings))
                .getMessage();
        assertTrue(refusal.contains("safe mode") && refusal.contains("hdfs://HOST:PORT/"), refusal);

        String direct = "hdfs://127.0.0.1:" + first.getNameNodeAddress().getPort() + "/old/*.csv";
        assertEquals(1, FileListing.of(direct, settings).files().size());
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
