package hypercube.cli;

import static java.util.stream.Collectors.groupingBy;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A stack trace shows a file's name without its folder, so that name must say which file is meant. */
class FileNamesTest {
    private static final Path ROOT = Path.of("..");

    @Test
    void noFileNameOccursTwiceInTheMainCode() throws IOException {
        var byName = mainSources().stream().collect(groupingBy(FileNamesTest::nameOf));
        assertTrue(byName.keySet().containsAll(List.of("ShareSearch", "HypercubeExtension")), "sources were not found");

        byName.remove("package-info");
        assertEquals(
                List.of(),
                byName.values().stream().filter(files -> files.size() > 1).toList());
    }

    private static List<Path> mainSources() throws IOException {
        List<Path> sources = new ArrayList<>();
        try (Stream<Path> modules = Files.list(ROOT)) {
            for (Path main : modules.map(module -> module.resolve("src/main"))
                    .filter(Files::isDirectory)
                    .toList()) {
                try (Stream<Path> files = Files.walk(main)) {
                    files.filter(file -> file.toString().matches(".*\\.(java|scala)"))
                            .forEach(sources::add);
                }
            }
        }
        return sources;
    }

    private static String nameOf(Path file) {
        return file.getFileName().toString().replaceFirst("\\.\\w+$", "");
    }
}
