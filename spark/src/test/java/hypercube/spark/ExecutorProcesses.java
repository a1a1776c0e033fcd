package hypercube.spark;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.apache.commons.lang3.function.Failable;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.hypercube.SparkSchedulerState;
import scala.jdk.javaapi.CollectionConverters;

/** The executors of a {@linkplain LocalSpark#cluster local cluster}. Its master replaces one that dies. */
public record ExecutorProcesses(SparkSession cluster) {
    public Set<String> ids() {
        return Set.copyOf(CollectionConverters.asJava(new SparkSchedulerState(cluster.sparkContext()).locations())
                .keySet());
    }

    /** Returns whether it was alive, once it is dead. */
    public boolean kill(String id) {
        var found = processesOf(id);
        found.forEach(ProcessHandle::destroyForcibly);
        found.forEach(process -> process.onExit().join());
        return !found.isEmpty();
    }

    /** Sends a signal such as STOP or CONT, and returns whether the executor was there. */
    public boolean signal(String id, String signal) {
        var found = processesOf(id);
        found.forEach(process ->
                Failable.run(() -> new ProcessBuilder("sh", "-c", "kill -" + signal + " " + process.pid())
                        .start()
                        .waitFor()));
        return !found.isEmpty();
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
