package hypercube.cluster.config;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.channels.SocketChannel;
import javax.net.SocketFactory;

/**
 * Makes an HDFS daemon call out from the address on which it listens.
 *
 * <p>A NameNode knows a DataNode by the address that its calls come from. Left to the kernel, that is 127.0.0.1 for all
 * machines of a local cluster, and perhaps the wrong interface on a real machine that has several.
 */
public final class OwnAddressSockets extends SocketFactory {
    static final String ADDRESS_PROPERTY = "hypercube.address";

    /** Hadoop needs a socket that has a channel. In a process that has not named its address, the kernel chooses. */
    @Override
    public Socket createSocket() throws IOException {
        var socket = SocketChannel.open().socket();
        var address = System.getProperty(ADDRESS_PROPERTY);
        if (address != null) {
            socket.bind(new InetSocketAddress(address, 0));
        }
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
