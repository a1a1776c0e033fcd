package hypercube.cluster.daemon;

import java.io.File;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;

/**
 * Deletes the scratch files of a worker's dead executors, which Spark keeps until their gateway ends.
 *
 * <p>An executor's folder does not name its owner. But the owner is one of the processes that the worker had when the
 * folder was first seen, or was dead already. So the folder is of no use once all of those have ended.
 */
final class ScratchSweeper {
    private final Path localFolder;
    private final ProcessHandle worker;
    private final Map<File, List<ProcessHandle>> possibleOwners = new HashMap<>();

    ScratchSweeper(Path localFolder, ProcessHandle worker) {
        this.localFolder = localFolder;
        this.worker = worker;
    }

    void sweep() {
        // Spark's layout is spark-ID/executor-ID/blockmgr-ID, for the worker, the gateway and the executor.
        List<File> folders = inside(localFolder.toFile())
                .flatMap(ScratchSweeper::inside)
                .flatMap(ScratchSweeper::inside)
                .filter(folder -> folder.getName().startsWith("blockmgr-"))
                .toList();
        possibleOwners.keySet().retainAll(folders);
        for (File folder : folders) {
            var owners = possibleOwners.computeIfAbsent(
                    folder, unseen -> worker.children().toList());
            if (owners.stream().noneMatch(ProcessHandle::isAlive)) {
                FileUtils.deleteQuietly(folder);
            }
        }
    }

    private static Stream<File> inside(File folder) {
        return Stream.ofNullable(folder.listFiles()).flatMap(Stream::of);
    }
}
