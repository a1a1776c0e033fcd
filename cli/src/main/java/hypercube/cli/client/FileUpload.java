package hypercube.cli.client;

import hypercube.cli.terminal.ProgressLine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.StreamSupport;

/** Copies a file or a folder of this machine to where a remote cluster can load it. */
public final class FileUpload {
    private static final int CHUNK_BYTES = 8 << 20;
    private static final int FILES_AT_ONCE = 4;

    private final GatewaySession gateway;
    private final ProgressLine progress;
    private final Path source;
    private final List<Path> files;
    private final long totalBytes;
    private final AtomicLong sentBytes = new AtomicLong();
    private final String folder = UUID.randomUUID().toString();

    private FileUpload(GatewaySession gateway, ProgressLine progress, Path source) {
        this.gateway = gateway;
        this.progress = progress;
        this.source = source;
        this.files = dataFilesIn(source);
        this.totalBytes =
                files.stream().mapToLong(file -> file.toFile().length()).sum();
    }

    /** Returns the copy's URL. Names and subfolders are kept, since they tell the format and the partitions. */
    public static String of(Path source, GatewaySession gateway, ProgressLine progress) {
        return new FileUpload(gateway, progress, source.toAbsolutePath().normalize()).sendAll();
    }

    /** As everywhere in Spark, names that begin with a dot or an underscore are not data. */
    public static List<Path> dataFilesIn(Path source) {
        try (var paths = Files.walk(source, FileVisitOption.FOLLOW_LINKS)) {
            return paths.filter(Files::isRegularFile)
                    .filter(file -> StreamSupport.stream(source.relativize(file).spliterator(), false)
                            .noneMatch(name -> name.toString().matches("[._].*")))
                    .toList();
        } catch (IOException unreadable) {
            throw new UncheckedIOException(unreadable);
        }
    }

    private String sendAll() {
        var anyUrl = new AtomicReference<String>();
        BackgroundThreads.forEach(files, FILES_AT_ONCE, file -> anyUrl.set(send(file)));
        return anyUrl.get().substring(0, anyUrl.get().indexOf(folder)) + nameOf(source);
    }

    private String send(Path file) {
        try (var stream = Files.newInputStream(file)) {
            for (long offset = 0; ; offset += CHUNK_BYTES) {
                byte[] bytes = stream.readNBytes(CHUNK_BYTES);
                var answer = gateway.call("upload", Map.of("name", nameOf(file), "offset", offset, "bytes", bytes));
                progress.show(
                        Math.min(1, sentBytes.addAndGet(bytes.length) / (double) Math.max(1, totalBytes)),
                        "uploading %s, %,d MiB".formatted(source.getFileName(), totalBytes >> 20));
                if (bytes.length < CHUNK_BYTES) {
                    return answer.get(0).getAs("url");
                }
            }
        } catch (IOException unreadable) {
            throw new UncheckedIOException(unreadable);
        }
    }

    private String nameOf(Path path) {
        return folder + "/" + source.getParent().relativize(path);
    }
}
