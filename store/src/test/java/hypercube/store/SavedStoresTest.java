package hypercube.store;

import static hypercube.store.Fixture.assertFails;
import static hypercube.store.SavedStore.DAYS;
import static hypercube.store.SavedStore.OTHER_UNIT;
import static hypercube.store.SavedStore.TRANSFERS;
import static hypercube.store.SavedStore.assertWhole;
import static hypercube.store.SavedStore.damage;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.error.ErrorCode;
import hypercube.store.catalog.VersionCatalog;
import hypercube.store.disk.StoreDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.AbstractQueuedSynchronizer;
import java.util.concurrent.locks.LockSupport;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.function.IORunnable;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.MiniDFSCluster;
import org.apache.hadoop.hdfs.server.namenode.NameNodeAdapter;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What any build has stored opens whole, and gains checksums that no copy can lose. */
@Tag("slow")
class SavedStoresTest {
    private static final String WITHOUT_CHECKSUMS = "cf07cd8";
    private static final String WITH_DOT_FILES = "db1bdbe5";
    private static final String SEALED = "0ecb4f61";
    private static final String WITH_ROW_VERSIONS = "3323beac";
    private static final String WITH_WITNESSES = "e7dc444a";
    private static final String WITH_SHARED_LISTS = "ba287a6f";
    private static final String WITH_PACKS = "9e68dd23-packed";
    private static final RetentionPolicy ONLY_THE_LATEST = new RetentionPolicy(1, Duration.ZERO);

    @TempDir
    private Path folder;

    @ParameterizedTest
    @ValueSource(
            strings = {WITHOUT_CHECKSUMS, WITH_DOT_FILES, SEALED, WITH_ROW_VERSIONS, WITH_WITNESSES, WITH_SHARED_LISTS})
    void opensWholeAndTakesLoadsAndExpiry(String commit) throws IOException {
        Fixture it = unpack(commit).open();
        assertWhole(it);
        it.append("transfers=" + it.csv("src,dst,amount,ts\n4,5,0.25,2026-01-04 00:00:00Z\n"));
        it.store().expire(ONLY_THE_LATEST);
        assertEquals(List.of("[4,61.75]"), it.rows("SELECT count(*), sum(amount) FROM transfers"));
        it.assertTidy();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {WITHOUT_CHECKSUMS, WITH_DOT_FILES, SEALED, WITH_ROW_VERSIONS, WITH_WITNESSES, WITH_SHARED_LISTS})
    void isRestoredWholeAndItsRowsKeepTheirVersions(String commit) throws IOException {
        Fixture saved = unpack(commit).open();
        Backup backup =
                Backup.at(folder.resolve("backup").toString(), saved.disk().hadoop());
        saved.store().backUp(Optional.empty(), backup);
        Fixture it = Fixture.at(folder.resolve("restored").toString(), folder);
        it.store().restore(backup, Optional.empty());
        assertWhole(it);
        VersionCatalog.of(it.spark())
                .change(
                        TableName.parse("transfers"),
                        PublishConditions.NONE,
                        draft -> it.rows("UPDATE transfers SET dst = 9 WHERE src < 3"));
        it.store().expire(ONLY_THE_LATEST);
        assertEquals(List.of("[1,9,1]", "[2,9,2]", "[3,1,4]"), it.rows("SELECT src, dst, _version FROM transfers"));
        it.assertTidy();
    }

    @Test
    void aCompactedFileKeepsItsRowsVersions() throws IOException {
        assertEquals(
                List.of("[1,1,0]", "[2,2,0]", "[3,4,0]"),
                unpack(WITH_SHARED_LISTS + "-compacted").open().rows("SELECT src, _version, _file FROM transfers"));
    }

    @Test
    void packsAndManifestsOfChangesAreRead() throws IOException {
        Fixture it = unpack(WITH_PACKS).open();
        assertEquals(List.of(43L, 44L), it.numbers());
        assertEquals(42, it.store().version(44).tables().size());
        assertEquals(2, it.store().withKey("day-2").orElseThrow().number());
        assertEquals(DAYS, it.rows(TRANSFERS));
        assertEquals(List.of("[1,40]"), it.rows("FROM view_1, view_40"));
    }

