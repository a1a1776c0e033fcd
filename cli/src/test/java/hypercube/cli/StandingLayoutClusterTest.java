package hypercube.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.File;
import java.nio.file.Path;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** On a real cluster the layout follows a change unasked, and comes back after the loss of an executor and of the gateway. */
@Tag("slow")
@Timeout(1200)
class StandingLayoutClusterTest {
    private static final int HOPS = 400_000;
    private static final int ACCOUNTS = 20_000;
    private static final String PATHS = """
            SELECT b.id FROM hops a JOIN hops b ON b.src = a.dst JOIN accounts c ON c.id = a.src
            WHERE c.risk = 7 AND a.id < 20000""";

    private Terminal terminal;
    private int nights;

    @Test
    void theLayoutFollowsTheStoreAndOutlivesFaults(@TempDir Path folder) throws Exception {
        terminal = new Terminal(folder);
        terminal.write("batch/paths.sql", PATHS);
        try {
            terminal.json(
                    "cluster",
                    "up",
                    "--machines",
                    "3",
                    "--cores",
                    "2",
                    "--memory",
                    "1g",
                    "--set",
                    "scratch=" + folder.resolve("scratch"));
            terminal.json(
                    "query",
                    "CREATE TABLE hops AS SELECT id, id % 20000 AS src, id * 7 % 20000 AS dst FROM range(400000)");
            replaceAccounts(1000);
            assertEquals(2 * HOPS + ACCOUNTS, layoutRowsOfANight(1000));

            awaitLayoutOf(replaceAccounts(500));
            assertEquals(ACCOUNTS, layoutRowsOfANight(500));

            kill(process -> process.get("role").asText().equals("executor"));
            layoutRowsOfANight(500);

            long version = replaceAccounts(250);
            killTheGateway();
            awaitLayoutOf(version);
            assertTrue(terminal.run("cluster", "status").out().contains("layout of version " + version + ", "));
            JsonNode lookup = terminal.json("query", "SELECT id FROM hops WHERE src = 5");
            assertEquals(HOPS / ACCOUNTS, lookup.get("result_rows").asInt());
            assertEquals(1, lookup.at("/reduction/passes").asInt(), lookup::toString);
            assertEquals(2 * HOPS + ACCOUNTS, layoutRowsOfANight(250));

            // The layout is now large enough to be kept in files, where the next gateway's executors find it.
            version = terminal.json("query", "INSERT INTO hops SELECT id, -id, -id FROM range(400000, 500000)")
                    .get("version")
                    .asLong();
            awaitLayoutOf(version);
            assertEquals(2 * 100_000, layoutRowsOfANight(250));
            while (!areAllShardsSaved(folder)) {
                Thread.sleep(200);
            }
            killTheGateway();
            assertEquals(0, layoutRowsOfANight(250));
        } finally {
            terminal.json("cluster", "down");
        }
    }

    private void killTheGateway() throws Exception {
        long dead = kill(process -> process.get("role").asText().equals("gateway")
                && process.get("leader").asBoolean());
        while (terminal.json("cluster", "status").findValues("pid").stream().anyMatch(pid -> pid.asLong() == dead)) {
            Thread.sleep(200);
        }
    }

    /** Of two copies of the hops and one of the accounts. */
    private static boolean areAllShardsSaved(Path folder) {
        var shard = Pattern.compile("[0-9a-f]{32}\\.\\d+of(\\d+)\\.\\d");
        var saved = Stream.of(folder.resolve("scratch").toFile().listFiles())
                .flatMap(machine -> Stream.ofNullable(new File(machine, "worker/layout").list()))
                .flatMap(Stream::of)
                .distinct()
                .map(shard::matcher)
                .filter(Matcher::matches)
                .toList();
        return !saved.isEmpty()
                && saved.size() == 3 * Integer.parseInt(saved.get(0).group(1));
    }

    private long replaceAccounts(int risks) throws Exception {
        var sql = "CREATE OR REPLACE TABLE accounts AS SELECT id, id %% %d AS risk FROM range(%d)";
        return terminal.json("query", sql.formatted(risks, ACCOUNTS))
                .get("version")
                .asLong();
    }

    /** Each account makes one of the first hops, and any account makes as many as every other. */
    private long layoutRowsOfANight(int risks) throws Exception {
        JsonNode night = terminal.json("night", "batch", "--out", "night-" + nights++);
        long risky = LongStream.range(0, ACCOUNTS).filter(id -> id % risks == 7).count();
        assertEquals(risky * HOPS / ACCOUNTS, night.at("/queries/0/result_rows").asLong(), night::toString);
        return night.get("layout_rows").asLong();
    }

    private void awaitLayoutOf(long version) throws Exception {
        JsonNode layout;
        do {
            Thread.sleep(200);
            layout = terminal.json("cluster", "status").path("layout");
        } while (layout.path("version").asLong() != version);
        assertTrue(layout.get("bytes").asLong() > HOPS, layout::toString);
    }

    private long kill(Predicate<JsonNode> isVictim) throws Exception {
        long pid = StreamSupport.stream(
                        terminal.json("cluster", "status").get("processes").spliterator(), false)
                .filter(isVictim)
                .findFirst()
                .orElseThrow()
                .get("pid")
                .asLong();
        assertTrue(ProcessHandle.of(pid).orElseThrow().destroyForcibly());
        return pid;
    }
}
