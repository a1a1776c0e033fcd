package hypercube.cluster.daemon;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Comparator;
import java.util.List;
import org.apache.hadoop.io.MD5Hash;

/**
 * A NameNode's images of the file tree. HDFS syncs an image that it downloads but not one that it saves, and will not
 * start if the newest is torn, though the one before it and the journals would do.
 */
record NameNodeImages(Path folder) {
    void flush() throws IOException {
        try {
            for (var image : newestFirst()) {
                FileSync.one(image);
            }
        } catch (NoSuchFileException purged) {
            // The rest are flushed next time.
        }
    }

    /** 0 if there is none. */
    long newestBytes() throws IOException {
        return newestFirst().stream()
                .findFirst()
                .map(image -> image.toFile().length())
                .orElse(0L);
    }

    boolean anyIntact() throws IOException {
        for (Path image : newestFirst()) {
            if (intact(image)) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether an intact image is left. The torn ones are kept under another name. */
    boolean setTornAside() throws IOException {
        for (var image : newestFirst()) {
            if (intact(image)) {
                return true;
            }
            Files.move(image, image.resolveSibling("torn-" + image.getFileName()), StandardCopyOption.REPLACE_EXISTING);
        }
        return false;
    }

    private List<Path> newestFirst() throws IOException {
        if (!Files.isDirectory(folder)) {
            return List.of();
        }
        try (var files = Files.list(folder)) {
            return files.filter(file -> file.getFileName().toString().matches("fsimage_\\d+"))
                    .sorted(Comparator.reverseOrder())
                    .toList();
        }
    }

    private static boolean intact(Path image) throws IOException {
        var digest = image.resolveSibling(image.getFileName() + ".md5");
        try (var in = Files.newInputStream(image)) {
            return Files.exists(digest)
                    && Files.readString(digest).startsWith(MD5Hash.digest(in).toString());
        }
    }
}
