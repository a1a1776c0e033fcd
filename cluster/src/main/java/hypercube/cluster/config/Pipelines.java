package hypercube.cluster.config;

import hypercube.gateway.pulse.Witness;
import java.io.FileDescriptor;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.apache.commons.lang3.concurrent.BasicThreadFactory;
import org.apache.commons.lang3.reflect.MethodUtils;

/**
 * One process's connections to DataNodes. Those to a machine that has fallen silent are broken, and HDFS then goes on
 * with other copies as it does after a crash. Left alone a writer would wait for up to 20 s, which no setting can bring
 * below 15.
 */
final class Pipelines {
    /** A connection is asked about once in this many looks, so most have ended before they are. */
    private static final int LOOKS_BETWEEN_QUESTIONS = 3;

    private static final int LOOKS_IN_TIMEOUT = 10;
    private static final int SHUT_RDWR = 2;

    private final int dataNodePort;
    private final Witness witness;
    private final Map<SocketChannel, Integer> looks = Collections.synchronizedMap(new WeakHashMap<>());
    private final Set<String> asking = ConcurrentHashMap.newKeySet();
    private final ExecutorService askers;

    private String lost;
    private long lostNanos;

    Pipelines(int dataNodePort, Witness witness) {
        this.dataNodePort = dataNodePort;
        this.witness = witness;
        var threads = new BasicThreadFactory.Builder()
                .namingPattern("pipelines-%d")
                .daemon(true)
                .build();
        askers = Executors.newCachedThreadPool(threads);
        long lookMillis = witness.timeout().toMillis() / LOOKS_IN_TIMEOUT;
        Executors.newSingleThreadScheduledExecutor(threads)
                .scheduleWithFixedDelay(this::look, 0, lookMillis, TimeUnit.MILLISECONDS);
    }

    /** It need not be connected yet, and is ignored unless it comes to lead to a DataNode. */
    void watch(SocketChannel channel) {
        looks.put(channel, 0);
    }

    private void look() {
        Map<SocketChannel, Integer> now;
        synchronized (looks) {
            looks.keySet().removeIf(channel -> !channel.isOpen());
            looks.replaceAll((channel, count) -> count + 1);
            now = new HashMap<>(looks);
        }
        now.forEach((channel, count) -> {
            try {
                if (channel.getRemoteAddress() instanceof InetSocketAddress peer && peer.getPort() == dataNodePort) {
                    String host = peer.getAddress().getHostAddress();
                    if (isLost(host)) {
                        sever(channel);
                    } else if (count % LOOKS_BETWEEN_QUESTIONS == 0) {
                        askAbout(host);
                    }
                }
            } catch (IOException | ReflectiveOperationException closedMeanwhile) {
                looks.remove(channel);
            }
        });
    }

    private void askAbout(String host) {
        if (asking.add(host)) {
            askers.execute(() -> {
                if (witness.isSilent(host)) {
                    giveUp(host);
                }
                asking.remove(host);
            });
        }
    }

    /** Only one machine at a time. If more are silent, it may be this one that is cut off. */
    private synchronized void giveUp(String host) {
        if (host.equals(lost) || !lostWithin(witness.timeout().multipliedBy(4))) {
            lost = host;
            lostNanos = System.nanoTime();
        }
    }

    /** For a little while, until the NameNode sends nobody there any more. */
    private synchronized boolean isLost(String host) {
        return host.equals(lost) && lostWithin(witness.timeout());
    }

    private boolean lostWithin(Duration time) {
        return lost != null && System.nanoTime() - lostNanos < time.toNanos();
    }

    /** Closing it would not wake a thread that waits on it, and Java shuts down no socket that is still connecting. */
    private static void sever(SocketChannel channel) throws IOException, ReflectiveOperationException {
        if (channel.isConnectionPending()) {
            var descriptor = MethodUtils.invokeMethod(channel, true, "getFD");
            var shutdown =
                    Class.forName("sun.nio.ch.Net").getDeclaredMethod("shutdown", FileDescriptor.class, int.class);
            shutdown.setAccessible(true);
            shutdown.invoke(null, descriptor, SHUT_RDWR);
        } else {
            channel.shutdownInput().shutdownOutput();
        }
    }
}
