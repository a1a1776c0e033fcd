package hypercube.cluster.config;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.apache.hadoop.hdfs.InProcessHdfs.ANY_PORT;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.cluster.SecurityKeyGenerator;
import hypercube.cluster.hdfs.DataNodeWithTls;
import hypercube.cluster.spec.ClusterFile;
import hypercube.cluster.spec.DaemonRole;
import hypercube.store.disk.StorageOutage;
import hypercube.testing.ReservedPorts;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileContext;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.hdfs.HdfsConfiguration;
import org.apache.hadoop.hdfs.InProcessHdfs;
import org.apache.hadoop.hdfs.server.namenode.NameNode;
import org.apache.hadoop.ipc.RPC;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcResponseHeaderProto;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code Strangers} in cluster_test.py tries every port of a real cluster. */
@Tag("slow")
class HdfsSecurityTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    @TempDir
    static Path ours;

    @TempDir
    static Path theirs;

    @TempDir
    Path disks;

    private final Deque<Runnable> stops = new ArrayDeque<>();

    @BeforeAll
    static void makeKeys() throws Exception {
        InProcessHdfs.prepare();
        // A process keeps the engines of the first settings that it meets, which may be another test's.
        ((Map<?, ?>) FieldUtils.readStaticField(RPC.class, "PROTOCOL_ENGINES", true)).clear();
        SecurityKeyGenerator.make(context(ours, 8020).spec());
        SecurityKeyGenerator.make(context(theirs, 8020).spec());
    }

    @AfterEach
    void stop() {
        stops.forEach(Runnable::run);
    }

    @Test
    void sparksPagesWouldHideEverySettingThatHasAPassword() {
        for (var setting :
                HdfsSettings.of(context(ours, 8020), DaemonRole.GATEWAY).addTo(new Configuration(false))) {
            boolean secret = (setting.getKey() + setting.getValue()).matches(".*[0-9a-f]{64}.*");
            assertTrue(!secret || setting.getKey().endsWith(".password"), setting.getKey());
        }
    }

    /** A NameNode would date one by its own clock, and a DataNode judge it by another. */
    @Test
    void thereAreNoBlockTokens() {
        assertFalse(settings(ours, 8020, DaemonRole.NAMENODE).getBoolean("dfs.block.access.token.enable", true));
    }

    @Test
    void aMachinesFoldersAndTheToolsSettingsAreClosedToOtherUsers() throws IOException {
        NodeContext context = context(ours, 8020);
        Files.createDirectory(ours.resolve("hdfs"));
        new DaemonConfigFolder(context, DaemonRole.JOURNAL).write();
        for (Path own : List.of(
                context.folders().root(), context.folders().scratch(), ours.resolve("secrets/hadoop/core-site.xml"))) {
            assertEquals(
                    "------",
                    PosixFilePermissions.toString(Files.getPosixFilePermissions(own))
                            .substring(3));
        }
    }

    @Test
    void hadoopsToolsWriteBlocksOfTheClustersSize() throws IOException {
        assertEquals("32m", blockSizeOfTools(""));
        assertEquals("8m", blockSizeOfTools("dfs.blocksize = 8m"));
    }

    private String blockSizeOfTools(String setting) throws IOException {
        Path file = disks.resolve("core-site.xml");
        HdfsSettings.writeForTools(
                ClusterFile.parse("machines = m[1-3]\naddresses = 127.0.0.[1-3]\n" + setting, ours), file);
        Configuration tools = new Configuration(false);
        tools.addResource(file.toUri().toURL());
        return tools.get("dfs.blocksize");
    }

    @Test
    void whoeverTakesANameNodesPortLearnsNothingAndCannotSayThatAFileIsMissing() throws Exception {
        var error = new ByteArrayOutputStream();
        RpcResponseHeaderProto.newBuilder()
                .setCallId(0)
                .setStatus(RpcResponseHeaderProto.RpcStatusProto.FATAL)
                .setExceptionClassName("java.io.FileNotFoundException")
                .build()
                .writeDelimitedTo(error);
        try (var impostor = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"))) {
            var heard = new FutureTask<>(() -> {
                try (var caller = impostor.accept()) {
                    new DataOutputStream(caller.getOutputStream()).writeInt(error.size());
                    error.writeTo(caller.getOutputStream());
                    return new String(caller.getInputStream().readAllBytes(), ISO_8859_1);
                }
            });
            new Thread(heard).start();
            assertIsTakenForAnOutage(impostor.getLocalPort());
            String words = heard.get(PATIENCE.toSeconds(), TimeUnit.SECONDS);
            assertTrue(words.startsWith("hrpc"), words);
            assertFalse(words.matches("(?s).*([0-9a-f]{64}|wanted).*"), words);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNameNodeWithoutOurSecretIsNotUsed(boolean hasAnother) throws IOException {
        int port = ReservedPorts.take();
        NameNode impostor =
                startNameNode(hasAnother ? settings(theirs, port, DaemonRole.NAMENODE) : new HdfsConfiguration(), port);
        assertIsTakenForAnOutage(port);
        assertNull(impostor.getRpcServer().getFileInfo("/wanted"));
    }

    @Test
    void oneProcessUsesBothTheClustersHdfsAndAnOrdinaryOne() throws Exception {
        int port = ReservedPorts.take();
        NameNode secure = startNameNode(settings(ours, port, DaemonRole.NAMENODE), port);
        stops.push(DataNodeWithTls.start(settings(ours, port, DaemonRole.DATANODE))::shutdown);
        NameNode ordinary = startNameNode(new HdfsConfiguration(), ReservedPorts.take());
        stops.push(InProcessHdfs.startDataNode(
                new Configuration(), ordinary.getNameNodeAddress(), disks.resolve("blocks"))::shutdown);

        Configuration client = settings(ours, port, DaemonRole.GATEWAY);
        for (NameNode namenode : List.of(secure, ordinary)) {
            InProcessHdfs.awaitReports(namenode, 1, PATIENCE);
            try (var hdfs =
                    FileSystem.newInstance(url(namenode.getNameNodeAddress().getPort()), client)) {
                writeAndRead(hdfs);
                client = hdfs.getConf();
            }
        }
    }

    /** Uses each kind of connection that a client has to a DataNode. */
    private static void writeAndRead(FileSystem hdfs) throws IOException {
        var bytes = new byte[300_000];
        new Random(1).nextBytes(bytes);
        var file = new org.apache.hadoop.fs.Path("/file");
        try (var out = hdfs.create(file)) {
            out.write(bytes);
            out.hflush();
            try (var unclosed = hdfs.open(file)) {
                assertArrayEquals(bytes, unclosed.readAllBytes());
            }
        }
        assertNotNull(hdfs.getFileChecksum(file));
        try (var in = FileContext.getFileContext(hdfs.getUri(), hdfs.getConf()).open(file)) {
            assertArrayEquals(bytes, in.readAllBytes());
        }
    }

    private void assertIsTakenForAnOutage(int port) throws IOException {
        try (var hdfs = FileSystem.newInstance(url(port), settings(ours, port, DaemonRole.GATEWAY))) {
            var failure =
                    assertThrows(ConnectException.class, () -> hdfs.mkdirs(new org.apache.hadoop.fs.Path("/wanted")));
            assertTrue(failure.getMessage().contains("has not proved"), failure.getMessage());
            assertTrue(StorageOutage.isReportedBy(failure));
        }
    }

    private NameNode startNameNode(Configuration settings, int port) throws IOException {
        settings.set("fs.defaultFS", url(port).toString());
        settings.set("dfs.namenode.http-address", ANY_PORT);
        settings.set("dfs.namenode.https-address", ANY_PORT);
        settings.set(
                "dfs.namenode.name.dir", disks.resolve("names" + port).toUri().toString());
        NameNode.format(settings);
        var namenode = new NameNode(settings);
        stops.push(namenode::stop);
        return namenode;
    }

    /** The cluster's own settings, cut down to one NameNode without journals, and one DataNode. */
    private static Configuration settings(Path folder, int namenodePort, DaemonRole role) {
        Configuration settings = HdfsSettings.of(context(folder, namenodePort), role)
                .set("fs.defaultFS", url(namenodePort))
                .set("dfs.replication", 1)
                .set("dfs.namenode.replication.min", 1)
                .set("dfs.namenode.safemode.min.datanodes", 0)
                .set("dfs.datanode.address", ANY_PORT)
                .set("dfs.datanode.ipc.address", ANY_PORT)
                .set("dfs.datanode.https.address", ANY_PORT)
                .addTo(new HdfsConfiguration());
        List.of(
                        "dfs.nameservices",
                        "dfs.nameservice.id",
                        "dfs.ha.namenode.id",
                        "dfs.namenode.shared.edits.dir",
                        "dfs.hosts.exclude",
                        "hadoop.rpc.socket.factory.class.default")
                .forEach(settings::unset);
        return settings;
    }

    private static URI url(int namenodePort) {
        return URI.create("hdfs://127.0.0.1:" + namenodePort);
    }

    private static NodeContext context(Path folder, int namenodePort) {
        var spec = ClusterFile.parse(
                "machines = m[1-3]\naddresses = 127.0.0.[1-3]\ndata = data\nscratch = scratch\npatience.seconds = 120\nport.namenode = "
                        + namenodePort,
                folder);
        return new NodeContext(spec, spec.machine("m1"), new InstalledBuild(folder, folder));
    }
}
