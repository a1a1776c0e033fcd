package hypercube.store;

import static hypercube.store.Fixture.assertFails;
import static hypercube.store.LoadSpec.Mode.APPEND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.error.ErrorCode;
import hypercube.store.disk.StoreDisk;
import java.io.File;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.function.IOFunction;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.FileUtil;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The backup has the first day's load, and the store the second's too. */
@Tag("slow")
class BackupTest {
    @TempDir
    Path folder;

    private Fixture it;
    private File store;
    private File backup;

    @BeforeEach
    void backUpBetweenTwoLoads() throws IOException {
        it = Fixture.in(folder);
        store = folder.resolve("store").toFile();
        backup = folder.resolve("backup").toFile();
        load(it.store(), 1);
        FileUtils.copyDirectory(store, backup);
        load(it.store(), 2);
        assertEquals(List.of("[1]", "[2]"), it.rows("FROM t"));
    }

    @Test
    void aLoadThatTheRestoreUndidIsSavedAgain() throws IOException {
        restore();
        load(it.store(), 2);
        assertEquals(2, anotherProcess().latest().orElseThrow().number());
        assertEquals(List.of("[1]", "[2]"), it.rows("FROM t"));
    }

    @Test
    void aNumberThatAnotherProcessUsedAgainIsReadAnew() throws IOException {
        try (var held = it.store().pin(2)) {
            restore();
            load(anotherProcess(), 3);
            assertEquals(List.of("[1]", "[3]"), it.rows("FROM t"));
            load(it.store(), 4);
            assertEquals(List.of("[1]", "[3]", "[4]"), it.rows("FROM t"));
        }
    }

    @Test
    void soIsOneThatIsAskedForByItsNumberWhileItIsStillHeld() throws IOException {
        try (var held = it.store().pin(2)) {
            restore();
            load(anotherProcess(), 3);
            try (var again = it.store().pin(held.version().number())) {
                assertEquals(Optional.of("day3"), again.version().key());
            }
        }
    }

    @Test
    void aRestoreThatMendsNothingDoesNotSayThatItHas() throws IOException {
        Backup copy = Backup.at(folder.resolve("copy").toString(), it.disk().hadoop());
        it.store().backUp(Optional.empty(), copy);
        deleteDataFiles();
        assertFails(
                ErrorCode.OUTPUT_EXISTS,
                "only into an empty one",
                () -> it.store().restore(copy, Optional.empty()));
    }

    @Test
    void norDoesAWholeRestoreOverThatOfOneVersion() {
        Backup copy = Backup.at(folder.resolve("copy").toString(), it.disk().hadoop());
        it.store().backUp(Optional.empty(), copy);
        for (long version = 1; version <= 2; version++) {
            Fixture part = Fixture.at(folder.resolve("only" + version).toString(), folder);
            part.store().restore(copy, Optional.of(version));
            assertFails(
                    ErrorCode.OUTPUT_EXISTS,
                    "only into an empty one",
                    () -> part.store().restore(copy, Optional.empty()));
            assertEquals(List.of(version), part.numbers());
            assertEquals(version, part.rows("FROM t").size());
        }
    }

    @Test
    void aLoadCannotOvertakeARestoreThatIsCopying() {
        it.store().backUp(Optional.empty(), backupAt("copy"));
        Fixture empty = Fixture.at(folder.resolve("empty").toString(), folder);
        var struck = new AtomicBoolean();
        StoreDisk paused = Interrupted.disk(empty.disk(), (call, proceed) -> {
            if (call.startsWith("create[") && !struck.getAndSet(true)) {
                assertFails(ErrorCode.STORAGE_UNAVAILABLE, "has not finished", () -> load(empty.store(), 3));
            }
            return proceed.call();
        });
        new Store(paused, Duration.ofMinutes(5)).restore(backupAt("copy"), Optional.empty());
        assertTrue(struck.get());
        load(empty.store(), 3);
        assertEquals(List.of("[1]", "[2]", "[3]"), empty.rows("FROM t"));
    }

    @Test
    void aRestoreThatIsRefusedStopsNoLoad() throws IOException {
        it.store().backUp(Optional.empty(), backupAt("copy"));
        for (File rows : FileUtils.listFiles(folder.resolve("backups").toFile(), new String[] {"parquet"}, true)) {
            Files.writeString(rows.toPath(), "damaged");
        }
        Fixture empty = Fixture.at(folder.resolve("empty").toString(), folder);
        assertFails(ErrorCode.CORRUPT_FILE, "damaged", () -> empty.store().restore(backupAt("copy"), Optional.empty()));
        load(empty.store(), 3);
        assertEquals(List.of("[3]"), empty.rows("FROM t"));
    }

