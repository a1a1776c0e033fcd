package hypercube.store.input;

import static org.apache.spark.sql.catalyst.catalog.ExternalCatalogUtils.unescapePathName;

import hypercube.store.disk.LocationParser;
import hypercube.store.error.CodedException;
import hypercube.store.error.ErrorCode;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.catalyst.catalog.ExternalCatalogUtils;

/**
 * The files that a path stands for: itself, those that its wildcards match, or all below it whose names start with
 * neither a dot nor an underscore.
 *
 * @param folder present if the path is a folder, whose {@code column=value} subfolders then add columns
 */
record FileListing(Optional<Path> folder, List<FileStatus> files) {
    static FileListing of(String location, Configuration hadoop) {
        try {
            Path path = new Path(location);
            FileSystem system = LocationParser.fileSystemOf(path, hadoop);
            boolean literal = system.exists(path);
            FileStatus[] matches = literal ? new FileStatus[] {system.getFileStatus(path)} : system.globStatus(path);
            if (matches == null || matches.length == 0) {
                throw new CodedException(ErrorCode.FILE_NOT_FOUND, location + " does not exist.");
            }
            List<FileStatus> files = new ArrayList<>();
            for (FileStatus match : matches) {
                if (literal || visible(match.getPath())) {
                    collect(system, match, files);
                }
            }
            if (files.isEmpty()) {
                throw new CodedException(ErrorCode.FILE_NOT_FOUND, location + " holds no Parquet or CSV files.");
            }
            Optional<FileStatus> folder = Optional.of(matches[0]).filter(match -> literal && match.isDirectory());
            return new FileListing(folder.map(FileStatus::getPath), files);
        } catch (IllegalArgumentException | FileNotFoundException bad) {
            throw new CodedException(
                    ErrorCode.FILE_NOT_FOUND, "Cannot find '%s': %s".formatted(location, bad.getMessage()), bad);
        } catch (IOException failure) {
            throw ReadErrorClassifier.file(location, failure);
        }
    }

    private static void collect(FileSystem system, FileStatus entry, List<FileStatus> files) throws IOException {
        if (entry.isFile()) {
            files.add(entry);
            return;
        }
        FileStatus[] children = system.listStatus(entry.getPath(), FileListing::visible);
        Arrays.sort(children);
        for (FileStatus child : children) {
            collect(system, child, files);
        }
    }

    /** The {@code column=value} subfolders on the way to a file, each as its two parts. A value may be null. */
    List<String[]> partitionOf(FileStatus file) {
        List<String[]> columns = new ArrayList<>();
        int top = folder.map(Path::depth).orElse(Integer.MAX_VALUE);
        for (Path parent = file.getPath().getParent();
                parent != null && parent.depth() > top;
                parent = parent.getParent()) {
            String[] parts = parent.getName().split("=", 2);
            if (parts.length == 2) {
                boolean isNull = parts[1].equals(ExternalCatalogUtils.DEFAULT_PARTITION_NAME());
                columns.add(0, new String[] {unescapePathName(parts[0]), isNull ? null : unescapePathName(parts[1])});
            }
        }
        return columns;
    }

    private static boolean visible(Path path) {
        String name = path.getName();
        return !name.startsWith(".") && (!name.startsWith("_") || name.contains("="));
    }
}
