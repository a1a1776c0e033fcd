package hypercube.cli;

import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.testing.Chromium;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the sh blocks of docs/start/tutorial.md, which must print its text blocks' lines, and opens its drawing. */
@Tag("slow")
class TutorialTest {
    private static final String CLEANING_UP = "rm -r tutorial";
    private static final int RING_COLOUR = 0xc97a0b;

    @Test
    void itsCommandsPrintWhatItSays(@TempDir Path folder) throws Exception {
        var tutorial = Files.readString(Terminal.ROOT.resolve("docs/start/tutorial.md"));
        Files.createSymbolicLink(folder.resolve("hypercube"), Terminal.ROOT.resolve("hypercube"));
        var terminal = new Terminal(folder);
        try {
            var script = blocks("sh", tutorial).replace(CLEANING_UP, "cp tutorial/new/night.html .; " + CLEANING_UP);
            var screen = terminal.startProgram(List.of("bash", "-euc", "exec 2>&1\n" + script))
                    .end();
            assertTrue(screen.exitCode() == 0, screen.out());
            blocks("text", tutorial)
                    .lines()
                    .forEach(line -> assertTrue(screen.out().contains(line), line + " is not in\n" + screen.out()));
        } finally {
            terminal.json("cluster", "down", "--home", "tutorial/cluster");
        }
        var page = Chromium.render(folder.resolve("night.html").toUri().toString(), "tutorial", folder);
        for (var shown : List.of("Ben → Dev → Cleo → Ben", "3 accounts and 3 hops", "4800.00", "2026-03-03 08:15:00")) {
            assertTrue(page.contains(shown), shown);
        }
        assertFalse(page.contains("Ada"), "Ada's ring is not new");
        assertTrue(Chromium.pixels("tutorial", RING_COLOUR) > 200, "the ring is painted");
    }

    private static String blocks(String language, String markdown) {
        return Pattern.compile("```" + language + "\n(.*?)```", Pattern.DOTALL)
                .matcher(markdown)
                .results()
                .map(block -> block.group(1))
                .collect(joining());
    }
}
