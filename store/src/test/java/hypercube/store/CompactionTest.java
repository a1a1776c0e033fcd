package hypercube.store;

import static hypercube.store.Fixture.assertFails;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import hypercube.core.error.ErrorCode;
import hypercube.store.catalog.VersionCatalog;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.function.IOBiConsumer;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A table that a feed has filled: its shared lists of files, and its small files. */
@Tag("slow")
class CompactionTest {
    private static final RetentionPolicy ONLY_THE_LATEST = new RetentionPolicy(1, Duration.ZERO);
    private static final String ALL = "SELECT k, _version FROM t";

    @TempDir
    Path folder;

    private Fixture it;

    /** Version N adds the row N. */
    @BeforeEach
    void feed() {
        it = Fixture.in(folder);
        it.change("t", "CREATE TABLE t AS SELECT 1 AS k");
        for (int k = 2; k <= 5; k++) {
            it.change("t", "INSERT INTO t VALUES (%d)".formatted(k));
        }
    }

    @Test
    void rowsKeepTheirVersionsThroughStatementsRollbacksExpiryAndBackups() throws IOException {
        assertEquals(
                new TableChangeSummary(TableName.parse("t"), 5, 5, 5, 1),
                compact(it.store(), () -> {}).change().orElseThrow());
        assertRows(it, 1, 2, 3, 4, 5);
        assertEquals(List.of("[2]", "[4]"), it.rows("SELECT k FROM t WHERE _version = 2 OR _version = 4"));
        assertEquals(List.of("[1]", "[4]", "[5]"), it.rows("SELECT k FROM t WHERE k < 2 OR k > 3"));
        assertEquals(List.of("[5]"), it.rows("SELECT count(*) FROM t"));
        assertEquals(5, it.throughIceberg("t").distinct().count());
        assertEquals(0, compact(it.store(), () -> {}).change().orElseThrow().filesRemoved());

        it.change("t", "DELETE FROM t WHERE _version = 2");
        it.change(
                "t",
                "MERGE INTO t USING (SELECT explode(array(3, 9)) AS k) s ON t.k = s.k WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT *");
        assertRows(it, 1, 4, 5, 9);
        assertEquals(List.of("[2]"), it.rows("SELECT count(DISTINCT _file) FROM t"));
        it.store().rollBack(4, Optional.empty(), PublishConditions.NONE);
        it.change("t", "INSERT INTO t VALUES (11)");
        assertEquals(5, it.throughIceberg("t").distinct().count());
        compact(it.store(), () -> {});
        try (var pin = it.store().pin(5)) {
            it.store().expire(ONLY_THE_LATEST);
            assertEquals(
                    List.of("[15]"),
                    it.rows("SELECT sum(_version) FROM t VERSION AS OF "
                            + pin.version().number()));
        }

        Backup backup = Backup.at(folder.resolve("backup").toString(), it.disk().hadoop());
        it.store().backUp(Optional.empty(), backup);
        Fixture restored = Fixture.at(folder.resolve("restored").toString(), folder);
        restored.store().restore(backup, Optional.empty());
        it.disk().delete("data");
        restored.change("t", "INSERT INTO t VALUES (13)");
        assertRows(restored, 1, 2, 3, 4, 11, 13);
        assertEquals(6, restored.throughIceberg("t").distinct().count(), "no list names the old folder");
    }

    @Test
    void everyValueSurvivesItAndAWiderSchema() {
        String values =
                "SELECT id::INT AS id, id::DECIMAL(9, 2) AS d, nullif(id % 3, 0)::STRING AS s, array(struct(id, NULL AS z)) AS a,"
                        + " map(id, id / 7) AS m, parse_json(id::STRING) AS v, DATE '1500-01-01' AS day FROM range(0, 40000, 1, 2)";
        it.change("u", "CREATE TABLE u AS " + values);
        it.change("u", "INSERT INTO u " + values + " LIMIT 3");
        it.change("u", "INSERT INTO u " + values);
        String digest =
                "SELECT _version, count(*), sum(hash(struct(id, d::DOUBLE, s, a, m, v, day)::STRING)) FROM u WHERE id >= 0 GROUP BY ALL";
        List<String> before = it.rows(digest);
        for (String wider : List.of("-1L AS id, d", "-1L AS id, 0::DECIMAL(12, 3) AS d")) {
            it.store().change(TableName.parse("u"), PublishConditions.NONE, (draft, base) -> draft.compact(it.spark()));
            assertEquals(List.of("[1]"), it.rows("SELECT count(DISTINCT _file) FROM u"));
            assertEquals(before, it.rows(digest));
            Path file = it.parquet(
                    "SELECT %s, s, array(struct(1L AS id, NULL AS z)) AS a, m, v, day, 1 AS more FROM (%s) LIMIT 1"
                            .formatted(wider, values));
            it.store().load(it.spark(), Fixture.request(LoadSpec.Mode.EVOLVE, null, "u=" + file));
            assertEquals(before, it.rows(digest));
        }
    }

