package hypercube.store;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.store.version.LoadVersion;
import hypercube.store.version.Snapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.hadoop.HadoopFileIO;
import org.apache.iceberg.spark.actions.SparkActions;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A snapshot shares its folder and its files, so Iceberg must refuse to delete anything through it. */
@Tag("slow")
class IcebergUpkeepTest {
    @TempDir
    Path folder;

    @Test
    void aNewSnapshotIsGuarded() {
        Fixture it = Fixture.in(folder);
        it.replace("a=" + it.csv("x\n1\n"), "b=" + it.csv("x\n2\n"));
        assertGuarded(it);
    }

    @ParameterizedTest
    @ValueSource(strings = {"cf07cd8", "ba287a6f"})
    void soIsAStoredOneAfterAnExpiry(String commit) throws IOException {
        Fixture it = SavedStore.unpack(commit, folder.resolve("saved")).open();
        it.store().expire(new RetentionPolicy(100, Duration.ZERO));
        assertGuarded(it);
        SavedStore.assertWhole(it);
    }

    private static void assertGuarded(Fixture it) {
        var actions = SparkActions.get(it.spark());
        for (LoadVersion version : it.store().versions()) {
            for (Snapshot snapshot : version.tables().values()) {
                String metadata = it.disk().path(snapshot.metadata()).toString();
                var io = new HadoopFileIO(it.disk().hadoop());
                var table = new BaseTable(new StaticTableOperations(metadata, io), "registered");
                var refusal = assertThrows(ValidationException.class, () -> actions.deleteOrphanFiles(table));
                assertTrue(refusal.getMessage().contains("GC is disabled"));
                assertThrows(ValidationException.class, () -> actions.expireSnapshots(table));
            }
        }
    }
}