    @ParameterizedTest
    @ValueSource(strings = {WITHOUT_CHECKSUMS, SEALED, WITH_WITNESSES})
    void isCompactedWithItsRowsVersions(String commit) throws IOException {
        Fixture it = unpack(commit).open();
        it.store()
                .change(
                        TableName.parse("transfers"),
                        PublishConditions.NONE,
                        (draft, base) -> draft.compact(it.spark()));
        it.store().expire(ONLY_THE_LATEST);
        assertEquals(DAYS, it.rows(TRANSFERS));
        assertEquals(List.of("[1,1,0]", "[2,2,0]", "[3,4,0]"), it.rows("SELECT src, _version, _file FROM transfers"));
    }

    @ParameterizedTest
    @ValueSource(strings = {WITHOUT_CHECKSUMS, WITH_DOT_FILES})
    void aQueryOfOneTableProtectsThemAll(String commit) throws IOException {
        SavedStore saved = unpack(commit);
        saved.open().rows("FROM accounts");
        SavedStore copy = saved.movedWithoutDotFiles();
        assertRefusedUntilRestored(copy, damage(copy.firstDay(), OTHER_UNIT));
    }

    @Test
    void soDoesALoadOfAnother() throws IOException {
        SavedStore saved = unpack(WITH_DOT_FILES);
        saved.open().replace("other=" + saved.open().csv("x\n1\n"));
        assertProtected(saved);
    }

    @Test
    void aSealThatAnEarlierBuildWroteIsHonoured() throws IOException {
        assertProtected(unpack(SEALED));
    }

    @Test
    void aFileThatFailsItsDotFileIsNotAdopted() throws IOException {
        SavedStore saved = unpack(WITH_DOT_FILES);
        byte[] sound = damage(saved.firstDay(), OTHER_UNIT);
        assertRefused(saved.open());
        assertRefusedUntilRestored(saved.movedWithoutDotFiles(), sound);
    }

    @Test
    void norIsOneWhoseFooterContradictsItsSnapshot() throws IOException {
        SavedStore saved = unpack(WITHOUT_CHECKSUMS);
        assertRefusedUntilRestored(saved, damage(saved.firstDay(), file -> file.replace("dst", "dsu")));
    }

    /** The first page packs one value, in blocks of 128 with four parts each. That value, 1, becomes 2. */
    @Test
    void norIsOneWithADamagedPage() throws IOException {
        SavedStore saved = unpack(WITHOUT_CHECKSUMS);
        String packed = "\u0080\u0001\u0004\u0001";
        byte[] sound = damage(saved.firstDay(), file -> file.replace(packed + "\u0002", packed + "\u0004"));
        assertThrows(Exception.class, () -> saved.open().rows(TRANSFERS));
        Files.write(saved.firstDay(), sound);
        assertWhole(saved.open());
    }

