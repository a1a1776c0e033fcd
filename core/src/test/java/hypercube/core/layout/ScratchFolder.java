package hypercube.core.layout;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** A host for layouts that grants them so much of the heap, and has a folder of its own for the rest. */
public final class ScratchFolder implements LayoutStorage.Host {
    private final AtomicLong spareBytes;
    private final AtomicLong leastSpareBytes;
    private final AtomicLong names = new AtomicLong();
    private final Path folder;

    public ScratchFolder(long heapBytes) {
        spareBytes = new AtomicLong(heapBytes);
        leastSpareBytes = new AtomicLong(heapBytes);
        try {
            folder = Files.createTempDirectory(Path.of("target"), "layout");
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        folder.toFile().deleteOnExit();
    }

    @Override
    public boolean tryReserve(long bytes) {
        long before = spareBytes.getAndUpdate(spare -> spare >= bytes ? spare - bytes : spare);
        leastSpareBytes.accumulateAndGet(before >= bytes ? before - bytes : before, Math::min);
        return before >= bytes;
    }

    @Override
    public void release(long bytes) {
        spareBytes.addAndGet(bytes);
    }

    @Override
    public Path scratchFile() {
        return folder.resolve("file-" + names.incrementAndGet());
    }

    public long spareBytes() {
        return spareBytes.get();
    }

    public long leastSpareBytes() {
        return leastSpareBytes.get();
    }

    public List<File> files() {
        return List.of(folder.toFile().listFiles());
    }
}
