package hypercube.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Hunts that run after each append, on a real cluster whose layout takes the appends in, and loses an executor. */
@Tag("slow")
class SinceCommandsTest {
    private static final int ACCOUNTS = 20_000;
    private static final int FIRST_ROWS = 200_000;
    private static final int APPENDED_ROWS = 2_000;
    private static final int HUNTS = 8;
    private static final String HUNT =
            "-- two hops\nSELECT b.dst FROM edges a JOIN edges b ON b.src = a.dst AND b.amount < a.amount - %d;\n";

    private record Edge(int src, int dst, int amount, int version) {}

    private final List<Edge> edges = new ArrayList<>();
    private final Random random = new Random(1);
    private Terminal terminal;

    @Test
    void eachNightGivesWhatIsNew(@TempDir Path folder) throws Exception {
        terminal = new Terminal(folder);
        for (int hunt = 0; hunt < HUNTS; hunt++) {
            terminal.write("batch/" + hunt + ".sql", HUNT.formatted(hunt));
        }
        try {
            terminal.json("cluster", "up", "--machines", "3", "--cores", "2", "--memory", "1g");
            append(1, FIRST_ROWS);
            append(2, APPENDED_ROWS);
            JsonNode first = terminal.json("night", "batch", "--since", "1", "--out", "first");
            assertEquals(2L * edges.size(), laidOutRows(check(first, 1)));

            append(3, APPENDED_ROWS);
            check(nightThatLosesAnExecutor(), 2);
            refusals();
        } finally {
            terminal.json("cluster", "down");
        }
    }

    @Test
    void theCommandsSayThatAReplacedTableMakesOldRowsNew(@TempDir Path folder) throws Exception {
        terminal = new Terminal(folder);
        terminal.write("accounts.csv", "id\n1\n2\n");
        terminal.write("batch/all.sql", "FROM accounts");
        terminal.json("load", "accounts=accounts.csv");
        terminal.json("load", "accounts=accounts.csv");
        String note = "The table accounts was replaced after version 1";
        var query = terminal.run("query", "batch/all.sql", "--since", "1").with(0);
        assertTrue(query.err().contains(note), query.err());
        var night =
                terminal.run("night", "batch", "--since", "1", "--out", "out").with(0);
        assertTrue(night.out().contains(note), night.out());
        assertTrue(terminal.read("out/all/_report.json").at("/notes/0").asText().startsWith(note));
        assertTrue(terminal.read("out/night.json")
                .at("/queries/0/notes/0")
                .asText()
                .startsWith(note));
    }

    private JsonNode nightThatLosesAnExecutor() throws Exception {
        var executors = new ArrayList<Long>();
        for (JsonNode process : terminal.json("cluster", "status").get("processes")) {
            if (process.get("role").asText().equals("executor")) {
                executors.add(process.get("pid").asLong());
            }
        }
        var night = terminal.start("night", "batch", "--since", "2", "--out", "second", "--parallel", "1", "--json");
        night.await(() -> results() > 0);
        int done = IntStream.range(0, HUNTS)
                .filter(hunt -> terminal.has("second/" + hunt))
                .findFirst()
                .orElseThrow();
        assertTrue(ProcessHandle.of(executors.get(0)).orElseThrow().destroyForcibly());
        assertTrue(results() < HUNTS, "the night had ended before the fault");
        JsonNode summary = night.end().with(0).json();
        JsonNode early = terminal.read("second/" + done + "/_report.json");
        assertEquals(2L * APPENDED_ROWS, laidOutRows(early), "only the append is laid out");
        assertTrue(laidOutRows(summary) > 4L * APPENDED_ROWS, "the executor held none of the layout: " + summary);
        return summary;
    }

    private long results() {
        return IntStream.range(0, HUNTS)
                .filter(hunt -> terminal.has("second/" + hunt))
                .count();
    }

    private void refusals() throws Exception {
        var early = terminal.run("explain", "batch/0.sql", "--since", "2", "--version", "1");
        assertTrue(early.with(2).err().contains("Nothing can be new since version 2"), early.err());
        var whole = terminal.run("night", "batch", "--out", "second");
        assertTrue(whole.with(1).err().contains("holds the result of another"), whole.err());
    }

    private JsonNode check(JsonNode night, int since) {
        Map<Integer, List<Edge>> bySource = edges.stream().collect(Collectors.groupingBy(Edge::src));
        assertEquals(HUNTS, night.get("complete").asInt());
        for (JsonNode query : night.get("queries")) {
            int loss = query.get("name").asInt();
            long expected = edges.stream()
                    .flatMap(a -> bySource.getOrDefault(a.dst, List.of()).stream()
                            .filter(b -> b.amount < a.amount - loss && Math.max(a.version, b.version) > since))
                    .count();
            assertEquals(expected, query.get("result_rows").asLong(), query::toString);
        }
        return night;
    }

    private static long laidOutRows(JsonNode night) {
        return night.get("physical_rows").asLong() - night.get("shuffled_rows").asLong();
    }

    private void append(int version, int rows) throws Exception {
        var csv = new StringBuilder("src,dst,amount\n");
        for (int row = 0; row < rows; row++) {
            var edge = new Edge(random.nextInt(ACCOUNTS), random.nextInt(ACCOUNTS), random.nextInt(20), version);
            edges.add(edge);
            csv.append("%d,%d,%d\n".formatted(edge.src, edge.dst, edge.amount));
        }
        terminal.write(version + ".csv", csv.toString());
        assertEquals(
                version,
                terminal.json("load", "--append", "edges=" + version + ".csv")
                        .get("version")
                        .asInt());
    }
}
