package hypercube.store.version;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.store.disk.StoreDisk;
import java.io.IOException;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.io.function.IOConsumer;
import org.apache.hadoop.fs.Path;

/**
 * Keeps a gateway from publishing once another of its group has taken over. A process that has claimed no epoch, such as
 * an embedded engine, is never fenced.
 *
 * <p>A successor leaves {@code epochs/GROUP.EPOCH}, and then deletes each draft that holds a manifest of a lower epoch. A
 * transaction writes its manifest, and then looks for a higher epoch. So of the two at least one sees the other, and a
 * predecessor's version is published before the claim returns, or never.
 */
public final class WriterFence {
    public static final String EPOCHS = "epochs";

    private static final Pattern MARKED = Pattern.compile("(?:.*\\.)?([\\w-]+)\\.([0-9]{1,18})");

    private record Claim(String group, long epoch) {
        String mark() {
            return group + "." + epoch;
        }

        boolean outranks(StoreDisk.Entry entry) {
            return epochIn(entry, group).orElse(epoch) < epoch;
        }
    }

    private final StoreDisk disk;
    private volatile Optional<Claim> claim = Optional.empty();

    public WriterFence(StoreDisk disk) {
        this.disk = disk;
    }

    /** That of the store. */
    public Path root() {
        return disk.root();
    }

    /** The highest epoch that the group has claimed, or 0. */
    public long highestEpoch(String group) throws IOException {
        return disk.list(EPOCHS).stream()
                .flatMapToLong(entry -> epochIn(entry, group).stream())
                .max()
                .orElse(0);
    }

    /**
     * Ends the publishing of the group's lower epochs. It may be repeated.
     *
     * @param group letters, digits and hyphens that name the gateways which succeed each other
     */
    public void claim(String group, long epoch) throws IOException {
        var own = new Claim(group, epoch);
        claim = Optional.of(own);
        disk.makeFolder(EPOCHS);
        disk.touch(EPOCHS + "/" + own.mark());
        disk.sync(EPOCHS);
        for (String id : LoadTransaction.open(disk)) {
            if (disk.list(LoadTransaction.draftOf(id)).stream().anyMatch(own::outranks)) {
                disk.delete(LoadTransaction.draftOf(id));
            }
        }
        for (StoreDisk.Entry entry : disk.list(EPOCHS)) {
            if (own.outranks(entry)) {
                disk.delete(EPOCHS + "/" + entry.name());
            }
        }
    }

    /**
     * For a change that is no version. It gets a new folder, and must take effect by a rename into or out of that. A
     * successor deletes the folder as it does a draft, and a rename makes none. Without a claim it gets no folder.
     */
    public void pass(IOConsumer<Optional<Path>> change) throws IOException {
        Optional<String> folder = claim.map(own -> EPOCHS + "/" + UUID.randomUUID() + "." + own.mark());
        if (folder.isEmpty()) {
            change.accept(Optional.empty());
            return;
        }
        disk.makeFolder(folder.get());
        try {
            requireNoSuccessor();
            change.accept(folder.map(disk::path));
        } finally {
            try {
                disk.delete(folder.get());
            } catch (IOException leftToTheSuccessor) {
                // The change's own outcome is what its caller must hear.
            }
        }
    }

    /** The name of a version's manifest in its draft, which tells a successor whose it is. */
    String draftNameOf(long version) {
        return version + claim.map(own -> "." + own.mark()).orElse("");
    }

    /** Throws GATEWAY_UNAVAILABLE if a higher epoch than this process's has been claimed. */
    public void requireNoSuccessor() throws IOException {
        Optional<Claim> own = claim;
        if (own.isPresent() && highestEpoch(own.get().group()) > own.get().epoch()) {
            throw new CodedException(
                    ErrorCode.GATEWAY_UNAVAILABLE,
                    "Another gateway has taken over, so this one has saved nothing. Start a new session.");
        }
    }

    private static OptionalLong epochIn(StoreDisk.Entry entry, String group) {
        Matcher name = MARKED.matcher(entry.name());
        return name.matches() && name.group(1).equals(group)
                ? OptionalLong.of(Long.parseLong(name.group(2)))
                : OptionalLong.empty();
    }
}
