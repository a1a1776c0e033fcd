package hypercube.store;

import static hypercube.store.Fixture.assertFails;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.error.ErrorCode;
import hypercube.store.catalog.VersionCatalog;
import hypercube.store.version.Leases;
import hypercube.store.version.LoadTransaction;
import hypercube.store.version.LoadVersion;
import hypercube.store.version.VersionHistory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A rival acts after a statement has run, and before it publishes. */
class StatementRacesTest {
    private static final RetentionPolicy ONLY_THE_LATEST = new RetentionPolicy(1, Duration.ZERO);

    @TempDir
    Path folder;

    private Fixture it;
    private int runs;

    @BeforeEach
    void load() {
        it = Fixture.in(folder);
        it.replace("t=" + it.csv("k,n\n1,0\n2,0\n"));
    }

    @Test
    void anUpdateCatchesUpWithAnAppend() throws IOException {
        Receipt saved = race("UPDATE t SET n = n + 1", 2, () -> {
            appendOutOfTurn(it.csv("k,n\n3,0\n"));
            it.store().expire(ONLY_THE_LATEST);
        });
        assertEquals(4, saved.version().number());
        assertEquals(List.of("[1,1,1]", "[2,1,1]", "[3,1,2]", "[3,1,3]"), it.rows("SELECT *, _version FROM t"));
        Set<String> written =
                it.store().snapshots().filesOf(saved.version().tables().get("t"));
        assertTrue(
                it.dataFiles().stream()
                        .filter(file -> file.contains(saved.version().load()))
                        .allMatch(written::contains),
                "no file was written twice");
    }

