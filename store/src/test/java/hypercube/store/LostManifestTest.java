package hypercube.store;

import static hypercube.store.Fixture.assertFails;
import static hypercube.store.Fixture.request;
import static org.junit.jupiter.api.Assertions.assertEquals;

import hypercube.core.error.ErrorCode;
import hypercube.store.version.LoadVersion;
import hypercube.store.version.VersionHistory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three versions append a row each. Nothing may be answered, published or deleted as if a lost one had never been. */
@Tag("slow")
class LostManifestTest {
    private static final RetentionPolicy ALL = new RetentionPolicy(100, Duration.ZERO);

    @TempDir
    Path folder;

    private Fixture it;
    private Path versions;
    private Path row;
    private Store sawOnlyTheFirst;

    @BeforeEach
    void load() {
        it = Fixture.in(folder);
        versions = folder.resolve("store/versions");
        row = it.csv("x\n1\n");
        it.append("t=" + row);
        sawOnlyTheFirst = newProcess();
        assertEquals(1, sawOnlyTheFirst.latest().orElseThrow().number());
        it.append("t=" + row);
        it.append("t=" + row);
    }

    @Test
    void aQuerySeesPastAGap() throws IOException {
        Files.delete(versions.resolve("2"));
        assertEquals(3, sawOnlyTheFirst.latest().orElseThrow().number());
        assertFails(ErrorCode.CORRUPT_STORE, "versions/2 is lost", newProcess()::versions);
    }

    /** Earlier builds leave no witnesses. */
    @Test
    void soDoesALoadWithoutWitnesses() throws IOException {
        Files.delete(versions.resolve("2"));
        deleteWitnesses();
        LoadVersion saved = append(sawOnlyTheFirst);
        assertEquals(
                List.of(4L, 4L), List.of(saved.number(), saved.tables().get("t").rows()));
    }

    @Test
    void andAnExpiry() throws IOException {
        Files.delete(versions.resolve("2"));
        deleteWitnesses();
        Set<String> files = it.dataFiles();
        assertFails(ErrorCode.CORRUPT_STORE, "versions/2 is lost", () -> sawOnlyTheFirst.expire(ALL));
        assertEquals(files, it.dataFiles());
    }

    @Test
    void theNewestIsMissedByEveryProcessUntilItIsPutBack() throws IOException {
        Path kept = Files.move(versions.resolve("3"), folder.resolve("kept"));
        for (Store store : List.of(it.store(), sawOnlyTheFirst, newProcess())) {
            assertRefusesAll(store);
        }
        assertEquals(2, newProcess().version(2).number());
        Files.move(kept, versions.resolve("3"));
        assertEquals(4, append(it.store()).number());
        assertEquals(List.of("[4]"), it.rows("SELECT sum(x) FROM t"));
    }

    @Test
    void anOperatorMayGiveTheNewestUp() throws IOException {
        Files.delete(versions.resolve("3"));
        assertRefusesAll(it.store());
        Files.delete(versions.resolve("3.published"));
        assertEquals(3, append(it.store()).tables().get("t").rows());
    }

    @Test
    void andAnExpiredOneWhoseKeyIsThenForgotten() throws IOException {
        append(it.store(), "fourth");
        append(it.store(), "fifth");
        append(it.store());
        it.store().expire(new RetentionPolicy(1, Duration.ZERO));
        Files.delete(versions.resolve("5"));
        Files.delete(versions.resolve("5.published"));
        assertFails(ErrorCode.CORRUPT_STORE, "versions/5 is lost", () -> append(newProcess(), "fifth"));
        Files.writeString(versions.resolve("5"), "");
        assertFails(ErrorCode.CORRUPT_STORE, "versions/5 is damaged", () -> append(newProcess(), "fifth"));

        Files.writeString(versions.resolve("5"), "given up\n");
        assertEquals(4, append(newProcess(), "fourth").number());
        assertEquals(7, append(newProcess(), "fifth").number());
        newProcess().backUp(Optional.empty(), backup());
        Fixture restored = Fixture.at(folder.resolve("restored").toString(), folder);
        restored.store().restore(backup(), Optional.empty());
        assertEquals(8, append(restored.store(), "eighth").number());
        assertEquals(List.of("[8]"), restored.rows("SELECT sum(x) FROM t"));
    }

