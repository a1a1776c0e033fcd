package hypercube.gateway.result;

import com.google.common.hash.Hashing;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.GatewayFiles;
import hypercube.store.input.ReadErrorClassifier;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.apache.commons.lang3.StringUtils;
import org.apache.commons.lang3.function.Failable;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;

/** Files on their way between a client's machine and the cluster: large results going out, and inputs coming in. */
public record FileTransferArea(Path root) {
    private static final int CHUNK_BYTES = 8 << 20;
    private static final Pattern NOT_PLAIN = Pattern.compile("/\\.{0,2}/|:");
    private static final Duration KEPT = Duration.ofDays(1);
    private static final Duration TASKS_STOP = Duration.ofSeconds(2);

    /** A folder for one run's attempts, even if the query's id has been used before. */
    public Path scratch(String user, String id) {
        return new Path(folder(user, id), UUID.randomUUID().toString());
    }

    public void keep(String user, String id, ResultFiles result) throws IOException {
        for (int i = 0; i < result.parts().size(); i++) {
            GatewayFiles.delete(part(user, id, i), false);
            GatewayFiles.rename(result.parts().get(i), part(user, id, i));
        }
    }

    /** Deletes, in the background, what a run that failed has written. What stays behind is left to the sweep. */
    public void discard(Path scratch) {
        CompletableFuture.runAsync(
                () -> Failable.run(() -> GatewayFiles.delete(scratch, true)),
                CompletableFuture.delayedExecutor(TASKS_STOP.toMillis(), TimeUnit.MILLISECONDS));
    }

    /** The next chunk of a part; empty at its end. */
    public byte[] fetch(String user, String id, int part, long offset) throws IOException {
        try {
            Path file = part(user, id, part);
            boolean within = offset >= 0 && offset < GatewayFiles.status(file).getLen();
            return within ? GatewayFiles.read(file, offset, CHUNK_BYTES) : new byte[0];
        } catch (FileNotFoundException e) {
            throw new CodedException(ErrorCode.FILE_NOT_FOUND, "No part %d is kept of query %s.".formatted(part, id));
        }
    }

    public void release(String user, String id) throws IOException {
        GatewayFiles.delete(folder(user, id), true);
    }

    /** Removes the uploads in a folder, or the one file, of this name. A name with a slash has none. */
    public void releaseUpload(String name) throws IOException {
        if (GatewayFiles.canName(name) && !StringUtils.containsAny(name, "/:")) {
            GatewayFiles.delete(new Path(root, "upload-" + name), true);
        }
    }

    /** Begins a file at offset 0, and otherwise adds to its end. */
    public Path upload(String name, long offset, byte[] bytes) throws IOException {
        if (!GatewayFiles.canName(name) || NOT_PLAIN.matcher("/" + name + "/").find()) {
            throw new CodedException(
                    ErrorCode.BAD_OPTION, "An upload needs a plain relative name, not '" + name + "'.");
        }
        var file = new Path(root, "upload-" + name);
        long length = offset == 0 || !GatewayFiles.exists(file)
                ? 0
                : GatewayFiles.status(file).getLen();
        if (offset != length) {
            throw new CodedException(
                    ErrorCode.BAD_OPTION, "%s has %d bytes, so it cannot go on at %d.".formatted(name, length, offset));
        }
        if (offset == 0) {
            try (var out = GatewayFiles.create(file)) {
                out.write(bytes);
            }
        } else {
            GatewayFiles.append(file, bytes);
        }
        return GatewayFiles.of(root).makeQualified(file);
    }

    /**
     * Whether a load's path is a folder of uploads, or a wildcard over them. The sweep may have taken its earlier files,
     * which only the client can know. A single file is safe, since {@link #upload} does not continue one that has gone.
     */
    public boolean isUploadedFolder(String location) {
        String uploads = new Path(root, "upload-").toUri().getPath();
        int start = location.indexOf(uploads);
        if (start < 0) {
            return false;
        }
        String name = location.substring(start + uploads.length());
        try {
            return GatewayFiles.status(new Path(root + "/upload-" + name)).isDirectory();
        } catch (FileNotFoundException noSuchName) {
            return StringUtils.containsAny(name, "*?[{");
        } catch (IOException failure) {
            throw ReadErrorClassifier.file(location, failure);
        }
    }

    /** Removes what clients have abandoned: the folders in which nothing has been written for a day. */
    public void sweep() throws IOException {
        for (FileStatus entry : GatewayFiles.exists(root) ? GatewayFiles.list(root) : new FileStatus[0]) {
            if (entry.getModificationTime() < System.currentTimeMillis() - KEPT.toMillis()
                    && isUnchangedSince(entry, diskMillis() - KEPT.toMillis())) {
                GatewayFiles.delete(entry.getPath(), true);
            }
        }
    }

    /** The time by the clock that stamps the files, which need not agree with this gateway's. */
    private long diskMillis() throws IOException {
        var probe = new Path(root, "clock-" + UUID.randomUUID());
        GatewayFiles.of(root).mkdirs(probe);
        long millis = GatewayFiles.status(probe).getModificationTime();
        GatewayFiles.delete(probe, true);
        return millis;
    }

    private boolean isUnchangedSince(FileStatus entry, long millis) throws IOException {
        if (entry.getModificationTime() >= millis) {
            return false;
        }
        try {
            for (FileStatus child : entry.isDirectory() ? GatewayFiles.list(entry.getPath()) : new FileStatus[0]) {
                if (!isUnchangedSince(child, millis)) {
                    return false;
                }
            }
            return true;
        } catch (FileNotFoundException removedMeanwhile) {
            return false;
        }
    }

    private Path folder(String user, String id) {
        return new Path(root, "result-" + Hashing.sha256().hashString(user + "/" + id, StandardCharsets.UTF_8));
    }

    private Path part(String user, String id, int index) {
        return new Path(folder(user, id), "part-" + index);
    }
}
