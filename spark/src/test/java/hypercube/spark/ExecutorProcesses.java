package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;

import hypercube.spark.runtime.DriverRuntime;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.hypercube.SparkSchedulerState;
import scala.collection.immutable.Map$;
import scala.jdk.javaapi.CollectionConverters;

/** The executors of a {@linkplain LocalSpark#cluster local cluster}. Its master replaces one that dies. */
public record ExecutorProcesses(SparkSession cluster) {
    public Set<String> ids() {
        return Set.copyOf(CollectionConverters.asJava(new SparkSchedulerState(cluster.sparkContext()).locations())
                .keySet());
    }

    /** Waits until so many have run a task of ours. A query waits only seconds for that, and then plans without them. */
    void awaitGreeted(int count) throws Exception {
        var runtime = DriverRuntime.of(cluster.sparkContext());
        Eventually.holds("all have come", () -> runtime.greetExecutors().size() == count && ids().size() == count);
    }

    /** Returns once there are so many. */
    void keep(int count) {
        cluster.sparkContext().requestTotalExecutors(count, 0, Map$.MODULE$.empty());
        ids().stream().sorted().skip(count).forEach(this::kill);
        assertDoesNotThrow(() -> Eventually.holds("there are " + count, () -> ids().size() == count));
    }

    /** Returns whether it was alive, once it is dead. */
    public boolean kill(String id) {
        var found = processesOf(id);
        found.forEach(ProcessHandle::destroyForcibly);
        found.forEach(process -> process.onExit().join());
        return !found.isEmpty();
    }

    /** Closing the result lets it run again. */
    AutoCloseable freeze(String id) throws Exception {
        signal("-STOP", id);
        return () -> signal("-CONT", id);
    }

    private static void signal(String name, String id) throws Exception {
        long pid = processesOf(id).get(0).pid();
        assertEquals(
                0,
                new ProcessBuilder("sh", "-c", "kill " + name + " " + pid)
                        .start()
                        .waitFor());
    }

    private static List<ProcessHandle> processesOf(String id) {
        return ProcessHandle.current()
                .children()
                .filter(child -> commandOf(child).contains("--executor-id " + id + " "))
                .toList();
    }

    /** {@link ProcessHandle.Info} cuts a command short that is as long as an executor's. */
    private static String commandOf(ProcessHandle process) {
        try {
            return Files.readString(Path.of("/proc/" + process.pid() + "/cmdline"))
                    .replace('\0', ' ');
        } catch (IOException ended) {
            return "";
        }
    }
}
