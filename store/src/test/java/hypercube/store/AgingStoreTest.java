package hypercube.store;

import static hypercube.store.Fixture.assertFails;
import static hypercube.store.ViewStore.ONLY_THE_LATEST;
import static hypercube.store.ViewStore.define;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.store.disk.StoreDisk;
import hypercube.store.version.LoadVersion;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.commons.io.FileUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.MiniDFSCluster;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A feed goes on beside expiry. Each version has its number for a key. */
@Tag("slow")
class AgingStoreTest {
    @TempDir
    Path folder;

    private ViewStore it;
    private final List<LoadVersion> published = new ArrayList<>();

    @BeforeEach
    void open() {
        it = ViewStore.in(folder.resolve("store"));
    }

    @Test
    void noFolderOfHdfsFillsThoughAnOldVersionIsKept() throws IOException {
        var settings = new Configuration();
        settings.setBoolean(StoreDisk.FENCED_PREFIX + "localhost", true);
        settings.setInt("dfs.namenode.fs-limits.max-directory-items", 60);
        try (var hdfs =
                new MiniDFSCluster.Builder(settings, folder.resolve("hdfs").toFile()).build()) {
            it = new ViewStore(StoreDisk.at(hdfs.getURI() + "/store", settings));
            Store store = it.newProcess();
            feed(store, 15);
            store.keep(15, "audit", Duration.ofHours(1));
            while (published.size() < 75) {
                store.expire(ONLY_THE_LATEST);
                feed(store, 5);
            }
            store.expire(ONLY_THE_LATEST);
            assertRemembered(it, 15L, 75L);
        }
    }

    @Test
    void aHundredExpiredVersionsLeaveOneFileHereAndInABackup() throws IOException {
        Store store = it.newProcess();
        for (int count : List.of(25, 77)) {
            feed(store, count);
            store.expire(ONLY_THE_LATEST);
        }
        assertEquals(1, store.backUp(Optional.empty(), backup()).versions());
        ViewStore restored = ViewStore.in(folder.resolve("restored"));
        restored.newProcess().restore(backup(), Optional.empty());
        restored.newProcess().restore(backup(), Optional.empty());
        for (ViewStore each : List.of(it, restored)) {
            assertEquals(List.of("1-100.gz", "101", "102"), manifestsIn(each));
            assertEquals(List.of("0", "101"), namesIn(each, "expired"));
            assertRemembered(each, 102L);
            assertEquals(103, define(each.newProcess(), "view").number());
        }
    }

    /** The versions up to 10 keep their files, since one of them is kept. */
    @Test
    void aProcessThatSleptSeesPastVersionsWhoseFilesAreGone() {
        Store store = it.newProcess();
        List<Store> sleepers = new ArrayList<>();
        for (int count : List.of(10, 5, 5)) {
            feed(store, count);
            sleepers.add(it.newProcess());
            sleepers.get(sleepers.size() - 1).latest();
        }
        store.keep(3, "audit", Duration.ofHours(1));
        feed(store, 12);
        store.expire(ONLY_THE_LATEST);
        sleepers.forEach(sleeper -> assertEquals(Optional.of(published.get(31)), sleeper.latest()));
    }

    @Test
    void aReaderThatMeetsAnExpiryAtAnyStepFindsTheLatest() throws IOException {
        feed(it.newProcess(), 5);
        Path young = copyOf(folder.resolve("store"), "young");
        feed(it.newProcess(), 17);
        for (int step = 0; ; step++) {
            Path root = copyOf(young, "step-" + step);
            ViewStore copy = ViewStore.in(root);
            var callsLeft = new AtomicInteger(-1);
            Store reader = copy.newProcess((call, proceed) -> {
                if (callsLeft.decrementAndGet() == 0) {
                    copy.newProcess().expire(ONLY_THE_LATEST);
                }
                return proceed.call();
            });
            reader.latest();
            FileUtils.copyDirectory(
                    folder.resolve("store").toFile(),
                    root.toFile(),
                    file -> !file.isFile()
                            || !Files.exists(
                                    young.resolve(folder.resolve("store").relativize(file.toPath()))));
            callsLeft.set(step + 1);
            assertEquals(Optional.of(published.get(21)), reader.latest(), "at step " + step);
            if (callsLeft.get() > 0) {
                return;
            }
        }
    }

    /** Only its pin has lapsed, so it keeps its right to publish. */
    @Test
    void aWriterThatSleptNeverTakesTheNumberOfAnExpiredVersion() {
        Store rival = it.newProcess();
        feed(rival, 3);
        Store sleeper = it.newProcess((call, proceed) -> {
            if (call.startsWith("renameIfAbsent[drafts/") && published.size() == 3) {
                for (String lease : namesIn(it, "leases")) {
                    if (lease.startsWith("reading-")) {
                        it.disk().delete("leases/" + lease);
                    }
                }
                feed(rival, 9);
                assertEquals(11, rival.expire(ONLY_THE_LATEST).expired().size());
            }
            return proceed.call();
        });
        LoadVersion saved = define(sleeper, "late");
        assertEquals(13, saved.number());
        assertEquals(Optional.of(saved), it.newProcess().latest());
    }

