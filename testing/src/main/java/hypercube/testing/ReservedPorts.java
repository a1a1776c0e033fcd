package hypercube.testing;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Ports for a server that a test starts later, or several times, while other tests ask the kernel for ports too. */
public final class ReservedPorts {
    private static final Queue<Socket> HELD = new ConcurrentLinkedQueue<>();

    private ReservedPorts() {}

    /**
     * A socket that never listens holds the port until this JVM ends. The kernel gives it to nobody who asks for any
     * port, but a server that names it can listen there.
     */
    public static int take() throws IOException {
        var holder = new Socket();
        HELD.add(holder);
        holder.setReuseAddress(true);
        holder.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        return holder.getLocalPort();
    }
}
