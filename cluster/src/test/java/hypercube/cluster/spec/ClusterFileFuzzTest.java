package hypercube.cluster.spec;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.error.CodedException;
import hypercube.fuzzing.FuzzCampaign;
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
        new FuzzCampaign(getClass(), corpus, 30_000)
                .run(Path.of("src/test/resources/cluster-files")
                        .toAbsolutePath()
                        .toString());
    }

    public static void fuzzerTestOneInput(byte[] bytes) {
        ClusterSpec spec;
        try {
            spec = ClusterFile.parse(new String(bytes, StandardCharsets.UTF_8), Path.of("/etc"));
        } catch (CodedException refusal) {
            assertEquals(2, refusal.code().exitCode());
            return;
        }
        var machines = Set.copyOf(spec.machines());
        spec.roles().forEach((role, holders) -> {
            int least =
                    role == DaemonRole.ZOOKEEPER || role == DaemonRole.JOURNAL || role == DaemonRole.DATANODE ? 3 : 2;
            assertTrue(Set.copyOf(holders).size() >= least && machines.containsAll(holders), role.toString());
        });
        assertEquals(Port.values().length, Set.copyOf(spec.ports().values()).size());
        for (var gateway : spec.with(DaemonRole.GATEWAY)) {
            assertEquals(spec.data(), spec.folders(gateway).root().normalize().getParent());
        }
    }
}
