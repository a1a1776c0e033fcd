package hypercube.cluster.hdfs;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import hypercube.cluster.SecurityKeyGenerator;
import hypercube.cluster.spec.ClusterFile;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import javax.net.ssl.SSLContext;
import org.apache.commons.io.output.ProxyOutputStream;
import org.apache.hadoop.hdfs.protocol.DatanodeID;
import org.apache.hadoop.hdfs.protocol.datatransfer.IOStreamPair;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** HDFS notices a frozen DataNode by its streams' time limits, so TLS must leave them as they are. */
@Tag("slow")
class TlsStreamsTest {
    private static SSLContext tls;

    private Socket near;
    private Socket far;
    private IOStreamPair client;
    private IOStreamPair server;
    private boolean frozen;
    private int timeouts;

    @BeforeAll
    static void makeKey(@TempDir Path folder) throws Exception {
        tls = SecurityKeyGenerator.make(ClusterFile.parse("machines = m[1-3]\naddresses = 127.0.0.[1-3]", folder))
                .tls();
    }

    @BeforeEach
    void connect() throws Exception {
        try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            near = new Socket(listener.getInetAddress(), listener.getLocalPort());
            far = listener.accept();
        }
        var accepted = new FutureTask<>(() -> TlsStreams.accept(tls, far.getInputStream(), far.getOutputStream()));
        new Thread(accepted).start();
        var out = new ProxyOutputStream(near.getOutputStream()) {
            @Override
            protected void beforeWrite(int bytes) throws IOException {
                if (frozen) {
                    timeouts++;
                    throw new SocketTimeoutException();
                }
            }
        };
        client = TlsStreams.connect(tls, near.getInputStream(), out, new DatanodeID("127.0.0.1", "", "", 1, 0, 0, 0));
        server = accepted.get();
    }

    @AfterEach
    void close() throws IOException {
        near.close();
        far.close();
    }

    @Test
    void aReadTimesOutAndCanBeRepeated() throws IOException {
        near.setSoTimeout(1);
        assertThrows(SocketTimeoutException.class, client.in::read);
        near.setSoTimeout(0);
        server.out.write(7);
        assertEquals(7, client.in.read());
    }

    @Test
    void aWriterThatNeverReadsLeavesNothingThatWouldResetTheConnection() throws IOException {
        client.out.write(7);
        assertEquals(0, near.getInputStream().available());
        client.close();
        assertEquals(7, server.in.read());
        assertEquals(-1, server.in.read());
    }

    @Test
    void aWriterWaitsForAFrozenPeerOnlyOnce() throws IOException {
        frozen = true;
        assertThrows(SocketTimeoutException.class, () -> client.out.write(7));
        client.close();
        assertEquals(1, timeouts);
    }

    @Test
    void closingWaitsForNobodyAndEndsThePeersStream() throws IOException {
        server.out.write(7);
        assertEquals(7, client.in.read());
        frozen = true;
        client.close();
        assertEquals(0, timeouts);
        assertEquals(-1, server.in.read());
    }
}