    /** A copy has made its dot file anew, which has as many chunks as the sound file's. */
    @Test
    void norIsOneThatIsCutShort() throws IOException {
        SavedStore saved = unpack(WITH_DOT_FILES);
        String name = saved.root().relativize(saved.firstDay()).toString();
        byte[] sound = Files.readAllBytes(saved.firstDay());
        saved.open().disk().write(name, Arrays.copyOf(sound, sound.length - 9));
        assertTrue(migrate(saved.open().disk()));
        saved.open().disk().write(name, sound);
        assertWhole(saved.open());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBackupThatIsRestoredAfterTheMigrationIsProtectedToo(boolean byAnExpiry) throws IOException {
        SavedStore saved = unpack(WITH_DOT_FILES);
        Fixture it = saved.open();
        var all = new RetentionPolicy(100, Duration.ZERO);
        it.store().expire(all);
        assertWhole(it);
        FileUtils.deleteDirectory(saved.root().toFile());
        unpack(WITH_DOT_FILES);
        // The archive's times would make it the same manifest.
        Files.setLastModifiedTime(saved.root().resolve("versions/4"), FileTime.fromMillis(1));
        if (byAnExpiry) {
            it.store().expire(all);
        } else {
            it.rows("FROM accounts");
        }
        assertProtected(saved);
    }

    @Test
    void aFileThatTheMigrationFindsDamagedIsNotBackedUp() throws IOException {
        SavedStore saved = unpack(WITHOUT_CHECKSUMS);
        damage(saved.firstDay(), file -> file.replace("dst", "dsu"));
        Backup backup = Backup.at(folder.resolve("backup").toString(), new Configuration());
        assertFails(
                ErrorCode.CORRUPT_STORE, ".parquet", () -> saved.open().store().backUp(Optional.empty(), backup));
    }

    @Test
    void aBackupWaitsForAMigrationThatIsUnderWay() throws Exception {
        SavedStore saved = unpack(WITH_DOT_FILES);
        var hasBegun = new CompletableFuture<Void>();
        var mayGoOn = new CompletableFuture<Void>();
        Interrupted heldOnce = (call, proceed) -> {
            if (hasBegun.complete(null)) {
                mayGoOn.join();
            }
            return proceed.call();
        };
        var store = new Store(Interrupted.disk(saved.open().disk(), heldOnce), Duration.ofMinutes(5));
        var migration = new FutureTask<>(store.snapshots()::addMissingChecksums);
        new Thread(migration).start();
        hasBegun.join();
        var listing = new FutureTask<>(() -> store.listForBackup(Optional.empty(), "held", Duration.ofMinutes(5)));
        var lister = new Thread(listing);
        lister.start();
        while (lister.isAlive() && !(LockSupport.getBlocker(lister) instanceof AbstractQueuedSynchronizer)) {
            lister.join(10);
        }
        mayGoOn.complete(null);
        assertTrue(migration.get());
        Backup.at(folder.resolve("backup").toString(), new Configuration()).write(listing.get(), store::open, "held");
        assertWhole(new SavedStore(folder.resolve("backup")).open());
    }

    @Test
    void aBackupThatKeptTheOldDotFilesOpens() throws IOException {
        SavedStore saved = unpack(WITH_DOT_FILES);
        Map<Path, byte[]> dotFiles = new HashMap<>();
        for (Path file : saved.files(".crc")) {
            dotFiles.put(file, Files.readAllBytes(file));
        }
        assertTrue(migrate(saved.open().disk()));
        for (var file : dotFiles.entrySet()) {
            Files.write(file.getKey(), file.getValue());
        }
        assertWhole(saved.open());
    }

    @Test
    void aSealedFileKeepsItsPermissions() throws IOException {
        SavedStore saved = unpack(WITH_DOT_FILES);
        Path file = saved.files(".json").get(0);
        long bytes = Files.size(file);
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("r--r-----"));
        migrate(saved.open().disk());
        assertTrue(Files.size(file) > bytes);
        assertEquals("r--r-----", PosixFilePermissions.toString(Files.getPosixFilePermissions(file)));
    }

    /** The dot files are lost and a file is damaged before the migration goes on. One sealed snapshot is enough. */
    @Test
    void aMigrationThatDiesAtAnyStepIsFinishedWithTheChecksumsThatItRecorded() throws IOException {
        int halfDone = 0;
        for (int step = 0; ; step++) {
            SavedStore saved = SavedStore.unpack(WITH_DOT_FILES, folder.resolve("step-" + step));
            if (!migrateWith(saved, step, () -> {
                throw new IOException("died");
            })) {
                break;
            }
            if (hasSealedTransfers(saved)) {
                halfDone++;
            } else {
                assertTrue(migrate(saved.open().disk()));
            }
            assertProtected(saved);
        }
        assertTrue(halfDone > 0);
    }

    @Test
    void aRivalMayMigrateAndExpireAtAnyStep() throws IOException {
        int step = 0;
        for (boolean struck = true; struck; step++) {
            SavedStore saved = SavedStore.unpack(WITH_DOT_FILES, folder.resolve("step-" + step));
            Fixture rival = saved.open();
            struck = migrateWith(saved, step, () -> rival.store().expire(ONLY_THE_LATEST));
            rival.store().expire(ONLY_THE_LATEST);
            rival.assertTidy();
            assertProtected(saved);
        }
        assertTrue(step > 10);
    }

