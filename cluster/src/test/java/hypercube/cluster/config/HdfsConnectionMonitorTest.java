package hypercube.cluster.config;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import hypercube.gateway.heartbeat.HostProbe;
import hypercube.testing.ReservedPorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.Map;
import org.apache.hadoop.net.NetUtils;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A server that accepts nothing is like a frozen one, and once its backlog is full like one that is cut off. */
class HdfsConnectionMonitorTest {
    private static final Duration TIMEOUT = Duration.ofMillis(100);
    private static final int FOR_EVER_MILLIS = 60_000;

    @AutoClose
    private final ServerSocket dataNode = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());

    @AutoClose
    private final ServerSocket hostProbe = new ServerSocket(ReservedPorts.take(), 1, InetAddress.getLoopbackAddress());

    private final HdfsConnectionMonitor connections = new HdfsConnectionMonitor(
            Map.of(dataNode.getLocalPort(), TIMEOUT.dividedBy(5)),
            new HostProbe(hostProbe.getLocalPort(), TIMEOUT),
            host -> host);

    HdfsConnectionMonitorTest() throws IOException {}

    @Test
    void aReadFromASilentMachineEnds() throws IOException {
        assertEquals(-1, NetUtils.getInputStream(connect(), FOR_EVER_MILLIS).read());
    }

    @Test
    void soDoesConnectingToIt() {
        assertThrows(SocketException.class, () -> {
            while (true) {
                connect();
            }
        });
    }

    @Test
    void aSlowDataNodeOnALivingMachineIsWaitedFor() throws IOException {
        hostProbe.close();
        var in = NetUtils.getInputStream(connect(), 5 * TIMEOUT.toMillis());
        assertThrows(SocketTimeoutException.class, in::read);
    }

    private Socket connect() throws IOException {
        var channel = SocketChannel.open();
        connections.watch(channel);
        NetUtils.connect(channel.socket(), dataNode.getLocalSocketAddress(), FOR_EVER_MILLIS);
        return channel.socket();
    }
}