    @Test
    void anUpdateThatItOvertakesRunsOverTheNewFile() {
        var runs = new AtomicInteger();
        VersionCatalog.of(it.spark()).change(TableName.parse("t"), PublishConditions.NONE, draft -> {
            it.spark().sql("UPDATE t SET k = k + 10 WHERE k = 2");
            if (runs.getAndIncrement() == 0) {
                compact(it.store(), () -> {});
            }
        });
        assertEquals(List.of("[1,1]", "[12,2]", "[3,3]", "[4,4]", "[5,5]"), it.rows(ALL));
    }

    @Test
    void itKeepsARivalsAppendAndBringsBackNothingThatARivalDeleted() {
        var deleted = compact(it.store(), () -> it.change("t", "DELETE FROM t WHERE k = 2"));
        assertEquals(0, deleted.change().orElseThrow().filesRemoved());
        assertRows(it, 1, 3, 4, 5);
        var appended = compact(it.store(), () -> it.change("t", "INSERT INTO t VALUES (8)"));
        assertEquals(4, appended.change().orElseThrow().filesRemoved());
        assertRows(it, 1, 3, 4, 5, 8);
    }

    /** Either the process dies after a call to the disk, or it is frozen there while a rival deletes, expires and collects. */
    @Test
    void aMishapAtAnyStepLosesAndDoublesNoRow() throws IOException {
        var steps = new AtomicInteger();
        assertEquals(
                List.of("[1]"),
                compactWith("counted", (copy, call) -> steps.incrementAndGet())
                        .rows("SELECT count(DISTINCT _file) FROM t"));
        IntStream.range(0, 2 * steps.get()).parallel().forEach(attempt -> {
            boolean dies = attempt % 2 == 0;
            var struck = new AtomicBoolean();
            Fixture after = compactWith("attempt-" + attempt, (copy, call) -> {
                if (call >= attempt / 2 && dies) {
                    struck.set(true);
                    throw new IOException("died");
                } else if (call == attempt / 2) {
                    struck.set(true);
                    copy.disk().delete("leases");
                    copy.change("t", "DELETE FROM t WHERE k = 1");
                    copy.store().expire(ONLY_THE_LATEST);
                }
            });
            assertTrue(struck.get());
            after.store().onDisk(() -> {
                after.disk().delete("leases");
                after.store().expire(ONLY_THE_LATEST);
                after.assertTidy();
                return null;
            });
            assertRows(after, IntStream.rangeClosed(dies ? 1 : 2, 5).toArray());
        });
    }

    @Test
    void aSharedListThatIsLostIsNoticed() throws IOException {
        Set<String> shared = Sets.intersection(filesOf(4), filesOf(5));
        String list = Iterables.getOnlyElement(Sets.filter(shared, name -> name.endsWith(".avro")));
        it.disk().delete(list);
        assertFails(ErrorCode.CORRUPT_STORE, list, () -> it.store().expire(new RetentionPolicy(9, Duration.ZERO)));
    }

    @Test
    void aNewVersionRestsOnNoListThatIsDamaged() throws IOException {
        String list = Iterables.getOnlyElement(
                Sets.filter(Sets.intersection(filesOf(4), filesOf(5)), name -> name.endsWith(".avro")));
        it.disk().write(list, new byte[1]);
        it.change("t", "INSERT INTO t VALUES (6)");
        it.store().expire(ONLY_THE_LATEST);
        it.assertTidy();
        assertRows(it, 1, 2, 3, 4, 5, 6);
    }

    private Set<String> filesOf(long version) throws IOException {
        return it.store()
                .snapshots()
                .filesOf(it.store().version(version).tables().get("t"));
    }

    private Fixture compactWith(String name, IOBiConsumer<Fixture, Integer> afterCall) {
        Fixture copy = Fixture.at(folder.resolve(name).toString(), folder);
        Uncheck.run(() -> FileUtils.copyDirectory(
                folder.resolve("store").toFile(), folder.resolve(name).toFile()));
        var calls = new AtomicInteger();
        Thread own = Thread.currentThread();
        var store = new Store(
                Interrupted.disk(copy.disk(), (call, proceed) -> {
                    Object answer = proceed.call();
                    if (Thread.currentThread() == own) {
                        afterCall.accept(copy, calls.getAndIncrement());
                    }
                    return answer;
                }),
                Duration.ofMinutes(5));
        try {
            compact(store, () -> {});
        } catch (Exception failure) {
            // It may fail. The rows must be the same either way.
        }
        return copy;
    }

    private Receipt compact(Store store, Runnable rival) {
        return store.change(TableName.parse("t"), PublishConditions.NONE, (draft, base) -> {
            draft.compact(it.spark());
            rival.run();
        });
    }

    private static void assertRows(Fixture store, int... keys) {
        assertEquals(
                IntStream.of(keys)
                        .mapToObj(k -> "[%d,%d]".formatted(k, k))
                        .sorted()
                        .toList(),
                store.rows(ALL));
    }
}
