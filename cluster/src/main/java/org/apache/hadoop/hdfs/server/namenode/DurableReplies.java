package org.apache.hadoop.hdfs.server.namenode;

import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.apache.hadoop.ipc.Server;
import org.apache.hadoop.util.Daemon;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a client from seeing another's change that a failover could still take back. A NameNode changes its memory first
 * and journals afterwards, and HDFS delays only the reply to the client that made the change.
 */
final class DurableReplies {
    private static final Logger LOG = LoggerFactory.getLogger(DurableReplies.class);

    /** Its queue has only calls that a client waits for, and a NameNode whose log stays behind exits. */
    private final Executor sender = Executors.newSingleThreadExecutor(Daemon::new);

    /** Delays the reply until every change so far is journalled, but returns at once. */
    void holdUntilJournalled(Server.Call call, FSEditLog log) {
        long seen = log.getLastWrittenTxIdWithoutLock();
        if (log.getSyncTxId() < seen) {
            call.postponeResponse();
            sender.execute(() -> release(call, log, seen));
        }
    }

    private static void release(Server.Call call, FSEditLog log, long seen) {
        if (log.getSyncTxId() < seen) {
            log.logSyncAll();
        }
        try {
            call.sendResponse();
        } catch (IOException clientGone) {
            LOG.debug("Could not reply to {}", call, clientGone);
        }
    }
}
