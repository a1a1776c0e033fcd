package hypercube.cluster.config;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.cluster.spec.ClusterFile;
import hypercube.cluster.spec.DaemonRole;
import hypercube.testing.KnownIssue;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.DFSConfigKeys;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HdfsPasswordsTest {
    private static final int FIRST_CALL_BYTES = 300;

    @TempDir
    Path folder;

    @Test
    void sparksPagesWouldHideEverySettingThatHasAPassword() throws IOException {
        var settings = HdfsSettings.of(context(8020), DaemonRole.GATEWAY).addTo(new Configuration(false));
        for (var setting : settings) {
            boolean secret = (setting.getKey() + setting.getValue()).matches(".*[0-9a-f]{64}.*");
            assertTrue(!secret || setting.getKey().endsWith(".password"), setting.getKey());
        }
    }

    /** A NameNode dates a token by its own clock, and a DataNode judges it by another. */
    @Test
    void aBlockTokenIsGoodWhateverTheClocksSay() throws IOException {
        var settings = HdfsSettings.of(context(8020), DaemonRole.NAMENODE).addTo(new Configuration(false));
        var lifetime = Duration.ofMinutes(settings.getLong(
                DFSConfigKeys.DFS_BLOCK_ACCESS_TOKEN_LIFETIME_KEY,
                DFSConfigKeys.DFS_BLOCK_ACCESS_TOKEN_LIFETIME_DEFAULT));
        assertTrue(Instant.EPOCH.plus(lifetime).isAfter(Instant.now()), "a clock that was reset stops all reads");
    }

    @Test
    @Tag("slow")
    @KnownIssue(name = "hdfs-password-in-the-clear", failsWith = "has learnt the password")
    void whoeverTakesANameNodesPortLearnsNothing() throws Exception {
        try (var impostor = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"))) {
            var context = context(impostor.getLocalPort());
            var heard = CompletableFuture.supplyAsync(() -> {
                try (impostor;
                        var caller = impostor.accept()) {
                    return new String(caller.getInputStream().readNBytes(FIRST_CALL_BYTES), ISO_8859_1);
                } catch (IOException failure) {
                    throw new UncheckedIOException(failure);
                }
            });
            try (var hdfs = HdfsSettings.impatientClient(context, HdfsSettings.URL)) {
                assertThrows(IOException.class, hdfs::rollEdits);
            }
            var password = context.spec().secrets().orElseThrow().hdfsUser();
            assertFalse(heard.get(1, TimeUnit.MINUTES).contains(password), "the impostor has learnt the password");
        }
    }

    /** Executors' logs, which may quote a password, lie in the scratch folder. */
    @Test
    void aMachinesFoldersAreClosedToOtherUsers() throws IOException {
        var context = context(8020);
        Files.createDirectory(folder.resolve("hdfs"));
        new DaemonConfigFolder(context, DaemonRole.JOURNAL).write();
        for (Path own : List.of(context.folders().root(), context.folders().scratch())) {
            assertEquals("rwx------", PosixFilePermissions.toString(Files.getPosixFilePermissions(own)));
        }
    }

    private NodeContext context(int namenodePort) throws IOException {
        Files.writeString(Files.createDirectories(folder.resolve("secrets")).resolve("cluster.secret"), "s".repeat(32));
        var spec = ClusterFile.parse(
                "machines = m[1-3]\naddresses = 127.0.0.[1-3]\ndata = data\nscratch = scratch\nport.namenode = "
                        + namenodePort,
                folder);
        return new NodeContext(spec, spec.machine("m1"), new InstalledBuild(folder, folder));
    }
}
