package hypercube.gateway.night;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.GatewayFiles;
import hypercube.gateway.result.ResultPublisher;
import hypercube.store.disk.VerifiedRename;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.NoSuchFileException;
import java.util.Set;
import java.util.UUID;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Options.Rename;
import org.apache.hadoop.fs.Path;

/**
 * Gives a folder one owner at a time, with nothing but atomic renames.
 *
 * <p>The folder {@code .owner} holds one token, a folder named after its epoch. To become the owner is to rename the token
 * to the next epoch, which only one claimant can do. The owner moves each file into place <em>through</em> the token. An
 * earlier owner knows only the token's old name, which never returns, so its renames fail however long it was frozen
 * between two steps.
 */
final class EpochFence {
    static final String FOLDER = ".owner";

    private static final String PREFIX = "epoch-";
    private static final int MOST_TRIES = 10;

    private final Path token;

    private EpochFence(Path token) {
        this.token = token;
    }

    /** An object store has no atomic rename. */
    static boolean worksIn(Path folder) {
        return Set.of("hdfs", "file").contains(folder.toUri().getScheme());
    }

    static EpochFence claim(Path folder) throws IOException {
        var owner = new Path(folder, FOLDER);
        if (!GatewayFiles.exists(owner)) {
            createFirstToken(owner);
        }
        for (int tries = 0; tries < MOST_TRIES; tries++) {
            for (FileStatus held :
                    GatewayFiles.list(owner, path -> path.getName().matches(PREFIX + "\\d{1,18}-.*"))) {
                var next =
                        tokenIn(owner, Long.parseLong(held.getPath().getName().split("-")[1]) + 1);
                try {
                    GatewayFiles.rename(held.getPath(), next);
                } catch (FileNotFoundException | NoSuchFileException anotherWasFaster) {
                    continue;
                }
                for (FileStatus abandoned : GatewayFiles.list(next)) {
                    GatewayFiles.delete(abandoned.getPath(), true);
                }
                return new EpochFence(next);
            }
        }
        throw new CodedException(
                ErrorCode.LIMIT_REACHED,
                "%s cannot be claimed. Try later, or if no night is running there, remove %s."
                        .formatted(folder, owner));
    }

    /** Renames a file or a folder, unless the target exists or the fence has another owner. */
    void publish(Path source, Path target) throws IOException {
        moveThroughToken(source, target, GatewayFiles::rename);
    }

    /** Readers see the old text or the new one, whole. It fails if the fence has another owner. */
    void replace(Path file, String text) throws IOException {
        var draft = new Path(file.getParent(), "." + UUID.randomUUID());
        try {
            GatewayFiles.write(draft, text.getBytes(StandardCharsets.UTF_8));
            moveThroughToken(
                    draft,
                    file,
                    (passing, target) ->
                            VerifiedRename.rename(GatewayFiles.of(file), passing, target, Rename.OVERWRITE));
        } catch (IOException | RuntimeException failed) {
            GatewayFiles.delete(draft, false);
            throw failed;
        }
        GatewayFiles.syncFolders(file.getParent());
    }

    /** A rename makes no missing folder, so neither step can bring an old token back. */
    private void moveThroughToken(Path source, Path target, ResultPublisher.LastRename lastStep) throws IOException {
        var passing = new Path(token, UUID.randomUUID().toString());
        try {
            GatewayFiles.rename(source, passing);
            lastStep.rename(passing, target);
        } catch (IOException failed) {
            if (!GatewayFiles.exists(token)) {
                throw new CodedException(
                        ErrorCode.GATEWAY_UNAVAILABLE,
                        "Another gateway has taken the night in %s over."
                                .formatted(token.getParent().getParent()),
                        failed);
            }
            GatewayFiles.delete(passing, true);
            throw failed;
        }
    }

    /** The folder appears with its token in it, so there is never a second. */
    private static void createFirstToken(Path owner) throws IOException {
        var draft = new Path(owner.getParent(), FOLDER + "-" + UUID.randomUUID());
        GatewayFiles.of(owner).mkdirs(tokenIn(draft, 0));
        try {
            GatewayFiles.rename(draft, owner);
        } catch (IOException failed) {
            GatewayFiles.delete(draft, true);
            if (!GatewayFiles.exists(owner)) {
                throw failed;
            }
        }
    }

    /** The random part keeps a name unique even if somebody removes the folder and begins again. */
    private static Path tokenIn(Path owner, long epoch) {
        return new Path(owner, PREFIX + epoch + "-" + UUID.randomUUID());
    }
}
