package hypercube.cluster.config;

import hypercube.gateway.heartbeat.HostProbe;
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
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;
import org.apache.commons.lang3.concurrent.BasicThreadFactory;
import org.apache.commons.lang3.reflect.MethodUtils;

/**
 * One process's connections to DataNodes and NameNodes. Those to a machine that has fallen silent are broken, and HDFS
 * then goes on with another as it does after a crash. Left alone a writer would wait for up to 20 s, which no setting
 * can bring below 15, and a client would wait for a dead NameNode anew each time that its turn came.
 */
final class HdfsConnectionMonitor {
    /** By then HDFS sends nobody to a lost machine any more. */
    private static final int MOST_QUESTIONS = 8;

    private static final int LOOKS_IN_TIMEOUT = 10;
    private static final int SHUT_RDWR = 2;

    private final Map<Integer, Duration> intervals;
    private final Duration look;
    private final HostProbe hostProbe;
    private final Map<SocketChannel, Integer> looks = Collections.synchronizedMap(new WeakHashMap<>());
    private final Set<String> asking = ConcurrentHashMap.newKeySet();
    private final ExecutorService askers;

    private final UnaryOperator<String> failureDomains;

    /** By address, with its domain. Only one machine or rack at a time: if more are silent, this one may be cut off. */
    private final Map<String, String> lost = new ConcurrentHashMap<>();

    /**
     * @param intervals by the port that a connection leads to, how often its machine is asked about while it is open
     * @param failureDomains gives the same name for addresses that may be lost together
     */
    HdfsConnectionMonitor(Map<Integer, Duration> intervals, HostProbe hostProbe, UnaryOperator<String> failureDomains) {
        this.failureDomains = failureDomains;
        this.intervals = intervals;
        this.look = hostProbe.timeout().dividedBy(LOOKS_IN_TIMEOUT);
        this.hostProbe = hostProbe;
        var threads = new BasicThreadFactory.Builder()
                .namingPattern("connections-%d")
                .daemon(true)
                .build();
        askers = Executors.newCachedThreadPool(threads);
        Executors.newSingleThreadScheduledExecutor(threads)
                .scheduleWithFixedDelay(this::look, 0, look.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** It need not be connected yet, and is ignored unless it comes to lead to one of those ports. */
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
                if (channel.getRemoteAddress() instanceof InetSocketAddress peer
                        && intervals.containsKey(peer.getPort())) {
                    String host = peer.getAddress().getHostAddress();
                    if (lost.containsKey(host)) {
                        sever(channel);
                    } else if (count % (1 + intervals.get(peer.getPort()).dividedBy(look)) == 0) {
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
                if (hostProbe.isSilent(host) && countAsLost(host, failureDomains.apply(host))) {
                    for (int times = 0; times < MOST_QUESTIONS && hostProbe.isSilent(host); times++) {
                        LockSupport.parkNanos(look.toNanos());
                    }
                    lost.remove(host);
                }
                asking.remove(host);
            });
        }
    }

    private synchronized boolean countAsLost(String host, String domain) {
        return lost.values().stream().allMatch(domain::equals) && lost.put(host, domain) == null;
    }

    /**
     * Breaks the connection without Java's knowledge. Closing it would not wake a thread that waits on it; Java shuts
     * down no socket that is still connecting; and after its own shutdown a write throws the one exception that HDFS
     * takes for a normal end.
     */
    private static void sever(SocketChannel channel) throws ReflectiveOperationException {
        var descriptor = MethodUtils.invokeMethod(channel, true, "getFD");
        var shutdown = Class.forName("sun.nio.ch.Net").getDeclaredMethod("shutdown", FileDescriptor.class, int.class);
        shutdown.setAccessible(true);
        shutdown.invoke(null, descriptor, SHUT_RDWR);
    }
}
