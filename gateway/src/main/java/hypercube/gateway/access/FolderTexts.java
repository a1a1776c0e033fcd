package hypercube.gateway.access;

import hypercube.gateway.GatewayFiles;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.slf4j.LoggerFactory;

/** The texts of a folder's small files, each read again only when it has changed. It is for one thread at a time. */
final class FolderTexts {
    private static final int MAX_FILE_BYTES = 4096;

    /** @param text empty if the file could not be read */
    private record Reading(FileStatus file, Optional<String> text) {}

    private final Path folder;

    /** By file name, the oldest first. */
    private final Map<String, Reading> readings = new LinkedHashMap<>();

    FolderTexts(Path folder) {
        this.folder = folder;
    }

    /** By file name, with an empty text for a file that cannot be read. It throws only if the folder cannot be listed. */
    Map<String, Optional<String>> read() throws IOException {
        var texts = new HashMap<String, Optional<String>>();
        for (FileStatus file : list()) {
            String name = file.getPath().getName();
            Reading known = readings.get(name);
            boolean isCurrent = known != null && known.file().getModificationTime() == file.getModificationTime();
            (isCurrent ? Optional.of(known) : readAgain(file)).ifPresent(reading -> texts.put(name, reading.text()));
        }
        readings.keySet().retainAll(texts.keySet());
        return texts;
    }

    /** HDFS takes many seconds to give up on a file. So the files take turns, and this stops at the first that fails again. */
    void retryFailed() throws IOException {
        for (Reading last : List.copyOf(readings.values())) {
            if (last.text().isEmpty()
                    && readAgain(last.file())
                            .filter(now -> now.text().isEmpty())
                            .isPresent()) {
                return;
            }
        }
    }

    void replace(Path file, String text) throws IOException {
        GatewayFiles.replace(file, text);
        // Two writes in one millisecond look alike in a listing.
        readings.remove(file.getName());
    }

    /** Empty if the file has just been removed. */
    private Optional<Reading> readAgain(FileStatus file) throws IOException {
        Reading last = readings.remove(file.getPath().getName());
        Optional<String> text = Optional.empty();
        try {
            text = Optional.of(
                    new String(GatewayFiles.read(file.getPath(), 0, MAX_FILE_BYTES), StandardCharsets.UTF_8));
        } catch (IOException unreadable) {
            // Java gives the same exception for a local file that it may not open.
            if (unreadable instanceof FileNotFoundException && !GatewayFiles.exists(file.getPath())) {
                return Optional.empty();
            }
            if (last == null || last.text().isPresent()) {
                LoggerFactory.getLogger(FolderTexts.class)
                        .warn("{} cannot be read: {}", file.getPath(), unreadable.toString());
            }
        }
        var reading = new Reading(file, text);
        readings.put(file.getPath().getName(), reading);
        return Optional.of(reading);
    }

    private FileStatus[] list() throws IOException {
        try {
            return GatewayFiles.list(folder, file -> !file.getName().startsWith("."));
        } catch (FileNotFoundException noneYet) {
            return new FileStatus[0];
        }
    }
}
