package hypercube.gateway.connections;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;
import org.sparkproject.connect.grpc.netty.NettyServerBuilder;

/**
 * Resets the half-open connections of clients. A client that sends no pings would wait for its answer for ever if the
 * gateway's machine lost power, or hung up while the client was cut off. So a {@link HalfOpenProbe} is sent to each
 * such client until its machine answers: without pause for a minute, and then once a minute for a day.
 */
public final class HalfOpenConnectionReaper {
    private static final Duration ROUND = Duration.ofSeconds(2);
    private static final int ROUNDS_A_MINUTE = 30;
    private static final int MOST_ROUNDS = 24 * 60 * ROUNDS_A_MINUTE;
    private static final int MOST_STRAYS = 4096;

    private final InetSocketAddress gateway;
    private final ClientAddressLog addressLog;
    private final Duration givenUpAfter;
    private final Map<InetSocketAddress, Long> lastCallNanos = new ConcurrentHashMap<>();
    private final Map<InetSocketAddress, Integer> roundsAstray = new ConcurrentHashMap<>();
    /** Null until the predecessor's copy has been read. */
    private Set<InetSocketAddress> copied;

    private interface IoTask {
        void run() throws IOException;
    }

    /** @param givenUpAfter the gateway hangs up on no client that it has heard within this time */
    public HalfOpenConnectionReaper(
            InetSocketAddress gateway, Path folder, org.apache.hadoop.fs.Path copy, Duration givenUpAfter) {
        this.gateway = gateway;
        this.addressLog = new ClientAddressLog(folder, copy);
        this.givenUpAfter = givenUpAfter;
    }

    /**
     * Starts probing. Every client that an earlier gateway at this address had logged may have a half-open connection.
     */
    public void watch(NettyServerBuilder server) {
        new ConnectionListener(this).attachTo(server);
        attempt(() -> addressLog.read().forEach(this::strayed));
        var threads = Executors.newScheduledThreadPool(
                2,
                new ThreadFactoryBuilder()
                        .setDaemon(true)
                        .setNameFormat("callers-%d")
                        .build());
        threads.scheduleWithFixedDelay(() -> attempt(this::probe), 0, 1, TimeUnit.MILLISECONDS);
        threads.scheduleWithFixedDelay(() -> attempt(this::copy), 0, ROUND.toMillis(), TimeUnit.MILLISECONDS);
    }

    /**
     * To be called before a request is served. The first on a connection waits for the disk, but a full disk refuses
     * nobody.
     */
    void called(InetSocketAddress client) {
        lastCallNanos.compute(client, (same, earlier) -> {
            if (earlier == null) {
                roundsAstray.remove(client);
                attempt(() -> addressLog.add(client));
            }
            return System.nanoTime();
        });
    }

    /** The transport does not say who hung up. If the client has called lately, it was not the gateway. */
    void ended(InetSocketAddress client) {
        Long last = lastCallNanos.remove(client);
        if (last != null && System.nanoTime() - last >= givenUpAfter.toNanos()) {
            strayed(client);
        } else if (last != null) {
            addressLog.remove(client);
        }
    }

    private void strayed(InetSocketAddress client) {
        if (roundsAstray.size() >= MOST_STRAYS) {
            forget(client);
        } else if (!lastCallNanos.containsKey(client)) {
            roundsAstray.putIfAbsent(client, 0);
        }
    }

    private void forget(InetSocketAddress client) {
        roundsAstray.remove(client);
        if (!lastCallNanos.containsKey(client)) {
            addressLog.remove(client);
        }
    }

    private void probe() {
        var probes = new HashMap<InetSocketAddress, HalfOpenProbe>();
        roundsAstray.replaceAll((client, rounds) -> rounds + 1);
        roundsAstray.forEach((client, rounds) -> {
            if (rounds > MOST_ROUNDS) {
                forget(client);
            } else if (rounds < ROUNDS_A_MINUTE || rounds % ROUNDS_A_MINUTE == 0) {
                attempt(() -> HalfOpenProbe.at(client, gateway).ifPresent(probe -> probes.put(client, probe)));
            }
        });
        Uninterruptibles.sleepUninterruptibly(ROUND);
        probes.forEach((client, probe) -> {
            if (probe.wasAnswered()) {
                forget(client);
            }
        });
    }

    private void copy() throws IOException {
        if (copied == null) {
            copied = Set.copyOf(addressLog.readCopy());
            copied.forEach(this::strayed);
        }
        var all = new HashSet<>(lastCallNanos.keySet());
        all.addAll(roundsAstray.keySet());
        if (!all.equals(copied)) {
            addressLog.writeCopy(all);
            copied = all;
        }
    }

    private static void attempt(IoTask task) {
        try {
            task.run();
        } catch (IOException | RuntimeException failure) {
            LoggerFactory.getLogger(HalfOpenConnectionReaper.class)
                    .warn("Cannot keep track of the clients: {}", failure.toString());
        }
    }
}
