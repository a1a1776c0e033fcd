package hypercube.cluster.layout;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.fuzzing.Campaign;
import hypercube.store.error.CodedException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Any bytes are either refused as bad input, or describe a cluster that can lose any one machine. */
public class ClusterFileFuzzTest {
    @Test
    @Tag("slow")
    void fuzzingFindsNoCrash(@TempDir Path corpus) throws Exception {
        new Campaign(getClass(), corpus, 30_000)
                .run(Path.of("src/test/resources/cluster-files")
                        .toAbsolutePath()
                        .toString());
    }

    public static void fuzzerTestOneInput(byte[] bytes) {
        Layout layout;
        try {
            layout = ClusterFile.parse(new String(bytes, StandardCharsets.UTF_8), Path.of("/etc"));
        } catch (CodedException refusal) {
            assertEquals(2, refusal.code().exitCode());
            return;
        }
        var machines = Set.copyOf(layout.machines());
        layout.roles().forEach((role, holders) -> {
            int least = role == Role.ZOOKEEPER || role == Role.JOURNAL || role == Role.DATANODE ? 3 : 2;
            assertTrue(Set.copyOf(holders).size() >= least && machines.containsAll(holders), role.toString());
        });
        assertEquals(Port.values().length, Set.copyOf(layout.ports().values()).size());
        for (var gateway : layout.with(Role.GATEWAY)) {
            assertEquals(
                    layout.data(), layout.folders(gateway).root().normalize().getParent());
        }
    }
}
