package org.apache.hadoop.hdfs.server.namenode;

import static org.apache.hadoop.hdfs.InProcessHdfs.await;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.cluster.daemon.NameNodeDaemon;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.commons.lang3.function.FailableConsumer;
import org.apache.hadoop.fs.Options;
import org.apache.hadoop.hdfs.NameNodeProxies;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;
import org.apache.hadoop.ipc.Client;
import org.apache.hadoop.security.UserGroupInformation;
import org.apache.hadoop.util.ExitUtil;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What a NameNode tells its clients. */
@Tag("slow")
class ConfirmingNameNodeTest extends NameNodePair {
    @Test
    void theSupervisorTellsTheCauseOfASafeMode() throws IOException {
        FSNamesystem files = first.getNamesystem();
        for (boolean isFull : new boolean[] {true, false}) {
            files.enterSafeMode(isFull);
            String told = NameNodeDaemon.inSafeMode(files.getSafemode()).detail();
            assertTrue(told.contains(isFull ? "its disk" : "operator"), told);
        }
    }

    @Test
    void aLeaderGivesNoBlockANumberThatALostPartOfTheLogMayHaveUsed() throws IOException {
        long lastOfTheLostPart = lastBlockNumber(first) + 100;
        first.transitionToStandby();
        second.transitionToActive();
        assertTrue(lastBlockNumber(second) > lastOfTheLostPart);
        second.transitionToStandby();
        first.transitionToActive();
        assertTrue(lastBlockNumber(first) > lastBlockNumber(second));
    }

    private static long lastBlockNumber(NameNode namenode) {
        return namenode.getNamesystem().getBlockManager().getBlockIdManager().getLastAllocatedContiguousBlockId();
    }

    @Test
    void aDeposedNameNodeListsNothingAndExits() throws Exception {
        deposeTheFirstAndMake("/old/new");
        assertEquals(1, client.listPaths("/old", HdfsFileStatus.EMPTY_NAME).getPartialListing().length);
        await("its exit", PATIENCE, ExitUtil::terminateCalled);
    }

    @Test
    void oneInSafeModeIsReadUntilItIsDeposedAndThenHidesNoFile() throws IOException {
        first.getNamesystem().enterSafeMode(true);
        assertTrue(client.exists("/old"));
        deposeTheFirstAndMake("/new");
        assertTrue(client.exists("/new"), "the new file is found");
    }

    /** This is how a token is revoked, and how a load is fenced off. */
    @Test
    void aDeleteIsNotLostOnANameNodeThatLacksTheFile() throws IOException {
        deposeTheFirstAndMake("/new");
        assertTrue(client.delete("/new", true));
    }

    @Test
    void neitherALostJournalNorAHandOverAndBackStopsIt() throws IOException {
        journals.remove(0).stop(0);
        first.transitionToStandby();
        second.transitionToActive();
        client.mkdirs("/new", null, true);
        second.transitionToStandby();
        first.transitionToActive();
        assertTrue(client.exists("/new"));
        assertFalse(ExitUtil.terminateCalled());
    }

    @Test
    void nobodySeesAChangeBeforeItIsJournalled() throws Exception {
        var log = first.getNamesystem().getEditLog();
        var resumed = new CompletableFuture<Void>();
        Future<Boolean> seen;
        try {
            stallWrites(log, resumed);
            long before = log.getLastWrittenTxIdWithoutLock();
            inBackground(() -> client.delete("/old", true));
            await("the change in memory", PATIENCE, () -> log.getLastWrittenTxIdWithoutLock() > before);
            seen = inBackground(() -> client.exists("/old"));
            assertThrows(TimeoutException.class, () -> seen.get(1, TimeUnit.SECONDS));
        } finally {
            resumed.complete(null);
        }
        assertFalse(seen.get());
    }

    @Test
    void aChangeThatOvertakesAReadersFlushOutlivesTheNameNode() throws Exception {
        var log = first.getNamesystem().getEditLog();
        first.getNamesystem().writeLock();
        synchronized (log) {
            inBackground(Executors.callable(log::logSyncAll));
            await("the flush", PATIENCE, () -> isAwaited(log));
            log.logDelete("/old", 0, false);
        }
        first.getNamesystem().writeUnlock();
        log.logSync();
        deposeTheFirstAndMake("/new");
        assertFalse(client.exists("/old"), "the acknowledged change is lost");
    }

    @Test
    void aRepeatedRenameIsNotAnsweredBeforeItIsJournalled() throws Exception {
        repeatWhileTheJournalsStall(namenode -> namenode.rename2("/old", "/new", Options.Rename.NONE));
        assertTrue(client.exists("/new"));
    }

    @Test
    void norIsARepeatedDelete() throws Exception {
        repeatWhileTheJournalsStall(namenode -> assertTrue(namenode.delete("/old", true)));
        assertFalse(client.exists("/old"));
    }

    /** Both copies of the call are confirmed before either changes anything. One then waits in the retry cache. */
    private void repeatWhileTheJournalsStall(FailableConsumer<ClientProtocol, IOException> change) throws Exception {
        var files = first.getNamesystem();
        var resumed = new CompletableFuture<Void>();
        var replies = new ArrayList<Future<?>>();
        int callId = Client.nextCallId();
        try {
            stallWrites(files.getEditLog(), resumed);
            files.writeLock();
            try {
                replies.add(inBackground(() -> send(change, callId, 0)));
                replies.add(inBackground(() -> send(change, callId, 1)));
                var cache = files.getRetryCache().getMetricsForTests();
                await("the repetition", PATIENCE, () -> cache.getCacheHit() > 0);
            } finally {
                files.writeUnlock();
            }
            for (var reply : replies) {
                assertThrows(TimeoutException.class, () -> reply.get(1, TimeUnit.SECONDS));
            }
        } finally {
            resumed.complete(null);
        }
        for (var reply : replies) {
            reply.get();
        }
    }

    /** A user of its own gives the call a connection of its own, as a client's repetition has. */
    private Void send(FailableConsumer<ClientProtocol, IOException> change, int callId, int repetition)
            throws IOException {
        var user = UserGroupInformation.createRemoteUser(
                UserGroupInformation.getCurrentUser().getUserName());
        var namenode = NameNodeProxies.createNonHAProxy(
                        settings("first"), first.getNameNodeAddress(), ClientProtocol.class, user, false)
                .getProxy();
        Client.setCallIdAndRetryCount(callId, repetition, null);
        change.accept(namenode);
        return null;
    }

    private static boolean isAwaited(Object monitor) {
        return Arrays.stream(ManagementFactory.getThreadMXBean().dumpAllThreads(false, false))
                .map(ThreadInfo::getLockInfo)
                .anyMatch(lock -> lock != null && lock.getIdentityHashCode() == System.identityHashCode(monitor));
    }
}
