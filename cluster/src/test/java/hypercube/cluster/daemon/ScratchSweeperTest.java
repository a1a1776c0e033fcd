package hypercube.cluster.daemon;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A shell stands for the worker. For each line that it is sent it starts a child, and it says when that has ended. */
class ScratchSweeperTest {
    @TempDir
    Path local;

    @Test
    void aDeadExecutorsFilesGoAndItsSuccessorsStay() throws Exception {
        var script = "while read line; do sleep 60 & echo $!; wait; echo ended; done";
        Process worker = new ProcessBuilder("sh", "-c", script).start();
        try {
            var sweeper = new ScratchSweeper(local, worker.toHandle());
            ProcessHandle first = startExecutor(worker);
            Path firstTile = writeTile("first");
            sweeper.sweep();
            assertTrue(Files.exists(firstTile));

            kill(worker, first);
            ProcessHandle second = startExecutor(worker);
            Path secondTile = writeTile("second");
            sweeper.sweep();
            assertFalse(Files.exists(firstTile));
            assertTrue(Files.exists(secondTile));

            kill(worker, second);
            sweeper.sweep();
            assertFalse(Files.exists(secondTile));
        } finally {
            worker.children().forEach(ProcessHandle::destroyForcibly);
            worker.destroyForcibly();
        }
    }

    private static ProcessHandle startExecutor(Process worker) throws IOException {
        worker.outputWriter().append("start\n").flush();
        return ProcessHandle.of(Long.parseLong(worker.inputReader().readLine())).orElseThrow();
    }

    private static void kill(Process worker, ProcessHandle executor) throws IOException {
        executor.destroyForcibly();
        worker.inputReader().readLine();
    }

    private Path writeTile(String executor) throws IOException {
        Path folder = local.resolve("spark-1/executor-1/blockmgr-" + executor + "/0c");
        return Files.createFile(Files.createDirectories(folder).resolve("shuffle_1_0_0.data"));
    }
}