    @Test
    void aRestoreRemovesWhatAKilledOneLeft() throws IOException {
        it.store().backUp(Optional.empty(), backupAt("copy"));
        Fixture empty = Fixture.at(folder.resolve("empty").toString(), folder);
        empty.disk().touch("drafts/killed/files/data/load/rows.parquet");
        empty.disk().touch("expired/restoring-killed");
        empty.store().restore(backupAt("copy"), Optional.empty());
        empty.assertTidy();
        assertFalse(empty.disk().exists("expired/restoring-killed"));
    }

    @Test
    void aRestoredVersionMayBeGivenUpAndItsNumberUsedAgain() throws IOException {
        Backup copy = Backup.at(folder.resolve("copy").toString(), it.disk().hadoop());
        it.store().backUp(Optional.empty(), copy);
        Fixture restored = Fixture.at(folder.resolve("restored").toString(), folder);
        restored.store().restore(copy, Optional.empty());
        Path versions = folder.resolve("restored/versions");
        Path checksums = versions.resolve(".2.crc");
        byte[] ofTheLostOne = Files.readAllBytes(checksums);
        Files.delete(versions.resolve("2"));
        Files.delete(versions.resolve("2.published"));
        load(new Store(restored.disk(), Duration.ofMinutes(5)), 3);
        assertEquals(List.of("[1]", "[3]"), restored.rows("FROM t"));
        assertFalse(Files.exists(checksums));

        // As an earlier build has left the store.
        Files.write(checksums, ofTheLostOne);
        assertEquals(
                Optional.of("day3"),
                new Store(restored.disk(), Duration.ofMinutes(5)).version(2).key());
    }

    @Test
    void aStoreThatHasLostADataFileIsNotBackedUp() throws IOException {
        deleteDataFiles();
        Backup copy = Backup.at(folder.resolve("copy").toString(), it.disk().hadoop());
        assertFails(ErrorCode.CORRUPT_STORE, ".parquet", () -> it.store().backUp(Optional.empty(), copy));
    }

    @Test
    void aPinOnAVersionThatTheRestoreUndidStopsNoExpiry() throws IOException {
        it.store().keep(2, "night", Duration.ofHours(1));
        FileUtils.copyDirectory(new File(store, "leases"), new File(backup, "leases"));
        restore();
        assertEquals(
                List.of(),
                it.store().expire(new RetentionPolicy(1, Duration.ZERO)).expired());
    }

    @Test
    void aStoreThatIsTakenOverKeepsItsPinsAndResults() throws IOException {
        String unused = folder.resolve("spent").toString();
        Store old = Fixture.at(unused, folder).store();
        for (int day = 1; day <= 3; day++) {
            load(old, day);
        }
        old.keep(1, "audit", Duration.ofHours(1));
        old.keep(2, "lapsed", Duration.ZERO);
        Files.writeString(
                Files.createDirectories(folder.resolve("spent/results/ada/kept"))
                        .resolve("part.csv"),
                "7");
        Store heir = Fixture.at(folder.resolve("heir").toString(), folder).store();
        heir.takeOver(unused);
        heir.takeOver(unused);
        var onlyTheLatest = new RetentionPolicy(1, Duration.ZERO);
        assertEquals(List.of(2L), heir.expire(onlyTheLatest).expired());
        heir.release("audit");
        assertEquals(List.of(1L), heir.expire(onlyTheLatest).expired());
        assertEquals("7", Files.readString(folder.resolve("heir/results/ada/kept/part.csv")));
    }

    @Test
    void soDoesOneWithoutLoadsItsResults() throws IOException {
        Files.writeString(
                Files.createDirectories(folder.resolve("spent/results/ada")).resolve("kept.csv"), "7");
        Fixture heir = Fixture.at(folder.resolve("heir").toString(), folder);
        heir.store().takeOver(folder.resolve("spent").toString());
        assertEquals("7", Files.readString(folder.resolve("heir/results/ada/kept.csv")));
        load(heir.store(), 1);
        assertEquals(List.of(1L), heir.numbers());
    }

