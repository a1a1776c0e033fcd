package hypercube.core.layout;

import java.io.Closeable;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Owns the memory and the files of one member's part of a layout. Shards stay on the heap for as long as the host grants
 * it. The others go to scratch files that are mapped into memory, where the system keeps what is read most.
 *
 * <p>Whoever reads or builds a shard does so within {@link #using}, and nothing is freed until the last such use has
 * ended. Files are then cut to nothing and deleted, which returns their disk and memory at once. They are never unmapped
 * by force, so not even a reader that broke this rule could reach memory that is something else's.
 *
 * <p>Each shard of each copy has a <i>part</i>, a storage of its own which several generations and layouts may share. It is
 * freed with the last of them.
 */
public final class LayoutStorage implements AutoCloseable {
    /** A mapping cannot be much longer. */
    private static final long FILE_BYTES = 1 << 30;

    /** What the storage needs from the engine that it runs in. Any thread may call it. */
    public interface Host {
        /** Grants so many bytes of the heap, or refuses them. It never waits. */
        boolean tryReserve(long bytes);

        void release(long bytes);

        /** A new name in a folder that is emptied if the process dies. */
        Path scratchFile();
    }

    private final Host host;
    private final AtomicLong heapBytes = new AtomicLong();

    /** Each with what must be done before it is deleted. */
    private final Map<Path, Closeable> files = new ConcurrentHashMap<>();

    /** The owner counts as one until it closes the storage. */
    private final AtomicInteger users = new AtomicInteger(1);

    private final Set<LayoutStorage> parts = ConcurrentHashMap.newKeySet();

    /** The storages of which this is a part. Each counts as a user. */
    private final Set<LayoutStorage> sharers = ConcurrentHashMap.newKeySet();

    private volatile long checksum;
    private volatile boolean hasHadPartInFiles;
    private final AtomicBoolean isClosed = new AtomicBoolean();
    private final CompletableFuture<UncheckedIOException> damage = new CompletableFuture<>();

    public LayoutStorage(Host host) {
        this.host = host;
    }

    /** @throws CancellationException if it has been closed, in which case the work is not begun */
    public <T> T using(Supplier<T> work) {
        if (isClosed.get() || users.getAndUpdate(count -> count == 0 ? 0 : count + 1) == 0) {
            throw new CancellationException("The layout has been closed");
        }
        try {
            return work.get();
        } finally {
            leave();
        }
    }

    /** As {@link #using}, for work with no result. */
    public void use(Runnable work) {
        using(() -> {
            work.run();
            return null;
        });
    }

    public long heapBytes() {
        return heapBytes.get()
                + parts.stream().mapToLong(LayoutStorage::heapBytes).sum();
    }

    /** How many bytes of a layout fit in files of this size, beside their checksums. */
    public static long heldByFiles(long fileBytes) {
        return fileBytes / (Long.BYTES + MappedWords.checksumBytes(Long.BYTES)) * Long.BYTES;
    }

    /** The size of the files that hold so many bytes of a layout. */
    public static long filesFor(long layoutBytes) {
        return (layoutBytes + Long.BYTES - 1) / Long.BYTES * (Long.BYTES + MappedWords.checksumBytes(Long.BYTES));
    }

    /** It may still hold once they are gone. It is asked for every shard that is read, so it looks at no part. */
    public boolean hasFiles() {
        return !files.isEmpty() || hasHadPartInFiles;
    }

    /** Completes when a file is first found damaged, before the read that found it throws. */
    public CompletionStage<UncheckedIOException> damage() {
        return damage;
    }

    /** It does not wait for the uses that are under way. The last of them frees everything. */
    @Override
    public void close() {
        if (isClosed.compareAndSet(false, true)) {
            leave();
        }
    }

    /** It can be read and filled within any use of this storage. */
    LayoutStorage newPart() {
        var part = new LayoutStorage(host);
        share(part);
        part.leave();
        return part;
    }

    /** Makes another storage's part one of this one's too. The caller must be using that other storage. */
    void share(LayoutStorage part) {
        use(() -> {
            part.users.incrementAndGet();
            part.sharers.add(this);
            parts.add(part);
        });
        if (part.hasFiles()) {
            hasHadPartInFiles = true;
        }
        if (part.damage.isDone()) {
            damage.complete(part.damage.join());
        }
    }

    /** Gives a part up before the end. The caller must be using this storage, and nobody may read the part through it. */
    void unshare(LayoutStorage part) {
        if (parts.remove(part)) {
            part.sharers.remove(this);
            part.leave();
        }
    }

    /** That of the shard which this part has kept. */
    long checksum() {
        return checksum;
    }

    /** For a new part. */
    KeyedShard keep(KeyedShard shard) {
        checksum = shard.checksum();
        keep(shard.arrays());
        return shard;
    }

    /** Finds a place for a new shard's arrays. */
    void keep(List<StoredBytes> arrays) {
        if (tryReserve(arrays.stream().mapToLong(StoredBytes::length).sum())) {
            return;
        }
        List<StoredBytes> together = new ArrayList<>();
        long bytes = 0;
        for (StoredBytes array : arrays) {
            if (bytes > 0 && bytes + array.length() > FILE_BYTES) {
                moveToFile(together);
                together.clear();
                bytes = 0;
            }
            together.add(array);
            bytes += array.length();
        }
        moveToFile(together);
    }

    boolean tryReserve(long bytes) {
        boolean isGranted = host.tryReserve(bytes);
        heapBytes.addAndGet(isGranted ? bytes : 0);
        return isGranted;
    }

    void release(long bytes) {
        heapBytes.addAndGet(-bytes);
        host.release(bytes);
    }

    /** The name of a file that will be deleted with the storage at the latest, after {@code closing} has run. */
    Path newFile(Closeable closing) {
        Path path = host.scratchFile();
        files.put(path, closing);
        return path;
    }

    void delete(Path path) {
        try {
            files.remove(path).close();
        } catch (IOException resisted) {
            // Its space then returns when the collector finds that nothing refers to it.
        }
        path.toFile().delete();
    }

    /** Reports that a file does not hold what was written to it, and gives the exception to throw. */
    UncheckedIOException damaged(Path path) {
        var failure = failure(path, new IOException("%s is damaged, and fails its checksum".formatted(path)));
        damage.complete(failure);
        sharers.forEach(sharer -> sharer.damage.complete(failure));
        return failure;
    }

    static UncheckedIOException failure(Path path, IOException cause) {
        return new UncheckedIOException(
                "Cannot use %s for the part of a layout that memory cannot hold: %s"
                        .formatted(path, cause.getMessage()),
                cause);
    }

    /** It writes and then maps, since a full disk would turn a write through a mapping into a signal. */
    private void moveToFile(List<StoredBytes> arrays) {
        sharers.forEach(sharer -> sharer.hasHadPartInFiles = true);
        Path path = host.scratchFile();
        // Opening it for writing cuts it to nothing.
        files.put(path, () -> new FileOutputStream(path.toFile()).close());
        ByteBuffer words;
        ByteBuffer checksums;
        try (var out = new FileOutputStream(path.toFile());
                var in = FileChannel.open(path)) {
            for (StoredBytes array : arrays) {
                MappedWords.writeWords(array.onHeap(), out);
            }
            words = in.map(FileChannel.MapMode.READ_ONLY, 0, in.size());
            for (StoredBytes array : arrays) {
                MappedWords.writeChecksums(array.onHeap(), out);
            }
            checksums = in.map(FileChannel.MapMode.READ_ONLY, words.capacity(), in.size() - words.capacity());
        } catch (IOException cause) {
            throw failure(path, cause);
        }
        for (StoredBytes array : arrays) {
            array.moveTo(new MappedWords(
                    take(words, MappedWords.wordBytes(array.length())),
                    take(checksums, MappedWords.checksumBytes(array.length())),
                    () -> damaged(path)));
        }
    }

    private static ByteBuffer take(ByteBuffer from, int bytes) {
        int start = from.position();
        return from.position(start + bytes).slice(start, bytes);
    }

    private void leave() {
        if (users.decrementAndGet() == 0) {
            List.copyOf(files.keySet()).forEach(this::delete);
            release(heapBytes.get());
            parts.forEach(this::unshare);
        }
    }
}
