package hypercube.cluster.daemon;

import static org.apache.hadoop.hdfs.InProcessHdfs.ANY_PORT;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.cluster.config.HdfsSettings;
import hypercube.cluster.config.InstalledBuild;
import hypercube.cluster.config.NodeContext;
import hypercube.cluster.report.JournalNews.Loss;
import hypercube.cluster.spec.ClusterFile;
import hypercube.cluster.spec.ClusterSpec;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.commons.io.function.IOConsumer;
import org.apache.commons.text.StringSubstitutor;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.HdfsConfiguration;
import org.apache.hadoop.hdfs.InProcessHdfs;
import org.apache.hadoop.hdfs.qjournal.client.QuorumJournalManager;
import org.apache.hadoop.hdfs.qjournal.server.JournalNode;
import org.apache.hadoop.hdfs.server.protocol.NamespaceInfo;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One journal runs in this process, on the folder and under the name that its supervisor would give it. */
@Tag("slow")
class LogNameTest {
    private static final NamespaceInfo CLUSTER = new NamespaceInfo(1, "cluster", "pool", 1);
    private static final LogName BEFORE = new LogName(List.of());
    private static final LogName AFTER = new LogName(List.of(new Loss("renaming-1", "m3")));

    private NodeContext context;
    private JournalNode journal;

    @BeforeEach
    void format(@TempDir Path folder) throws Exception {
        InProcessHdfs.prepare();
        ClusterSpec spec = ClusterFile.parse("secure = false\ndata = data\nmachines = m[1-3]", folder);
        context = new NodeContext(spec, spec.machine("m1"), new InstalledBuild(folder, folder));
        start(BEFORE);
        call(BEFORE, log -> log.format(CLUSTER, false));
        call(BEFORE, QuorumJournalManager::recoverUnfinalizedSegments);
    }

    @Test
    void aJournalThatHasNotHeardOfALossIsNotRead() {
        assertRefuses(AFTER);
    }

    @Test
    void aSurvivorKeepsItsLogAndShutsOutANameNodeThatHasNotHeard() throws IOException {
        stop();
        start(AFTER);
        assertRefuses(BEFORE);
        call(AFTER, QuorumJournalManager::recoverUnfinalizedSegments);
        assertEquals(2, NumberFile.read(JournalDirectory.of(context).folder().resolve("current/last-promised-epoch")));
    }

    @Test
    void aNameNodeIsToldOfALossOnlyOnceItIsAccepted() {
        assertEquals("", setting(HdfsSettings.ACCEPTED_LOSSES, BEFORE));
        assertEquals(idOf(AFTER), idOf(BEFORE) + setting(HdfsSettings.ACCEPTED_LOSSES, AFTER));
    }

    @Test
    void aLossThatAnEarlierBuildRecordedKeepsTheName() {
        List<Loss> earlier = List.of(new Loss("1", "m3"));
        assertEquals(idOf(BEFORE), idOf(new LogName(earlier)));
        assertEquals(List.of(), BEFORE.outdatedBy(earlier));
        assertEquals(AFTER.losses(), BEFORE.outdatedBy(AFTER.losses()));
    }

    private void assertRefuses(LogName name) {
        List<IOConsumer<QuorumJournalManager>> calls = List.of(
                QuorumJournalManager::recoverUnfinalizedSegments,
                log -> log.selectInputStreams(new ArrayList<>(), 1, false, false));
        for (IOConsumer<QuorumJournalManager> one : calls) {
            String refusal =
                    assertThrows(IOException.class, () -> call(name, one)).getMessage();
            assertTrue(refusal.contains("not formatted"), refusal);
        }
    }

    private void call(LogName name, IOConsumer<QuorumJournalManager> request) throws IOException {
        URI address = URI.create(
                "qjournal://127.0.0.1:" + journal.getBoundIpcAddress().getPort() + idOf(name));
        try (QuorumJournalManager log = new QuorumJournalManager(new HdfsConfiguration(), address, CLUSTER)) {
            request.accept(log);
        }
    }

    private String idOf(LogName name) {
        return URI.create(setting("dfs.namenode.shared.edits.dir", name)).getPath();
    }

    /** Hadoop fills a setting in from its own process's environment, which a test cannot change. */
    private String setting(String key, LogName name) {
        return new StringSubstitutor(name.tell(new ProcessBuilder()).environment(), "${env.", "}")
                .replace(HdfsSettings.ofClient(context).getRaw(key));
    }

    private void start(LogName name) throws IOException {
        name.linkTo(JournalDirectory.of(context));
        Configuration settings = new HdfsConfiguration();
        settings.set("dfs.journalnode.edits.dir", setting("dfs.journalnode.edits.dir", name));
        settings.set("dfs.journalnode.rpc-address", ANY_PORT);
        settings.set("dfs.journalnode.http-address", ANY_PORT);
        settings.set("dfs.journalnode.http-bind-host", "127.0.0.1");
        settings.setBoolean("dfs.journalnode.enable.sync", false);
        journal = new JournalNode();
        journal.setConf(settings);
        journal.start();
    }

    @AfterEach
    void stop() {
        journal.stop(0);
    }
}