    @Test
    void aStoreThatIsSetAsideForAClusterIsNotBegunAnew() throws IOException {
        Files.move(store.toPath(), folder.resolve("store.moving"));
        assertFails(ErrorCode.STORAGE_UNAVAILABLE, "for a cluster to take over", () -> load(it.store(), 3));
        assertEquals(List.of(), it.numbers());
    }

    @Test
    void aCopyByHadoopsToolsIsRead() throws IOException {
        var settings = new Configuration();
        var local = FileSystem.getLocal(settings);
        var copy = new org.apache.hadoop.fs.Path(folder.resolve("copy").toUri());
        FileUtil.copy(local, new org.apache.hadoop.fs.Path(backup.toURI()), local, copy, false, settings);
        assertEquals(
                List.of("[1]"),
                Fixture.at(folder.resolve("copy").toString(), folder).rows("FROM t"));
    }

    @Test
    void aRepeatedBackupFindsItsOwnFolderAndNoOther() {
        Inventory first = it.store().backUp(Optional.empty(), backupAt("copy"), "mine");
        load(it.store(), 3);
        Inventory again = anotherProcess().backUp(Optional.empty(), backupAt("copy"), "mine");
        assertEquals(first, again);
        assertFails(
                ErrorCode.OUTPUT_EXISTS,
                "already exists",
                () -> it.store().backUp(Optional.empty(), backupAt("copy"), "other"));
        assertFails(
                ErrorCode.OUTPUT_EXISTS,
                "already exists",
                () -> it.store().backUp(Optional.of(1L), backupAt("copy"), "mine"));
    }

    @Test
    void aBackupRemovesWhatDeadOnesLeft() throws IOException {
        leaveDraft("copy", Duration.ZERO);
        leaveDraft("monday", Duration.ofDays(2));
        Path busy = leaveDraft("slow", Duration.ofDays(2));
        Files.createFile(busy.resolve("data/load/new.parquet"));
        it.store().backUp(Optional.empty(), backupAt("copy"));
        assertEquals(
                Set.of("copy", busy.getFileName().toString()),
                Set.of(folder.resolve("backups").toFile().list()));
    }

    @Test
    void aBackupWhoseDraftWasRemovedPublishesNothing() throws IOException {
        Inventory whole = it.store().listForBackup(Optional.of(1L), "held", Duration.ofMinutes(5));
        Inventory one = new Inventory(1, List.of(), whole.files().tailMap("versions/1"), whole.nights());
        assertEquals(1, one.files().size());
        Backup copy = backupAt("copy");
        IOFunction<String, InputStream> broken = name -> {
            throw new IOException("the rival fails too");
        };
        IOFunction<String, InputStream> overtaken =
                name -> new FilterInputStream(it.store().open(name)) {
                    @Override
                    public void close() throws IOException {
                        super.close();
                        assertFails(ErrorCode.FAILED, "the rival fails too", () -> copy.write(one, broken, "rival"));
                    }
                };
        assertFails(ErrorCode.FAILED, "a later backup", () -> copy.write(one, overtaken, "first"));
        assertEquals(List.of(), List.of(folder.resolve("backups").toFile().list()));
    }

    private Backup backupAt(String name) {
        return Backup.at(
                folder.resolve("backups").resolve(name).toString(), it.disk().hadoop());
    }

    private Path leaveDraft(String name, Duration age) throws IOException {
        Path draft = folder.resolve("backups/.%s.%s.partial".formatted(name, UUID.randomUUID()));
        Files.createFile(Files.createDirectories(draft.resolve("data/load")).resolve("old.parquet"));
        Files.writeString(draft.resolve("request"), "dead");
        try (Stream<Path> files = Files.walk(draft)) {
            for (Path file : files.toList()) {
                Files.setLastModifiedTime(file, FileTime.from(Instant.now().minus(age)));
            }
        }
        return draft;
    }

    private void load(Store into, int day) {
        into.load(it.spark(), Fixture.request(APPEND, "day" + day, "t=" + it.csv("day\n" + day + "\n")));
    }

    private void deleteDataFiles() throws IOException {
        for (String file : it.dataFiles()) {
            if (file.endsWith(".parquet")) {
                it.disk().delete(file);
            }
        }
    }

    private void restore() throws IOException {
        FileUtils.deleteDirectory(store);
        FileUtils.copyDirectory(backup, store);
    }

    private Store anotherProcess() {
        return new Store(it.disk(), Duration.ofMinutes(5));
    }
}
