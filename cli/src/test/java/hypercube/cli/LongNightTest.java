package hypercube.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A night that begins with a sample of its queries. */
@Tag("slow")
class LongNightTest {
    private static final int QUERIES = 260;

    /** Every word of the odd query is in the others too, so the sample does not know that it needs that one. */
    @Test
    void theRestGetTheirCopiesTheirMistakesAndALayoutThatServesThem(@TempDir Path folder) throws Exception {
        var terminal = new Terminal(folder);
        terminal.write(
                "edges.csv",
                IntStream.range(0, 500)
                        .mapToObj(row -> row + "," + (row + 1))
                        .collect(Collectors.joining("\n", "src,dst\n", "\n")));
        terminal.json("load", "edges=edges.csv", "others=edges.csv");
        String paths = "SELECT a.src AS others FROM edges a JOIN %s b ON b.src = a.dst WHERE a.src < %s";
        for (int query = 0; query < QUERIES; query++) {
            terminal.write("batch/q%d.sql".formatted(query), paths.formatted("edges", query % 7));
        }
        terminal.write("batch/odd.sql", paths.formatted("others", 9));
        terminal.write("batch/bad.sql", paths.formatted("edges", ""));

        terminal.run("night", "batch", "--out", "out").with(1);
        var night = terminal.read("out/night.json");

        assertEquals(QUERIES + 1, night.get("complete").asInt());
        assertEquals(1, night.get("failed").asInt());
        assertEquals(QUERIES - 7, night.findValues("copied_from").size());
        for (int query = 0; query < QUERIES; query++) {
            assertEquals(
                    query % 7,
                    terminal.read("out/q%d/_report.json".formatted(query))
                            .get("result_rows")
                            .asInt());
        }
        var odd = terminal.read("out/odd/_report.json");
        assertEquals(9, odd.get("result_rows").asInt());
        assertEquals(18, odd.get("shuffled_rows").asInt(), "Both of its tables are reduced");
        assertTrue(
                odd.at("/layout/rows").asLong()
                        > terminal.read("out/q3/_report.json")
                                .at("/layout/rows")
                                .asLong(),
                "The odd query was in the sample");
    }
}
