package hypercube.gateway.internals;

import static org.apache.commons.lang3.reflect.FieldUtils.readField;
import static org.apache.commons.lang3.reflect.FieldUtils.writeField;

import java.io.File;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.spark.SparkEnv;
import org.apache.spark.executor.ExecutorExitCode;
import org.apache.spark.network.client.TransportClient;

/** Where an executor serves its blocks: tiles, broadcasts, tasks' code and large results. */
public record BlockServer(String host, int port) {
    /** The exit code of an executor that has nowhere to keep them. */
    public static final int NO_ROOM = ExecutorExitCode.DISK_STORE_FAILED_TO_CREATE_DIR();

    /** Spark tries once more after a second, and must not get through to a frozen machine's kernel. */
    private static final long BARRED_MILLIS = 1000;

    public static BlockServer here() {
        var id = SparkEnv.get().blockManager().blockManagerId();
        return new BlockServer(id.host(), id.port());
    }

    public static List<File> foldersHere() {
        return List.of(SparkEnv.get().blockManager().diskBlockManager().localDirs());
    }

    /**
     * A new executor listens before it has its shuffle manager. If a peer asks it just then for a block of its dead
     * predecessor, Spark remembers that there is none, and never serves a shuffle's block again. This corrects that.
     */
    public static void findShuffleManager() {
        var blocks = SparkEnv.get().blockManager();
        try {
            // Spark computes the field under this lock.
            synchronized (blocks) {
                writeField(blocks, "shuffleManager", SparkEnv.get().shuffleManager(), true);
            }
        } catch (IllegalAccessException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Fails this process's fetches from there now. Otherwise each would wait until the connection had been idle for long. */
    public void hangUp() {
        try {
            var factory = readField(SparkEnv.get().blockManager().blockTransferService(), "clientFactory", true);
            var pools = (Map<?, ?>) readField(factory, "connectionPool", true);
            var pool = pools.get(InetSocketAddress.createUnresolved(host, port));
            if (pool != null) {
                writeField(pool, "lastConnectionFailed", System.currentTimeMillis() + BARRED_MILLIS, true);
                Arrays.stream((TransportClient[]) readField(pool, "clients", true))
                        .filter(Objects::nonNull)
                        .forEach(client -> client.getChannel().close());
            }
        } catch (IllegalAccessException e) {
            throw new IllegalStateException(e);
        }
    }
}
