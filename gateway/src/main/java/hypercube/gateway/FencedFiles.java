package hypercube.gateway;

import hypercube.store.version.WriterFence;
import java.io.IOException;
import java.net.URI;
import java.util.Optional;
import org.apache.commons.io.function.IOBiConsumer;
import org.apache.commons.io.function.IOConsumer;
import org.apache.hadoop.fs.Path;

/**
 * Keeps a gateway that has been replaced from changing users, nights and other small files behind its successor's back,
 * however long it was frozen between two steps. A file on another file system cannot be renamed through the fence, so its
 * change only looks for a successor first.
 */
public final class FencedFiles {
    private static volatile Optional<WriterFence> fence = Optional.empty();

    private FencedFiles() {}

    /** For all later changes of this process. */
    public static void guardBy(Optional<WriterFence> claimed) {
        fence = claimed;
    }

    public static void delete(Path file) throws IOException {
        pass(file, passage -> {
            if (passage.isEmpty()) {
                GatewayFiles.delete(file, false);
            } else if (GatewayFiles.exists(file)) {
                GatewayFiles.rename(file, passage.get());
            }
        });
    }

    /** @param lastStep moves the draft, from wherever it then is, to the file, and must make no folder */
    static void moveIn(Path draft, Path file, IOBiConsumer<Path, Path> lastStep) throws IOException {
        pass(file, passage -> {
            if (passage.isPresent()) {
                GatewayFiles.rename(draft, passage.get());
            }
            lastStep.accept(passage.orElse(draft), file);
        });
    }

    /** For a change that is no rename. */
    public static void requireNoSuccessor() throws IOException {
        Optional<WriterFence> own = fence;
        if (own.isPresent()) {
            own.get().requireNoSuccessor();
        }
    }

    private static void pass(Path file, IOConsumer<Optional<Path>> change) throws IOException {
        Optional<WriterFence> own = fence;
        if (own.isPresent() && systemOf(file).equals(systemOf(own.get().root()))) {
            own.get().pass(folder -> change.accept(folder.map(passage -> new Path(passage, "file"))));
        } else {
            requireNoSuccessor();
            change.accept(Optional.empty());
        }
    }

    private static URI systemOf(Path path) throws IOException {
        return GatewayFiles.of(path).getUri();
    }
}
