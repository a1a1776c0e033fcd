package org.apache.hadoop.hdfs;

import java.io.IOException;
import java.net.URI;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.util.Daemon;

/**
 * HDFS whose reader keeps sending its report of a damaged copy until a NameNode has taken it. HDFS's own client drops a
 * report that fails, and the copy then counts as sound.
 *
 * <p>The class is in HDFS's package because there is no public way to choose the client.
 */
public class DamageReportingHdfs extends DistributedFileSystem {
    private static final int MOST_UNSENT = 1000;

    @Override
    void initDFSClient(URI uri, Configuration settings) throws IOException {
        dfs = new PersistentClient(uri, settings, statistics);
    }

    private static final class PersistentClient extends DFSClient {
        /** A sender runs for as long as it is not empty. */
        private final Queue<LocatedBlock[]> unsent = new ArrayBlockingQueue<>(MOST_UNSENT);

        PersistentClient(URI uri, Configuration settings, Statistics statistics) throws IOException {
            super(uri, settings, statistics);
        }

        @Override
        void reportChecksumFailure(String file, LocatedBlock[] copies) {
            if (!isTaken(copies)) {
                synchronized (unsent) {
                    if (unsent.offer(copies) && unsent.size() == 1) {
                        new Daemon(this::sendUnsent).start();
                    }
                }
            }
        }

        private void sendUnsent() {
            try {
                for (LocatedBlock[] next = unsent.peek(); next != null && isClientRunning(); ) {
                    boolean isSent = isTaken(next);
                    synchronized (unsent) {
                        unsent.remove();
                        // One that is always refused must not hold up the others.
                        if (!isSent) {
                            unsent.add(next);
                        }
                        next = unsent.peek();
                    }
                    TimeUnit.SECONDS.sleep(isSent ? 0 : 1);
                }
            } catch (InterruptedException stopping) {
                Thread.currentThread().interrupt();
            }
        }

        private boolean isTaken(LocatedBlock[] copies) {
            try {
                reportBadBlocks(copies);
                return true;
            } catch (IOException failure) {
                LOG.info("The damage to {} has yet to be reported: {}", copies[0].getBlock(), failure.toString());
                return false;
            }
        }
    }
}
