package hypercube.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class DemoTest {
    @Test
    void itCanBeRepeatedAndReplacesNobodysTables(@TempDir Path folder) throws Exception {
        var terminal = new Terminal(folder);
        terminal.write("mine.csv", "a\n1\n");
        terminal.json("load", "transfers=mine.csv");

        var screen = terminal.run("demo").with(0).out();
        assertTrue(screen.contains("came_back │") && screen.contains("6 of 6 queries complete"), screen);
        var again = terminal.json("demo");
        assertTrue(again.at("/rings/result_rows").asLong() > 0);

        var versions = terminal.json("versions").get("versions");
        assertEquals(2, versions.size());
        assertEquals(1, versions.at("/1/tables/transfers").asLong());
    }
}
