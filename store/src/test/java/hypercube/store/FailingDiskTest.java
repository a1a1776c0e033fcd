package hypercube.store;

import static hypercube.store.Fixture.assertFails;
import static hypercube.store.Fixture.request;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The disk fails, or a rival acts, at each step of a load in turn. What the load then says must be true. */
@Tag("slow")
class FailingDiskTest {
    private static final Duration TERM = Duration.ofMinutes(5);
    private static final RetentionPolicy ONLY_THE_LATEST = new RetentionPolicy(1, Duration.ZERO);

    private enum Mishap {
        /** The call has its effect, but its answer is lost. */
        ONE_ANSWER_LOST,
        /** The same, and nothing works afterwards. */
        OUTAGE,
        /** The load freezes beyond its lease, while another publishes twice, expires and collects. */
        TAKEN_FOR_DEAD
    }

    @TempDir
    private Path folder;

    @Test
    void atEveryStep() {
        Path row = Fixture.in(folder).parquet("SELECT 1 AS x");
        Set<String> outcomes = ConcurrentHashMap.newKeySet();
        int steps = callsOfALoad(row).size();
        IntStream.range(0, steps).parallel().forEach(step -> {
            for (Mishap mishap : Mishap.values()) {
                try {
                    outcomes.add(loadWith(mishap, step, row));
                } catch (IOException | RuntimeException | AssertionError failure) {
                    throw new AssertionError(mishap + " at step " + step, failure);
                }
            }
        });
        assertEquals(Set.of("acknowledged", "STORAGE_UNAVAILABLE", "OUTCOME_UNKNOWN"), outcomes);
    }

    @Test
    void filesAndNamesAreSyncedBeforeTheVersionIsPublishedAndItBeforeTheAnswer() {
        String calls = String.join("\n", callsOfALoad(Fixture.in(folder).parquet("SELECT 1 AS x")));
        assertTrue(
                calls.matches("(?s).*metadata.json[^\n]*\nsync\\[data/[^\n]*\nwrite\\[drafts/[^\n]*\n"
                        + "renameIfAbsent[^\n]*versions/2]\nsync\\[versions].*"),
                calls);
    }

    /** Java reports a failure in the middle of a listing in this way. */
    @Test
    void anUncheckedFailureToTidyUpLeavesALoadAcknowledged() {
        Fixture it = Fixture.in(folder);
        Path row = it.parquet("SELECT 1 AS x");
        it.replace("t=" + row);
        Interrupted failsOncePublished = (call, proceed) -> {
            if (call.startsWith("delete") && it.disk().exists("versions/2")) {
                throw new UncheckedIOException(new IOException("no answer to " + call));
            }
            return proceed.call();
        };
        var store = new Store(Interrupted.disk(it.disk(), failsOncePublished), TERM);
        assertEquals(
                2,
                store.load(it.spark(), request(LoadSpec.Mode.APPEND, "key", "t=" + row))
                        .number());
    }

    @Test
    void aDamagedManifestIsReportedAndNothingIsCollected() throws IOException {
        Fixture it = Fixture.in(folder);
        it.replace("t=" + it.csv("x\n1\n"));
        Set<String> files = it.dataFiles();
        Path manifest = folder.resolve("store/versions/1");
        Files.writeString(manifest, Files.readString(manifest).replace("\"rows\" : 1", "\"rows\" : 2"));
        assertFails(ErrorCode.CORRUPT_STORE, "versions/1", () -> new Store(it.disk(), TERM).expire(ONLY_THE_LATEST));
        assertEquals(files, it.dataFiles());
    }

    private List<String> callsOfALoad(Path row) {
        Fixture it = Fixture.in(folder.resolve("undisturbed"));
        it.replace("t=" + row);
        List<String> calls = new ArrayList<>();
        Interrupted record = (call, proceed) -> {
            calls.add(call);
            return proceed.call();
        };
        new Store(Interrupted.disk(it.disk(), record), TERM)
                .load(it.spark(), request(LoadSpec.Mode.APPEND, "key", "t=" + row));
        return calls;
    }

    private String loadWith(Mishap mishap, int step, Path row) throws IOException {
        Fixture it = Fixture.in(folder.resolve(mishap + "-" + step));
        it.replace("t=" + row);
        AtomicInteger calls = new AtomicInteger();
        Interrupted test = (call, proceed) -> {
            int now = calls.getAndIncrement();
            if (now > step && mishap == Mishap.OUTAGE) {
                throw new IOException("outage");
            }
            Object answer = proceed.call();
            if (now == step && mishap != Mishap.TAKEN_FOR_DEAD) {
                throw new IOException("no answer to " + call);
            } else if (now == step) {
                it.disk().delete("leases");
                it.append("t=" + row);
                it.append("t=" + row);
                it.store().expire(ONLY_THE_LATEST);
            }
            return answer;
        };
        LoadSpec load = request(LoadSpec.Mode.APPEND, "key", "t=" + row);
        String outcome = "acknowledged";
        try {
            new Store(Interrupted.disk(it.disk(), test), TERM).load(it.spark(), load);
        } catch (CodedException failure) {
            outcome = failure.code().name();
        }
        assertTrue(calls.get() > step, "the mishap struck");

        long without = mishap == Mishap.TAKEN_FOR_DEAD ? 3 : 1;
        long rows = it.store().latest().orElseThrow().tables().get("t").rows();
        if (!outcome.equals("OUTCOME_UNKNOWN")) {
            assertEquals(outcome.equals("acknowledged") ? without + 1 : without, rows, outcome);
        }
        it.store().load(it.spark(), load);
        it.disk().delete("leases");
        it.store().expire(ONLY_THE_LATEST);
        assertEquals(List.of("[" + (without + 1) + "]"), it.rows("SELECT sum(x) FROM t"));
        it.assertTidy();
        return outcome;
    }
}
