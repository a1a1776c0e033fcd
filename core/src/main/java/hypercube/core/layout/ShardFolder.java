package hypercube.core.layout;

import hypercube.core.exchange.PriorityThreadPool;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The shards that a machine keeps in files for its later executors. It is a cache: anybody may delete from it at any time, and
 * several processes may share it.
 *
 * <p>A table's <i>name</i> here is 32 hexadecimal digits, which must stand for all that its shards' bytes depend on. Its files are
 * {@code NAME.7of48.1} for the second copy's shard 7, and perhaps {@code NAME.description}. Each is a {@link SealedFile}, and
 * one that cannot be read is deleted.
 */
public final class ShardFolder {
    private static final String DESCRIPTION = "description";

    /** An operator may name a folder that has other files too. */
    private static final Pattern OWN_FILE =
            Pattern.compile("([0-9a-f]{32})\\.(?:(\\d{1,6})of\\d+\\.(\\d)|description)(?:\\.[0-9a-f-]{36}\\.draft)?");

    /** Queries need the disk more. */
    private static final int FREE_BYTES_PER_SAVED_BYTE = 4;

    private static final Duration LONGEST_READ = Duration.ofSeconds(20);

    private final Path root;
    private final Duration longestRead;

    /** The reads that were given up and have not ended. While there is one, the disk is not asked again. */
    private final Set<CompletableFuture<?>> hanging = ConcurrentHashMap.newKeySet();

    /** @param shards those of which the first copy is there, which is written last */
    public record Holding(BitSet shards, boolean isDescribed) implements Serializable {}

    public ShardFolder(Path root) {
        this(root, LONGEST_READ);
    }

    ShardFolder(Path root, Duration longestRead) {
        this.root = root;
        this.longestRead = longestRead;
    }

    /** By name. */
    public Map<String, Holding> holdings() {
        Map<String, Holding> found = new HashMap<>();
        for (Matcher file : ownFiles()) {
            Holding holding = found.computeIfAbsent(
                    file.group(1), name -> new Holding(new BitSet(), Files.exists(descriptionOf(name))));
            if ("0".equals(file.group(3)) && !file.group().endsWith(SealedFile.DRAFT)) {
                holding.shards.set(Integer.parseInt(file.group(2)));
            }
        }
        return found;
    }

    public Optional<byte[]> description(String name) {
        return read(descriptionOf(name), InputStream::readAllBytes);
    }

    public void describe(String name, byte[] description) throws IOException {
        writeIfAbsent(descriptionOf(name), out -> out.write(description));
    }

    /** Deletes all but the files of these tables. */
    public void keepOnly(Set<String> names) {
        ownFiles().stream()
                .filter(file -> !names.contains(file.group(1)))
                .forEach(file -> root.resolve(file.group()).toFile().delete());
    }

    /** Deletes all but the files of these tables, and of those the shards that the layout's member does not hold. */
    public void keepOnly(Set<String> names, LocalLayout layout) {
        for (Matcher file : ownFiles()) {
            int shard = file.group(2) == null ? -1 : Integer.parseInt(file.group(2));
            boolean isWanted = names.contains(file.group(1))
                    && (shard < 0 || shard < layout.spec().shards() && layout.holds(shard))
                    && !file.group().endsWith(SealedFile.DRAFT);
            if (!isWanted) {
                root.resolve(file.group()).toFile().delete();
            }
        }
    }

