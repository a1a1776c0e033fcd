package hypercube.cli.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.cli.terminal.ProgressLine;
import hypercube.core.error.CodedException;
import hypercube.gateway.CodedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.apache.spark.sql.Row;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A path means the same files when they are uploaded as when the store reads them in place. */
@Tag("slow")
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class FileUploadTest {
    private static final ProgressLine PROGRESS = new ProgressLine(System.err, ProgressLine.Screen.PLAIN);

    private static GatewayProcess gateway;
    private static FailoverSession gateways;
    private static Path spool;

    @TempDir
    Path in;

    @BeforeAll
    @Timeout(value = 10, unit = TimeUnit.MINUTES)
    static void start(@TempDir Path folder) throws Exception {
        gateway = new GatewayProcess(folder);
        spool = folder.resolve("store/spool");
        gateway.start();
        gateways = FailoverSession.remote(gateway.urls(), PROGRESS);
    }

    @AfterAll
    static void stop() throws InterruptedException {
        gateways.close();
        gateway.kill();
    }

    @Test
    void aWildcardLeavesHiddenFilesOutAndKeepsItsFoldersColumns() throws IOException {
        write("day=1/_part=a/x.csv", 1);
        write("day=2/_part=b/x.csv", 2);
        write("_temporary/0/x.csv", 3);
        write(".draft.csv", 4);
        load("days", in + "/*");
        assertEquals(List.of("[1,1,a]", "[2,2,b]"), rows("days"));

        load("named", in + "/.draft.csv");
        assertEquals(List.of("[4]"), rows("named"));
    }

    @Test
    void aMatchThatCannotBeReadIsRefused() throws IOException {
        write("a.csv", 1);
        Files.createSymbolicLink(in.resolve("b.csv"), in.resolve("unmounted"));
        assertRefused("b.csv", in + "/*.csv");
    }

    /** The log is not uploaded, so only the client can see it. */
    @Test
    void aFolderInsideATableWithALogIsRefused() throws IOException {
        write("day=1/a.csv", 1);
        write("_spark_metadata/0", 1);
        assertRefused("_spark_metadata", in + "/day=1");
    }

    @Test
    void twoDotsAfterALinkLeadAboveItsTarget() throws IOException {
        write("a.csv", 1);
        write("real/a.csv", 2);
        Files.createSymbolicLink(in.resolve("link"), Files.createDirectory(in.resolve("real/day")));
        load("above", in + "/link/../a.csv");
        assertEquals(List.of("[2]"), rows("above"));

        StagingFolder.of(in.resolve("link/../out"), in);
        assertEquals(3, in.resolve("real").toFile().list().length, "a result's draft lies beside its place");
    }

    @Test
    void aRepeatDoesNotLookAtItsFiles() throws IOException {
        Path file = write("a.csv", 1);
        long version = load("daily", file.toString());
        Files.delete(file);
        assertEquals(version, load("daily", file.toString()));
    }

    /** A file of /proc is listed as empty and is not, so the cluster finds other bytes than the client has listed. */
    @Test
    void anUploadThatDiffersFromItsListingIsRefused() throws IOException {
        Files.createSymbolicLink(in.resolve("a.csv"), Path.of("/proc/sys/kernel/ostype"));
        assertRefused(in.toString(), in.toString());
    }

    @Test
    void noUploadOutlastsItsLoadOrRestore() throws IOException {
        load("kept", write("a.csv", 1).toString());
        Files.writeString(in.resolve("b.parquet"), "no Parquet");
        assertRefused("b.parquet", in + "/b.parquet");
        assertThrows(CodedException.class, () -> new BackupRequest(in.toString(), Optional.empty()).restore(gateways));
        try (var left = Files.list(spool)) {
            assertEquals(
                    List.of(),
                    left.filter(file -> file.toString().contains("/upload-")).toList());
        }
        assertEquals(List.of("[1]"), rows("kept"));
    }

    private Path write(String name, int id) throws IOException {
        Files.createDirectories(in.resolve(name).getParent());
        return Files.writeString(in.resolve(name), "id\n" + id + "\n");
    }

    private void assertRefused(String words, String path) {
        var failure = CodedFailure.of(assertThrows(RuntimeException.class, () -> load("refused", path)));
        assertEquals(2, failure.code().exitCode(), failure.message());
        assertTrue(failure.message().contains(words), failure.message());
    }

    /** The path is also the load's key. */
    private static long load(String table, String path) {
        return new LoadRequest(List.of(new LoadSourceArgument(table, path)), false, path)
                .run(gateways, new ProgressWatcher(PROGRESS))
                .version();
    }

    private static List<String> rows(String table) {
        return gateways.current().execute("SELECT * FROM " + table, Map.of()).stream()
                .map(Row::toString)
                .sorted()
                .toList();
    }
}
