package hypercube.store;

import static hypercube.store.Fixture.assertFails;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.error.ErrorCode;
import hypercube.core.files.JsonMappers;
import hypercube.store.disk.StoreDisk;
import hypercube.store.version.Leases;
import hypercube.store.version.LoadTransaction;
import hypercube.store.version.LoadVersion;
import hypercube.store.version.ManifestPacker;
import hypercube.store.version.Snapshot;
import hypercube.store.version.VersionHistory;
import hypercube.store.version.VersionPins;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.zip.CRC32C;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An earlier build has left 23 versions, of which 22 have expired. Each of their manifests lists all 100 tables. */
@Tag("slow")
class WholeManifestsTest {
    private static final int VERSIONS = 23;

    @TempDir
    Path folder;

    private final List<LoadVersion> published = new ArrayList<>();

    @BeforeEach
    void makeVersions() {
        Map<String, Snapshot> tables = new HashMap<>();
        for (int table = 0; table < 100; table++) {
            tables.put("t" + table, Snapshot.in("data/load-1", table, false));
        }
        for (int number = 1; number <= VERSIONS; number++) {
            tables.put("t" + number % 3, Snapshot.in("data/load-" + number, number, false));
            tables.remove("t" + (100 - number / 4));
            published.add(
                    new LoadVersion(number, "load-" + number, Instant.EPOCH, Optional.of("key-" + number), tables));
        }
    }

    @Test
    void aPackKeepsOnlyTheirChanges() throws IOException {
        StoreDisk disk = write("store");
        pack(disk);
        try (var pack = new GZIPInputStream(Files.newInputStream(folder.resolve("store/versions/11-20.gz")))) {
            assertTrue(pack.readAllBytes().length < disk.read("versions/23").length);
        }
        assertWhole(disk);
    }

    @Test
    void aPackerThatDiesAtAnyStepLeavesThemAll() throws IOException {
        for (int step = 0; ; step++) {
            StoreDisk disk = write("step-" + step);
            var callsLeft = new AtomicInteger(step);
            try {
                pack(Interrupted.disk(disk, (call, proceed) -> {
                    boolean isRead = call.startsWith("read[") || call.startsWith("exists[");
                    if (callsLeft.addAndGet(isRead ? 0 : -1) < 0) {
                        throw new IOException("died");
                    }
                    return proceed.call();
                }));
                assertTrue(callsLeft.get() >= 0);
                return;
            } catch (IOException death) {
                assertEquals("died", death.getMessage());
            }
            assertWhole(disk);
            disk.delete("drafts");
            pack(disk);
            assertWhole(disk);
            assertFalse(disk.exists("versions/12"), "at step " + step);
        }
    }

    @Test
    void aFolderThatIsFullIsFreed() throws IOException {
        StoreDisk disk = write("store");
        pack(Interrupted.disk(disk, (call, proceed) -> {
            boolean adds = call.startsWith("renameIfAbsent[") || call.startsWith("touch[versions/");
            if (adds && disk.list("versions").size() >= 2 * VERSIONS) {
                throw new IOException("The directory item limit is exceeded");
            }
            return proceed.call();
        }));
        assertTrue(disk.list("versions").size() < VERSIONS);
        assertWhole(disk);
    }

    @Test
    void aManifestOfAnotherHistoryIsNotBuiltOn() throws IOException {
        StoreDisk disk = write("store");
        LoadVersion next = new LoadVersion(
                24, "next", Instant.EPOCH, Optional.empty(), published.get(22).tables());
        try (var load = new LoadTransaction(disk, new VersionHistory(disk), new Leases(disk, ViewStore.TERM))) {
            assertTrue(load.publish(next));
        }
        writeManifest("store", new LoadVersion(16, "other", Instant.EPOCH, Optional.of("key"), Map.of()));
        assertEquals(next, new VersionHistory(disk).manifest(24));
        writeManifest("store", new LoadVersion(23, "another", Instant.EPOCH, Optional.of("key"), Map.of()));
        assertFails(ErrorCode.CORRUPT_STORE, "builds on", () -> new VersionHistory(disk).manifest(24));
    }

    private static void pack(StoreDisk disk) throws IOException {
        var history = new VersionHistory(disk);
        var leases = new Leases(disk, ViewStore.TERM);
        new ManifestPacker(disk, history, leases, new VersionPins(history, leases)).run();
    }

    private void assertWhole(StoreDisk disk) throws IOException {
        var history = new VersionHistory(disk);
        assertEquals(published.subList(VERSIONS - 1, VERSIONS), history.readable());
        for (LoadVersion version : published) {
            assertEquals(version, history.manifest(version.number()));
        }
    }

    private StoreDisk write(String store) throws IOException {
        StoreDisk disk = ViewStore.in(folder.resolve(store)).disk();
        for (LoadVersion version : published) {
            disk.touch("versions/" + version.number() + ".published");
            disk.touch("expired/" + (version.number() - 1));
            writeManifest(store, version);
        }
        return disk;
    }

    private void writeManifest(String store, LoadVersion version) throws IOException {
        String json = JsonMappers.create()
                .writerWithDefaultPrettyPrinter()
                .writeValueAsString(Map.of(
                        "version", version.number(),
                        "load", version.load(),
                        "publishedMillis", 0,
                        "key", version.key().orElseThrow(),
                        "tables", version.tables()));
        var checksum = new CRC32C();
        checksum.update(json.getBytes(UTF_8));
        Files.writeString(
                folder.resolve(store + "/versions/" + version.number()),
                "hypercube manifest 1 crc32c %08x\n%s".formatted(checksum.getValue(), json));
    }
}
