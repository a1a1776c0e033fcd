package hypercube.store.version;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.store.disk.StoreDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.hadoop.conf.Configuration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A feed has published 2,100 versions, each with its number for a key. */
class LongHistoryTest {
    private static final int VERSIONS = 2100;

    @TempDir
    Path folder;

    private StoreDisk disk;

    @BeforeEach
    void publish() throws IOException {
        disk = StoreDisk.at(folder.toString(), new Configuration());
        Files.createDirectories(folder.resolve("versions"));
        writeManifests("first");
    }

    @Test
    void aNewProcessFindsEveryKeyWithoutTheOldManifests() throws IOException {
        assertEquals(Optional.empty(), new VersionHistory(disk).withKey("new"));
        Files.delete(folder.resolve("versions/7"));
        var history = new VersionHistory(disk);
        assertEquals(Optional.empty(), history.withKey("new"));
        for (long number : List.of(1L, 1000L, 1001L, 2000L, 2001L, 2100L)) {
            assertEquals(
                    number, history.withKey("first-" + number).orElseThrow().number());
        }
        assertEquals(
                ErrorCode.CORRUPT_STORE,
                assertThrows(CodedException.class, () -> history.withKey("first-7"))
                        .code());
    }

    /** Reading it might take a whole pack for each thousand. */
    @Test
    void norDoesItNeedTheLastManifestOfEachThousand() throws IOException {
        assertEquals(Optional.empty(), new VersionHistory(disk).withKey("new"));
        Files.delete(folder.resolve("versions/1000"));
        assertEquals(
                5, new VersionHistory(disk).withKey("first-5").orElseThrow().number());
    }

    @Test
    void anIndexOfAnEarlierBuildIsUsed() throws IOException {
        new VersionHistory(disk).withKey("new");
        String index = Files.readString(folder.resolve("keys/1000"));
        String earlier = index.substring(index.indexOf('{')).replace("\"loadBefore\" : null,", "");
        assertFalse(earlier.contains("loadBefore"));
        disk.write("keys/1000", SealedJson.FIRST.seal(earlier.getBytes(UTF_8)));
        Files.delete(folder.resolve("versions/7"));
        assertEquals(Optional.empty(), new VersionHistory(disk).withKey("new"));
        assertEquals(index, Files.readString(folder.resolve("keys/1000")));
    }

    @Test
    void aRecentKeyNeedsNoOlderManifestUntilABackupIsRestored() throws IOException {
        var history = new VersionHistory(disk);
        history.beginRecentKeys();
        Files.delete(folder.resolve("versions/" + (VERSIONS - 1)));
        int next = VERSIONS + 1;
        Files.write(
                folder.resolve("versions/" + next),
                VersionManifest.whole(version(next, "repeat")).encode());
        assertEquals(Optional.empty(), history.withRecentKey("new"));
        assertEquals(next, history.withRecentKey("repeat").orElseThrow().number());

        writeManifests("restored");
        disk.delete(VersionHistory.manifestOf(next));
        disk.delete(VersionHistory.witnessOf(next));
        assertEquals(5, history.withRecentKey("restored-5").orElseThrow().number());
    }

    @Test
    void anIndexThatIsDamagedOrAnotherHistorysIsNotBelieved() throws IOException {
        var history = new VersionHistory(disk);
        history.withKey("new");
        writeManifests("second");
        Files.setLastModifiedTime(folder.resolve("versions/" + VERSIONS), FileTime.fromMillis(1));
        Files.writeString(folder.resolve("keys/1000"), "torn");
        assertEquals(1500, history.withKey("second-1500").orElseThrow().number());
        assertEquals(5, history.withKey("second-5").orElseThrow().number());
        assertEquals(Optional.empty(), history.withKey("first-5"));
    }

    @Test
    void aProcessSeesPastVersionsThatAreLostWithTheirWitnesses() throws IOException {
        var watcher = new VersionHistory(disk);
        assertEquals(VERSIONS, watcher.latest());
        for (int number = VERSIONS + 1; number <= VERSIONS + 3; number++) {
            try (var load =
                    new LoadTransaction(disk, new VersionHistory(disk), new Leases(disk, Duration.ofMinutes(5)))) {
                new VersionHistory(disk).announce(number);
                assertTrue(load.publish(version(number, load.id())));
            }
        }
        Files.delete(folder.resolve("versions/" + (VERSIONS + 1)));
        Files.delete(folder.resolve("versions/" + (VERSIONS + 2)));
        new VersionHistory(disk).announce(VERSIONS + 4);
        assertEquals(1, disk.list(VersionHistory.ATTEMPTS).size());
        assertEquals(VERSIONS + 3, watcher.latestByListing());
    }

    private void writeManifests(String history) throws IOException {
        for (int number = 1; number <= VERSIONS; number++) {
            Files.write(
                    folder.resolve("versions/" + number),
                    VersionManifest.whole(version(number, history + "-" + number))
                            .encode());
        }
    }

    private static LoadVersion version(long number, String load) {
        return new LoadVersion(number, load, Instant.EPOCH, Optional.of(load), new TreeMap<>());
    }
}
