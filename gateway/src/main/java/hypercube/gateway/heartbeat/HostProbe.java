package hypercube.gateway.heartbeat;

import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.NoRouteToHostException;
import java.net.Proxy;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;

/**
 * Tells a lost machine from a busy process, by asking another process there that is never busy: any small web server.
 *
 * <p>A process may say nothing for many seconds while it collects garbage or waits for its disk, so time-outs must be
 * long. With this probe they need not be waited out.
 */
public record HostProbe(int port, Duration timeout) {
    private static final byte[] QUESTION = "HEAD / HTTP/1.0\r\n\r\n".getBytes(StandardCharsets.US_ASCII);

    /** Whether the machine is dead, frozen or cut off. Any answer shows that it is not, even a refusal. */
    public boolean isSilent(String host) {
        try (var socket = new Socket(Proxy.NO_PROXY)) {
            socket.connect(new InetSocketAddress(host, port), (int) timeout.toMillis());
            socket.setSoTimeout((int) timeout.toMillis());
            socket.getOutputStream().write(QUESTION);
            socket.getInputStream().readAllBytes();
            return false;
        } catch (IOException failure) {
            return failure instanceof SocketTimeoutException || failure instanceof NoRouteToHostException;
        }
    }

    /** Whether the machine's kernel takes a connection, which needs nothing of the server's process. */
    public boolean accepts(String host) {
        try (var socket = new Socket(Proxy.NO_PROXY)) {
            socket.connect(new InetSocketAddress(host, port), (int) timeout.toMillis());
            return true;
        } catch (IOException failure) {
            return false;
        }
    }

    /** Whether nothing listens there, as when a machine is back from a power loss that closed no connection. */
    boolean refuses(String host, int otherPort) {
        try (var socket = new Socket(Proxy.NO_PROXY)) {
            socket.connect(new InetSocketAddress(host, otherPort), (int) timeout.toMillis());
            return false;
        } catch (IOException failure) {
            return failure instanceof ConnectException;
        }
    }
}
