package hypercube.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nights in which several analysts ask the same question. */
@Tag("slow")
class EqualQueriesTest {
    private static final String PATHS = "SELECT a.src, b.dst FROM edges a JOIN edges b ON b.src = a.dst";
    private static final String RESPELT = "-- Mine.\nselect x.src, y.dst from edges x join edges y on y.src = x.dst";
    private static final String LARGE = "SELECT id, hash(id) AS noise FROM range(2000000)";

    private Terminal terminal;

    @BeforeEach
    void load(@TempDir Path folder) throws Exception {
        terminal = new Terminal(folder);
        terminal.write("edges.csv", "src,dst\n1,2\n2,3\n3,1\n");
        terminal.json("load", "edges=edges.csv");
        terminal.write("batch/ada/paths.sql", PATHS);
        terminal.write("batch/bob/paths.sql", RESPELT);
    }

    @ParameterizedTest(name = "to a URL: {0}")
    @ValueSource(booleans = {false, true})
    void equalQueriesRunOnceAndEachGetsAWholeResult(boolean url) throws Exception {
        String out = url ? terminal.folder().resolve("out").toUri().toString() : "out";
        terminal.write("batch/cyd/renamed.sql", PATHS.replace("b.dst", "b.dst AS target"));
        for (String analyst : List.of("ada", "bob")) {
            terminal.write("batch/" + analyst + "/large.sql", LARGE);
            terminal.write("batch/" + analyst + "/clock.sql", "SELECT now()");
        }
        var night = terminal.json("night", "batch", "--out", out);

        assertEquals(List.of("ada/large", "ada/paths"), night.findValuesAsText("copied_from"));
        assertCopy("ada/paths", "bob/paths");
        assertCopy("ada/large", "bob/large");
        assertTrue(report("bob/large").get("parts").asInt() > 0, "The large result came in one file.");
        assertEquals(
                report("ada/paths").get("physical_rows").asLong()
                        + report("cyd/renamed").get("physical_rows").asLong(),
                night.get("physical_rows").asLong());

        assertEquals("bob/paths", night.at("/queries/5/name").asText());
        assertEquals(0, night.at("/queries/5/shuffled_rows").asLong());

        // A resumed night copies what it finds, and runs the query if that turns out to be damaged.
        remove("out/ada/paths");
        remove("out/bob/large");
        remove("out/ada/large/part-00001.parquet");
        terminal.json("night", "batch", "--out", out);
        assertCopy("bob/paths", "ada/paths");
        assertFalse(report("bob/large").has("copied_from"));
        assertEquals(2_000_000, report("bob/large").get("result_rows").asLong());
    }

    @Test
    void nothingIsCopiedWithoutSharingNorFromAResultOfOtherSettings() throws Exception {
        assertEquals(
                List.of(),
                terminal.json("night", "batch", "--out", "out", "--no-share").findValues("copied_from"));

        remove("out/bob/paths");
        var resumed = terminal.run("night", "batch", "--out", "out", "--set", "spark.sql.ansi.enabled=false");
        assertTrue(resumed.with(1).err().contains("ada/paths holds the result of another"), resumed.err());
        assertFalse(report("bob/paths").has("copied_from"));
    }

    @Test
    void whenTheFirstFailsTheOthersRunForThemselves() throws Exception {
        terminal.write("batch/cyd/paths.sql", PATHS);
        terminal.write("batch/ada/zero.sql", "SELECT src / (dst - dst) FROM edges");
        terminal.write("batch/bob/zero.sql", "SELECT src / (dst - dst) FROM edges");
        terminal.write("out/ada/paths/obstacle", "");

        // A URL's folder need not be empty, so the first query's place can be taken before the night begins.
        var night = terminal.run(
                        "night",
                        "batch",
                        "--out",
                        terminal.folder().resolve("out").toUri().toString(),
                        "--json")
                .with(1)
                .json();
        assertEquals(
                List.of("OUTPUT_EXISTS", "BAD_SQL", "", "BAD_SQL", ""),
                night.get("queries")
                        .valueStream()
                        .map(query -> query.at("/error/code").asText())
                        .toList());
        assertEquals(3, report("bob/paths").get("result_rows").asLong());
        assertEquals(3, report("cyd/paths").get("result_rows").asLong());
    }

    private void assertCopy(String original, String copy) throws IOException {
        assertEquals(original, report(copy).get("copied_from").asText());
        assertEquals(0, report(copy).get("physical_rows").asLong());
        assertNotEquals(report(original).get("id"), report(copy).get("id"));
        for (String field : List.of("status", "version", "result_rows", "estimated_rows", "shuffled_rows", "ledgers")) {
            assertEquals(report(original).get(field), report(copy).get(field), field);
        }
        try (var files = Files.list(terminal.folder().resolve("out/" + original))) {
            for (Path part :
                    files.filter(file -> !file.endsWith("_report.json")).toList()) {
                assertEquals(
                        -1,
                        Files.mismatch(
                                part, terminal.folder().resolve("out/" + copy).resolve(part.getFileName())));
            }
        }
    }

    private JsonNode report(String query) throws IOException {
        return terminal.read("out/" + query + "/_report.json");
    }

    private void remove(String path) throws IOException {
        FileUtils.forceDelete(terminal.folder().resolve(path).toFile());
    }
}
