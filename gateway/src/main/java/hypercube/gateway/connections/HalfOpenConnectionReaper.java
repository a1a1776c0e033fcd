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
 * Who is connected, and who may wrongly believe so. A client that sends no pings would wait for its answer for ever if
 * the gateway's machine lost power, or hung up while it was cut off. Each such stray is {@link HalfOpenProbe knocked} at until
 * its machine answers: without pause for a minute, and then once a minute for a day.
 */
public final class HalfOpenConnectionReaper {
    private static final Duration ROUND = Duration.ofSeconds(2);
    private static final int ROUNDS_A_MINUTE = 30;
    private static final int MOST_ROUNDS = 24 * 60 * ROUNDS_A_MINUTE;
    private static final int MOST_STRAYS = 4096;

    private final InetSocketAddress gateway;
    private final ClientAddressLog notes;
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
        this.notes = new ClientAddressLog(folder, copy);
        this.givenUpAfter = givenUpAfter;
    }

    /** All whom an earlier gateway at this address had noted are strays. */
    public void watch(NettyServerBuilder server) {
        new ConnectionListener(this).attachTo(server);
        attempt(() -> notes.read().forEach(this::strayed));
        var threads = Executors.newScheduledThreadPool(
                2,
                new ThreadFactoryBuilder()
                        .setDaemon(true)
                        .setNameFormat("callers-%d")
                        .build());
        threads.scheduleWithFixedDelay(() -> attempt(this::knock), 0, 1, TimeUnit.MILLISECONDS);
        threads.scheduleWithFixedDelay(() -> attempt(this::copy), 0, ROUND.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** Before a request is served. The first on a connection waits for the disk, but a full one turns nobody away. */
    void called(InetSocketAddress client) {
        lastCallNanos.compute(client, (same, earlier) -> {
            if (earlier == null) {
                roundsAstray.remove(client);
                attempt(() -> notes.add(client));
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
            notes.remove(client);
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
            notes.remove(client);
        }
    }

    private void knock() {
        var knocks = new HashMap<InetSocketAddress, HalfOpenProbe>();
        roundsAstray.replaceAll((client, rounds) -> rounds + 1);
        roundsAstray.forEach((client, rounds) -> {
            if (rounds > MOST_ROUNDS) {
                forget(client);
            } else if (rounds < ROUNDS_A_MINUTE || rounds % ROUNDS_A_MINUTE == 0) {
                attempt(() -> HalfOpenProbe.at(client, gateway).ifPresent(knock -> knocks.put(client, knock)));
            }
        });
        Uninterruptibles.sleepUninterruptibly(ROUND);
        knocks.forEach((client, knock) -> {
            if (knock.wasAnswered()) {
                forget(client);
            }
        });
    }

    private void copy() throws IOException {
        if (copied == null) {
            copied = Set.copyOf(notes.readCopy());
            copied.forEach(this::strayed);
        }
        var all = new HashSet<>(lastCallNanos.keySet());
        all.addAll(roundsAstray.keySet());
        if (!all.equals(copied)) {
            notes.writeCopy(all);
            copied = all;
        }
    }

    private static void attempt(IoTask chore) {
        try {
            chore.run();
        } catch (IOException | RuntimeException failure) {
            LoggerFactory.getLogger(HalfOpenConnectionReaper.class)
                    .warn("Cannot keep track of the clients: {}", failure.toString());
        }
    }
}