    /** The table has two rows, and a third is appended during the first run. */
    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {
                "monotonically_increasing_id(); 3",
                "rand(7) * 1e9; 3",
                "unix_micros(current_timestamp()) % 1000000000; 1",
                "unix_micros(CAST('now' AS TIMESTAMP)) % 1000000000; 1",
                "unix_micros(to_timestamp('now')) % 1000000000; 1"
            })
    void anOvertakenUpdateGivesWhatOneRunWould(String value, int distinct) {
        race(
                "UPDATE t SET n = CAST(%s AS BIGINT) %% 2000000011".formatted(value),
                1,
                () -> it.append("t=" + it.csv("k,n\n3,0\n")));
        assertEquals(List.of("[3,%d]".formatted(distinct)), it.rows("SELECT count(*), count(DISTINCT n) FROM t"));
    }

    @Test
    void aMergeSeesTheKeyThatARivalInserted() {
        for (String ifMatched : List.of("", "WHEN MATCHED THEN UPDATE SET n = t.n")) {
            race("DELETE FROM t WHERE k = 3", 0, () -> {});
            race(
                    "MERGE INTO t USING (SELECT 3 AS k, 9 AS n) s ON t.k = s.k %s WHEN NOT MATCHED THEN INSERT *"
                            .formatted(ifMatched),
                    1,
                    () -> it.append("t=" + it.csv("k,n\n3,0\n")));
            assertEquals(List.of("[1,0]", "[2,0]", "[3,0]"), it.rows("FROM t"));
        }
    }

    @Test
    void aDeleteBringsBackNothingThatARivalReplaced() {
        race("DELETE FROM t WHERE k = 1", 1, () -> it.replace("t=" + it.csv("k,n\n1,5\n7,5\n")));
        assertEquals(List.of("[7,5]"), it.rows("FROM t"));
    }

    @Test
    void anInsertRunsOnceAndAStatementThatAlwaysLosesGivesUp() {
        race("INSERT INTO t VALUES (8, 8)", 1, () -> it.append("t=" + it.csv("k,n\n3,0\n")));
        assertEquals(1, runs);
        Path more = it.csv("k,n\n4,0\n");
        assertFails(
                ErrorCode.TABLE_CHANGED,
                "changed nothing",
                () -> race("TRUNCATE TABLE t", 100, () -> appendOutOfTurn(more)));
        assertEquals(List.of("[14]"), it.rows("SELECT count(*) FROM t"));
    }

    /** The feed's second append begins during the statement's second run, which ends once that append has queued. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE t SET n = n + 1",
                "UPDATE t SET n = 1 WHERE k IN (SELECT id FROM range(9))",
                "MERGE INTO t USING (FROM range(9)) s ON t.k = s.id WHEN MATCHED THEN UPDATE SET n = 1",
                "INSERT OVERWRITE t SELECT k, 1 FROM t"
            })
    void aFeedWaitsForAStatementThatItHasOvertaken(String sql) {
        var queued = new CompletableFuture<Void>();
        var feed = new Store(
                Interrupted.disk(it.disk(), (call, proceed) -> {
                    Object answer = proceed.call();
                    if (call.startsWith("touch[leases/turn-")) {
                        queued.complete(null);
                    }
                    return answer;
                }),
                Duration.ofMinutes(5));
        LoadSpec late = Fixture.request(LoadSpec.Mode.APPEND, null, "t=" + it.csv("k,n\n4,0\n"));
        List<CompletableFuture<LoadVersion>> waiting = new ArrayList<>();
        Receipt saved = race(sql, 2, () -> {
            if (runs == 1) {
                it.append("t=" + it.csv("k,n\n3,0\n"));
            } else {
                waiting.add(CompletableFuture.supplyAsync(
                        () -> feed.load(it.spark(), late), load -> new Thread(load).start()));
                CompletableFuture.anyOf(queued, waiting.get(0)).join();
                it.replace("other=" + it.csv("x\n1\n"));
            }
        });
        assertEquals(2, runs);
        assertEquals(
                List.of(4L, 5L),
                List.of(saved.version().number(), waiting.get(0).join().number()));
        assertEquals(List.of("[1,1]", "[2,1]", "[3,1]", "[4,0]"), it.rows("FROM t"));
    }

    @Test
    void theTurnOfADeadStatementLapses() throws IOException {
        var neverRenewed = new Leases(
                Interrupted.disk(
                        it.disk(),
                        (call, proceed) ->
                                Thread.currentThread().getName().equals("hypercube-leases") ? null : proceed.call()),
                Duration.ofSeconds(1));
        try (var dead = new LoadTransaction(it.disk(), new VersionHistory(it.disk()), neverRenewed)) {
            dead.turn().claim(Set.of("t"), Duration.ofDays(1));
            assertEquals(2, it.append("t=" + it.csv("k,n\n3,0\n")).number());
        }
    }

    @Test
    void aRollbackKeepsItsFilesThoughItsPinHasLapsed() throws IOException {
        it.replace("t=" + it.csv("k,n\n9,9\n"));
        var history = new VersionHistory(it.disk());
        Set<String> old =
                it.store().snapshots().filesOf(history.manifest(1).tables().get("t"));
        try (var frozen = new LoadTransaction(it.disk(), history, new Leases(it.disk(), Duration.ofMinutes(5)))) {
            frozen.borrowFrom(1);
            assertEquals(List.of(1L), it.store().expire(ONLY_THE_LATEST).expired());
            assertTrue(it.dataFiles().containsAll(old));
        }
        it.store().expire(ONLY_THE_LATEST);
        it.assertTidy();
        assertFails(
                ErrorCode.UNKNOWN_VERSION,
                "has expired",
                () -> it.store().rollBack(1, Optional.empty(), PublishConditions.NONE));
    }

    @Test
    void aBackupOutlastsExpiryAndIsRestoredWithItsKeys() throws IOException {
        Path more = it.csv("k,n\n3,0\n");
        it.store().load(it.spark(), Fixture.request(LoadSpec.Mode.APPEND, "day", "t=" + more));
        it.store().expire(ONLY_THE_LATEST);
        race("DELETE FROM t WHERE k = 1", 0, () -> {});
        Inventory listed = it.store().listForBackup(Optional.empty(), "held", Duration.ofMinutes(5));
        it.replace("t=" + more);
        assertEquals(List.of(2L, 3L), it.store().expire(ONLY_THE_LATEST).held());
        Backup backup = backupAt("a: [copy]");
        backup.write(listed, it.store()::open, "held");

        Fixture restored = Fixture.at(folder.resolve("restored").toString(), folder);
        restored.store().restore(backup, Optional.empty());
        restored.store().restore(backup, Optional.empty());
        assertEquals(List.of(2L, 3L), restored.numbers());
        assertEquals(List.of("[2,1]", "[3,2]"), restored.rows("SELECT k, _version FROM t"));
        assertEquals(List.of("[1]", "[2]", "[3]"), restored.rows("SELECT k FROM t VERSION AS OF 2"));
        assertEquals(2, restored.store().withKey("day").orElseThrow().number());
        assertEquals(4, restored.append("t=" + more).number());
        restored.assertTidy();
        assertFails(
                ErrorCode.OUTPUT_EXISTS,
                "only into an empty one",
                () -> it.store().restore(backup, Optional.empty()));
        assertFails(ErrorCode.OUTPUT_EXISTS, "already exists", () -> it.store().backUp(Optional.empty(), backup));
    }

    @Test
    void damageIsNeitherBackedUpNorRestored() throws IOException {
        it.store().backUp(Optional.of(1L), backupAt("copy"));
        String data = it.dataFiles().stream()
                .filter(file -> file.endsWith(".parquet"))
                .findFirst()
                .orElseThrow();
        for (String store : List.of("store", "copy")) {
            byte[] bytes = Files.readAllBytes(folder.resolve(store).resolve(data));
            bytes[20] ^= 1;
            Files.write(folder.resolve(store).resolve(data), bytes);
        }
        assertFails(
                ErrorCode.CORRUPT_STORE,
                "fails its checksum",
                () -> it.store().backUp(Optional.empty(), backupAt("second")));
        assertFalse(Files.exists(folder.resolve("second")));
        Fixture restored = Fixture.at(folder.resolve("restored").toString(), folder);
        assertFails(
                ErrorCode.CORRUPT_FILE,
                "fails its checksum",
                () -> restored.store().restore(backupAt("copy"), Optional.empty()));
        assertFails(
                ErrorCode.FILE_NOT_FOUND,
                "is not a folder that",
                () -> restored.store().restore(backupAt("store"), Optional.empty()));
        assertEquals(1, restored.replace("t=" + it.csv("k\n1\n")).number());
    }

    @Test
    void aRestoreThatDiedBeforeItsLastStepTakesNoLoadAndCanBeRepeated() throws IOException {
        it.append("t=" + it.csv("k,n\n3,0\n"));
        it.store().backUp(Optional.empty(), backupAt("copy"));
        Fixture restored = Fixture.at(folder.resolve("restored").toString(), folder);
        Interrupted dies = (call, proceed) -> {
            if (call.startsWith("renameFolder") && call.endsWith(" versions]")) {
                throw new IOException("died");
            }
            return proceed.call();
        };
        var dying = new Store(Interrupted.disk(restored.disk(), dies), Duration.ofMinutes(5));
        assertFails(ErrorCode.OUTCOME_UNKNOWN, "died", () -> dying.restore(backupAt("copy"), Optional.of(2L)));
        assertEquals(new ExpiryResult(List.of(), List.of(), 0), restored.store().expire(ONLY_THE_LATEST));
        assertFails(ErrorCode.STORAGE_UNAVAILABLE, "has not finished", () -> restored.replace("t=" + it.csv("k\n1\n")));
        restored.store().restore(backupAt("copy"), Optional.empty());
        assertEquals(
                List.of("[2,3]"), restored.rows("SELECT (SELECT count(*) FROM t VERSION AS OF 1), count(*) FROM t"));
        restored.assertTidy();
    }

    /** As if every turn had lapsed. */
    private void appendOutOfTurn(Path file) {
        Interrupted seesNoTurn = (call, proceed) -> call.equals("list[leases]")
                ? it.disk().list("leases").stream()
                        .filter(lease -> !lease.name().startsWith("turn-"))
                        .toList()
                : proceed.call();
        new Store(Interrupted.disk(it.disk(), seesNoTurn), Duration.ofMinutes(5))
                .load(it.spark(), Fixture.request(LoadSpec.Mode.APPEND, null, "t=" + file));
    }

    private Backup backupAt(String name) {
        return Backup.at(folder.resolve(name).toString(), it.disk().hadoop());
    }

    /** @param times how many of the statement's runs the rival follows */
    private Receipt race(String sql, int times, Runnable rival) {
        runs = 0;
        return VersionCatalog.of(it.spark()).change(TableName.parse("t"), PublishConditions.NONE, draft -> {
            it.spark().sql(sql);
            if (runs++ < times) {
                rival.run();
            }
        });
    }
}
