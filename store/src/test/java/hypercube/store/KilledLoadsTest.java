package hypercube.store;

import static hypercube.store.Fixture.request;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.store.catalog.VersionCatalog;
import hypercube.store.disk.StoreDisk;
import hypercube.store.version.VersionPin;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.hdfs.MiniDFSCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Processes race to append one row to each of two tables, and are killed with SIGKILL at random moments, while this one
 * queries and expires. One of a racer's loads waits for the kill at a random call to the disk, and the others go on. A
 * racer's leases lapse only once it is dead, when they are dated back. {@code -Dlives=N} kills each racer N times.
 */
@Tag("slow")
@Timeout(1200)
class KilledLoadsTest {
    private static final int RACERS = 3;
    private static final int THREADS = 3;
    private static final int LIVES = Integer.getInteger("lives", 1);
    private static final int SHORTEST_LEASE_SECONDS = 10_000;
    private static final RetentionPolicy RETENTION = new RetentionPolicy(2, Duration.ZERO);

    /** Each life has a term of its own, by which its leases are known. */
    private final AtomicInteger nextTerm = new AtomicInteger(SHORTEST_LEASE_SECONDS);

    private final Set<String> begun = ConcurrentHashMap.newKeySet();
    private final Map<String, Long> acknowledged = new ConcurrentHashMap<>();

    @TempDir
    private Path folder;

    @Test
    void onALocalDisk() throws Exception {
        race(Fixture.in(folder));
    }

    @Test
    void onHdfs() throws Exception {
        var builder = new MiniDFSCluster.Builder(
                new Configuration(), folder.resolve("hdfs").toFile());
        try (MiniDFSCluster hdfs = builder.numDataNodes(3).build()) {
            race(Fixture.at(hdfs.getURI() + "/store", folder));
        }
    }

    private void race(Fixture it) throws Exception {
        load(it, "first");
        ExecutorService threads = Executors.newCachedThreadPool();
        List<Future<?>> racers = new ArrayList<>();
        for (int racer = 0; racer < RACERS; racer++) {
            Random random = new Random(racer);
            String name = "racer" + racer;
            racers.add(threads.submit(() -> {
                for (int life = 0; life < LIVES; life++) {
                    liveAndDie(it, name + "-" + life, 200 + random.nextInt(800));
                }
                return null;
            }));
        }
        threads.shutdown();
        while (!threads.awaitTermination(100, TimeUnit.MILLISECONDS)) {
            try (VersionPin pin = it.store().pinLatest().orElseThrow()) {
                it.store().expire(RETENTION);
                assertWhole(it, pin);
            }
        }
        for (Future<?> racer : racers) {
            racer.get();
        }
        List<String> saved = it.rows("FROM a");
        acknowledged.keySet().forEach(key -> assertTrue(saved.contains("[" + key + "]"), key + " was lost"));
        assertEquals(acknowledged.size(), Set.copyOf(acknowledged.values()).size());

        // A load whose outcome is unknown is repeated with its key, and then counts exactly once.
        int acknowledgements = acknowledged.size();
        for (String key : begun) {
            long version = load(it, key);
            assertEquals(acknowledged.computeIfAbsent(key, unknown -> version), version);
        }
        try (VersionPin pin = it.store().pinLatest().orElseThrow()) {
            assertEquals(begun.size() + 1, pin.version().number());
            assertWhole(it, pin);
        }
        for (int term = SHORTEST_LEASE_SECONDS; term < nextTerm.get(); term++) {
            lapse(it, term); // HDFS may have served a dead racer's last call late.
        }
        it.store().expire(RETENTION);
        it.assertTidy();
        System.out.printf(
                "%d kills, %d loads acknowledged, %d cut short%n",
                RACERS * LIVES, acknowledgements, begun.size() - acknowledgements);
    }

    /** Version N is N loads: the same N distinct rows in both tables. */
    private static void assertWhole(Fixture it, VersionPin pin) {
        List<String> rows = VersionCatalog.reading(pin, () -> it.rows("FROM a"));
        assertEquals(rows, VersionCatalog.reading(pin, () -> it.rows("FROM b")));
        assertEquals(pin.version().number(), rows.size());
        assertEquals(rows.size(), Set.copyOf(rows).size());
    }

