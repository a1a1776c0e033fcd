package hypercube.cluster.config;

import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HexFormat;

/**
 * Where a worker's executors write shuffles, spills and layouts. Those can take several times the size of the machine's
 * tables, so unless the cluster's file says where, they leave a small data disk to HDFS if there is a much larger one.
 */
public final class ShuffleFolder {
    private static final Path ELSEWHERE = Path.of("/var/tmp");
    private static final long SMALL_DISK_BYTES = 64L << 30;

    private ShuffleFolder() {}

    /** It goes by the disks' sizes and not by what is free, so it is the same at every start. */
    public static Path of(NodeContext context) {
        var folders = context.folders();
        try {
            if (context.spec().scratch().isEmpty()) {
                FileStore other = Files.getFileStore(ELSEWHERE);
                long dataBytes = Files.getFileStore(folders.root()).getTotalSpace();
                if (isBetter(other.type(), other.getTotalSpace(), dataBytes)) {
                    return ownFolder(ELSEWHERE, folders.root()).resolve("shuffle");
                }
            }
        } catch (IOException unusable) {
            System.err.println("scratch files stay on the data disk: " + unusable);
        }
        return folders.shuffle();
    }

    static boolean isBetter(String fileSystem, long bytes, long dataBytes) {
        return dataBytes < SMALL_DISK_BYTES && bytes >= 2 * dataBytes && !fileSystem.equals("tmpfs");
    }

    /** Anybody may write in the parent, so a link or another user's folder of that name is refused. */
    static Path ownFolder(Path parent, Path machine) throws IOException {
        Path folder = parent.resolve(
                "hypercube-" + HexFormat.of().toHexDigits(machine.toString().hashCode()));
        var ownerOnly = PosixFilePermissions.fromString("rwx------");
        if (!Files.exists(folder, LinkOption.NOFOLLOW_LINKS)) {
            return Files.createDirectory(folder, PosixFilePermissions.asFileAttribute(ownerOnly));
        }
        var user = parent.getFileSystem()
                .getUserPrincipalLookupService()
                .lookupPrincipalByName(System.getProperty("user.name"));
        if (!Files.isDirectory(folder, LinkOption.NOFOLLOW_LINKS)
                || !Files.getOwner(folder, LinkOption.NOFOLLOW_LINKS).equals(user)) {
            throw new IOException(folder + " is not a folder of this user");
        }
        return Files.setPosixFilePermissions(folder, ownerOnly);
    }
}
