package hypercube.gateway.server;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.gateway.client.SessionFactory;
import hypercube.testing.ReservedPorts;
import java.io.File;
import java.io.IOException;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.apache.hadoop.hdfs.HdfsConfiguration;
import org.apache.hadoop.hdfs.MiniDFSCluster;
import org.apache.hadoop.minikdc.MiniKdc;
import org.apache.hadoop.security.UserGroupInformation;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The recipe of docs/operating/security.md: a gateway and an executor, each a process, over a Kerberised HDFS. */
@Tag("slow")
@Timeout(240)
class KerberosLoginTest {
    private static final String HDFS = "hdfs/localhost@EXAMPLE.COM";
    private static final String SERVICE = "hypercube@EXAMPLE.COM";

    @TempDir
    Path folder;

    @Test
    void aLoadAndAJoinReachASecuredStore() throws Exception {
        var kdc = new MiniKdc(MiniKdc.createConf(), folder.toFile());
        kdc.start();
        File keytab = folder.resolve("keytab").toFile();
        kdc.createPrincipal(keytab, "hdfs/localhost", "hypercube");
        try (MiniDFSCluster hdfs = securedHdfs(keytab)) {
            var store = new org.apache.hadoop.fs.Path(hdfs.getURI() + "/store");
            hdfs.getFileSystem().mkdirs(store);
            hdfs.getFileSystem().setOwner(store, "hypercube", null);

            int port = ReservedPorts.take();
            Process gateway = gateway(port, """
                    spark.hypercube.store = %s
                    spark.kerberos.principal = %s
                    spark.kerberos.keytab = %s
                    spark.hadoop.dfs.namenode.kerberos.principal = %s
                    """.formatted(store, SERVICE, keytab, HDFS));
            try {
                SparkSession session = SessionFactory.remote("sc://127.0.0.1:" + port);
                Path csv = Files.writeString(folder.resolve("edges.csv"), "src,dst\n1,2\n2,3\n3,1\n");
                SessionFactory.call(
                        session,
                        "CALL load(map('edges', array(:csv)))",
                        Map.of("csv", csv.toUri().toString()));
                var rings = SessionFactory.call(session, "FROM rings(TABLE(edges), 'src', 'dst')", Map.of());
                assertEquals(1, rings.size());
            } finally {
                gateway.descendants().forEach(ProcessHandle::destroyForcibly);
                gateway.destroyForcibly().waitFor();
            }
        } finally {
            kdc.stop();
            UserGroupInformation.reset();
        }
    }

    private MiniDFSCluster securedHdfs(File keytab) throws IOException {
        var conf = new HdfsConfiguration();
        conf.set("hadoop.security.authentication", "kerberos");
        conf.setBoolean("dfs.block.access.token.enable", true);
        conf.setBoolean("ignore.secure.ports.for.testing", true);
        conf.set("dfs.web.authentication.kerberos.principal", HDFS);
        for (String daemon : new String[] {"namenode", "datanode"}) {
            conf.set("dfs." + daemon + ".kerberos.principal", HDFS);
            conf.set("dfs." + daemon + ".keytab.file", keytab.toString());
        }
        UserGroupInformation.setConfiguration(conf);
        return new MiniDFSCluster.Builder(conf, folder.resolve("hdfs").toFile()).build();
    }

    /** Returns once it is ready. */
    private Process gateway(int port, String recipe) throws Exception {
        int httpPort = ReservedPorts.take();
        String options = Path.of("../jvm.options").toAbsolutePath().toString();
        String realm = "-Djava.security.krb5.conf=" + System.getProperty("java.security.krb5.conf");
        String classPath = System.getProperty("java.class.path");
        Path file = Files.writeString(
                folder.resolve("gateway.properties"),
                recipe + """
                spark.master = local-cluster[1,2,1024]
                spark.ui.enabled = false
                spark.executor.extraClassPath = %s
                spark.executor.extraJavaOptions = @%s %s
                spark.hypercube.gateway.port = %d
                spark.hypercube.gateway.httpPort = %d
                """.formatted(classPath, options, realm, port, httpPort));
        Files.createDirectories(folder.resolve("jars"));
        String java = System.getProperty("java.home") + "/bin/java";
        var builder = new ProcessBuilder(
                        java,
                        "@" + options,
                        realm,
                        "-Xmx1g",
                        "-cp",
                        classPath,
                        GatewayServer.class.getName(),
                        file.toString())
                .redirectErrorStream(true)
                .redirectOutput(new File("target/kerberos-gateway.log"));
        builder.environment().putAll(Map.of("SPARK_HOME", folder.toString(), "SPARK_SCALA_VERSION", "2.13"));
        Process gateway = builder.start();
        while (!answers(new URL("http://127.0.0.1:" + httpPort + "/ready"))) {
            assertTrue(gateway.isAlive(), "The gateway has exited; see target/kerberos-gateway.log");
            Thread.sleep(200);
        }
        return gateway;
    }

    private static boolean answers(URL url) {
        try {
            url.openStream().close();
            return true;
        } catch (IOException notYet) {
            return false;
        }
    }
}
