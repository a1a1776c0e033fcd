package hypercube.store;

import static hypercube.store.Fixture.assertFails;
import static hypercube.store.ViewStore.ONLY_THE_LATEST;
import static hypercube.store.ViewStore.define;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.error.ErrorCode;
import hypercube.store.disk.StoreDisk;
import hypercube.store.version.LoadVersion;
import hypercube.store.version.Snapshot;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two analysts have 150 views each. What a change costs must not depend on those that it leaves alone. */
@Tag("slow")
class ManyTablesTest {
    private static final int VIEWS = 300;
    private static final int CHANGES = 44;

    @TempDir
    Path folder;

    private ViewStore it;
    private final List<LoadVersion> published = new ArrayList<>();

    @BeforeEach
    void defineViews() throws IOException {
        it = ViewStore.in(folder.resolve("store"));
        published.add(it.beginWith(
                IntStream.range(0, VIEWS).mapToObj(ManyTablesTest::view).toList()));
    }

    @Test
    void aChangeReadsFewSnapshots() {
        var read = new AtomicInteger();
        define(countingSnapshots(read), "everybodys");
        assertTrue(read.get() < 20, read + " snapshots were read");
    }

    @Test
    void anAnalystsAllowanceIsNotAddedUpFromTheDiskAgain() {
        var read = new AtomicInteger();
        Store store = countingSnapshots(read);
        define(store, view(0));
        define(store, view(1));
        read.set(0);
        define(store, view(2));
        assertTrue(read.get() < 20, read + " snapshots were read");
    }

    @Test
    void aManifestGrowsWithItsChanges() {
        File versions = folder.resolve("store/versions").toFile();
        long whole = FileUtils.sizeOf(versions);
        change();
        long bytes = FileUtils.sizeOf(versions);
        assertTrue(bytes < 6 * whole, "%d bytes, and the first manifest has %d".formatted(bytes, whole));
        assertEquals(published, it.newProcess().versions());
    }

    @Test
    void versionsShareTheirTablesInTheHeap() {
        change();
        Set<Snapshot> held = Collections.newSetFromMap(new IdentityHashMap<>());
        it.newProcess()
                .versions()
                .forEach(version -> held.addAll(version.tables().values()));
        assertTrue(held.size() <= VIEWS + CHANGES, held.size() + " snapshots are held");
    }

    @Test
    void aLostManifestCostsNoOtherVersion() throws IOException {
        change();
        for (LoadVersion lost : published) {
            Path manifest = folder.resolve("store/versions/" + lost.number());
            Path kept = Files.move(manifest, folder.resolve("kept"));
            for (LoadVersion other : published) {
                if (other != lost) {
                    assertEquals(other, it.newProcess().manifest(other.number()));
                }
            }
            assertFails(
                    ErrorCode.CORRUPT_STORE, "is lost", () -> it.newProcess().manifest(lost.number()));
            Files.move(kept, manifest);
        }
    }

    @Test
    void norDoesTheLossOfAnyOtherFileOfExpiredVersionsHereOrAfterARestore() throws IOException {
        change();
        it.newProcess().expire(ONLY_THE_LATEST);
        Backup backup = Backup.at(folder.resolve("backup").toString(), it.disk().hadoop());
        it.newProcess().backUp(Optional.empty(), backup);
        ViewStore restored = ViewStore.in(folder.resolve("restored"));
        restored.newProcess().restore(backup, Optional.empty());
        LoadVersion latest = published.get(CHANGES);
        for (ViewStore store : List.of(it, restored)) {
            for (LoadVersion version : published) {
                assertEquals(version, store.newProcess().manifest(version.number()));
            }
            for (File file : new File(store.disk().path("versions").toUri()).listFiles()) {
                if (!file.getName().equals(Long.toString(latest.number()))) {
                    Path kept = Files.move(file.toPath(), folder.resolve("kept"));
                    assertEquals(Optional.of(latest), store.newProcess().latest(), "without " + file);
                    Files.move(kept, file.toPath());
                }
            }
        }
    }

    @Test
    void noReadableVersionNeedsAnExpiredManifestHereOrAfterARestore() throws IOException {
        change();
        Store store = it.newProcess();
        store.keep(14, "audit", Duration.ofHours(1));
        store.expire(new RetentionPolicy(9, Duration.ZERO));
        store.expire(new RetentionPolicy(3, Duration.ZERO));
        List<LoadVersion> readable = store.versions();
        giveUpAllBut(it, readable);
        assertEquals(readable, it.newProcess().versions());
        assertEquals(
                2,
                FileUtils.listFiles(folder.resolve("store/versions").toFile(), new String[] {"whole"}, false)
                        .size());

        LoadVersion next = define(it.newProcess(), view(0));
        Backup backup = Backup.at(folder.resolve("backup").toString(), it.disk().hadoop());
        it.newProcess().backUp(Optional.empty(), backup);
        ViewStore restored = ViewStore.in(folder.resolve("restored"));
        restored.newProcess().restore(backup, Optional.of(44L));
        giveUpAllBut(restored, List.of(published.get(43)));
        assertEquals(Optional.of(published.get(43)), restored.newProcess().latest());
        assertEquals(Optional.of(next), it.newProcess().latest());
    }

    private static void giveUpAllBut(ViewStore store, List<LoadVersion> readable) throws IOException {
        for (StoreDisk.Entry file : store.disk().list("versions")) {
            if (file.name().matches("[0-9]+|.*\\.gz")
                    && readable.stream().noneMatch(version -> file.name().equals(Long.toString(version.number())))) {
                store.disk().write("versions/" + file.name(), "given up".getBytes(US_ASCII));
            }
        }
    }

    /** Some changes drop a view, and some bring one back as it first was. */
    private void change() {
        Store store = it.newProcess();
        for (int step = 0; step < CHANGES; step++) {
            TableName name = TableName.parse(view(step % 7));
            published.add(
                    switch (step % 5) {
                        case 1 ->
                            store.change(name, PublishConditions.NONE, (draft, base) -> draft.drop())
                                    .version();
                        case 3 ->
                            store.rollBack(
                                            1,
                                            Optional.of(TableName.parse(view((step - 1) % 7))),
                                            PublishConditions.NONE)
                                    .version();
                        default -> define(store, name.toString());
                    });
        }
    }

    private Store countingSnapshots(AtomicInteger read) {
        return it.newProcess((call, proceed) -> {
            if (call.startsWith("read[") && call.contains(".metadata.json")) {
                read.incrementAndGet();
            }
            return proceed.call();
        });
    }

    private static String view(int number) {
        return (number % 2 == 0 ? "ada.view_" : "ben.view_") + number;
    }
}
