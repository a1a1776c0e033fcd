package hypercube.store;

import static hypercube.store.Fixture.assertFails;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.error.ErrorCode;
import hypercube.store.table.FunctionDefinition;
import hypercube.store.table.TableTraits;
import hypercube.store.version.Snapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.apache.spark.sql.types.StructType;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the store writes it can read, and a snapshot that is damaged afterwards stops only its own readers. */
@Tag("slow")
class UnreadableSnapshotTest {
    private static final RetentionPolicy ONLY_THE_LATEST = new RetentionPolicy(1, Duration.ZERO);

    @TempDir
    Path folder;

    private Fixture it;

    @BeforeEach
    void open() {
        it = Fixture.in(folder);
    }

    @Test
    void aTextOfAnyLengthIsReadByTheNextProcess() throws IOException {
        String text = "x".repeat(20_000_001);
        for (TableTraits traits : List.of(
                TableTraits.ofView(text), TableTraits.ofFunction(new FunctionDefinition("", false, "", text, "")))) {
            define("long", traits);
            restart();
            assertTrue(traits.equals(
                    it.store().snapshots().read(snapshotOf("long")).traits()));
        }
    }

    @Test
    void aTextThatWouldComeBackChangedIsRefused() {
        assertFails(ErrorCode.UNSUPPORTED_INPUT, "read back", () -> define("v", TableTraits.ofView("SELECT '\ud800'")));
        assertEquals(List.of(), it.numbers());
    }

    @Test
    void aDamagedViewIsStillListed() throws IOException {
        define("sound", TableTraits.ofView("SELECT 1"));
        define("v", TableTraits.ofView("SELECT 1"));
        damage("v");
        assertEquals(List.of("[public,sound,false]", "[public,v,false]"), it.rows("SHOW TABLES"));
    }

    @Test
    void itStopsNoExpiryAndNoOtherChange() throws IOException {
        it.replace("t=" + it.csv("x\n1\n"));
        Set<String> replaced = it.dataFiles();
        it.replace("t=" + it.csv("x\n2\n"));
        define("ada.v", TableTraits.ofView("SELECT 1"));
        define("v", TableTraits.ofView("SELECT 1"));
        damage("v");
        damage("ada.v");

        define("ada.other", TableTraits.ofView("SELECT 2"));
        it.store().expire(ONLY_THE_LATEST);
        assertTrue(it.dataFiles().stream().noneMatch(replaced::contains));
        assertFails(ErrorCode.CORRUPT_STORE, "ada.v cannot be read", this::backUp);

        it.store().change(TableName.parse("v"), PublishConditions.NONE, (draft, base) -> draft.drop());
        define("ada.v", TableTraits.ofView("SELECT 3"));
        it.store().expire(ONLY_THE_LATEST);
        it.assertTidy();
        assertEquals(1, backUp().versions());
    }

    @Test
    void expiryKeepsADamagedTablesFilesAndDeletesTheOthers() throws IOException {
        it.replace("other=" + it.csv("x\n0\n"));
        Set<String> replaced = it.dataFiles();
        it.replace("other=" + it.csv("x\n0\n"));
        it.append("t=" + it.csv("x\n1\n"));
        it.append("t=" + it.csv("x\n2\n"));
        byte[] sound = damage("t");

        assertFails(
                ErrorCode.CORRUPT_STORE, "t cannot be read", () -> it.store().expire(ONLY_THE_LATEST));
        assertTrue(it.dataFiles().stream().noneMatch(replaced::contains));
        Files.write(fileOf("t"), sound);
        assertEquals(List.of("[1]", "[2]"), it.rows("FROM t"));
    }

    private Inventory backUp() {
        return it.store()
                .backUp(
                        Optional.empty(),
                        Backup.at(folder + "/backup", it.disk().hadoop()));
    }

    private void define(String name, TableTraits traits) {
        it.store()
                .change(
                        TableName.parse(name),
                        PublishConditions.NONE,
                        (draft, base) -> draft.create(new StructType(), traits));
    }

    /** Returns the sound bytes. */
    private byte[] damage(String table) throws IOException {
        byte[] sound = Files.readAllBytes(fileOf(table));
        Files.write(fileOf(table), new byte[0]);
        restart();
        return sound;
    }

    /** Nothing of a store is remembered at its new place. */
    private void restart() throws IOException {
        Path moved = Files.move(
                Path.of(it.disk().root().toUri()),
                folder.resolve(UUID.randomUUID().toString()));
        it = Fixture.at(moved.toString(), folder);
    }

    private Snapshot snapshotOf(String table) {
        return it.store().latest().orElseThrow().tables().get(table);
    }

    private Path fileOf(String table) {
        return Path.of(it.disk().path(snapshotOf(table).metadata()).toUri());
    }
}