    private void liveAndDie(Fixture it, String name, int callsAfterFirstLoad) throws Exception {
        int term = nextTerm.getAndIncrement();
        Process racer = Jvm.running(
                        KilledLoadsTest.class,
                        it.disk().root().toString(),
                        folder.toString(),
                        name,
                        Integer.toString(term),
                        Integer.toString(callsAfterFirstLoad))
                .start();
        List<String> held = new ArrayList<>();
        StringBuilder otherOutput = new StringBuilder();
        try (BufferedReader lines = racer.inputReader()) {
            lines.lines().forEach(line -> {
                String[] words = line.split(" ");
                switch (words[0]) {
                    case "begun" -> begun.add(words[1]);
                    case "acknowledged" -> acknowledged.put(words[1], Long.valueOf(words[2]));
                    case "held" -> {
                        held.add(words[1]);
                        racer.toHandle().destroyForcibly();
                    }
                    default -> otherOutput.append(line).append('\n');
                }
            });
            assertEquals(128 + 9, racer.waitFor(), otherOutput::toString);
            assertTrue(it.disk().exists(held.get(0)), "the kill struck a load under way");
            lapse(it, term);
        } finally {
            racer.destroyForcibly();
        }
    }

    private static void lapse(Fixture it, int term) throws IOException {
        FileSystem files = it.disk().root().getFileSystem(it.disk().hadoop());
        for (StoreDisk.Entry lease : it.disk().list("leases")) {
            if (lease.name().contains("." + term + ".")) {
                files.setTimes(it.disk().path("leases/" + lease.name()), 1000, -1);
            }
        }
    }

    private static long load(Fixture it, String key) {
        return load(it, it.store(), key);
    }

    private static long load(Fixture it, Store store, String key) {
        Path row = it.csv("key\n" + key + "\n");
        return store.load(it.spark(), request(LoadSpec.Mode.APPEND, key, "a=" + row, "b=" + row))
                .number();
    }

    /** Holds the first load that is under way when so many calls have followed the racer's first acknowledgement. */
    private static Interrupted holdingAfter(int calls, AtomicBoolean isCounting) {
        var left = new AtomicInteger(calls);
        var isHolding = new AtomicBoolean();
        var draft = new ThreadLocal<String>();
        return (call, proceed) -> {
            if (isCounting.get() && left.decrementAndGet() < 0 && draft.get() != null && !isHolding.getAndSet(true)) {
                System.out.println("held " + draft.get());
                Thread.sleep(TimeUnit.MINUTES.toMillis(20));
            }
            Object answer = proceed.call();
            if (call.startsWith("makeFolder[drafts/")) {
                draft.set("drafts/" + call.split("[/\\]]")[1]);
            } else if (call.equals("delete[" + draft.get() + "]")) {
                draft.remove();
            }
            return answer;
        };
    }

    /** A racer: {@code ROOT FOLDER NAME LEASE_SECONDS CALLS}. It ends by itself if nobody kills it. */
    public static void main(String[] arguments) throws Exception {
        Path scratch = Files.createDirectory(Path.of(arguments[1], arguments[2]));
        System.setProperty("spark.local.dir", scratch.toString());
        Fixture it = Fixture.at(arguments[0], scratch);
        var hasAcknowledged = new AtomicBoolean();
        var store = new Store(
                Interrupted.disk(it.disk(), holdingAfter(Integer.parseInt(arguments[4]), hasAcknowledged)),
                Duration.ofSeconds(Long.parseLong(arguments[3])));
        IntStream.range(0, THREADS)
                .forEach(thread -> new Thread(() -> {
                            try {
                                for (int count = 0; count < 1000; count++) {
                                    String key = arguments[2] + "-" + thread + "-" + count;
                                    System.out.println("begun " + key);
                                    System.out.println("acknowledged " + key + " " + load(it, store, key));
                                    hasAcknowledged.set(true);
                                }
                            } catch (RuntimeException failure) {
                                failure.printStackTrace();
                            } finally {
                                System.exit(1);
                            }
                        })
                        .start());
    }
}
