package hypercube.store;

import static org.junit.jupiter.api.Assertions.assertEquals;

import hypercube.store.table.SnapshotContents;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class LargeSnapshotTest {
    /** Long names stand in for the 300,000 files that would fill the same properties. */
    @Test
    void aSnapshotWithVeryLongPropertiesIsReadBack(@TempDir Path folder) throws IOException {
        Fixture it = Fixture.in(folder);
        it.append("t=" + it.csv("x\n1\n"));
        var snapshots = it.store().snapshots();
        var small = snapshots.read(it.store().latest().orElseThrow().tables().get("t"));
        var file = small.files().get(0);
        var files = IntStream.range(0, 1000)
                .mapToObj(number -> new SnapshotContents.File(
                        file.name() + "x".repeat(25_000) + number,
                        file.rows(),
                        file.bytes(),
                        file.rowGroups(),
                        file.bounds(),
                        file.checksum(),
                        1))
                .toList();
        var large =
                snapshots.write("data/" + file.load(), new SnapshotContents(small.schema(), files), Optional.empty());
        var read = new Store(it.disk(), Duration.ofMinutes(5))
                .snapshots()
                .read(large)
                .files();
        assertEquals(
                1000,
                read.stream()
                        .filter(each -> each.version() == 1 && each.checksum().equals(file.checksum()))
                        .count());
    }
}
