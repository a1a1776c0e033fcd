package hypercube.cluster.hdfs;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import org.apache.commons.io.input.ProxyInputStream;
import org.apache.commons.io.output.ProxyOutputStream;
import org.apache.hadoop.hdfs.protocol.DatanodeID;
import org.apache.hadoop.hdfs.protocol.datatransfer.IOStreamPair;

/**
 * Mutual TLS over the streams of one of HDFS's connections. It lies above the streams and not the socket, since they
 * hold HDFS's time limits for reads and writes.
 *
 * <p>Closing closes those streams at once. TLS's own goodbye would wait for a frozen peer, and HDFS's protocol notices
 * a stream that is cut short.
 */
final class TlsStreams {
    /**
     * A server's first byte. Reading it takes in the session ticket before it. A DataNode that copies a block reads
     * nothing else, and to close with bytes unread would reset the connection and drop the end of the block.
     */
    private static final int WELCOME = 1;

    private TlsStreams() {}

    static IOStreamPair connect(SSLContext tls, InputStream in, OutputStream out, DatanodeID datanode)
            throws IOException {
        var wire = new Wire(in, out);
        var streams = shakeHands(
                (SSLSocket)
                        tls.getSocketFactory().createSocket(wire, datanode.getIpAddr(), datanode.getXferPort(), true),
                wire);
        if (streams.in.read() != WELCOME) {
            throw new EOFException(datanode + " has hung up after the handshake");
        }
        return streams;
    }

    static IOStreamPair accept(SSLContext tls, InputStream in, OutputStream out) throws IOException {
        var wire = new Wire(in, out);
        var socket = (SSLSocket) tls.getSocketFactory().createSocket(wire, null, true);
        socket.setNeedClientAuth(true);
        var streams = shakeHands(socket, wire);
        streams.out.write(WELCOME);
        streams.out.flush();
        return streams;
    }

    private static IOStreamPair shakeHands(SSLSocket socket, Wire wire) throws IOException {
        socket.setEnabledProtocols(new String[] {"TLSv1.3"});
        socket.setEnabledCipherSuites(new String[] {"TLS_AES_128_GCM_SHA256"});
        try {
            socket.startHandshake();
        } catch (SSLException failure) {
            throw original(failure);
        }
        return new IOStreamPair(new Input(socket, wire.in), new Output(socket, wire.out));
    }

    /** HDFS tells an interrupt from a bad DataNode by the type of the exception. */
    private static IOException original(IOException failure) {
        return failure instanceof SSLException && failure.getCause() instanceof IOException cause ? cause : failure;
    }

    /** HDFS's block reader wants a channel. */
    private static final class Input extends ProxyInputStream implements ReadableByteChannel {
        private static final int RECORD_BYTES = 1 << 14;

        private final InputStream wire;
        private final byte[] buffer = new byte[RECORD_BYTES];
        private volatile boolean open = true;

        Input(SSLSocket socket, InputStream wire) throws IOException {
            super(socket.getInputStream());
            this.wire = wire;
        }

        @Override
        public int read(ByteBuffer target) throws IOException {
            int count = read(buffer, 0, Math.min(buffer.length, target.remaining()));
            target.put(buffer, 0, Math.max(0, count));
            return count;
        }

        @Override
        protected void handleIOException(IOException failure) throws IOException {
            throw original(failure);
        }

        @Override
        public boolean isOpen() {
            return open;
        }

        @Override
        public void close() throws IOException {
            open = false;
            wire.close();
        }
    }

    private static final class Output extends ProxyOutputStream {
        private final OutputStream wire;

        Output(SSLSocket socket, OutputStream wire) throws IOException {
            super(socket.getOutputStream());
            this.wire = wire;
        }

        @Override
        protected void handleIOException(IOException failure) throws IOException {
            throw original(failure);
        }

        @Override
        public void close() throws IOException {
            wire.close();
        }
    }

    /** After a write has timed out, TLS would wait as long again to send an alert. */
    private static final class FailsForGood extends ProxyOutputStream {
        private volatile IOException failure;

        FailsForGood(OutputStream out) {
            super(out);
        }

        @Override
        protected void beforeWrite(int bytes) throws IOException {
            if (failure != null) {
                throw new IOException("an earlier write has failed: " + failure);
            }
        }

        @Override
        protected void handleIOException(IOException failure) throws IOException {
            this.failure = failure;
            throw failure;
        }
    }

    /** The two streams in the form that the JDK can put TLS on. It never opens a socket of its own. */
    private static final class Wire extends Socket {
        private final InputStream in;
        private final OutputStream out;

        Wire(InputStream in, OutputStream out) {
            this.in = in;
            this.out = new FailsForGood(out);
        }

        @Override
        public InputStream getInputStream() {
            return in;
        }

        @Override
        public OutputStream getOutputStream() {
            return out;
        }

        @Override
        public boolean isConnected() {
            return true;
        }

        @Override
        public int getSoLinger() {
            return -1;
        }

        @Override
        public int getSoTimeout() {
            return 0;
        }

        @Override
        public void setSoTimeout(int millis) {}

        @Override
        public void shutdownInput() {}

        @Override
        public void shutdownOutput() {}

        @Override
        public InetAddress getInetAddress() {
            return null;
        }

        @Override
        public int getPort() {
            return 0;
        }
    }
}
