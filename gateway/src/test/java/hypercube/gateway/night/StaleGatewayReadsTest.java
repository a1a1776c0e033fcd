package hypercube.gateway.night;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.access.User;
import hypercube.gateway.access.UserRegistry;
import java.io.File;
import java.io.IOException;
import java.util.Optional;
import java.util.Set;
import org.apache.commons.io.function.IORunnable;
import org.apache.commons.lang3.reflect.MethodUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.HdfsConfiguration;
import org.apache.hadoop.hdfs.MiniDFSCluster;
import org.apache.hadoop.hdfs.MiniDFSNNTopology;
import org.apache.hadoop.hdfs.qjournal.MiniJournalCluster;
import org.apache.hadoop.hdfs.server.namenode.NameNodeRpcServer;
import org.apache.hadoop.hdfs.server.namenode.ha.HATestUtil;
import org.apache.hadoop.util.ExitUtil;
import org.apache.spark.SparkConf;
import org.apache.spark.SparkContext;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The gateway's client is at a NameNode of another site, which is deposed and not fenced. */
@Tag("slow")
class StaleGatewayReadsTest {
    private static final Path ROOT = new Path("hdfs://unfenced/store");

    private static SparkContext spark;
    private MiniJournalCluster journals;
    private MiniDFSCluster hdfs;
    private FileSystem client;

    /** A gateway takes its Hadoop settings from Spark's. */
    @BeforeAll
    static void startSpark() {
        spark = new SparkContext("local[1]", "stale reads", new SparkConf().set("spark.ui.enabled", "false"));
    }

    @BeforeEach
    void startHdfs(@TempDir File folder) throws IOException {
        Configuration settings = new HdfsConfiguration();
        settings.set(MiniDFSCluster.HDFS_MINIDFS_BASEDIR, folder.toString());
        settings.set("dfs.journalnode.http-bind-host", "127.0.0.1");
        settings.setBoolean("dfs.journalnode.enable.sync", false);
        journals = new MiniJournalCluster.Builder(settings)
                .baseDir(folder.toString())
                .numJournalNodes(1)
                .build();
        settings.set(
                "dfs.namenode.shared.edits.dir",
                journals.getQuorumJournalURI("log").toString());
        settings.setBoolean("dfs.namenode.edits.asynclogging", false);
        settings.setBoolean("dfs.client.failover.random.order", false);
        hdfs = new MiniDFSCluster.Builder(settings)
                .nnTopology(MiniDFSNNTopology.simpleHATopology())
                .manageNameDfsSharedDirs(false)
                .checkExitOnShutdown(false)
                .build();
        hdfs.transitionToActive(0);
        HATestUtil.setFailoverConfigurations(hdfs, settings, ROOT.toUri().getHost());
        // The gateway gets this client from Hadoop's cache.
        client = ROOT.getFileSystem(settings);
        client.mkdirs(ROOT);
    }

    @Test
    void aTokenThatAnotherGatewayHasRevokedIsRefused() throws IOException {
        UserRegistry users = new UserRegistry(ROOT, "the operator's token");
        String token = users.add(User.operator("ada"));
        assertTrue(successor().delete(new Path("/store/ada"), false));
        repeatIfTheFirstExits(users::refresh);
        assertEquals(
                ErrorCode.BAD_CREDENTIALS,
                assertThrows(CodedException.class, () -> users.authenticate(token))
                        .code());
    }

    @Test
    void aNightsResultIsFound() throws IOException {
        successor().create(new Path("/store/rings/_report.json")).close();
        repeatIfTheFirstExits(() -> assertEquals(Set.of("rings"), night().resultsAmong(Set.of("rings"))));
    }

    @Test
    void soIsItsLog() throws IOException {
        successor().create(new Path("/store/log")).close();
        repeatIfTheFirstExits(() -> assertEquals(Optional.of(""), night().read("log")));
    }

    private static ClusterNightFolder night() {
        return new ClusterNightFolder(ROOT.toString(), ROOT.toString(), false);
    }

    private FileSystem successor() throws IOException {
        hdfs.transitionToActive(1);
        assertTrue(hdfs.getNameNode(0).isActiveState(), "it does not know that it is deposed");
        return hdfs.getFileSystem(1);
    }

    /** A NameNode whose write the journals refuse ends its process. In a test's process that only fails the call. */
    private void repeatIfTheFirstExits(IORunnable request) throws IOException {
        try {
            request.run();
        } catch (IOException failure) {
            assertTrue(ExitUtil.terminateCalled(), failure::toString);
            ((NameNodeRpcServer) hdfs.getNameNodeRpc(0)).getClientRpcServer().stop();
            request.run();
        }
    }

    @AfterEach
    void stopHdfs() throws Exception {
        client.close();
        // It could not finish its segment of the log.
        MethodUtils.invokeMethod(hdfs.getNamesystem(0).getEditLog(), true, "abortCurrentLogSegment");
        hdfs.close();
        journals.close();
        ExitUtil.resetFirstExitException();
    }

    @AfterAll
    static void stopSpark() {
        spark.stop();
    }
}
