package hypercube.cli;

import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the sh blocks of docs/tutorial.md, which must print each line of its text blocks. */
@Tag("slow")
class TutorialTest {
    @Test
    void itsCommandsPrintWhatItSays(@TempDir Path folder) throws Exception {
        var tutorial = Files.readString(Terminal.ROOT.resolve("docs/tutorial.md"));
        Files.createSymbolicLink(folder.resolve("hypercube"), Terminal.ROOT.resolve("hypercube"));
        var terminal = new Terminal(folder);
        try {
            var screen = terminal.startProgram(List.of("bash", "-euc", "exec 2>&1\n" + blocks("sh", tutorial)))
                    .end();
            assertTrue(screen.exitCode() == 0, screen.out());
            blocks("text", tutorial)
                    .lines()
                    .forEach(line -> assertTrue(screen.out().contains(line), line + " is not in\n" + screen.out()));
        } finally {
            terminal.json("cluster", "down", "--home", "tutorial/cluster");
        }
    }

    private static String blocks(String language, String markdown) {
        return Pattern.compile("```" + language + "\n(.*?)```", Pattern.DOTALL)
                .matcher(markdown)
                .results()
                .map(block -> block.group(1))
                .collect(joining());
    }
}
