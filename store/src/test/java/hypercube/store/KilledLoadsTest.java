package hypercube.store;

import static hypercube.store.Fixture.request;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.store.catalog.VersionCatalog;
import hypercube.store.version.VersionPin;
import java.io.BufferedReader;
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
import java.util.stream.IntStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.MiniDFSCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Processes race to append one row to each of two tables, and are killed with SIGKILL at random moments, while this one
 * queries and expires. {@code -Dlives=N} kills each racer N times.
 */
@Tag("slow")
@Timeout(1200)
class KilledLoadsTest {
    private static final int RACERS = 3;
    private static final int THREADS = 3;
    private static final int LIVES = Integer.getInteger("lives", 1);
    private static final int LEASE_SECONDS = 5;
    private static final RetentionPolicy RETENTION = new RetentionPolicy(2, Duration.ZERO);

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
                    liveAndDie(it, name + "-" + life, 1000 + random.nextInt(4000));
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
        assertFalse(it.disk().list("drafts").isEmpty(), "the kills struck loads under way");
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
        Thread.sleep(TimeUnit.SECONDS.toMillis(LEASE_SECONDS));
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

    private void liveAndDie(Fixture it, String name, int afterFirstLoadMillis) throws Exception {
        Process racer = Jvm.running(KilledLoadsTest.class, it.disk().root().toString(), folder.toString(), name)
                .start();
        StringBuilder otherOutput = new StringBuilder();
        try (BufferedReader lines = racer.inputReader()) {
            lines.lines().forEach(line -> {
                String[] words = line.split(" ");
                switch (words[0]) {
                    case "begun" -> begun.add(words[1]);
                    case "acknowledged" -> {
                        acknowledged.put(words[1], Long.valueOf(words[2]));
                        racer.onExit()
                                .orTimeout(afterFirstLoadMillis, TimeUnit.MILLISECONDS)
                                .whenComplete(
                                        (ended, timeout) -> racer.toHandle().destroyForcibly());
                    }
                    default -> otherOutput.append(line).append('\n');
                }
            });
            assertEquals(128 + 9, racer.waitFor(), otherOutput::toString);
        } finally {
            racer.destroyForcibly();
        }
    }

    private static long load(Fixture it, String key) {
        Path row = it.csv("key\n" + key + "\n");
        return it.store()
                .load(it.spark(), request(LoadSpec.Mode.APPEND, key, "a=" + row, "b=" + row))
                .number();
    }

    /** A racer: {@code ROOT FOLDER NAME}. It ends by itself if nobody kills it. */
    public static void main(String[] arguments) throws Exception {
        Path scratch = Files.createDirectory(Path.of(arguments[1], arguments[2]));
        System.setProperty("spark.local.dir", scratch.toString());
        System.setProperty("spark.hadoop." + Store.LEASE_SECONDS, Integer.toString(LEASE_SECONDS));
        Fixture it = Fixture.at(arguments[0], scratch);
        IntStream.range(0, THREADS)
                .forEach(thread -> new Thread(() -> {
                            try {
                                for (int count = 0; count < 1000; count++) {
                                    String key = arguments[2] + "-" + thread + "-" + count;
                                    System.out.println("begun " + key);
                                    System.out.println("acknowledged " + key + " " + load(it, key));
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
