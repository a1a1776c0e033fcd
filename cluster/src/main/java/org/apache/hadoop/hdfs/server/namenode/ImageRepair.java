package org.apache.hadoop.hdfs.server.namenode;

import java.io.File;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.apache.hadoop.hdfs.server.namenode.NNStorage.NameNodeDirType;
import org.apache.hadoop.hdfs.util.MD5FileUtils;
import org.apache.hadoop.util.Daemon;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps reading a running NameNode's newest image of the file tree, and saves another from memory if it is damaged or lost.
 * HDFS itself reads an image only at a start, when the tree in memory is gone.
 */
final class ImageRepair implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ImageRepair.class);
    private static final Duration SHORTEST_PAUSE = Duration.ofSeconds(5);

    /** So a large image takes a hundredth of one core and of the disk's time. */
    private static final int PAUSE_FOR_EACH_READ = 100;

    private static final long SPARE_BYTES = 16 << 20;

    private final FSNamesystem files;
    private final CountDownLatch closed = new CountDownLatch(1);

    ImageRepair(FSNamesystem files) {
        this.files = files;
        var thread = new Daemon(this::run);
        thread.setName("image-repair");
        thread.start();
    }

    /** It interrupts nothing, since HDFS gives up a folder in which a save was interrupted. */
    @Override
    public void close() {
        closed.countDown();
    }

    private void run() {
        try {
            long pauseNanos = SHORTEST_PAUSE.toNanos();
            while (!closed.await(pauseNanos, TimeUnit.NANOSECONDS)) {
                long began = System.nanoTime();
                boolean isDue = needsRepair();
                pauseNanos = Math.max(SHORTEST_PAUSE.toNanos(), PAUSE_FOR_EACH_READ * (System.nanoTime() - began));
                if (isDue) {
                    repair();
                }
            }
        } catch (InterruptedException stopped) {
            Thread.currentThread().interrupt();
        }
    }

    /** A failed save would make HDFS give its folder up, so a full disk is left alone. */
    private boolean needsRepair() {
        NNStorage storage = files.getFSImage().getStorage();
        var folders = storage.dirIterator(NameNodeDirType.IMAGE);
        if (!folders.hasNext()) {
            return false;
        }
        File folder = folders.next().getCurrentDir();
        var image = new File(folder, NNStorage.getImageFileName(storage.getMostRecentCheckpointTxId()));
        return !isIntact(image) && folder.getUsableSpace() > 2 * image.length() + SPARE_BYTES;
    }

    private static boolean isIntact(File image) {
        try {
            return MD5FileUtils.computeMd5ForFile(image).equals(MD5FileUtils.readStoredMd5ForFile(image));
        } catch (IOException | IllegalArgumentException unreadable) {
            return false;
        }
    }

    /** The locks keep out checkpoints and changes, as the safe mode does in which HDFS lets an operator save one. */
    private void repair() {
        files.cpLock();
        try {
            if (closed.getCount() > 0 && needsRepair()) {
                LOG.warn("The newest image of the file tree is damaged or lost, so another is being saved");
                save();
            }
        } catch (IOException | RuntimeException failure) {
            LOG.warn("No image could be saved", failure);
        } finally {
            files.cpUnlock();
        }
    }

    private void save() throws IOException {
        files.writeLock();
        try {
            if (files.getEditLog().isOpenForWrite()) {
                files.getEditLog().logSyncAll();
            }
            files.getFSImage().saveNamespace(files);
        } finally {
            files.writeUnlock("imageRepair");
        }
    }
}
