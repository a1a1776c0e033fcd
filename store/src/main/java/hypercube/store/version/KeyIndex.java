package hypercube.store.version;

import com.google.common.hash.Hashing;
import hypercube.store.disk.StoreDisk;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import org.apache.commons.io.function.IOFunction;
import org.apache.commons.lang3.ArrayUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the version that has a key, without reading every manifest. It knows a hash of each version's key, and saves them by
 * the thousand as {@code keys/N}. Those files are a cache: one that is lost, damaged or another history's is made again.
 */
final class KeyIndex {
    private static final int VERSIONS_IN_A_FILE = 1000;
    private static final long UNKNOWN = 0;
    private static final long NO_KEY = 2;
    private static final Logger LOG = LoggerFactory.getLogger(KeyIndex.class);

    /**
     * No two histories share a load, so that of the last version vouches for all before it.
     *
     * @param loadBefore that of the version before the first, which vouches for the previous file; null if it is not known
     */
    private record Fields(String loadBefore, String lastLoad, long[] hashes) {}

    /** What earlier builds saved. It spares reading a thousand manifests, and is then replaced. */
    private record UnlinkedFields(String lastLoad, long[] hashes) {}

    private record Block(long first, AtomicLongArray hashes, AtomicBoolean isSaved, Optional<String> loadBefore) {
        long last() {
            return first + VERSIONS_IN_A_FILE - 1;
        }

        String file() {
            return VersionHistory.KEYS + "/" + last();
        }
    }

    private final StoreDisk disk;
    private final IOFunction<Long, Optional<VersionManifest>> manifests;
    private final Map<Long, Block> blocks = new ConcurrentHashMap<>();
    private volatile long beforeRecentKeys;

    /** @param manifests gives nothing for a version that has been given up */
    KeyIndex(StoreDisk disk, IOFunction<Long, Optional<VersionManifest>> manifests) {
        this.disk = disk;
        this.manifests = manifests;
    }

    void recentKeysComeAfter(long version) {
        beforeRecentKeys = version;
    }

    Optional<Long> find(String key, boolean isRecent, long latest) throws IOException {
        long excluded = isRecent ? beforeRecentKeys : 0;
        long wanted = hashOf(key);
        for (long number = latest; number > excluded; ) {
            Block block = blockOf(number);
            for (; number >= block.first && number > excluded; number--) {
                int place = (int) (number - block.first);
                if (block.hashes.get(place) == UNKNOWN || block.hashes.get(place) == wanted) {
                    Optional<VersionManifest> version = manifests.apply(number);
                    Optional<String> found = version.map(VersionManifest::key);
                    if (version.isPresent()) {
                        block.hashes.set(place, found.map(KeyIndex::hashOf).orElse(NO_KEY));
                    }
                    if (found.equals(Optional.of(key))) {
                        return Optional.of(number);
                    }
                }
            }
            saveIfWhole(block);
        }
        return Optional.empty();
    }

    private Block blockOf(long number) throws IOException {
        long first = number - (number - 1) % VERSIONS_IN_A_FILE;
        Block block = blocks.get(first);
        if (block == null) {
            var unknown =
                    new Block(first, new AtomicLongArray(VERSIONS_IN_A_FILE), new AtomicBoolean(), Optional.empty());
            block = number == unknown.last() ? saved(unknown).orElse(unknown) : unknown;
            blocks.put(first, block);
        }
        return block;
    }

    private Optional<Block> saved(Block block) throws IOException {
        Optional<String> linked =
                Optional.ofNullable(blocks.get(block.last() + 1)).flatMap(Block::loadBefore);
        Optional<String> lastLoad = linked.isPresent() ? linked : loadOf(block.last());
        try {
            byte[] file = disk.read(block.file());
            Optional<Fields> current = SealedJson.FIRST.read(file, Fields.class);
            return current.or(() -> SealedJson.FIRST
                            .read(file, UnlinkedFields.class)
                            .map(old -> new Fields(null, old.lastLoad, old.hashes)))
                    .filter(fields -> lastLoad.isPresent() && lastLoad.get().equals(fields.lastLoad))
                    .map(fields -> new Block(
                            block.first,
                            new AtomicLongArray(fields.hashes),
                            new AtomicBoolean(current.isPresent()),
                            Optional.ofNullable(fields.loadBefore)));
        } catch (IOException unusable) {
            return Optional.empty();
        }
    }

    private Optional<String> loadOf(long number) throws IOException {
        return number == 0 ? Optional.empty() : manifests.apply(number).map(VersionManifest::load);
    }

    private void saveIfWhole(Block block) {
        if (block.isSaved.get()) {
            return;
        }
        long[] hashes = IntStream.range(0, VERSIONS_IN_A_FILE)
                .mapToLong(block.hashes::get)
                .toArray();
        if (!ArrayUtils.contains(hashes, UNKNOWN) && !block.isSaved.getAndSet(true)) {
            try {
                var fields = new Fields(
                        loadOf(block.first - 1).orElse(null),
                        loadOf(block.last()).orElseThrow(),
                        hashes);
                disk.makeFolder(VersionHistory.KEYS);
                disk.write(block.file(), SealedJson.FIRST.write(fields));
            } catch (IOException | RuntimeException failure) {
                LOG.warn("Cannot save {}; the next process will", disk.path(block.file()), failure);
            }
        }
    }

    /** It is odd, and so neither of the two special values. */
    private static long hashOf(String key) {
        return Hashing.sha256().hashUnencodedChars(key).asLong() | 1;
    }
}
