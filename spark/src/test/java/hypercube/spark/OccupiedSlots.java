package hypercube.spark;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.sql.SparkSession;

/** Somebody else's job, which holds every slot of a cluster but one. So a test knows where its own tasks will run. */
final class OccupiedSlots implements AutoCloseable {
    private final Path signals;
    private final CompletableFuture<Void> job;

    /** Returns once the job has its slots. The cluster must be idle. */
    OccupiedSlots(SparkSession cluster, int slots, String sparedExecutor, Path folder) throws Exception {
        signals = Files.createTempDirectory(folder, "slots");
        String shared = signals.toString();
        var tasks = new JavaSparkContext(cluster.sparkContext()).parallelize(Collections.nCopies(slots, 0), slots);
        Runnable run = () -> tasks.foreach(any -> hold(Path.of(shared), slots, sparedExecutor));
        job = CompletableFuture.runAsync(run, work -> new Thread(null, work, "occupier", 0, false).start());
        Eventually.holds("all slots but one are held", () -> Files.exists(signals.resolve("spared")));
    }

    /** The executors' scratch folders. */
    List<Path> scratchFolders() throws IOException {
        try (Stream<Path> files = Files.list(signals)) {
            return files.filter(Files::isSymbolicLink).toList();
        }
    }

    @Override
    public void close() throws IOException {
        Files.writeString(signals.resolve("released"), "");
        job.join();
    }

    private static void hold(Path signals, int slots, String sparedExecutor) throws Exception {
        var scratch = SparkEnv.get().blockManager().diskBlockManager().localDirs()[0];
        if (TaskContext.get().attemptNumber() > 0) return;
        Files.createSymbolicLink(signals.resolve("slot-" + TaskContext.getPartitionId()), scratch.toPath());
        while (signals.toFile().list().length < slots) Thread.sleep(20);
        boolean isSpared = SparkEnv.get().executorId().equals(sparedExecutor)
                && signals.resolve("spared").toFile().createNewFile();
        while (!isSpared && !Files.exists(signals.resolve("released"))) Thread.sleep(20);
    }
}