    /** The files of earlier builds record only their load. */
    @Test
    void aLoadKeepsTheNumberOfTheOneVersionThatWasGivenUp() throws IOException {
        String load = append(it.store()).load();
        append(it.store());
        it.store().expire(new RetentionPolicy(1, Duration.ZERO));
        Files.writeString(versions.resolve("4"), "given up");
        assertEquals(4, new VersionHistory(it.disk()).numberOf(load));
        Files.writeString(versions.resolve("2"), "given up");
        assertFails(
                ErrorCode.CORRUPT_STORE,
                "[4, 2], which were given up",
                () -> new VersionHistory(it.disk()).numberOf(load));
    }

    @Test
    void butNoneWhoseFilesAreStillNeeded() throws IOException {
        Files.writeString(versions.resolve("2"), "given up\n");
        assertFails(ErrorCode.CORRUPT_STORE, "versions/2 is damaged", () -> append(newProcess(), "new"));
        assertFails(
                ErrorCode.CORRUPT_STORE,
                "versions/2 is damaged",
                () -> newProcess().expire(ALL));
    }

    @Test
    void anExpiredVersionShowsThatItHadASuccessor() throws IOException {
        it.store().expire(new RetentionPolicy(1, Duration.ZERO));
        Files.delete(versions.resolve("3"));
        deleteWitnesses();
        Set<String> files = it.dataFiles();
        assertFails(
                ErrorCode.CORRUPT_STORE,
                "versions/3 is lost",
                () -> newProcess().expire(ALL));
        assertEquals(files, it.dataFiles());
        assertRefusesAll(newProcess());
    }

    @Test
    void anExpiryGivesAStoreOfAnEarlierBuildItsWitness() throws IOException {
        deleteWitnesses();
        it.store().expire(ALL);
        Files.delete(versions.resolve("3"));
        assertRefusesAll(newProcess());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStoreThatHasLostAllOfThemIsNotEmpty(boolean withTheirFolders) throws IOException {
        FileUtils.cleanDirectory(versions.toFile());
        if (withTheirFolders) {
            it.disk().delete("versions");
            it.disk().delete("expired");
        }
        assertRefusesAll(newProcess());
    }

    @Test
    void aRestoredStoreHasItsWitnessToo() throws IOException {
        it.store().backUp(Optional.empty(), backup());
        FileUtils.deleteDirectory(folder.resolve("store").toFile());
        it.store().restore(backup(), Optional.empty());
        FileUtils.deleteDirectory(folder.resolve("backup").toFile());
        Files.delete(versions.resolve("3"));
        assertRefusesAll(newProcess());
    }

    @Test
    void aBackupTakesNoManifestThatWasDamagedSinceItWasRead() throws IOException {
        it.store().versions();
        SavedStore.damage(versions.resolve("2"), manifest -> manifest.replace("rows", "rowz"));
        assertFails(
                ErrorCode.CORRUPT_STORE,
                "versions/2 is damaged",
                () -> it.store().backUp(Optional.empty(), backup()));
    }

    private void assertRefusesAll(Store store) {
        Set<String> files = it.dataFiles();
        for (Executable action : List.<Executable>of(
                () -> store.expire(ALL),
                () -> append(store),
                () -> store.rollBack(1, Optional.empty(), PublishConditions.NONE),
                () -> store.backUp(Optional.empty(), backup()),
                store::pinLatest,
                store::versions)) {
            assertFails(ErrorCode.CORRUPT_STORE, "is lost", action);
        }
        assertEquals(files, it.dataFiles());
    }

    private void deleteWitnesses() throws IOException {
        for (int number = 1; number <= 3; number++) {
            Files.deleteIfExists(versions.resolve(number + ".published"));
        }
        Files.deleteIfExists(folder.resolve("store/expired/0"));
    }

    private LoadVersion append(Store store) {
        return append(store, null);
    }

    private LoadVersion append(Store store, String key) {
        return store.load(it.spark(), request(LoadSpec.Mode.APPEND, key, "t=" + row));
    }

    private Backup backup() {
        return Backup.at(folder.resolve("backup").toString(), it.disk().hadoop());
    }

    private Store newProcess() {
        return new Store(it.disk(), Duration.ofMinutes(5));
    }
}