    @Test
    void checksumsFollowAStoreToHdfsAndBack() throws IOException {
        var base = folder.resolve("hdfs").toFile();
        var fenced = new Configuration();
        fenced.setBoolean(StoreDisk.FENCED_PREFIX + "localhost", true);
        try (var cluster = new MiniDFSCluster.Builder(fenced, base).build()) {
            Fixture onHdfs = upload(unpack(WITHOUT_CHECKSUMS), cluster, "/first");
            NameNodeAdapter.enterSafeMode(cluster.getNameNode(), false);
            assertFalse(migrate(onHdfs.disk()));
            assertEquals(DAYS, onHdfs.rows(TRANSFERS), "a store that cannot be written is read as it is");
            NameNodeAdapter.leaveSafeMode(cluster.getNameNode());
            assertWhole(onHdfs);

            Path local = folder.resolve("downloaded");
            cluster.getFileSystem().copyToLocalFile(onHdfs.disk().root(), new org.apache.hadoop.fs.Path(local.toUri()));
            SavedStore copy = new SavedStore(local).movedWithoutDotFiles();
            assertEquals(DAYS, copy.open().rows(TRANSFERS));
            assertEquals(DAYS, upload(copy, cluster, "/sound").rows(TRANSFERS));

            copy = copy.movedWithoutDotFiles();
            damage(copy.firstDay(), OTHER_UNIT);
            assertRefused(upload(copy, cluster, "/damaged"));
            onHdfs.disk().delete(".");
            assertRefused(upload(copy, cluster, "/first")); // Restored under a process that has verified the store.
            assertRefused(copy.open());
        }
    }

    private SavedStore unpack(String commit) throws IOException {
        return SavedStore.unpack(commit, folder.resolve(commit));
    }

    private Fixture upload(SavedStore saved, MiniDFSCluster cluster, String name) throws IOException {
        cluster.getFileSystem()
                .copyFromLocalFile(
                        new org.apache.hadoop.fs.Path(saved.root().toUri()), new org.apache.hadoop.fs.Path(name));
        return Fixture.at(cluster.getURI() + name, folder);
    }

    private static boolean migrate(StoreDisk disk) {
        return new Store(disk, Duration.ofMinutes(5)).snapshots().addMissingChecksums();
    }

    /** False if the migration has fewer steps. */
    private static boolean migrateWith(SavedStore saved, int step, IORunnable mishap) {
        var calls = new AtomicInteger();
        migrate(Interrupted.disk(saved.open().disk(), (call, proceed) -> {
            Object answer = proceed.call();
            if (calls.getAndIncrement() == step) {
                mishap.run();
            }
            return answer;
        }));
        return calls.get() > step;
    }

    private static boolean hasSealedTransfers(SavedStore saved) throws IOException {
        for (Path file : saved.files(".json")) {
            if (Files.readString(file).contains(saved.firstDay().getFileName().toString())) {
                return true;
            }
        }
        return false;
    }

    private static void assertProtected(SavedStore saved) throws IOException {
        SavedStore copy = saved.movedWithoutDotFiles();
        byte[] sound = damage(copy.firstDay(), OTHER_UNIT);
        Store store = copy.open().store();
        var table = store.snapshots().read(store.latest().orElseThrow().tables().get("transfers"));
        IORunnable verify = () -> store.snapshots().verifier().requireSound(table.files(), table.schema());
        assertEquals(DAYS.size(), table.rows());
        assertFails(ErrorCode.CORRUPT_STORE, ".parquet", verify::run);
        Files.write(copy.firstDay(), sound);
        verify.run();
    }

    private static void assertRefusedUntilRestored(SavedStore saved, byte[] sound) throws IOException {
        assertRefused(saved.open());
        Files.write(saved.firstDay(), sound);
        assertWhole(saved.open());
    }

    private static void assertRefused(Fixture it) {
        assertFails(ErrorCode.CORRUPT_STORE, ".parquet", () -> it.rows(TRANSFERS));
    }
}
