package hypercube.testing;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Every mark names an entry in the README's known issues, and every entry names the files that have its marks. */
class KnownIssueEntriesTest {
    private static final Path ROOT = Path.of("..");
    private static final String WITHOUT_A_TEST = "cannot be forced on one machine";
    private static final Pattern ENTRY =
            Pattern.compile("\\*\\*([a-z0-9-]+)\\*\\*: (.+?)(?: \\((`\\w+`(?:, `\\w+`)*)\\))?");
    private static final Pattern MARK = Pattern.compile("@(?:KnownIssue|known_issue)\\([^\"]*\"([^\"]*)\"");

    @Test
    void marksAndEntriesMatch() throws IOException {
        Set<String> entries = new TreeSet<>();
        testsByEntry(Files.readString(ROOT.resolve("README.md")).split("\n## Known issues\n")[1])
                .forEach((name, tests) -> tests.forEach(test -> entries.add(name + " in " + test)));
        Set<String> marks = new TreeSet<>();
        for (Path source : testSources()) {
            String test = source.getFileName().toString().replaceFirst("\\.\\w+$", "");
            marksIn(Files.readString(source)).forEach(name -> marks.add(name + " in " + test));
        }

        assertEquals(List.of(), without(marks, entries), "These marks have no entry");
        assertEquals(List.of(), without(entries, marks), "These entries have no mark");
    }

    @Test
    void marksAreFoundInBothLanguages() {
        assertEquals(
                List.of("one", "two"),
                marksIn("@KnownIssue(\n name = \"one\", failsWith = \"x\")\n@known_issue(\"two\", fails_with=\"y\")"));
    }

    @Test
    void anEntryNamesItsTestsOrSaysWhyItHasNone() {
        String heading = "# Known issues\n\nWorst first.\n\n## One area\n";
        assertEquals(
                Map.of("one", List.of("OneTest", "test_one"), "two", List.of()),
                testsByEntry(heading + "\n- **one**: It\n  hangs. (`OneTest`, `test_one`)\n\n## Next\n\n- **two**: It "
                        + WITHOUT_A_TEST + ".\n"));
        assertThrows(AssertionError.class, () -> testsByEntry(heading + "\n- **one**: It hangs.\n"));
        assertThrows(AssertionError.class, () -> testsByEntry(heading + "\n- It hangs. (`OneTest`)\n"));
    }

    private static Map<String, List<String>> testsByEntry(String page) {
        String[] items = page.split("\n- ");
        Map<String, List<String>> testsByEntry = new TreeMap<>();
        for (String item : List.of(items).subList(1, items.length)) {
            Matcher entry = ENTRY.matcher(item.split("\n\n")[0].strip().replaceAll("\\s+", " "));
            assertTrue(entry.matches(), "An entry should read \"- **name**: Sentence. (`SomeTest`)\": " + item);
            List<String> tests = entry.group(3) == null
                    ? List.of()
                    : List.of(entry.group(3).replace("`", "").split(", "));
            assertTrue(!tests.isEmpty() || entry.group(2).contains(WITHOUT_A_TEST), "An entry has no test: " + item);
            assertNull(testsByEntry.put(entry.group(1), tests), "Two entries are named " + entry.group(1));
        }
        return testsByEntry;
    }

    private static List<String> marksIn(String source) {
        return MARK.matcher(source).results().map(mark -> mark.group(1)).toList();
    }

    /** This module is left out, since its marks are only examples. */
    private static List<Path> testSources() throws IOException {
        List<Path> folders = new ArrayList<>(List.of(ROOT.resolve("faults")));
        try (Stream<Path> modules = Files.list(ROOT)) {
            modules.filter(module -> !module.endsWith("testing"))
                    .map(module -> module.resolve("src/test"))
                    .filter(Files::isDirectory)
                    .forEach(folders::add);
        }
        List<Path> sources = new ArrayList<>();
        for (Path folder : folders) {
            try (Stream<Path> files = Files.walk(folder)) {
                files.filter(file -> file.toString().matches(".*\\.(java|scala|py)"))
                        .forEach(sources::add);
            }
        }
        assertFalse(sources.isEmpty(), "No tests were found");
        return sources;
    }

    private static List<String> without(Set<String> all, Set<String> others) {
        return all.stream().filter(item -> !others.contains(item)).toList();
    }
}