    @Test
    void anExpiryThatDiesAtAnyStepForgetsNothing() throws IOException {
        Store store = it.newProcess();
        feed(store, 12);
        store.expire(new RetentionPolicy(3, Duration.ZERO));
        for (int step = 0; ; step++) {
            ViewStore copy = ViewStore.in(copyOf(folder.resolve("store"), "step-" + step));
            var callsLeft = new AtomicInteger(step);
            try {
                copy.newProcess((call, proceed) -> {
                            if (callsLeft.decrementAndGet() < 0) {
                                throw new IOException("died");
                            }
                            return proceed.call();
                        })
                        .expire(new RetentionPolicy(2, Duration.ZERO));
            } catch (CodedException failure) {
                assertEquals(ErrorCode.STORAGE_UNAVAILABLE, failure.code());
            }
            copy.disk().delete("leases");
            assertKeysAreRemembered(copy);
            copy.newProcess().expire(new RetentionPolicy(2, Duration.ZERO));
            assertRemembered(copy, 11L, 12L);
            assertEquals(List.of("1-10.gz", "11", "12"), manifestsIn(copy), "at step " + step);
            assertEquals(List.of("0"), namesIn(copy, "expired"));
            if (callsLeft.get() >= 0) {
                return;
            }
        }
    }

    @Test
    void aBackupOutlastsTheExpiryThatWouldPackItsManifests() {
        Store store = it.newProcess();
        feed(store, 12);
        Inventory listed = store.listForBackup(Optional.of(12L), "held", Duration.ofMinutes(5));
        assertEquals(11, store.expire(ONLY_THE_LATEST).expired().size());
        backup().write(listed, store::open, "held");
        ViewStore restored = ViewStore.in(folder.resolve("restored"));
        restored.newProcess().restore(backup(), Optional.empty());
        assertRemembered(restored, 12L);
        store.release("held");
        store.expire(ONLY_THE_LATEST);
        assertEquals(List.of("1-10.gz", "11", "12"), manifestsIn(it));
    }

    @Test
    void aBackupTakesNoLeaseForEachVersion() {
        feed(it.newProcess(), 12);
        it.newProcess().listForBackup(Optional.empty(), "held", Duration.ofMinutes(5));
        assertTrue(namesIn(it, "leases").size() <= 2, namesIn(it, "leases")::toString);
        assertEquals(11, it.newProcess().expire(ONLY_THE_LATEST).held().size());
    }

    @Test
    void aDamagedOrLostPackIsReportedUntilItIsGivenUp() throws IOException {
        feed(it.newProcess(), 12);
        it.newProcess().expire(ONLY_THE_LATEST);
        Path pack = folder.resolve("store/versions/1-10.gz");
        byte[] bytes = Files.readAllBytes(pack);
        bytes[bytes.length / 2] ^= 1;
        Files.write(pack, bytes);
        assertFails(
                ErrorCode.CORRUPT_STORE,
                "1-10.gz is damaged",
                () -> it.newProcess().withKey("5"));
        assertFails(
                ErrorCode.CORRUPT_STORE,
                "1-10.gz is damaged",
                () -> it.newProcess().backUp(Optional.empty(), backup()));
        Files.delete(pack);
        assertFails(ErrorCode.CORRUPT_STORE, "is lost", () -> it.newProcess().withKey("5"));
        assertFails(ErrorCode.CORRUPT_STORE, "is lost", () -> it.newProcess().expire(ONLY_THE_LATEST));
        assertEquals(Optional.of(published.get(11)), it.newProcess().latest());

        Files.writeString(pack, "given up\n");
        assertFalse(define(it.newProcess(), "view", Optional.of("5")).repeated());
        assertEquals(List.of(12L), it.newProcess().expire(ONLY_THE_LATEST).expired());
        assertEquals(1, it.newProcess().backUp(Optional.empty(), backup()).versions());
    }

    private void feed(Store store, int count) {
        for (int i = 0; i < count; i++) {
            published.add(define(store, "view", Optional.of(Integer.toString(published.size() + 1)))
                    .version());
        }
    }

    private void assertRemembered(ViewStore store, Long... readable) {
        assertEquals(
                List.of(readable),
                store.newProcess().versions().stream().map(LoadVersion::number).toList());
        assertKeysAreRemembered(store);
    }

    private void assertKeysAreRemembered(ViewStore store) {
        Store process = store.newProcess();
        assertFails(ErrorCode.UNKNOWN_VERSION, "has expired", () -> process.pin(5));
        for (LoadVersion version : published) {
            assertEquals(Optional.of(version), process.withKey(Long.toString(version.number())));
        }
    }

    private static List<String> manifestsIn(ViewStore store) {
        return namesIn(store, "versions").stream()
                .filter(name -> !name.endsWith(".published"))
                .toList();
    }

    private static List<String> namesIn(ViewStore store, String folder) {
        return store.newProcess().onDisk(() -> store.disk().list(folder)).stream()
                .map(StoreDisk.Entry::name)
                .sorted()
                .toList();
    }

    private Path copyOf(Path store, String name) throws IOException {
        FileUtils.copyDirectory(store.toFile(), folder.resolve(name).toFile());
        return folder.resolve(name);
    }

    private Backup backup() {
        return Backup.at(folder.resolve("backup").toString(), it.disk().hadoop());
    }
}
