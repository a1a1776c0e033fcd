package hypercube.cli.client;

import hypercube.cli.terminal.ProgressLine;
import hypercube.gateway.BackgroundThreads;
import hypercube.store.input.FileListing;
import hypercube.store.input.ReadErrorClassifier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.hadoop.fs.FileStatus;

/** Copies the files of a listing on this machine to where a remote cluster can load them. */
final class FileUpload {
    private static final int CHUNK_BYTES = 8 << 20;
    private static final int FILES_AT_ONCE = 4;

    private final GatewaySession gateway;
    private final ProgressLine progress;
    private final FileListing listing;
    private final long totalBytes;
    private final AtomicLong sentBytes = new AtomicLong();
    private final String folder;

    private FileUpload(GatewaySession gateway, ProgressLine progress, FileListing listing, String folder) {
        this.folder = folder;
        this.gateway = gateway;
        this.progress = progress;
        this.listing = listing;
        this.totalBytes = listing.size().bytes();
    }

    /**
     * Returns the URL of a new folder that stands for the listing's base. Names and subfolders are kept, since they tell
     * the format and the partitions.
     */
    static String of(FileListing listing, String folder, GatewaySession gateway, ProgressLine progress) {
        return new FileUpload(gateway, progress, listing, folder).sendAll();
    }

    private String sendAll() {
        var anyUrl = new AtomicReference<String>();
        BackgroundThreads.forEach(listing.files(), FILES_AT_ONCE, file -> anyUrl.set(send(file)));
        return anyUrl.get().substring(0, anyUrl.get().indexOf(folder)) + folder;
    }

    private String send(FileStatus listed) {
        var file = Path.of(listed.getPath().toUri().getPath());
        try (var stream = Files.newInputStream(file)) {
            for (long offset = 0; ; offset += CHUNK_BYTES) {
                byte[] bytes = stream.readNBytes(CHUNK_BYTES);
                var answer = gateway.call("upload", Map.of("name", nameOf(listed), "offset", offset, "bytes", bytes));
                progress.show(
                        Math.min(1, sentBytes.addAndGet(bytes.length) / (double) Math.max(1, totalBytes)),
                        "uploading %s, %,d MiB".formatted(listing.base().getName(), totalBytes >> 20));
                if (bytes.length < CHUNK_BYTES) {
                    return answer.get(0).getAs("url");
                }
            }
        } catch (IOException unreadable) {
            throw ReadErrorClassifier.file(file, unreadable);
        }
    }

    /** A hidden name is in a listing only if the path spelled it out. It is escaped, so that the copy is not hidden. */
    private String nameOf(FileStatus file) {
        return folder + ("/" + listing.nameOf(file)).replace("/.", "/%2E").replace("/_", "/%5F");
    }
}
