package hypercube.gateway.sql;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.base.Throwables;
import hypercube.gateway.GatewaySetting;
import java.io.File;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.nio.channels.ClosedChannelException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.HdfsConfiguration;
import org.apache.hadoop.hdfs.MiniDFSCluster;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.hdfs.server.namenode.ha.HAProxyFactory;
import org.apache.hadoop.hdfs.server.namenode.ha.IPFailoverProxyProvider;
import org.apache.spark.SparkConf;
import org.apache.spark.sql.classic.SparkSession;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Spark's own writers, on an HDFS whose connection closes at the moment when its client would say nothing. */
@Tag("slow")
class ShortFilesTest {
    /** The real NameNode, over a connection that closes whenever a file with "doomed" in its path wants a block. */
    public static final class Closing extends IPFailoverProxyProvider<ClientProtocol> {
        public Closing(Configuration conf, URI uri, Class<ClientProtocol> type, HAProxyFactory<ClientProtocol> maker) {
            super(conf, uri, type, maker);
        }

        @Override
        public NNProxyInfo<ClientProtocol> getProxy() {
            ClientProtocol real = super.getProxy().proxy;
            var wrapped = new NNProxyInfo<ClientProtocol>(super.getProxy().getAddress());
            InvocationHandler closing = (self, method, arguments) -> {
                if (method.getName().equals("addBlock")
                        && arguments[0].toString().contains("doomed")) {
                    throw new ClosedChannelException();
                }
                try {
                    return method.invoke(real, arguments);
                } catch (InvocationTargetException failed) {
                    throw failed.getCause();
                }
            };
            Class<?>[] types = {ClientProtocol.class};
            wrapped.proxy = (ClientProtocol) Proxy.newProxyInstance(types[0].getClassLoader(), types, closing);
            return wrapped;
        }
    }

    @Test
    void aWriteWhoseBytesWereDroppedIsNotAcknowledged(@TempDir File folder) throws Exception {
        try (var hdfs = new MiniDFSCluster.Builder(new HdfsConfiguration(), new File(folder, "hdfs")).build()) {
            var conf = new SparkConf()
                    .setMaster("local[1]")
                    .set("spark.ui.enabled", "false")
                    .set(GatewaySetting.STORE.key(), folder + "/store")
                    .set("spark.hadoop.fs.hdfs.impl.disable.cache", "true")
                    .set("spark.hadoop.dfs.client.failover.max.attempts", "0")
                    .set("spark.hadoop.dfs.client.retry.max.attempts", "0")
                    .set("spark.hadoop.dfs.client.failover.proxy.provider.localhost", Closing.class.getName())
                    .set("spark.hadoop.hypercube.hdfs.fenced.localhost", "true");
            String root = "hdfs://localhost:" + hdfs.getNameNodePort();
            try (var spark =
                    SparkSession.builder().config(DriverSettings.addTo(conf)).create()) {
                var rows = spark.range(100).write().mode("append");
                for (String format : new String[] {"json", "parquet"}) {
                    rows.format(format).save(root + "/kept-" + format);
                    assertEquals(
                            100,
                            spark.read()
                                    .format(format)
                                    .load(root + "/kept-" + format)
                                    .count());

                    // Rows are staged within a folder only if it exists.
                    hdfs.getFileSystem().mkdirs(new Path("/doomed-" + format));
                    var failure = assertThrows(Exception.class, () -> rows.save(root + "/doomed-" + format), format);
                    assertTrue(Throwables.getStackTraceAsString(failure).contains("has 0 bytes"));
                    assertFalse(hdfs.getFileSystem().exists(new Path("/doomed-" + format + "/_SUCCESS")));
                }
            }
        }
    }
}
