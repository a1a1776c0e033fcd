package hypercube.cluster.config;

import hypercube.gateway.heartbeat.HostProbe;
import hypercube.gateway.topology.RackTable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.Map;
import javax.net.SocketFactory;
import org.apache.hadoop.conf.Configurable;
import org.apache.hadoop.conf.Configuration;

/**
 * Makes an HDFS daemon call out from the address on which it listens.
 *
 * <p>A NameNode knows a DataNode by the address that its calls come from. Left to the kernel, that is 127.0.0.1 for all
 * machines of a local cluster, and perhaps the wrong interface on a real machine that has several.
 *
 * <p>Every connection of HDFS's begins here, so this is also where {@link HdfsConnectionMonitor} learns of them.
 */
public final class OwnAddressSockets extends SocketFactory implements Configurable {
    static final String ADDRESS_PROPERTY = "hypercube.address";
    static final String DATANODE_PORT = "hypercube.datanode.port";
    static final String NAMENODE_PORT = "hypercube.namenode.port";
    static final String NAMENODE_MILLIS = "hypercube.namenode.interval.millis";
    static final String PROBE_PORT = "hypercube.probe.port";
    static final String PROBE_MILLIS = "hypercube.probe.millis";

    private static HdfsConnectionMonitor connections;

    private Configuration conf;

    @Override
    public void setConf(Configuration conf) {
        this.conf = conf;
    }

    @Override
    public Configuration getConf() {
        return conf;
    }

    private static synchronized HdfsConnectionMonitor connections(Configuration conf) {
        if (connections == null) {
            var timeout = Duration.ofMillis(conf.getLong(PROBE_MILLIS, 0));
            var intervals = Map.of(
                    conf.getInt(DATANODE_PORT, 0), timeout.dividedBy(5),
                    conf.getInt(NAMENODE_PORT, 0), Duration.ofMillis(conf.getLong(NAMENODE_MILLIS, 0)));
            connections = new HdfsConnectionMonitor(
                    intervals,
                    new HostProbe(conf.getInt(PROBE_PORT, 0), timeout),
                    RackTable.ofThisProcess()::failureDomainAt);
        }
        return connections;
    }

    /** Hadoop needs a socket that has a channel. In a process that has not named its address, the kernel chooses. */
    @Override
    public Socket createSocket() throws IOException {
        var socket = SocketChannel.open().socket();
        var address = System.getProperty(ADDRESS_PROPERTY);
        if (address != null) {
            socket.bind(new InetSocketAddress(address, 0));
        }
        connections(conf).watch(socket.getChannel());
        return socket;
    }

    @Override
    public Socket createSocket(InetAddress host, int port) throws IOException {
        var socket = createSocket();
        socket.connect(new InetSocketAddress(host, port));
        return socket;
    }

    @Override
    public Socket createSocket(String host, int port) throws IOException {
        return createSocket(InetAddress.getByName(host), port);
    }

    @Override
    public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort) throws IOException {
        return new Socket(host, port, localHost, localPort);
    }

    @Override
    public Socket createSocket(String host, int port, InetAddress localHost, int localPort) throws IOException {
        return new Socket(host, port, localHost, localPort);
    }

    /** Hadoop shares connections among equal factories. */
    @Override
    public boolean equals(Object other) {
        return other instanceof OwnAddressSockets;
    }

    @Override
    public int hashCode() {
        return OwnAddressSockets.class.hashCode();
    }
}
