package hypercube.cluster.hdfs;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import javax.net.ssl.SSLContext;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.commons.lang3.reflect.MethodUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.HdfsConfiguration;
import org.apache.hadoop.hdfs.net.Peer;
import org.apache.hadoop.hdfs.protocol.DatanodeID;
import org.apache.hadoop.hdfs.protocol.datatransfer.IOStreamPair;
import org.apache.hadoop.hdfs.protocol.datatransfer.sasl.SaslDataTransferServer;
import org.apache.hadoop.hdfs.server.datanode.DNConf;
import org.apache.hadoop.hdfs.server.datanode.DataNode;
import org.apache.hadoop.util.ExitUtil;
import org.apache.hadoop.util.StringUtils;

/** Starts a DataNode that moves blocks only over TLS, and only with those who have the cluster's key. */
public final class DataNodeWithTls {
    private DataNodeWithTls() {}

    public static void main(String[] arguments) {
        try {
            StringUtils.startupShutdownMessage(DataNode.class, arguments, DataNode.LOG);
            MethodUtils.invokeMethod(start(new HdfsConfiguration()), true, "join");
            ExitUtil.terminate(0);
        } catch (Throwable failure) { // Its servers' threads would keep a half-started process alive.
            ExitUtil.terminate(1, failure);
        }
    }

    public static DataNode start(Configuration settings) throws IOException, IllegalAccessException {
        // HDFS has no keys for its own handshake, so this keeps it from sending a block before that is replaced.
        settings.setBoolean("dfs.encrypt.data.transfer", true);
        var client = new TlsTransferClient(settings);
        DataNode datanode = DataNode.instantiateDataNode(null, settings);
        FieldUtils.writeField(datanode, "saslClient", client, true);
        FieldUtils.writeField(
                datanode, "saslServer", new TlsServer(datanode.getDnConf(), HdfsCredentials.tls(settings)), true);
        datanode.runDatanodeDaemon();
        return datanode;
    }

    private static final class TlsServer extends SaslDataTransferServer {
        private final SSLContext tls;
        private final int timeoutMillis;

        TlsServer(DNConf settings, SSLContext tls) {
            super(settings, null);
            this.tls = tls;
            this.timeoutMillis = settings.getSocketTimeout();
        }

        @Override
        public IOStreamPair receive(Peer peer, OutputStream out, InputStream in, int port, DatanodeID self)
                throws IOException {
            peer.setReadTimeout(timeoutMillis);
            return TlsStreams.accept(tls, in, out);
        }
    }
}
