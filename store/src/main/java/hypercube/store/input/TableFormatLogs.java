package hypercube.store.input;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.store.disk.ParallelIo;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.security.AccessControlException;
import org.apache.parquet.hadoop.metadata.FileMetaData;

/**
 * Refuses the files of a table whose log says which of them, and which of their rows, still count. Beside those lie files
 * that were deleted, rewritten or never committed. It looks in every folder above each file, so it does not matter whether
 * the load's path names the table, a folder above or inside it, a wildcard or a link.
 */
final class TableFormatLogs {
    /** Each keeps its log in a folder of this name inside the table's. */
    private enum Format {
        DELTA("_delta_log", "a Delta Lake table"),
        HUDI(".hoodie", "a Hudi table"),
        ICEBERG("metadata", "an Iceberg table"),
        STREAM("_spark_metadata", "the output of a Spark stream");

        final String folder;
        final String description;

        Format(String folder, String description) {
            this.folder = folder;
            this.description = description;
        }
    }

    private static final Predicate<String> IS_ICEBERG_METADATA =
            name -> name.endsWith(".metadata.json") || name.endsWith(".metadata.json.gz");

    private static final Pattern UUID_IN_NAME = Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

    /** Spark's plain writer, and those of Protobuf and Thrift, can number columns too. */
    private static final List<String> NOTES_OF_OTHER_WRITERS =
            List.of("org.apache.spark.version", "parquet.proto.class", "parquet.proto.descriptor", "thrift.class");

    private TableFormatLogs() {}

    static void requireNoneAbove(FileListing listing) throws IOException {
        Map<Path, Path> fileByFolder = new TreeMap<>();
        for (FileStatus file : listing.files()) {
            addFoldersAbove(file.getPath(), fileByFolder);
            if (FileListing.isLocal(listing.system())) {
                addFoldersAbove(LocalFolderReader.targetOf(file), fileByFolder);
            }
        }
        ParallelIo.forEach(List.copyOf(fileByFolder.keySet()), listing.readsAtOnce(), folder -> {
            for (Format format : Format.values()) {
                if (hasLog(listing, folder, format)) {
                    throw refusal("%s lies in %s, and only its log %s"
                            .formatted(fileByFolder.get(folder), format.description, new Path(folder, format.folder)));
                }
            }
        });
    }

    /**
     * Iceberg may keep a table's files apart from its log, but its Java writer notes the schema in each. pyarrow copies that
     * note into a file that is written from those rows, which belongs to no table.
     */
    static void requireNoSignIn(Path file, FileMetaData footer) {
        boolean hasNote = footer.getKeyValueMetaData().containsKey("iceberg.schema")
                && String.valueOf(footer.getCreatedBy()).startsWith("parquet-mr");
        if (hasNote) {
            throw refusal("%s is a file of %s, and only its log".formatted(file, Format.ICEBERG.description));
        } else if (isNumberedAndNamedAsInIceberg(file, footer)) {
            throw refusal(
                    "%s has ids on its columns and a UUID in its name, like a file of %s. If it belongs to no table, give it a name without a UUID. If it does, only the table's log"
                            .formatted(file, Format.ICEBERG.description));
        }
    }

    /** Every writer of Iceberg's must number the columns, and never use a name twice. */
    private static boolean isNumberedAndNamedAsInIceberg(Path file, FileMetaData footer) {
        return footer.getSchema().getFields().stream().allMatch(column -> column.getId() != null)
                && UUID_IN_NAME.matcher(file.getName()).find()
                && NOTES_OF_OTHER_WRITERS.stream().noneMatch(footer.getKeyValueMetaData()::containsKey);
    }

    private static void addFoldersAbove(Path file, Map<Path, Path> fileByFolder) {
        Path folder = file.getParent();
        while (folder != null && fileByFolder.putIfAbsent(folder, file) == null) {
            folder = folder.getParent();
        }
    }

    private static boolean hasLog(FileListing listing, Path folder, Format format) throws IOException {
        FileSystem system = listing.system();
        Path log = new Path(folder, format.folder);
        try {
            // Iceberg's folder has an everyday name, so only its contents tell.
            return system.getFileStatus(log).isDirectory()
                    && (format != Format.ICEBERG
                            || !FileListing.entries(system, log, IS_ICEBERG_METADATA)
                                    .isEmpty());
        } catch (FileNotFoundException none) {
            return false;
        } catch (AccessDeniedException | AccessControlException closed) {
            // A user who may read only one prefix of a bucket is denied even the news that nothing lies above it.
            if (folder.depth() < listing.base().depth()) {
                return false;
            }
            throw closed;
        }
    }

    private static CodedException refusal(String theLog) {
        return new CodedException(
                ErrorCode.UNSUPPORTED_INPUT,
                theLog
                        + " says which files and rows still count. Read the table with its own reader, and save that with"
                        + " CREATE TABLE ... AS SELECT or write it to a plain folder; see docs/reference/inputs.md.");
    }
}