    /**
     * Writes those of the member's shards of a table that are not there yet.
     *
     * @throws java.util.concurrent.CancellationException if the layout is closed meanwhile
     */
    public void save(String name, LocalLayout layout, int table) throws IOException {
        int copies = layout.spec().tables().get(table).copies();
        Map<Path, KeyedShard> lacking = new LinkedHashMap<>();
        for (int place = 0; place < layout.places(); place++) {
            for (int copy = copies - 1; copy >= 0; copy--) {
                lacking.put(fileOf(name, layout.spec(), layout.shardAt(place), copy), layout.shard(table, copy, place));
            }
        }
        lacking.keySet().removeIf(Files::exists);
        long bytes = lacking.values().stream().mapToLong(KeyedShard::bytes).sum();
        if (bytes > Files.getFileStore(created()).getUsableSpace() / FREE_BYTES_PER_SAVED_BYTE) {
            throw new IOException("%,d bytes would take too much of what is free in %s".formatted(bytes, root));
        }
        try {
            lacking.forEach((path, shard) -> layout.reading(() -> {
                try {
                    writeIfAbsent(path, out -> ShardShipment.write(shard, out));
                    return null;
                } catch (IOException failure) {
                    throw new UncheckedIOException(failure);
                }
            }));
        } catch (UncheckedIOException failure) {
            throw failure.getCause();
        }
    }

    /**
     * Reads a member's shards of a table into its storage. A shard of which any copy cannot be read is left out.
     *
     * @param shards the member's, by place
     */
    public CompletableFuture<CarriedTable> attach(
            String name, LayoutSpec spec, int table, int[] shards, LayoutStorage storage, PriorityThreadPool pool) {
        int copies = spec.tables().get(table).copies();
        var attached =
                new CarriedTable(new KeyedShard[copies][shards.length], new LayoutStorage[copies][shards.length]);
        return pool.newAccount()
                .forEach(
                        shards.length,
                        place -> storage.use(() -> {
                            List<KeyedShard> found = IntStream.range(0, copies)
                                    .mapToObj(
                                            copy -> read(fileOf(name, spec, shards[place], copy), ShardShipment::read))
                                    .flatMap(Optional::stream)
                                    .toList();
                            for (int copy = 0; found.size() == copies && copy < copies; copy++) {
                                attached.parts[copy][place] = storage.newPart();
                                attached.shards[copy][place] = attached.parts[copy][place].keep(found.get(copy));
                            }
                        }))
                .thenApply(done -> attached);
    }

    private interface Reader<T> {
        T readFrom(InputStream in) throws IOException;
    }

    /** A disk that hangs holds a thread for good, so that is none of the caller's. The file then counts as missing. */
    private <T> Optional<T> read(Path path, Reader<T> reader) {
        if (!hanging.isEmpty()) {
            return Optional.empty();
        }
        var reading = CompletableFuture.supplyAsync(() -> readOrDelete(path, reader), work -> {
            var thread = new Thread(work, "hypercube-saved-shard");
            thread.setDaemon(true);
            thread.start();
        });
        Optional<T> found = reading.copy()
                .completeOnTimeout(Optional.empty(), longestRead.toMillis(), TimeUnit.MILLISECONDS)
                .join();
        if (!reading.isDone()) {
            hanging.add(reading);
            reading.whenComplete((late, failure) -> hanging.remove(reading));
        }
        return found;
    }

    private static <T> Optional<T> readOrDelete(Path path, Reader<T> reader) {
        try (InputStream in = SealedFile.open(path)) {
            return Optional.of(reader.readFrom(in));
        } catch (IOException unusable) {
            path.toFile().delete();
            return Optional.empty();
        }
    }

    private void writeIfAbsent(Path path, SealedFile.Contents contents) throws IOException {
        if (!Files.exists(path)) {
            created();
            SealedFile.write(path, contents);
        }
    }

    /** Its files hold rows, so it is its owner's alone. */
    private Path created() throws IOException {
        return Files.isDirectory(root)
                ? root
                : Files.createDirectories(
                        root, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    }

    private List<Matcher> ownFiles() {
        return Stream.ofNullable(root.toFile().listFiles())
                .flatMap(Stream::of)
                .map(File::getName)
                .map(OWN_FILE::matcher)
                .filter(Matcher::matches)
                .toList();
    }

    private Path fileOf(String name, LayoutSpec spec, int shard, int copy) {
        return root.resolve(name + "." + shard + "of" + spec.shards() + "." + copy);
    }

    private Path descriptionOf(String name) {
        return root.resolve(name + "." + DESCRIPTION);
    }
}
